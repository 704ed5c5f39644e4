package abuse

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// An offender has the tools that offences are written with. When its context ends, all
// its connections are closed. Unless an offence says otherwise, it calls from the same
// address as the victim, as it would from behind a load balancer.
type offender struct {
	ctx     context.Context
	cluster *cluster
	dialer  net.Dialer
	replies *tally
	running sync.WaitGroup
}

func newOffender(ctx context.Context, c *cluster) *offender {
	return &offender{ctx: ctx, cluster: c, replies: &tally{}}
}

// start commits the offence in a process of its own. Its thousands of goroutines would
// otherwise hold up the victim's, which would look like the nodes' fault.
func (row offence) start(c *cluster) (await func() *tally) {
	cmd := exec.Command(os.Args[0], "-abuse", duration.String(), "-commit", row.name, c.configPath())
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *nodeCores))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var out bytes.Buffer
	cmd.Stdout = &out
	cmd.Stderr = os.Stderr
	check(c.t, cmd.Start())
	return func() *tally {
		replies := &tally{}
		check(c.t, cmd.Wait())
		check(c.t, json.Unmarshal(out.Bytes(), &replies.counts))
		return replies
	}
}

var toCommit = flag.String("commit", "", "internal: be the offender of this row")

func TestMain(m *testing.M) {
	flag.Parse()
	if *toCommit == "" {
		harness.Main(m)
	} else if err := commit(*toCommit, flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

// commit is the offender's process. It prints the replies that it got.
func commit(name, configPath string) error {
	file, err := config.Load(configPath)
	if err != nil {
		return err
	}
	c := &cluster{}
	if c.tls, err = certs.ForClient(file); err != nil {
		return err
	}
	for _, n := range file.Nodes {
		host, _, _ := net.SplitHostPort(n.Client)
		c.nodes = append(c.nodes, &node{name: n.Name, host: host})
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	o := newOffender(ctx, c)
	row := slices.IndexFunc(offences, func(row offence) bool { return row.name == name })
	o.act(offences[row].commit)
	<-ctx.Done()
	return json.NewEncoder(os.Stdout).Encode(o.replies.counts)
}

// act returns once the deed and all that it started have ended.
func (o *offender) act(deed func(*offender)) {
	deed(o)
	o.running.Wait()
}

// crowd runs count copies of a deed. Each starts again whenever it returns, until the end.
func (o *offender) crowd(count int, deed func()) {
	const pause = 100 * time.Millisecond
	for range count {
		o.running.Go(func() {
			deed()
			for clock.Sleep(o.ctx, pause) {
				deed()
			}
		})
	}
}

// asStranger runs a deed on a bare TCP connection, and then closes that.
func (o *offender) asStranger(n *node, port int, deed func(net.Conn)) {
	socket, err := o.dialer.DialContext(o.ctx, "tcp", n.address(port))
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(o.ctx, func() { _ = socket.Close() })()
	deed(socket)
}

// overTLS is like asStranger, after a handshake.
func (o *offender) overTLS(n *node, port int, deed func(*session)) {
	o.asStranger(n, port, func(socket net.Conn) {
		trust := o.cluster.tls.Clone()
		trust.ServerName = n.host
		secured := tls.Client(socket, trust)
		if secured.Handshake() == nil {
			deed(&session{Conn: secured, in: bufio.NewReader(secured), replies: o.replies})
		}
	})
}

// asUser is like overTLS, at the client port and after a login.
func (o *offender) asUser(n *node, deed func(*session)) {
	o.overTLS(n, clientPort, func(s *session) {
		if s.call("AUTH", "offender", password) == success {
			deed(s)
		}
	})
}

// usersAtEveryNode is a crowd of count connections to each node.
func (o *offender) usersAtEveryNode(count int, deed func(*session)) {
	for _, n := range o.cluster.nodes {
		o.crowd(count, func() { o.asUser(n, deed) })
	}
}

// A session is one of the offender's connections. It counts the replies that it reads.
type session struct {
	net.Conn
	in      *bufio.Reader
	replies *tally
}

func command(args ...string) []byte { return resp.AppendCommand(nil, args...) }

// send reports whether the connection still works.
func (s *session) send(bytes []byte) bool {
	_, err := s.Write(bytes)
	return err == nil
}

// call returns success, an error reply, or "" if the connection has failed.
func (s *session) call(args ...string) string {
	s.send(command(args...))
	return s.receive()
}

// pipeline sends count commands while it reads their replies. It reports whether all came.
func (s *session) pipeline(commands []byte, count int) bool {
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { s.send(commands) })
	for range count {
		if s.receive() == "" {
			return false
		}
	}
	return true
}

// drain reads replies until the connection ends.
func (s *session) drain() {
	for s.receive() != "" {
	}
}

func (s *session) receive() string {
	outcome := s.skipReply()
	if outcome != "" {
		s.replies.add(outcome)
	}
	return outcome
}

// skipReply returns the last error within a reply, if it has any.
func (s *session) skipReply() string {
	line, err := s.in.ReadString('\n')
	if err != nil {
		return ""
	}
	text := strings.TrimSpace(line[1:])
	size, _ := strconv.Atoi(text)
	outcome := success
	switch line[0] {
	case '-':
		return text
	case '$':
		if size >= 0 {
			_, _ = s.in.Discard(size + 2) // the next read fails too
		}
	case '*':
		for range size {
			if element := s.skipReply(); element != success {
				outcome = element
			}
		}
	}
	return outcome
}

// awaitEnd returns when the node hangs up, or the offence is over.
func awaitEnd(socket net.Conn) { _, _ = io.Copy(io.Discard, socket) }
