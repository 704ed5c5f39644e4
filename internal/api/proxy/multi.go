package proxy

import (
	"slices"

	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// keptWatchTokens is how many watched transactions a connection recognises if they are sent again.
const keptWatchTokens = 16

// multi follows a connection's transaction as its commands arrive, just as a node will. The
// node checks the steps. The proxy only needs to know where they end, and whether any writes.
type multi struct {
	open     bool
	writes   bool
	watching bool
	token    string // of "ONCE token MULTI"

	// watchTokens are the application's own tokens for its last few watched transactions.
	watchTokens []string
}

// transact describes a request if it is part of a transaction, and reports whether it is.
func (c *conn) transact(r *request, w *words) bool {
	m, kind := &c.multi, &r.relayed.Kind
	switch {
	case m.open && w.isExactly("EXEC"):
		c.exec(r, w)
		m.end()
	case m.open && w.isExactly("DISCARD"):
		*kind = relay.Discard
		m.end()
	case m.open:
		*kind = relay.Step
		m.writes = m.writes || mayWrite(w)
	case w.isExactly("MULTI"):
		*kind = relay.Multi
		m.open = true
		m.token = string(w.token)
	case w.is("WATCH"):
		*kind = relay.Watch
		m.watching = true
	case w.isExactly("UNWATCH"):
		*kind = relay.Unwatch
		m.watching = false
	case slices.ContainsFunc([]string{"MULTI", "EXEC", "DISCARD", "UNWATCH"}, w.is):
		*kind = relay.Keyless // the node will say what is wrong
	default:
		return false
	}
	return true
}

// hasNoRoomForStep bounds the steps that relays keep after they are answered. To refuse one
// spoils its transaction, which frees the others.
func (c *conn) hasNoRoomForStep(w *words) bool {
	isStep := c.multi.open && !w.isExactly("EXEC") && !w.isExactly("DISCARD")
	return isStep && c.lane.charged > allowance && !c.proxy.memory.hasRoom(1)
}

func mayWrite(w *words) bool {
	if len(w.args) == 0 {
		return false
	}
	command := kv.Lookup(w.args[0])
	return command == nil || command.Kind == kv.Write
}

func (c *conn) exec(r *request, w *words) {
	m := &c.multi
	r.relayed.Kind = relay.ExecRead
	if m.writes {
		r.relayed.Kind = relay.ExecWrite
	}
	r.hasToken = m.token != ""
	r.isWatched = m.watching
	token := m.token
	if w.token != nil {
		token = string(w.token)
	}
	switch {
	case token == "":
	case slices.Contains(m.watchTokens, token):
		// A node never runs such a repeat without a watch, but the line may have moved to
		// one that has not seen the token. A WATCH inside MULTI counts as one that failed.
		r.isWatched = false
		c.lane.whisper(relay.Step, "WATCH", "key")
	case m.watching:
		m.watchTokens = append(m.watchTokens, token)
		m.watchTokens = m.watchTokens[max(len(m.watchTokens)-keptWatchTokens, 0):]
	}
}

func (m *multi) end() { *m = multi{watchTokens: m.watchTokens} }
