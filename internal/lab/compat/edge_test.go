package compat

import (
	"bufio"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/certs"
)

// startEdge returns the address of a `perch edge`, which must exit with 0 at the test's end.
func startEdge(t *testing.T, nodes []string, flags ...string) string {
	address, _ := startStoppableEdge(t, nodes, flags...)
	return address
}

func startStoppableEdge(t *testing.T, nodes []string, flags ...string) (address string, stop func()) {
	args := append([]string{"edge", "--nodes", strings.Join(nodes, ",")}, flags...)
	if !slices.Contains(flags, "--listen") {
		args = append(args, "--listen", "127.0.0.1:0")
	}
	cmd := exec.Command(harness.Perch(), args...)
	output, err := cmd.StdoutPipe()
	check(t, err)
	dir := t.TempDir()
	process, err := harness.Start(cmd, filepath.Join(dir, "edge.log"))
	check(t, err)
	isStopped := false
	stop = func() {
		if !isStopped {
			isStopped = true
			check(t, process.Signal(syscall.SIGTERM))
			check(t, process.Wait())
		}
	}
	t.Cleanup(func() {
		showLogsOnFailure(t, dir)
		stop()
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	check(t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "listening on ")), stop
}

// startPerchWithEdge is startPerch, but returns the address of an edge.
func startPerchWithEdge(t *testing.T) string { return startEdge(t, []string{startPerch(t)}) }

// TestRepliesAreRedis tries each row of the command table by way of an edge, with fitting arguments.
// This covers the commands outside that table too, and all their prefixes.
func TestAnEdgeCarriesEveryCommand(t *testing.T) {
	t.Parallel()
	_, alone := startCluster(t, 0, "use")
	_, behind := startCluster(t, 0, "use")
	node, relayed := connect(t, "tcp", alone[0]), connect(t, "tcp", startEdge(t, behind))
	// These replies have times, counts or ids.
	varying := []string{"HELLO", "INFO", "TIME", "LASTTICK", "LOGID", "ROLE", "HOTKEYS"}
	for i, entry := range node.do("COMMAND").elements {
		name := strings.ToUpper(entry.elements[0].text)
		if !edge.Carries(name) {
			t.Errorf("the edge does not know how to carry %s: see internal/api/edge/route.go", name)
		}
		if name == "QUIT" {
			continue
		}
		arity, err := strconv.Atoi(entry.elements[1].head[1:])
		check(t, err)
		command := append([]string{name}, slices.Repeat([]string{"1"}, max(arity, -arity)-1)...)
		if slices.Contains([]string{"SETEX", "PSETEX", "EXPIRE", "PEXPIRE"}, name) {
			command[2] = "1000000" // A short lifetime would end in one cluster before the other.
		}
		for _, prefix := range [][]string{nil, {"ONCE", fmt.Sprint("token", i)}, {"TAGGED", "tag"}} {
			args := slices.Concat(prefix, command)
			// The edge has no order for tagged commands, and so takes none that changes the connection.
			if slices.Contains(prefix, "TAGGED") && slices.Contains(needOrder, name) {
				continue
			}
			got, want := relayed.do(args...), node.do(args...)
			alike := got.String() == want.String()
			if slices.Contains(varying, name) || name == "CLIENT" {
				alike = got.head[0] == want.head[0]
			}
			if !alike {
				t.Errorf("%q\nedge: %.200q\nnode: %.200q", args, got, want)
			}
		}
		for _, s := range []session{relayed, node} {
			s.do("RESET")
			s.do("PERSIST", "1")
		}
	}
}

var needOrder = []string{"MULTI", "EXEC", "DISCARD", "WATCH", "UNWATCH", "RESET", "AUTH", "HELLO"}

// What a node rejects on arrival changes the transaction that is under way, and so must what the edge rejects.
func TestAnEdgeFollowsTransactionsAsANodeDoes(t *testing.T) {
	t.Parallel()
	_, alone := startCluster(t, 0, "use")
	_, behind := startCluster(t, 0, "use")
	node, relayed := connect(t, "tcp", alone[0]), connect(t, "tcp", startEdge(t, behind))
	for _, script := range []string{
		"MULTI; INCR n; TIME now; EXEC; GET n",
		"MULTI; PING; GET n; ECHO x; UNWATCH; EXEC",
		"MULTI; INCR n; ONCE; EXEC; GET n",
		"MULTI; INCR n; TAGGED; EXEC; GET n",
		"ONCE a TICK x WATCH n; MULTI; INCR n; EXEC; GET n",
		"WATCH; MULTI; INCR n; EXEC; GET n",
		"MULTI; WATCH n; INCR n; EXEC; GET n",
		"ONCE b MULTI; INCR n; EXEC; MULTI; INCR n; ONCE b EXEC; GET n",
		"ONCE c MULTI; INCR n; ONCE c EXEC; ONCE d MULTI; INCR n; ONCE e EXEC; GET n",
		"WATCH n; INCR n; MULTI; INCR n; ONCE w:f EXEC; MULTI; INCR n; ONCE w:f EXEC; GET n",
		"WATCH n; MULTI; INCR n; ONCE g EXEC; MULTI; INCR n; ONCE w:g EXEC; GET n",
		"MULTI; CLIENT GETNAME; INCR n; MULTI; CLIENT SETNAME one; CLIENT GETNAME; GET n; EXEC; CLIENT GETNAME",
		"MULTI; CLIENT SETNAME two; DISCARD; WATCH n; INCR n; MULTI; CLIENT SETNAME two; EXEC; CLIENT GETNAME",
		"MULTI; CLIENT SETNAME two; CLIENT; EXEC; MULTI; HELLO 9; EXEC; CLIENT GETNAME",
		"MULTI; INCR n; RESET; EXEC; MULTI; GET n; EXEC; MULTI; EXEC",
	} {
		commands := commandsIn(script)
		if got, want := fmt.Sprint(relayed.all(commands...)), fmt.Sprint(node.all(commands...)); got != want {
			t.Errorf("%s\nedge: %q\nnode: %q", script, got, want)
		}
	}
}

func TestHelloInATransactionChangesTheProtocolFromItsPlaceOn(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 0, "use")
	replies := connect(t, "tcp", startEdge(t, nodes)).all(commandsIn("MULTI; GET none; HELLO 3; GET none; EXEC; GET none; GET none")...)
	if got := fmt.Sprint(replies[4:]); !regexp.MustCompile(`(?s)\$-1.*%.*standalone.*_.*_.*_`).MatchString(got) {
		t.Errorf("got %q", got)
	}
}

