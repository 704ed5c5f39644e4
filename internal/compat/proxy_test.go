package compat

import (
	"bufio"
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
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/certs"
	"github.com/perchdb/perch/internal/resp"
)

// startProxy returns the address of a perch proxy.
func startProxy(t *testing.T, nodes []string, flags ...string) string {
	args := append([]string{"proxy", "--listen", "127.0.0.1:0", "--nodes", strings.Join(nodes, ",")}, flags...)
	process := exec.Command(filepath.Join(programs, "perch"), args...)
	output, err := process.StdoutPipe()
	check(t, err)
	check(t, process.Start())
	t.Cleanup(func() {
		check(t, process.Process.Signal(syscall.SIGTERM))
		check(t, process.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	check(t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "listening on "))
}

// entrances are the two ways to a new cluster. A client should not be able to tell them apart.
var entrances = map[string]func(*testing.T) (address string){
	"node":  startPerch,
	"proxy": func(t *testing.T) string { return startProxy(t, []string{startPerch(t)}) },
}

func atEachEntrance(t *testing.T, test func(t *testing.T, address string)) {
	t.Parallel()
	for way, start := range entrances {
		t.Run(way, func(t *testing.T) { test(t, start(t)) })
	}
}

// plainSettings have no more than an address and a login. The clients that share a connection
// among all callers get a second one for writes, or their reads would wait for those.
var plainSettings = map[string]string{
	"go-redis": `
		writer := redis.NewClient(&redis.Options{Addr: pingAddress, Username: user, Password: password, TLSConfig: tlsConfig})
		reader := writer`,
	"rueidis": `
		client, err := rueidis.NewClient(rueidis.ClientOption{
			InitAddress: []string{pingAddress}, Username: user, Password: password, TLSConfig: tlsConfig, DisableCache: true,
		})`,
	"ioredis": `
		import { Redis } from 'ioredis';
		const [writer, reader] = [0, 1].map(() => new Redis({ ...parse(job.Ping), username: user, password, tls }));`,
	"node-redis": `
		import { createClient } from 'redis';
		const socket = tls ? { tls: true, ...tls } : {};
		const open = () => createClient({ username: user, password, socket: { ...socket, ...parse(job.Ping) } }).connect();
		const [writer, reader] = [await open(), await open()];
		const reading = (read) => read();
		const client = { get: (k) => reader.get(k), mGet: (k) => reader.mGet(k), incr: (k) => writer.incr(k), multi: () => writer.multi() };`,
	"redis-py": `
login = {"username": user, "password": password, "ssl": True, "ssl_ca_certs": ca_file}
writer = reader = redis.Redis(*parse(job["Ping"]), **login)`,
}

// startProxy starts one that applications reach by TLS as well.
func (c *secureCluster) startProxy() string {
	var nodes []string
	for _, n := range c.file.Nodes {
		nodes = append(nodes, n.Client)
	}
	certificate, key := certs.NodeFiles(c.file, "use-1")
	return startProxy(c.t, nodes, "--region", "use", "--ca", c.authority(), "--cert", certificate, "--key", key)
}

func (c *secureCluster) connect(address string) session {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	socket, err := tls.Dial("tcp", address, trust)
	check(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	return session{&conn{socket, bufio.NewReader(socket)}, c.t}
}

func TestProxyWithThreeNodesTLSAndPasswords(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	proxy := cluster.startProxy()
	j := lightJob()
	j.User = secureUser
	j.Password = securePassword
	j.CA = cluster.authority()
	s := newStage(t, cluster, cluster.file, j)

	// The replies to logins, and to commands beyond a user's rights, are a node's.
	script := commandsIn(`GET a; PING; MULTI; HELLO 3; AUTH wrong; AUTH game wrong; AUTH; GET a;
		AUTH game PASSWORD; GET a; SET a 1; CLIENT SETNAME me; HELLO 4; HELLO 3 AUTH root wrong; GET none; CLIENT GETNAME;
		MULTI; AUTH game PASSWORD; EXEC; AUTH viewer PASSWORD; GET a; GET b; SET a 2; MULTI; SET a 2; EXEC; TAGGED 1 NOPE;
		AUTH game PASSWORD; SET a 3; RESET; GET a; QUIT`)
	atNode, atProxy := cluster.connect(cluster.file.Nodes[0].Client), cluster.connect(proxy)
	for _, command := range script {
		if got, want := atProxy.do(command...), atNode.do(command...); got.String() != want.String() {
			t.Errorf("%q\nproxy: %q\nnode:  %q", command, got, want)
		}
	}

	s.job.ViaProxy = true
	s.job.Ping = proxy
	s.startClients()
	check(t, cluster.Pause("use-2"))
	s.down = "use-2"
	s.awaitClientsAt("use-1", "use-3")
	check(t, cluster.Resume("use-2"))
	cluster.Kill("use-3")
	s.down = "use-3"
	s.awaitClientsAt("use-1", "use-2")
	check(t, cluster.Restart("use-3"))
	check(t, cluster.Terminate("use-2"))
	s.down = "use-2"
	s.awaitClientsAt("use-1", "use-3")
	s.finish()
	for _, d := range s.drivers {
		for _, kind := range []string{"read", "write"} {
			_, failed := d.since(time.Time{}, kind)
			// rueidis has reads and writes on one connection, so a read may be trapped before a write.
			failed = slices.DeleteFunc(failed, func(r request) bool {
				return d.Client == "rueidis" && strings.Contains(r.failure, "a write that was sent after it")
			})
			if len(failed) > 0 {
				t.Errorf("%s: %ss: %s", d.Client, kind, describe(failed))
			}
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

func TestProxyCarriesAConnectionToAnotherNode(t *testing.T) {
	t.Parallel()
	cluster, nodes := startReaders(t, 1, 20, "use", "usw", "euw")
	proxy := startProxy(t, nodes, "--region", "use")
	other := connect(t, "tcp", proxy)
	// freezing freezes the node of a new connection between two steps.
	freezing := func(before, after func(session)) {
		s := connect(t, "tcp", proxy)
		node := s.nodeOfLine()
		before(s)
		check(t, cluster.Pause(node))
		after(s)
		check(t, cluster.Resume(node))
		check(t, cluster.WaitReady(t.Context()))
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

	last := strings.TrimPrefix(other.do("XLEN", "perch:log").head, ":")
	freezing(func(s session) { s.send("XREAD BLOCK 0 STREAMS perch:log " + last) },
		func(s session) {
			other.expectAll("SET awaited 1", "+OK")
			wantAll(t, s.receive().String(), "awaited")
		})
	other.expectAll("GET n", "$1 5") // although each node has woken to the writes that it was sent

	t.Run("a scan goes on from any connection", func(t *testing.T) {
		const keys = 5000
		fill := []string{"MSET"}
		for i := range keys {
			fill = append(fill, fmt.Sprint("scan:", i), "")
		}
		other.do(fill...)
		found := 0
		for cursor, steps := "0", 0; cursor != "0" || steps == 0; steps++ {
			r := connect(t, "tcp", proxy).do("SCAN", cursor, "MATCH", "scan:*")
			if r.failed() {
				t.Fatal(r)
			}
			cursor = r.elements[0].text
			found += len(r.elements[1].elements)
		}
		if found != keys {
			t.Errorf("it found %d keys of %d", found, keys)
		}
	})

	t.Run("a tagged command waits for no other", func(t *testing.T) {
		s := connect(t, "tcp", proxy)
		s.send("TAGGED slow XREAD BLOCK 0 STREAMS perch:log 1000000; XREAD BLOCK 0 STREAMS perch:log 1000000; TAGGED quick GET n")
		wantAll(t, s.receive().String(), "quick")
		check(t, s.Conn.(*net.TCPConn).SetLinger(0))
	})
}

func TestProxyRefusesAPipelineAsAWhole(t *testing.T) {
	t.Parallel()
	cluster, nodes := startCluster(t, 0, "use")
	s := connect(t, "tcp", startProxy(t, nodes))
	s.expectAll("SET n 0", "+OK")
	check(t, cluster.Kill("use-1"))
	await(t, "the proxy knows", func() bool { return s.do("PING").failed() })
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
}

// Nodes on loopback need no users, so a proxy that others can reach must not lend them its place.
func TestAProxyOnTheNetworkServesNobodyWithoutAPassword(t *testing.T) {
	node := startPerch(t)
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	pair := web.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	check(t, err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	file := filepath.Join(t.TempDir(), "proxy.pem")
	check(t, os.WriteFile(file, text, 0o600))

	_, port, err := net.SplitHostPort(startProxy(t, []string{node}, "--listen", "0.0.0.0:0", "--cert", file, "--key", file))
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
