package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// loginTime is how long a stranger may hold one of the connections.
	loginTime = 30 * time.Second

	// maxGuesses wrong passwords end a connection.
	maxGuesses = 8

	// The Go client takes an empty password for none. Nodes reject this one too.
	emptyPassword = "\x00"
)

var errCommandInDoubt = outcome.Refusal("the login cannot change while an earlier command may yet reach a node")

var replyOK = resp.AppendStatus(nil, "OK")

// A session is who is at the other end of a connection. No node can keep that, since a
// connection's commands go to any.
type session struct {
	hello     resp.Hello
	upstream  *upstream   // nil until a node has accepted the login, or the lack of one
	tagging   *upstream   // nil until the first TAGGED command
	taggingAt time.Time   // when the last wait for it ended
	unwatch   func() bool // keeps the end of upstream's login from ending the connection
	guesses   int
	eviction  *time.Timer
}

// evictStranger ends the connection if the nodes want a password, and it has given none.
func (c *conn) evictStranger() {
	c.mu.Lock()
	known := c.upstream != nil
	c.mu.Unlock()
	if known {
		return
	}
	u, err := c.edge.upstreams.acquire(anonymous)
	if err != nil {
		c.kill()
		return
	}
	c.edge.upstreams.release(u)
}

// isForStrangers reports whether a command needs no login.
func (w *words) isForStrangers() bool {
	if w.err != nil {
		return false
	}
	return w.is("AUTH") || w.is("HELLO") || w.is("QUIT")
}

// connect sees that the connection has an upstream, or returns why not.
func (c *conn) connect() error {
	if c.upstream != nil {
		return nil
	}
	return c.become(c.hello)
}

// become changes the connection's user, protocol or name. It leaves all as it was if that fails.
func (c *conn) become(hello resp.Hello) error {
	wanted := login{version: hello.Version}
	if hello.LogsIn {
		wanted.user = hello.User
		wanted.password = cmp.Or(hello.Password, emptyPassword)
	}
	if c.upstream != nil && c.upstream.login == wanted {
		c.hello = hello
		return nil
	}
	if err := c.awaitAnswers(); err != nil {
		return err
	}
	u, err := c.acquire(wanted)
	if err != nil {
		return c.failToLogIn(err)
	}
	c.logOut()
	c.hello = hello
	c.upstream = u
	c.stay.Leave()
	c.listening.logIn(hello.User)
	c.unwatch = context.AfterFunc(u.revoked, c.kill)
	c.lane.relay.Reconnect()
	poll.Redate(c.socket, u.knownTick()) // Before the first login the edge may have known none.
	return nil
}

// acquire lets go of the lock meanwhile.
func (c *conn) acquire(wanted login) (*upstream, error) {
	deadline := c.lane.relay.Deadline(c.arrivedAt)
	c.unlockAndFlush()
	defer c.noteOldInput()
	defer c.mu.Lock()
	return c.edge.upstreams.acquireBy(wanted, deadline)
}

// upstreamForTagged makes do with the usual one while no node can be reached.
func (c *conn) upstreamForTagged() *upstream {
	if c.tagging == nil && c.upstream.Connected() {
		wanted := c.upstream.login
		wanted.tagged = true
		c.tagging, _ = c.acquire(wanted)
		c.taggingAt = time.Now()
	}
	return cmp.Or(c.tagging, c.upstream)
}

// awaitAnswers returns once no command needs the present upstream.
func (c *conn) awaitAnswers() error {
	if c.tagged > 0 { // Any of them may block.
		c.await(func() bool { return c.tagged == 0 })
		c.renewInput()
	}
	if !c.awaitIdle() {
		c.ending = true // The commands behind this one must not run under the present login.
		return errCommandInDoubt
	}
	c.arrivedAt = c.lane.relay.Deadline(c.arrivedAt).Add(-relay.Timeout)
	return nil
}

// failToLogIn returns the reply for the client. If no node could be reached, the connection
// ends, as it would with a node that is down.
func (c *conn) failToLogIn(err error) error {
	refusal, fromNode := errors.AsType[client.ServerError](err)
	if !fromNode {
		c.edge.options.Log.Warn("cannot reach any node", "error", err)
		c.ending = true
		return outcome.Refusal("the edge cannot reach any node: " + err.Error())
	}
	if refusal.Code() == "WRONGPASS" {
		c.guesses++
		c.ending = c.guesses >= maxGuesses
	}
	return refusal
}

func (c *conn) logOut() {
	if c.upstream != nil {
		c.unwatch()
	}
	for _, u := range []*upstream{c.upstream, c.tagging} {
		if u != nil {
			c.edge.upstreams.release(u)
		}
	}
	c.upstream = nil
	c.tagging = nil
}

// answerItself replies to a command that is about the connection.
func (c *conn) answerItself(w *words) {
	if reply, err := c.runOwn(w); err != nil {
		c.reject(w, err)
	} else {
		c.reply(w, reply)
	}
}

func (c *conn) runOwn(w *words) ([]byte, error) {
	defer c.heedName()
	switch {
	case w.is("QUIT"):
		c.endWatch()
		c.ending = true
		return replyOK, nil
	case w.tag != nil && w.is("CLIENT"):
		return c.client(w.args)
	case w.tag != nil:
		return nil, errTaggedState
	case w.is("RESET"):
		return c.reset(w.args)
	case c.multi.IsOpen():
		return nil, kv.ErrNotQueueable
	case w.is("AUTH"):
		return c.auth(w.args)
	case w.is("HELLO"):
		return c.greet(w.args)
	}
	return c.client(w.args)
}

func (c *conn) heedName() {
	c.parting.library.NoteName(c.hello.Name)
	c.lane.relay.IsPatient, c.lane.relay.Patience = c.parting.library.HasStatedTimeOut(), c.parting.library.Patience()
}

func (c *conn) reset(args [][]byte) ([]byte, error) {
	if len(args) != 1 {
		return nil, kv.WrongArity("RESET")
	}
	c.endWatch()
	if err := c.awaitAnswers(); err != nil {
		return nil, err
	}
	c.lane.release()
	c.lane = newLane(c)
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
		return nil, cmp.Or(c.connect(), kv.WrongArity("AUTH"))
	case 2:
		hello.User = access.DefaultUser
	case 3:
		hello.User = string(args[1])
	default:
		return nil, cmp.Or(c.connect(), kv.ErrSyntax)
	}
	return replyOK, c.become(hello)
}

func (c *conn) greet(args [][]byte) ([]byte, error) {
	hello, err := c.hello.With(args[1:])
	if err != nil {
		return nil, cmp.Or(c.connect(), err)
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