// startEdge starts one that applications reach by TLS as well.
func (c *secureCluster) startEdge() string {
	var nodes []string
	for _, n := range c.file.Nodes {
		nodes = append(nodes, n.Client)
	}
	pair := filepath.Join(c.file.Certs, "node-use-1")
	return startEdge(c.t, nodes, "--region", "use", "--ca", c.authority(), "--cert", pair+".crt", "--key", pair+".key")
}

func (c *secureCluster) connect(address string) session {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	socket, err := tls.Dial("tcp", address, trust)
	check(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	return session{&conn{socket, bufio.NewReader(socket)}, c.t}
}

func TestAnEdgePassesLoginsThrough(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	relayed := cluster.startEdge()

	// The replies to logins, and to commands beyond a user's rights, are a node's.
	script := commandsIn(`GET a; PING; MULTI; HELLO 3; AUTH wrong; AUTH game wrong; AUTH; GET a;
		AUTH game PASSWORD; GET a; SET a 1; CLIENT SETNAME me; HELLO 4; HELLO 3 AUTH root wrong; GET none; CLIENT GETNAME;
		MULTI; AUTH game PASSWORD; EXEC; MULTI; HELLO 2 AUTH game PASSWORD; EXEC; AUTH viewer PASSWORD; GET a; GET b; SET a 2; MULTI; SET a 2; EXEC; TAGGED 1 NOPE;
		AUTH game PASSWORD; SET a 3; RESET; GET a; QUIT`)
	atNode, atEdge := cluster.connect(cluster.file.Nodes[0].Client), cluster.connect(relayed)
	for _, command := range script {
		if got, want := atEdge.do(command...), atNode.do(command...); got.String() != want.String() {
			t.Errorf("%q\nedge: %q\nnode:  %q", command, got, want)
		}
	}
}

func commandsIn(script string) (commands [][]string) {
	for command := range strings.SplitSeq(strings.ReplaceAll(script, "PASSWORD", securePassword), ";") {
		commands = append(commands, strings.Fields(command))
	}
	return commands
}

// expectAll sends a script as one pipeline, and compares the replies, in which a space stands for each line break.
func (s session) expectAll(script string, want ...string) {
	s.t.Helper()
	var got []string
	for _, r := range s.all(commandsIn(script)...) {
		got = append(got, strings.Join(strings.Fields(r.String()), " "))
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("%s\n got %q\nwant %q", script, got, want)
	}
}

func (s session) send(script string) {
	for _, command := range commandsIn(script) {
		_, err := s.Write(resp.AppendCommand(nil, command...))
		check(s.t, err)
	}
}

func (s session) receive() reply {
	s.t.Helper()
	check(s.t, s.SetDeadline(time.Now().Add(patience)))
	r, err := readReply(s.in)
	check(s.t, err)
	return r
}

// nodeOfLine returns the node that has a connection's pipelines.
func (s session) nodeOfLine() string {
	info := s.all([]string{"UNWATCH"}, []string{"INFO"})[1].text
	_, name, _ := strings.Cut(info, "perch_node:")
	return strings.Fields(name)[0]
}

func TestAnEdgeCarriesAConnectionToAnotherNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, _ := simulate(t, 0, 1, 20, "use", "usw", "euw")
		relayed := cluster.startEdge("use")
		other := connect(t, "tcp", relayed)
		// freezing freezes the node of a new connection between two steps.
		freezing := func(before, after func(session)) {
			s := connect(t, "tcp", relayed)
			node := s.nodeOfLine()
			before(s)
			check(t, cluster.Pause(node))
			after(s)
			check(t, cluster.Resume(node))
			cluster.AwaitHealth()
		}
		freezing(func(s session) { s.expectAll("MULTI; INCR n", "+OK", "+QUEUED") },
			func(s session) { s.expectAll("INCR n; EXEC; GET n", "+QUEUED", "*2 :1 :2", "$1 2") })
		freezing(func(s session) { s.expectAll("WATCH n", "+OK") },
			func(s session) {
				other.expectAll("SET n 2", "+OK")
				s.expectAll("MULTI; INCR n; EXEC; GET n", "+OK", "+QUEUED", "*-1", "$1 2")
			})
		freezing(func(session) {},
			func(s session) { s.expectAll("INCR n; INCR n; INCR n; GET n", ":3", ":4", ":5", "$1 5") })

		// The frozen node wakes to an EVALSHA whose script has been loaded meanwhile.
		script := "return(redis.call('INCR',KEYS[1]))"
		freezing(func(session) {},
			func(s session) {
				s.expectAll(fmt.Sprintf("UNWATCH; EVALSHA %x 1 runs", sha1.Sum([]byte(script))), "+OK", "-NOSCRIPT No matching script.")
				s.expectAll("EVAL "+script+" 1 runs", ":1")
			})

		last := strings.TrimPrefix(other.do("XLEN", "perch:log").head, ":")
		freezing(func(s session) { s.send("XREAD BLOCK 0 STREAMS perch:log " + last) },
			func(s session) {
				other.expectAll("SET awaited 1", "+OK")
				wantAll(t, s.receive().String(), "awaited")
			})
		other.expectAll("GET n; GET runs", "$1 5", "$1 1") // although each node has woken to the writes that it was sent

		// A scan goes on from any connection.
		const keys = 5000
		fill := []string{"MSET"}
		for i := range keys {
			fill = append(fill, fmt.Sprint("scan:", i), "")
		}
		other.do(fill...)
		found := 0
		for cursor, steps := "0", 0; cursor != "0" || steps == 0; steps++ {
			r := connect(t, "tcp", relayed).do("SCAN", cursor, "MATCH", "scan:*")
			if r.failed() {
				t.Fatal(r)
			}
			cursor = r.elements[0].text
			found += len(r.elements[1].elements)
		}
		if found != keys {
			t.Errorf("it found %d keys of %d", found, keys)
		}

		// A tagged command waits for no other.
		s := connect(t, "tcp", relayed)
		s.send("TAGGED slow XREAD BLOCK 0 STREAMS perch:log 1000000; XREAD BLOCK 0 STREAMS perch:log 1000000; TAGGED quick GET n")
		wantAll(t, s.receive().String(), "quick")
		check(t, s.Conn.(*bubble.Conn).SetLinger(0))
	})
}

