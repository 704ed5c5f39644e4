package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/access"
)

// killGrace is how long a connection that is killed may take over the replies that it is owed.
const killGrace = promised + time.Second

var errNoSuchClient = errors.New("ERR No such client")

// A badge is what any goroutine may know of a connection without its lock, which a client that does not read can keep.
type badge struct {
	pass                          atomic.Pointer[access.Pass] // of its last login
	name, library, libraryVersion label
	listens, subscribes, killed   atomic.Bool
	activeAt                      atomic.Int64 // the second of its last packet, on the monotonic clock
}

// A label is a text that a client has chosen. It can neither forge a field of a listing nor swell it.
type label struct{ text atomic.Pointer[string] }

func (l *label) set(text string) {
	const maxSize = 256
	printable := func(r rune) rune {
		if r <= ' ' || r > '~' {
			return '_'
		}
		return r
	}
	l.text.Store(new(strings.Clone(strings.Map(printable, text[:min(len(text), maxSize)]))))
}

func (l *label) get() string {
	if text := l.text.Load(); text != nil {
		return *text
	}
	return ""
}

func (c *conn) noteActive() {
	if second := int64(c.now().Mono / time.Second); second != c.badge.activeAt.Load() {
		c.badge.activeAt.Store(second)
	}
}

// listedUser is empty for a stranger.
func (c *conn) listedUser() string {
	if pass := c.badge.pass.Load(); pass != nil {
		return pass.Name()
	}
	if c.server.options.Users == nil {
		return access.DefaultUser
	}
	return ""
}

// appendListing has only fields that Redis has too, since some clients reject any other.
func (c *conn) appendListing(out []byte, now time.Duration) []byte {
	flags, command := "N", "NULL"
	if c.badge.subscribes.Load() {
		flags = "P"
	}
	if last := c.tallies.Last(); last != nil {
		command = strings.ToLower(last.Command)
	}
	age := int64(c.age() / time.Second)
	idle := min(max(int64(now/time.Second)-c.badge.activeAt.Load(), 0), age)
	out = fmt.Appendf(out, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=0 ",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.badge.name.get(), age, idle, flags)
	return fmt.Appendf(out, "cmd=%s user=%s lib-name=%s lib-ver=%s\n", command, c.listedUser(), c.badge.library.get(), c.badge.libraryVersion.get())
}

// A clientFilter selects the connections that pass all its tests.
type clientFilter []func(*conn) bool

// parseFilter reads pairs such as "USER game". ID may have several values.
func (c *conn) parseFilter(args [][]byte, skipsSelf bool) (filter clientFilter, _ error) {
	for len(args) >= 2 {
		option, value := strings.ToUpper(string(args[0])), string(args[1])
		number, isNumber := resp.ParseInt(args[1])
		args = args[2:]
		var test func(*conn) bool
		switch {
		case option == "ID" && isNumber:
			ids := map[int64]bool{number: true}
			args = cutIDs(args, ids)
			test = func(other *conn) bool { return ids[other.id] }
		case option == "MAXAGE" && isNumber:
			test = func(other *conn) bool { return int64(other.age()/time.Second) >= number }
		case option == "ADDR":
			test = func(other *conn) bool { return other.socket.RemoteAddr().String() == value }
		case option == "LADDR":
			test = func(other *conn) bool { return other.socket.LocalAddr().String() == value }
		case option == "USER":
			test = func(other *conn) bool { return other.listedUser() == value }
		case option == "TYPE":
			if test = clientTypes[strings.ToLower(value)]; test == nil {
				return nil, fmt.Errorf("ERR Unknown client type '%.128s'", value)
			}
		case option == "SKIPME" && slices.Contains([]string{"yes", "no"}, strings.ToLower(value)):
			skipsSelf = strings.EqualFold(value, "yes")
			continue
		default:
			return nil, kv.ErrSyntax
		}
		if filter = append(filter, test); len(filter) > maxClientTests {
			return nil, kv.ErrSyntax
		}
	}
	if len(args) > 0 {
		return nil, kv.ErrSyntax
	}
	return append(filter, func(other *conn) bool { return other != c || !skipsSelf }), nil
}

// maxClientTests bounds a filter, since each of its tests visits every connection.
const maxClientTests = 16

var clientTypes = map[string]func(*conn) bool{
	"normal":  func(c *conn) bool { return !c.badge.subscribes.Load() },
	"pubsub":  func(c *conn) bool { return c.badge.subscribes.Load() },
	"master":  func(*conn) bool { return false },
	"replica": func(*conn) bool { return false },
	"slave":   func(*conn) bool { return false },
}

// cutIDs moves the numbers at the start of args into a set.
func cutIDs(args [][]byte, ids map[int64]bool) (rest [][]byte) {
	for i, arg := range args {
		id, ok := resp.ParseInt(arg)
		if !ok {
			return args[i:]
		}
		ids[id] = true
	}
	return nil
}

// clients returns the connections of some users that pass a filter, oldest first.
func (s *Server) clients(ofUser func(string) bool, filter clientFilter) []*conn {
	conns := slices.DeleteFunc(s.connections(func(Client) bool { return true }), func(c *conn) bool {
		fails := func(test func(*conn) bool) bool { return !test(c) }
		return c.badge.killed.Load() || !ofUser(c.listedUser()) || slices.ContainsFunc(filter, fails)
	})
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Compare(a.id, b.id) })
	return conns
}

func clientInfo(c *conn, _ [][]byte) {
	c.out = c.version.AppendText(c.out, c.appendListing(nil, c.now().Mono))
}

func clientList(c *conn, args [][]byte) {
	filter, err := c.parseFilter(args[2:], false)
	if err != nil {
		c.fail(err)
		return
	}
	var text []byte
	for _, other := range c.server.clients(c.viewer().sees, filter) {
		text = other.appendListing(text, c.now().Mono)
	}
	c.out = c.version.AppendText(c.out, text)
}

// clientKill lets each connection have the replies to what it has begun, so that its client need not guess.
func clientKill(c *conn, args [][]byte) {
	options := args[2:]
	isOldForm := len(options) == 1
	if isOldForm {
		options = [][]byte{[]byte("ADDR"), args[2]}
	}
	filter, err := c.parseFilter(options, !isOldForm)
	if err != nil {
		c.fail(err)
		return
	}
	killed := c.server.clients(c.viewer().owns, filter)
	for _, other := range killed {
		other.badge.killed.Store(true)
		other.dismiss()
		time.AfterFunc(killGrace, other.sever)
	}
	switch {
	case !isOldForm:
		c.out = resp.AppendInt(c.out, int64(len(killed)))
	case len(killed) == 0:
		c.fail(errNoSuchClient)
	default:
		replyOK(c, args)
	}
}
