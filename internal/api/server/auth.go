package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/proof"
)

const (
	// loginTime is how long a stranger may hold one of the connections.
	loginTime = 30 * time.Second

	// maxGuesses wrong passwords end a connection.
	maxGuesses = 8
)

// Redis's own texts, as far as clients match on them.
var (
	errNoAuth     = errors.New(outcome.NoAuth) //nolint:staticcheck
	errNoPassword = errors.New("ERR AUTH called without any password configured: connect without one")
)

// keyless lists the local commands that any user may give, because they neither
// show nor change a key. One that is not listed needs the right to do anything.
var keyless = []string{
	"PING", "ECHO", "HELLO", "AUTH", "RESET", "TIME", "LASTTICK", "LOGID", "SELECT", "INFO", "CLIENT", "CONFIG", "COMMAND",
	"LATENCY", "SLOWLOG", "HOTKEYS", // What the last two, INFO and CLIENT show depends on the viewer.
	"MULTI", "EXEC", "DISCARD", "UNWATCH", "ROLE", "READONLY", "READWRITE", "SENTINEL", sublease.RenewCommand,
	"SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE", // Package notify checks their channels.
}

// A session is who is at the other end of a connection. It belongs to the receiver.
type session struct {
	user       *access.User // nil until a login
	pass       *access.Pass // by which it was made
	owner      kv.Owner     // of its ONCE tokens
	firstOwner kv.Owner     // that of its first login
	readLine   uint32       // see chooseLine
	hasLine    bool
	eviction   *time.Timer      // runs until then
	exchange   *access.Exchange // nil unless it has begun a login by proof
}

// greet shakes hands if the port has TLS, and starts the wait for a login.
func (c *conn) greet() bool {
	if c.server.options.Users != nil {
		c.awaitLogin()
	}
	secured, ok := c.socket.(*tls.Conn)
	if !ok {
		return true
	}
	ctx, cancel := context.WithTimeout(c.loginContext(), loginTime)
	defer cancel()
	defer context.AfterFunc(c.server.stopping, cancel)()
	err := secured.HandshakeContext(ctx)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = plain.Conn.Write([]byte("-ERR this port takes only TLS\r\n"))
		poll.HangUp(plain.Conn)
	}
	return err == nil
}

// loginContext ends if the connection is evicted from the lobby.
func (c *conn) loginContext() context.Context {
	if c.stay == nil {
		return c.alive
	}
	return c.stay.Context()
}

func (c *conn) awaitLogin() {
	c.session = session{eviction: time.AfterFunc(loginTime, func() { _ = c.socket.Close() })}
}

func (s *session) stopEviction() {
	if s.eviction != nil {
		s.eviction.Stop()
	}
}

// authorize is the only check of a client's rights. Every request passes it on
// arrival, with its prefixes off and before it is answered, queued, forwarded or
// ordered, so no way of sending a command can differ. For the same reason a login
// takes effect here, although its reply may have to wait its turn.
func (c *conn) authorize(r *request) error {
	if r.err == nil && r.local != nil {
		if r.local.name == "AUTH" && isProof(r.args) {
			return c.takeProof(r)
		}
		if name, password, given := credentials(r); given {
			if err := c.refuseLogin(r); err != nil {
				return err
			}
			return c.logIn(name, password)
		}
	}
	switch {
	case r.last: // QUIT, or the end of a stream that makes no sense
		return r.err
	case r.asksWhoWasRemoved():
		return nil
	case !c.followUser():
		return errNoAuth
	case r.err != nil:
		return r.err
	case c.isFailedWatchOfEdge(r):
		return nil
	case r.command != nil && r.command.IsGroupChange():
		if prefix, _ := kv.StreamPrefix(r.args[2]); c.user.May(access.Administer, prefix) {
			forced := kv.ForceGroupChange(r.args)
			r.all, r.args = slices.Concat(r.oncePrefix(), forced), forced
		}
		fallthrough
	case r.command != nil:
		return c.permit(r.command, r.args)
	case r.local.name == "RESET" && !r.tagged:
		c.awaitLogin()
		return nil
	case slices.Contains(keyless, r.local.name):
		return nil
	}
	return c.permitEverywhere(access.Administer, r.local.name)
}

