package edge

import (
	"slices"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
)

// A route is how the edge carries a command.
type route uint8

const (
	// A node will most likely reject an unknown command. But it may be a write of a later
	// release, so it is carried as one.
	unknown route = iota

	read        // any node answers it in a moment, and it may be sent again
	longRead    // it may take long, or need a certain node, so it goes on a line
	write       // it goes under ONCE
	keyless     // as a read, but it shows no data
	transaction // it begins or ends a transaction or a watch: see multi.go
	ownCommand  // it is about the connection, so the edge answers it: see session.go
)

// routesOfKinds covers the command table. A new kind of command needs a row.
var routesOfKinds = [...]route{
	kv.Read:         read,
	kv.Write:        write,
	kv.StreamRead:   longRead,
	kv.KeyspaceRead: longRead,
	kv.Await:        longRead,
	kv.Watch:        transaction,
}

// localCommands covers the commands that a node has outside that table.
var localCommands = [...][]string{
	keyless: {
		"PING", "ECHO", "TIME", "LASTTICK", "LOGID", "SELECT", "INFO", "ROLE", "READONLY", "READWRITE", "COMMAND", "SUBLEASE", "CONFIG",
		"SLOWLOG", "LATENCY", "HOTKEYS",
	},
	transaction: {"MULTI", "EXEC", "DISCARD", "UNWATCH"},
	ownCommand:  {"QUIT", "RESET", "AUTH", "HELLO", "CLIENT", "SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE"},
}

func routeOf(name []byte) route {
	if command := kv.Lookup(name); command != nil && int(command.Kind) < len(routesOfKinds) {
		return routesOfKinds[command.Kind]
	}
	isName := func(candidate string) bool { return resp.Is(name, candidate) }
	for r, names := range localCommands {
		if slices.ContainsFunc(names, isName) {
			return route(r)
		}
	}
	return unknown
}

// Carries reports whether the edge knows how to carry a command.
func Carries(name string) bool { return routeOf([]byte(name)) != unknown }

func (r route) mayWrite() bool { return r == write || r == unknown }

// words is a command with its prefixes told apart. It points into the input.
type words struct {
	tag  []byte   // nil unless it is TAGGED
	once [][]byte // the words from ONCE up to the command; may be empty
	args [][]byte // without either prefix

	route     route
	undo      *putback.Pop // nil unless it is a pop whose elements may be put back
	hasMissed bool         // in the cache
	err       error        // why it is rejected; args is then whatever could be read, and may be empty
}

// split takes a command, or the start of one that could not be parsed.
func split(args [][]byte, err error) words {
	w := words{err: err}
	var tagged bool
	w.tag, w.args, tagged = kv.CutTag(args)
	if err != nil {
		return w
	}
	rest, err := kv.CutPrefixes(w.args, tagged)
	if err != nil {
		w.err = err
		return w
	}
	w.once = w.args[:len(w.args)-len(rest)]
	if len(w.once) == 0 && isLoan(rest) {
		rest = rest[1:] // An edge lends nothing, so the read gets its ordinary reply.
	}
	w.args = rest
	w.route = routeOf(rest[0])
	if w.route == unknown && w.is(notify.NoLoop) { // Only the edge itself may say that.
		w.err = kv.UnknownCommand(rest)
	}
	if w.route == keyless && kv.IsConfigSet(rest) {
		w.route = write
	}
	return w
}

func (w *words) is(name string) bool { return len(w.args) > 0 && resp.Is(w.args[0], name) }

// isExactly is for a command without arguments. With any, a node rejects it unheeded.
func (w *words) isExactly(name string) bool { return len(w.args) == 1 && w.is(name) }
