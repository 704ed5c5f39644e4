package server

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// losses are the ways in which the user game loses its right to the keys that begin with b.
var losses = map[string]func(*reloadable){
	"is removed": func(n *reloadable) { n.reload(n.root) },
	"loses a prefix": func(n *reloadable) {
		n.game.Write, n.game.Admin = []string{"a"}, nil
		n.reload(n.root, n.game)
	},
	"loses its password": func(n *reloadable) {
		n.game.PasswordHash = quickHash(n.t.(*testing.T), "another")
		n.reload(n.root, n.game)
	},
}

// dialSlow returns a client of the user game, with no buffer between it and the node.
func (n *node) dialSlow() (net.Conn, *client) {
	near, far := net.Pipe()
	n.t.Cleanup(func() { _ = near.Close() })
	check(n.t, near.SetDeadline(time.Now().Add(patience)))
	n.admit(far, ClientPort)
	c := &client{t: n.t, in: bufio.NewReader(near)}
	_, err := near.Write(packet("AUTH game " + password))
	check(n.t, err)
	c.expect("+OK")
	return near, c
}

func (c *client) readUntil(text string) {
	c.t.Helper()
	for seen := ""; !strings.HasSuffix(seen, text); {
		part, err := c.in.ReadString(text[len(text)-1])
		check(c.t, err)
		seen += part
	}
}

func TestNothingThatWaitsOutlivesItsRight(t *testing.T) {
	const slowly = "GET a; " // It is held, so that the rest is queued. Its reply is then left unread.
	for _, commands := range []string{
		slowly + "GET b", slowly + "LEND GET b", slowly + "MULTI; GET b; EXEC", slowly + "EVAL_RO return(redis.call('GET','b')) 1 b",
		slowly + "KEYS b*", slowly + "SCAN 0 MATCH b*", slowly + "XREAD STREAMS perch:log:b 1", slowly + "XRANGE perch:log 2 +",
		slowly + "PING; GETDEL b", slowly + "PING; MULTI; GETDEL b; EXEC", slowly + "PING; EVAL return(redis.call('GETDEL','b')) 1 b",
		slowly + "CLIENT LIST", slowly + "MULTI; CLIENT LIST; EXEC",
		"TAGGED t BLPOP b:list 0; " + slowly + "PING", "TAGGED t XREAD BLOCK 0 STREAMS perch:log 1; " + slowly + "PING",
		"TAGGED t XREAD BLOCK 0 STREAMS perch:log:b 1; " + slowly + "PING", "TAGGED t GET b:held; " + slowly + "PING",
		"HELLO 3; SUBSCRIBE b; " + slowly + "PING", "HELLO 3; CLIENT TRACKING ON BCAST PREFIX b; " + slowly + "PING",
	} {
		for _, name := range []string{"keeps its rights", "is removed", "loses a prefix", "loses its password"} {
			t.Run(commands+" "+name, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					n := startReloadable(t, Options{})
					n.game.Admin = []string{""}
					n.reload(n.root, n.game)
					root := n.as("default")
					root.send("SET a " + strings.Repeat("#", 4*flushSize)).expect("+OK")
					first, second := n.mark("a"), n.mark("b:held")
					socket, c := n.dialSlow()
					go func() { _, _ = socket.Write(packet(commands + "; TAGGED taken ECHO @")) }()
					c.readUntil("@")
					n.gate.Finish(first)
					c.readUntil("#")

					lose := losses[name]
					if lose != nil {
						lose(n)
					}
					root.send("MSET b secret b:secret 1 b:held secret; RPUSH b:list secret; PUBLISH b secret; CLIENT SETNAME secret").expect("+OK", ":1", ":...", "+OK")
					n.gate.Finish(second)
					if lose == nil {
						c.readUntil("secret")
						return
					}
					go func() { _, _ = socket.Write(packet("QUIT")) }()
					rest, _ := io.ReadAll(c.in)
					if shown := strings.ReplaceAll(string(rest), "#", ""); strings.Contains(shown, "secret") {
						t.Errorf("the user was shown %q", shown)
					}
					root.send("EXISTS b b:list").expect(":2")
				})
			})
		}
	}
}

func TestAQueuedCommandOutlivesTheLossOfAnotherRight(t *testing.T) {
	n := startReloadable(t, Options{})
	c := n.as("game")
	slot := n.mark("a")
	c.send("GET a; GET b; SET a 1; SET b 1; MULTI; GET a; EXEC; KEYS a*").sync()
	losses["loses a prefix"](n)
	n.gate.Finish(slot)
	c.expect("$-1", "-NOPERM ...", "+OK", "-NOPERM ...", "+OK", "+QUEUED", "[1]", "[a]")
}

// Simulated time stands still while a goroutine waits for the connection's lock.
func TestARemovedUserThatDoesNotReadIsClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if testing.Short() {
			t.Skip("takes 5 s")
		}
		n := startReloadable(t, Options{})
		socket, _ := n.dialSlow()
		_, err := socket.Write(packet("PING"))
		check(t, err)
		_, err = socket.Read(make([]byte, 1))
		check(t, err)
		n.reload(n.root)
		n.eventually("it is closed", func() bool { return n.Stats().Connections == 0 })
	})
}

// Package relay knows a denial by these words. Others would hide from a client that its write may have run at another node.
func TestLostRightsAreWordedAsAnyDenial(t *testing.T) {
	if !strings.HasPrefix(errRightsLost.Error(), "NOPERM User") {
		t.Error(errRightsLost)
	}
}