// permit goes by the command table alone, so a new row is covered as it is written,
// and a new kind needs the right to write. A transaction's steps come here one by one.
func (c *conn) permit(command *kv.Command, args [][]byte) error {
	if command.IsEvalOrScript() {
		return c.permitScript(command, args)
	}
	if command.Publishes() {
		return notify.CheckPublish(c.user, args[1])
	}
	if command.IsPubSub() {
		return notify.CheckPubSub(c.user, args)
	}
	if command == &kv.SetEvents {
		return c.permitEverywhere(access.Administer, "config|set")
	}
	if (command == &kv.Forfeit || command == &kv.SettlePops) && (c.user.MaySome(access.Read) || c.user.MayWriteSome()) {
		return nil // It concerns only the user's own tokens and pops.
	}
	if command.IsGroupChange() { // It changes no key, and a consumer should need no right to.
		prefix, _ := kv.StreamPrefix(args[2])
		if kv.IsForcedGroupChange(args) {
			return c.permitKeys(access.Administer, [][]byte{prefix})
		}
		return c.permitStreams(command, prefix)
	}
	right := access.Write
	switch command.Kind {
	case kv.Read, kv.Watch, kv.Await:
		right = access.Read
	case kv.StreamRead:
		query, err := kv.ParseQuery(args)
		if err != nil {
			return err
		}
		return c.permitStreams(command, query.Prefixes()...)
	case kv.KeyspaceRead:
		right = access.Read
		if scan, err := kv.ParseScan(args); err == nil && c.user.May(right, scan.Prefix()) {
			return nil
		}
	}
	keys := command.Keys.Of(args)
	if command.IsExecFenced() {
		return c.permitFencedSteps(args, keys)
	}
	if command.IsFenceWatch() && c.user.MayWriteSome() {
		return c.permitKeys(access.Read, args[3:4])
	}
	if command.UsesFence() && len(keys) == 0 && c.user.MayWriteSome() {
		return nil // a user's fences concern only its own writes
	}
	if command.TouchesEverything() || len(keys) == 0 {
		return c.permitEverywhere(right, command.Name)
	}
	if len(keys) > 1 {
		if target, onlyOne := command.Target(); onlyOne {
			return cmp.Or(c.permitKeys(access.Write, keys[target:][:1]), c.permitKeys(access.Read, keys))
		}
	}
	return c.permitKeys(right, keys)
}

func (c *conn) permitStreams(command *kv.Command, prefixes ...[]byte) error {
	if prefixes[0] == nil {
		return c.permitEverywhere(access.Read, command.Name)
	}
	return c.permitKeys(access.Read, prefixes)
}

func (c *conn) permitKeys(right access.Right, keys [][]byte) error {
	for _, key := range keys {
		if !c.user.May(right, key) {
			return fmt.Errorf("NOPERM User %s has no permissions to %v the '%.128s' key", c.user.Name, right, key)
		}
	}
	return nil
}

func (c *conn) permitEverywhere(right access.Right, command string) error {
	if c.user.May(right, nil) {
		return nil
	}
	return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command over all keys", c.user.Name, strings.ToLower(command))
}

// refuseLogin returns the error that a login would be answered with, whatever its password.
// A login that is refused must not change the user, so this comes first.
func (c *conn) refuseLogin(r *request) error {
	if c.multi.IsOpen() && !r.tagged {
		return kv.ErrNotQueueable
	}
	if r.local.name != "HELLO" {
		return nil
	}
	_, _, err := c.parseHello(r.args[1:])
	return err
}

// credentials finds those of AUTH or HELLO.
func credentials(r *request) (name, password string, given bool) {
	switch args := r.args; {
	case r.local.name == "AUTH" && len(args) == 2:
		return access.DefaultUser, string(args[1]), true
	case r.local.name == "AUTH" && len(args) == 3:
		return string(args[1]), string(args[2]), true
	case r.local.name == "HELLO":
		for i := 2; i+2 < len(args); i += 2 {
			if resp.Is(args[i], "AUTH") {
				return string(args[i+1]), string(args[i+2]), true
			}
		}
	}
	return "", "", false
}

// logIn leaves the session as it was if it fails, as Redis does.
func (c *conn) logIn(name, password string) error {
	return c.become(c.server.options.Users.Admit(c.loginContext(), c.socket.RemoteAddr().String(), name, password))
}

// isProof reports whether the arguments of AUTH are a step of package proof.
func isProof(args [][]byte) bool { return len(args) == 4 && resp.Is(args[1], proof.Word) }

func (c *conn) takeProof(r *request) error {
	if err := c.refuseLogin(r); err != nil {
		return err
	}
	from := access.Caller{Address: c.socket.RemoteAddr().String()}
	if secured, ok := c.socket.(*tls.Conn); ok {
		from.TLS = new(secured.ConnectionState())
	}
	if c.exchange == nil {
		c.exchange = new(access.Exchange)
	}
	reply, pass, err := c.exchange.Take(c.loginContext(), c.server.options.Users, from, proof.Step(r.args[2]), string(r.args[3]))
	if err != nil {
		return c.become(nil, nil)
	}
	r.status = string(resp.AppendStatus(nil, reply))
	if pass == nil {
		return nil
	}
	return c.become(pass, pass.User())
}

// become ends a login, which has failed if there is no user.
func (c *conn) become(pass *access.Pass, user *access.User) error {
	c.order.ForgetTime() // that may have taken a while
	if user == nil {
		c.ending = c.counters.failedLogins.Add(1) >= maxGuesses || c.loginContext().Err() != nil
		return proof.ErrWrong
	}
	if err := c.takePlace(user.Name); err != nil {
		c.ending = true
		return err
	}
	c.stopEviction()
	c.user, c.owner = user, kv.OwnerNamed(user.Name)
	c.pass = pass
	c.badge.pass.Store(pass)
	c.firstOwner = cmp.Or(c.firstOwner, c.owner)
	return nil
}

// auth only replies: see authorize.
func auth(c *conn, args [][]byte) {
	switch {
	case len(args) > 3 && !isProof(args):
		c.fail(kv.ErrSyntax)
	case c.server.options.Users == nil:
		c.fail(errNoPassword)
	default:
		replyOK(c, args)
	}
}
