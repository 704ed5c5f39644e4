package server

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// startSecured also returns what its clients need.
func startSecured(t *testing.T) (*node, *tls.Config) {
	cluster := &config.Cluster{Name: "test", Certs: t.TempDir(), Nodes: []config.Node{{Name: "a", Client: "127.0.0.1:1", Admin: "127.0.0.1:2"}}}
	_, err := certs.Make(cluster, false)
	check(t, err)
	own, err := certs.Load(cluster, "a")
	check(t, err)
	trust := own.AsClient()
	trust.ServerName = "127.0.0.1"
	return startNodeOn(t, Options{}, own.Secure(listenPolled(t))), trust
}

// A heldBack connection keeps what is written while it holds.
type heldBack struct {
	net.Conn
	holds bool
	kept  []byte
}

func (h *heldBack) Write(b []byte) (int, error) {
	if !h.holds {
		return h.Conn.Write(b)
	}
	h.kept = append(h.kept, b...)
	return len(b), nil
}

// TLS 1.2 looks ahead for an alert, so one Read gives both a command and poll.ErrEmpty.
func TestACommandBeforeHalfAnAlertIsAnswered(t *testing.T) {
	n, trust := startSecured(t)
	trust.MaxVersion = tls.VersionTLS12
	c := n.dial()
	held := &heldBack{Conn: c.Socket}
	secured := tls.Client(held, trust)
	check(t, secured.Handshake())
	c.in = bufio.NewReader(secured)

	// A guest leaves the end of a large command to the receiver.
	command, end := packet("SET a "+strings.Repeat("v", inputSize)), len("v\r\n")
	_, err := secured.Write(command[:len(command)-end])
	check(t, err)
	n.eventually("the input grew", func() bool { return n.Stats().Buffered > 0 })
	time.Sleep(20 * time.Millisecond) // for the receiver to lend its socket

	held.holds = true
	_, err = secured.Write(command[len(command)-end:])
	check(t, errors.Join(err, secured.CloseWrite(), c.SetWriteDeadline(time.Time{})))
	_, err = c.Write(held.kept[:len(held.kept)-1])
	check(t, errors.Join(err, c.SetReadDeadline(time.Now().Add(stallTime/2))))
	c.expect("+OK")
}

// Clients come and go, so descriptors are reused, and their pipelines are cut anywhere.
func TestEachClientGetsItsOwnRepliesInOrder(t *testing.T) {
	secured, trust := startSecured(t)
	plain := func(socket net.Conn) net.Conn { return socket }
	for name, port := range map[string]struct {
		*node
		wrap func(net.Conn) net.Conn
	}{
		"polled":     {startNode(t, Options{}), plain},
		"not polled": {startNodeOn(t, Options{}, listen(t)), plain},
		"TLS":        {secured, func(socket net.Conn) net.Conn { return tls.Client(socket, trust) }},
	} {
		for id := range 8 {
			t.Run(fmt.Sprint(name, " ", id), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(id), 0))
				for visit := range 10 {
					c := port.dial()
					socket := port.wrap(c.Socket)
					c.t, c.in = t, bufio.NewReader(socket)
					converse(c, socket, random, fmt.Sprint(id, "-", visit))
					_, _ = socket.Write(packet("GET a; SET a b; GET cold")) // never read
					check(t, c.Close())
				}
			})
		}
	}
}

func converse(c *client, socket net.Conn, random *rand.Rand, name string) {
	values := map[string]string{name: "$-1", "cold" + name: "$-1"}
	for range 8 {
		out, inOrder, tagged := randomPipeline(random, name, values)
		go func(piece int) {
			for part := range slices.Chunk(out, piece) {
				_, _ = socket.Write(part) // a failure shows in the replies
			}
		}(1 + random.IntN(len(out)))
		for len(inOrder)+len(tagged) > 0 {
			switch got := c.reply(); {
			case tagged[got]:
				delete(tagged, got)
			case len(inOrder) > 0 && got == inOrder[0]:
				inOrder = inOrder[1:]
			default:
				c.t.Fatalf("%s got %.100q", name, got)
			}
		}
	}
}

// randomPipeline returns requests, and the replies that are due.
func randomPipeline(random *rand.Rand, name string, values map[string]string) (out []byte, inOrder []string, tagged map[string]bool) {
	tagged = map[string]bool{}
	for i := range 1 + random.IntN(1<<random.IntN(7)) {
		key := []string{name, name, "cold" + name}[random.IntN(3)]
		switch kind, tag := random.IntN(8), fmt.Sprint(name, "/", i); kind {
		case 0:
			values[key] = tag + strings.Repeat("v", []int{0, 100, ownRoom / 2, ownRoom, 5 * ownRoom}[random.IntN(5)])
			out, inOrder = resp.AppendCommand(out, "SET", key, values[key]), append(inOrder, "+OK")
		case 1:
			out, tagged["["+tag+" $-1]"] = resp.AppendCommand(out, "TAGGED", tag, "GET", key+"-absent"), true
		case 2:
			out, inOrder = resp.AppendCommand(out, "PING", tag), append(inOrder, tag)
		default:
			out, inOrder = resp.AppendCommand(out, "GET", key), append(inOrder, values[key])
		}
	}
	return out, inOrder, tagged
}