// The edge would take such a reply for a node's, and say that neither write had an effect.
func TestAScriptCannotPassForARefusalAtAnEdge(t *testing.T) {
	s := connect(t, "tcp", startPerchWithEdge(t))
	s.expectAll("UNWATCH; EVAL redis.call('INCR',KEYS[1])return{err='TRYAGAIN'} 1 n; INCR n",
		"+OK", "-ERR the script replied: TRYAGAIN", ":2")
}

func TestAnEdgeRefusesAPipelineAsAWhole(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, _ := simulate(t, 0, 0, 0, "use")
		s := connect(t, "tcp", cluster.startEdge("use"))
		s.expectAll("SET n 0", "+OK")
		check(t, cluster.Kill("use-1"))
		await(t, "the edge knows", func() bool { return s.do("PING").failed() })
		replies := s.all(commandsIn("INCR n; GET n; MULTI; INCR n; EXEC; INCR n")...)
		for i, want := range []string{"-TRYAGAIN", "-NOLEASE", "+OK", "+QUEUED", "-TRYAGAIN", "-TRYAGAIN"} {
			if !strings.HasPrefix(replies[i].head, want) {
				t.Errorf("reply %d is %q, not %s", i, replies[i], want)
			}
		}
		check(t, cluster.Restart("use-1"))
		await(t, "the node is back", func() bool { return !s.do("GET", "n").failed() })
		s.expectAll("GET n; EXEC", "$1 0", "-ERR EXEC without MULTI")
		s.do("QUIT")
		if _, err := s.in.ReadByte(); err != io.EOF {
			t.Errorf("after QUIT: %v", err)
		}
	})
}

// Nodes on loopback need no users, so an edge that others can reach must not lend them its place.
func TestAnEdgeOnTheNetworkServesNobodyWithoutAPassword(t *testing.T) {
	node := startPerch(t)
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	pair := web.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	check(t, err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	file := filepath.Join(t.TempDir(), "edge.pem")
	check(t, os.WriteFile(file, text, 0o600))

	_, port, err := net.SplitHostPort(startEdge(t, []string{node}, "--listen", "0.0.0.0:0", "--cert", file, "--key", file))
	check(t, err)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(web.Certificate())
	socket, err := tls.Dial("tcp", "127.0.0.1:"+port, trust)
	check(t, err)
	defer func() { _ = socket.Close() }()
	s := session{&conn{socket, bufio.NewReader(socket)}, t}
	for _, command := range commandsIn("SET a 1; HELLO 3; AUTH any; HELLO 2 AUTH default any; TAGGED 1 GET a; GET a") {
		if r := s.do(command...); !r.failed() && !strings.Contains(r.String(), "NOAUTH") {
			t.Errorf("%q got %q", command, r)
		}
	}
}
