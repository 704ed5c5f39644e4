package edge

import (
	"bytes"
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// keptWatchTokens is how many watched transactions a connection recognises if they are sent again.
const keptWatchTokens = 16

var (
	errTwoTokens       = errors.New("ERR a transaction has one token: put ONCE before its EXEC")
	errTooManyOwnSteps = errors.New("ERR the CLIENT and HELLO commands of this transaction are too large: send them outside it")
)

// multi follows a connection's transaction as its commands arrive, just as a node will. The
// node checks the steps. The edge only needs to know where they end, and whether any writes.
type multi struct {
	open     bool
	refused  bool // its MULTI was
	writes   bool
	watching bool
	steps    int // that will have a reply in the EXEC's
	own      []ownStep
	ownBytes int
	once     [][]byte // the prefix of "ONCE token MULTI", which is moved to the EXEC

	// watchTokens are the application's own tokens for its last few watched transactions.
	watchTokens []string
}

func (m *multi) end() { *m = multi{watchTokens: m.watchTokens} }

// transact takes a command that is inside a transaction, or has to do with one.
func (c *conn) transact(w *words) {
	m := &c.multi
	kind := relay.Keyless // The node will say what is wrong with it.
	switch {
	case m.open && w.isExactly("EXEC"):
		c.exec(w)
		return
	case m.open && w.isExactly("DISCARD"):
		kind = relay.Discard
		m.end()
	case m.open && w.is("EXEC"):
		c.reject(w, kv.WrongArity("EXEC"))
		return
	case m.refused:
		c.reject(w, kv.ErrMultiRefused)
		return
	case m.open && !c.hasRoomForStep():
		c.reject(w, errNoRoom)
		return
	case m.open:
		kind = relay.Step
		m.writes = m.writes || w.route.mayWrite()
		if !w.is("MULTI") && !w.is("WATCH") { // A node rejects those, and goes on.
			m.steps++
		}
	case w.isExactly("MULTI"):
		kind = relay.Multi
		m.open = true
		for _, word := range w.once {
			m.once = append(m.once, bytes.Clone(word))
		}
		w.once = nil
	case w.isExactly("WATCH"): // A node would take it for the edge's word that a watch was lost.
		c.reply(w, resp.AppendError(nil, kv.WrongArity("WATCH").Error()))
		return
	case w.is("WATCH"):
		kind = relay.Watch
		m.watching = true
	case w.isExactly("UNWATCH"):
		kind = relay.Unwatch
		m.watching = false
	}
	c.addInOrder(c.newRelayed(w, relay.Command{Kind: kind}))
}

// hasRoomForStep bounds the steps that relays keep after they are answered. To refuse one
// spoils its transaction, which frees the others.
func (c *conn) hasRoomForStep() bool {
	return c.lane.charged <= allowance || c.edge.memory.hasRoom(1)
}

func (c *conn) exec(w *words) {
	m := &c.multi
	defer m.end()
	if m.once != nil {
		if len(w.once) > 0 && !slices.EqualFunc(w.once[1:], m.once[1:], bytes.Equal) {
			c.rejectExec(w, errTwoTokens)
			return
		}
		w.once = m.once
	}
	if c.mustConfirmWatch() {
		switch isIdle := c.awaitIdle(); {
		case !c.Alive():
			return
		case isIdle:
			m.watching = c.lane.relay.IsWatching()
		default:
			c.lane.relay.AddFailedWatch(true)
		}
	}
	isRepeat := len(w.once) > 0 && m.noteToken(string(once.AppendToken(nil, w.once)))
	if isRepeat {
		// EXEC ends a watch, so this copy would run without one. The node that had the first
		// copy prevents that, but the line may have moved since.
		c.lane.relay.AddFailedWatch(true)
	}
	if !m.watching && !isRepeat && resp.IsOnlyWatched(c.hello.Name) {
		c.rejectExec(w, resp.ErrUnwatched)
		return
	}
	kind := relay.ExecRead
	if m.writes {
		kind = relay.ExecWrite
	}
	r := c.newRelayed(w, relay.Command{Kind: kind})
	r.isWatched = m.watching && !isRepeat
	if len(m.own) > 0 {
		m.open = false
		c.execWithOwnSteps(r, m.own)
		return
	}
	c.addInOrder(r)
}

// mustConfirmWatch reports whether an EXEC has to wait for the reply to its WATCH, which a node may forbid and forget.
func (c *conn) mustConfirmWatch() bool { return c.multi.watching && resp.IsOnlyWatched(c.hello.Name) }

func (c *conn) rejectExec(w *words, err error) {
	c.multi.open = false
	c.reject(w, err)
	c.lane.relay.AddDiscard()
}

// noteToken takes the application's own token for an EXEC, and reports whether a watched transaction had it before.
func (m *multi) noteToken(token string) bool {
	if slices.Contains(m.watchTokens, token) {
		return true
	}
	if m.watching {
		m.watchTokens = append(m.watchTokens, token)
		m.watchTokens = m.watchTokens[max(len(m.watchTokens)-keptWatchTokens, 0):]
	}
	return false
}
