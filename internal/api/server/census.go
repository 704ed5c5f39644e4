package server

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	// A node has so many questions open at a time. Each costs an entry in the log for every node.
	maxQuestions = 32

	// A member whose answer takes longer than this is taken to be down, and so to have no subscribers.
	answerPatience = 1500 * time.Millisecond
)

// A census answers PUBSUB for the whole cluster.
//
// Clients take Perch for one server. socket.io's adapter asks PUBSUB NUMSUB how many of its servers there are,
// and waits for just so many answers. With one node's count it would silently leave out the others.
//
// No node keeps the others' subscriptions. The question goes through the log, and so does each node's answer.
// That takes as long as two writes, and costs nothing until somebody asks.
type census struct {
	server *Server
	turns  *fair.Turns
	open   sync.Map // for each id, a chan memo of its answers
}

// A memo is a question or an answer, as the log has it.
type memo struct {
	ID       uint64           `json:"id"`
	From     wire.NodeID      `json:"from"`
	Owner    kv.Owner         `json:"owner"` // who has asked, and pays for the answers too
	Question *notify.Question `json:"question,omitempty"`
	Tally    notify.Tally     `json:"tally,omitzero"`
}

// askPubSub runs on a goroutine of its own, and returns what done takes.
func (p *pending) askPubSub() (reply []byte, failure error) {
	question, reply, err := notify.ParsePubSub(p.args)
	if err != nil {
		reply = resp.AppendError(nil, err.Error())
	}
	if reply != nil {
		return reply, nil
	}
	question.AskAs(p.user)
	c := &p.conn.server.census
	turn, failure := c.turns.Take(p.wanted, nameOf(p.user))
	if failure != nil {
		return nil, failure
	}
	defer turn.End()
	tallies, failure := c.askOthers(p.wanted, memo{ID: rand.Uint64(), Owner: p.owner, Question: question})
	if failure != nil {
		return nil, failure
	}
	return question.Reply(append(tallies, c.server.hub.Answer(question))), nil
}

func (c *census) self() wire.NodeID { return wire.NodeID(c.server.options.Node) }

func (c *census) askOthers(ctx context.Context, question memo) (tallies []notify.Tally, _ error) {
	awaited := map[wire.NodeID]bool{}
	for _, member := range c.server.options.Backend.Status().Members {
		awaited[member.Node] = true
	}
	delete(awaited, c.self())
	answers := make(chan memo, 2*len(awaited)) // Members may join meanwhile.
	c.open.Store(question.ID, answers)
	defer c.open.Delete(question.ID)

	sent := make(chan error, 1)
	c.send(question, func(_ []byte, err error) { sent <- err })
	var overdue <-chan time.Time
	for overdue == nil || len(awaited) > 0 {
		select {
		case err := <-sent:
			if err != nil {
				return nil, err
			}
			overdue = time.After(answerPatience)
		case answer := <-answers:
			delete(awaited, answer.From)
			tallies = append(tallies, answer.Tally)
		case <-overdue:
			return tallies, c.checkSilence(ctx, answers)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return tallies, nil
}

// checkSilence fails if the answers that are missing may only have been held up with the log, as by a change of leader.
func (c *census) checkSilence(ctx context.Context, answers chan memo) error {
	if !c.server.passBarrier(ctx) || len(answers) > 0 {
		return machine.ErrUnknown
	}
	return nil
}

func (c *census) send(m memo, done machine.Done) {
	m.From = c.self()
	text, _ := json.Marshal(m) // It has only bytes and numbers.
	c.server.options.Backend.Submit(m.Owner.Memo(text), nil, done)
}

// hear takes a memo that has settled here. A node that is replaying its log answers none of the old questions in that.
func (c *census) hear(text []byte) {
	var m memo
	if json.Unmarshal(text, &m) != nil || m.From == c.self() {
		return
	}
	s := c.server
	if m.Question != nil && (s.hub.Subscriptions() > 0 || s.options.Backend.Status().Ready) {
		c.send(memo{ID: m.ID, Owner: m.Owner, Tally: s.hub.Answer(m.Question)}, func([]byte, error) {})
	}
	if answers, isOpen := c.open.Load(m.ID); isOpen {
		select {
		case answers.(chan memo) <- m:
		default:
		}
	}
}
