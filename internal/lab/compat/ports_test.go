package compat

import (
	"bufio"
	"crypto/tls"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/sys/certs"
)

// expect sends commands together, and checks how their replies start.
func (s session) expect(commandsAndReplies ...string) {
	s.t.Helper()
	var commands [][]string
	for i := 0; i < len(commandsAndReplies); i += 2 {
		commands = append(commands, strings.Fields(commandsAndReplies[i]))
	}
	for i, got := range s.all(commands...) {
		if want := commandsAndReplies[2*i+1]; !strings.HasPrefix(got.String(), want) {
			s.t.Errorf("%s: got %q, want %q", commands[i], got, want)
		}
	}
}

func TestTheReplicaPortOnlyReads(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, 0, "use")
	node := cluster.Config().Nodes[0]
	client := connect(t, "tcp", node.Client)
	client.expect("SET a 1", "+OK", "ROLE", "*3\r\n$6\r\nmaster", "CLUSTER SLOTS", "-ERR unknown", "SENTINEL MASTERS", "-ERR unknown")
	replica := connect(t, "tcp", node.Replica)
	replica.expect(
		"SET a 2", "-READONLY", "ONCE token INCR a", "-READONLY", "FLUSHALL", "-READONLY", "XADD perch:log * a b", "-READONLY",
		"MULTI", "+OK", "INCR a", "-READONLY", "EXEC", "-EXECABORT",
		"MULTI", "+OK", "GET a", "+QUEUED", "EXEC", "*1\r\n$1\r\n1",
		"ROLE", "*5\r\n$5\r\nslave", "CLUSTER SLOTS", "-ERR unknown", "DBSIZE", ":1",
	)
	replica.expect(
		"GETEX a EX 1", "-READONLY", "GETDEL a", "-READONLY",
		"WATCH a", "+OK", "ONCE token MULTI", "+OK", "GETEX a EX 1", "-READONLY", "EXEC", "-EXECABORT",
	)
	replica.expect("TAGGED 7 ONCE token DEL a", "*2\r\n$1\r\n7\r\n-READONLY")
	replica.expect("TAGGED 7 DEL a", "*2\r\n$1\r\n7\r\n-READONLY")
	wantAll(t, replica.do("INFO").text, "role:slave", "master_port:"+portOf(t, node.Client))
	sentinel := connect(t, "tcp", node.Sentinel)
	sentinel.expect("GET a", "-ERR unknown", "SET a 3", "-ERR unknown", "MULTI", "-ERR unknown", "WATCH a", "-ERR unknown", "CLUSTER SLOTS", "-ERR unknown")
	wantAll(t, sentinel.do("INFO").text, "redis_mode:sentinel")
	client.expect("GET a", "$1\r\n1")
}

func TestTheNewPortsTellStrangersNothing(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	trust, err := certs.ForClient(cluster.file)
	check(t, err)
	node := cluster.file.Nodes[0]
	for _, address := range []string{node.Replica, node.Sentinel} {
		connect(t, "tcp", address).expect("PING", "-ERR this port takes only TLS")
		socket, err := tls.Dial("tcp", address, trust)
		check(t, err)
		session{&conn{socket, bufio.NewReader(socket)}, t}.expect(
			"SENTINEL MASTERS", "-NOAUTH", "SUBSCRIBE +sdown", "-NOAUTH", "ROLE", "-NOAUTH", "GET a", "-NOAUTH", "SET a 1", "-NOAUTH",
			"AUTH "+secureUser+" wrong", "-WRONGPASS", "AUTH "+secureUser+" "+securePassword, "+OK", "ROLE", "*",
		)
		check(t, socket.Close())
	}
}

func TestSentinelsListANodeThatTheirFilesLack(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	s := newStage(t, cluster, cluster.file, job{Region: "use", User: secureUser, Password: securePassword})
	old := cluster.file.Nodes[0]
	cluster.describe("apn-1", false)
	cluster.writeFiles() // which the running nodes do not read again
	added, err := cluster.file.Node("apn-1")
	check(t, err)
	check(t, cluster.Restart(added.Name))
	cluster.operate("member", "add", added.Name)
	await(t, "the new region has its own master and replica", func() bool {
		master := s.ask(old.Sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "apn")
		replicas := s.ask(old.Sentinel, "SENTINEL", "REPLICAS", "apn")
		return strings.Join(master.texts(), ":") == added.Client && strings.Contains(replicas.String(), added.Replica)
	})
	cluster.operate("member", "remove", added.Name)
	await(t, "the node is no longer listed, and another stands in", func() bool {
		master := s.ask(old.Sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "apn")
		replicas := s.ask(old.Sentinel, "SENTINEL", "REPLICAS", "apn")
		standIn := s.nodeAt(strings.Join(master.texts(), ":"))
		return standIn != "" && standIn != added.Name && len(replicas.elements) > 0 && !strings.Contains(replicas.String(), added.Replica)
	})
}
