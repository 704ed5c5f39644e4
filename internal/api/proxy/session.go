package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/access"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/resp"
)

// maxGuesses wrong passwords end a connection.
const maxGuesses = 8

var replyOK = resp.AppendStatus(nil, "OK")

// A session is who is at the other end of a connection. No node can keep that, since a
// connection's commands go to any.
type session struct {
	hello    resp.Hello
	upstream *upstream // nil until a node has accepted the login, or the lack of one
	tagging  *upstream // nil until the first TAGGED command
	guesses  int
	eviction *time.Timer
}

// evictStranger ends the connection if the nodes want a password, and it has given none.
func (c *conn) evictStranger() {
	c.mu.Lock()
	known := c.upstream != nil
	c.mu.Unlock()
	if known {
		return
	}
	u, err := c.proxy.upstreams.acquire(login{version: resp.V2})
	if err != nil {
		c.kill()
		return
	}
	c.proxy.upstreams.release(u)
}

// isStranger reports whether the nodes want a password that the client has yet to give.
func (c *conn) isStranger() bool { return c.connect(nil) != nil }

// logsIn reports whether a command chooses the connection's upstream by itself.
func (c *conn) logsIn(w *words) bool {
	return c.upstream == nil && (w.is("AUTH") || w.is("HELLO"))
}

// connect sees that the connection has an upstream. It returns why not, or else the error given.
func (c *conn) connect(otherwise error) error {
	if c.upstream != nil {
		return otherwise
	}
	return cmp.Or(c.become(c.hello), otherwise)
}

// become changes the connection's user, protocol or name. It leaves all as it was if that fails.
func (c *conn) become(hello resp.Hello) error {
	wanted := login{version: hello.Version}
	if hello.LogsIn {
		wanted.user = hello.User
		wanted.password = cmp.Or(hello.Password, "\x00") // the Go client takes "" for no login
	}
	if c.upstream != nil && c.upstream.login == wanted {
		c.hello = hello
		return nil
	}
	c.awaitAnswers()
	u, err := c.acquire(wanted)
	if err != nil {
		return c.failToLogIn(err)
	}
	c.logOut()
	c.hello = hello
	c.upstream = u
	c.lane.relay.Reconnect()
	return nil
}

// acquire lets go of the lock meanwhile.
func (c *conn) acquire(wanted login) (*upstream, error) {
	c.unlockAndFlush()
	defer c.mu.Lock()
	return c.proxy.upstreams.acquire(wanted)
}

// upstreamForTagged makes do with the usual one while no node can be reached.
func (c *conn) upstreamForTagged() *upstream {
	if c.tagging == nil && c.upstream.Connected() {
		wanted := c.upstream.login
		wanted.tagged = true
		c.tagging, _ = c.acquire(wanted)
	}
	return cmp.Or(c.tagging, c.upstream)
}

// awaitAnswers returns once no command needs the present upstream.
func (c *conn) awaitAnswers() {
	c.await(func() bool { return c.tagged+c.unstarted == 0 && c.lane.relay.Idle() })
}

// failToLogIn returns the reply for the client. If no node could be reached, the connection
// ends as it would with a node that is down.
func (c *conn) failToLogIn(err error) error {
	refusal, fromNode := errors.AsType[client.ServerError](err)
	if !fromNode {
		c.proxy.options.Log.Warn("cannot reach any node", "error", err)
		c.ending = true
		return fmt.Errorf("LOADING the proxy cannot reach any node: %w", err)
	}
	if refusal.Code() == "WRONGPASS" {
		c.guesses++
		c.ending = c.guesses >= maxGuesses
	}
	return refusal
}

func (c *conn) logOut() {
	for _, u := range []*upstream{c.upstream, c.tagging} {
		if u != nil {
			c.proxy.upstreams.release(u)
		}
	}
	c.upstream = nil
	c.tagging = nil
}

// answerItself replies to a command that is about the connection, and reports whether it was one.
func (c *conn) answerItself(w *words) bool {
	var run func(args [][]byte) ([]byte, error)
	switch {
	case w.is("QUIT"):
		run = c.quit
	case w.is("RESET"):
		run = c.reset
	case w.is("AUTH"):
		run = c.auth
	case w.is("HELLO"):
		run = c.greet
	case w.is("CLIENT"):
		run = c.client
	default:
		return false
	}
	switch always := w.is("QUIT"); {
	case !always && w.tag != nil && !w.is("CLIENT"):
		run = refuse(errTaggedState)
	case !always && w.tag == nil && c.multi.open && !w.is("RESET"):
		run = refuse(kv.ErrNotQueueable)
	}
	if reply, err := run(w.args); err != nil {
		c.reject(w, err)
	} else {
		c.reply(w, reply)
	}
	return true
}

func refuse(err error) func([][]byte) ([]byte, error) {
	return func([][]byte) ([]byte, error) { return nil, err }
}

func (c *conn) quit([][]byte) ([]byte, error) {
	c.ending = true
	return replyOK, nil
}

func (c *conn) reset(args [][]byte) ([]byte, error) {
	if len(args) != 1 {
		return nil, kv.WrongArity("RESET")
	}
	c.awaitAnswers()
	c.lane.release()
	c.lane = newLane(c)
	c.multi.end()
	c.logOut()
	c.hello = resp.Hello{Version: resp.V2}
	c.eviction.Reset(loginTime)
	return resp.AppendStatus(nil, "RESET"), nil
}

func (c *conn) auth(args [][]byte) ([]byte, error) {
	hello := c.hello
	hello.LogsIn = true
	hello.Password = string(args[len(args)-1])
	switch len(args) {
	case 1:
		return nil, c.connect(kv.WrongArity("AUTH"))
	case 2:
		hello.User = access.DefaultUser
	case 3:
		hello.User = string(args[1])
	default:
		return nil, c.connect(kv.ErrSyntax)
	}
	return replyOK, c.become(hello)
}

func (c *conn) greet(args [][]byte) ([]byte, error) {
	hello, err := c.hello.With(args[1:])
	if err != nil {
		return nil, c.connect(err)
	}
	return hello.Version.AppendHello(nil, "standalone", "master", c.id), c.become(hello)
}

func (c *conn) client(args [][]byte) ([]byte, error) {
	if len(args) < 2 {
		return nil, kv.WrongArity("CLIENT")
	}
	is := func(subcommand string, arity int) bool { return resp.Is(args[1], subcommand) && len(args) == arity }
	switch {
	case is("ID", 2):
		return resp.AppendInt(nil, c.id), nil
	case is("GETNAME", 2) && c.hello.Name == "":
		return c.hello.Version.AppendNull(nil), nil
	case is("GETNAME", 2):
		return resp.AppendBulk(nil, c.hello.Name), nil
	case is("SETNAME", 3):
		if err := resp.CheckClientName(args[2]); err != nil {
			return nil, err
		}
		c.hello.Name = string(args[2])
		return replyOK, nil
	case is("SETINFO", 4):
		return replyOK, nil
	}
	return nil, fmt.Errorf("ERR unknown subcommand '%.128s' of CLIENT, or the wrong number of arguments for it", args[1])
}
