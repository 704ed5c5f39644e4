package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Order is an operator's command to one node.
type Order struct {
	Err error // errUnanswered until the node answers

	world *World
	what  string
}

var errUnanswered = errors.New("no answer")

// Wait lets time pass until the order is answered, and returns its error.
func (o *Order) Wait() error {
	o.world.Until(answerWithin, func() bool { return !errors.Is(o.Err, errUnanswered) })
	return o.Err
}

// inDoubt reports whether the order may have taken effect unseen, or may yet.
func (o *Order) inDoubt() bool {
	return errors.Is(o.Err, errUnanswered) || errors.Is(o.Err, machine.ErrUnknown)
}

// Must is Wait for an order without which the run fails.
func (o *Order) Must() {
	if err := o.Wait(); err != nil {
		o.world.Failf("%s: %v", o.what, err)
	}
}

func (n *Node) order(what string, give func(*replica.Replica, machine.Done)) *Order {
	o := &Order{Err: errUnanswered, world: n.world, what: what}
	if !n.Up() {
		o.Err = machine.ErrTryAgain // The connection is refused.
	}
	n.onLoop(fromOperator, func(p *process) {
		n.logf("%s", what)
		give(p.replica, p.once(what, func(_ []byte, err error) {
			n.logf("%s: error %v", what, err)
			o.Err = err
		}))
	})
	return o
}

// ChangeRoster asks n for a change to the roster.
func (n *Node) ChangeRoster(change wire.RosterChange) *Order {
	return n.order(fmt.Sprintf("change roster %+v", change), func(r *replica.Replica, done machine.Done) { r.ChangeRoster(change, done) })
}

// Pin asks n to pin a prefix to some nodes or regions, or to [wire.Everyone].
func (n *Node) Pin(prefix string, responders ...string) *Order {
	start, end := roster.Interval(prefix)
	return n.ChangeRoster(wire.RosterChange{Start: start, End: end, Responders: slices.Sorted(slices.Values(responders)), Pinned: true})
}

// MoveLeader asks n, which must be the leader, to hand over.
func (n *Node) MoveLeader(to *Node) *Order {
	return n.order("move leader to "+to.String(), func(r *replica.Replica, done machine.Done) { done(nil, r.MoveLeader(to.Name)) })
}

// Recover starts perch recover on a machine that reaches only n, and the nodes that n hears. The
// operator ends it once n serves, or after 10 s. The order is answered at once: a script judges the outcome itself.
func (n *Node) Recover() *Order { return n.recoverFor(10 * time.Second) }

func (n *Node) recoverFor(patience time.Duration) *Order {
	w := n.world
	voters := n.knownVoters()
	rest := where(w.nodes, func(other *Node) bool { return w.byName[other.Name] == other && !slices.Contains(voters, other) })
	command := w.perchRecover(FileOf(voters, rest))
	command.region = n.region
	era := n.Status().Lead.Ballot.Era
	command.Filter = func(to *Node, _ string, _ bool) (bool, time.Duration) {
		if n.Serving() && n.Status().Lead.Ballot.Era != era {
			command.Interrupt()
		}
		return to != n && !n.hears(to), 0
	}
	w.After(patience, command.Interrupt)
	return &Order{world: w, what: "recover"}
}

func (n *Node) hears(other *Node) bool {
	return slices.ContainsFunc(n.Status().Peers, func(p replica.PeerStatus) bool { return p.Node == other.Name && !p.Silent })
}

// AddMember asks n to add a node as a reader.
func (n *Node) AddMember(added *Node) *Order {
	return n.order("add "+added.String(), func(r *replica.Replica, done machine.Done) { r.AddMember(added.member(), done) })
}

// Promote asks n to make a reader a voter.
func (n *Node) Promote(reader *Node) *Order {
	reader.nominated = true
	return n.order("promote "+reader.String(), func(r *replica.Replica, done machine.Done) { r.Promote(reader.Name, done) })
}

// RemoveMember asks n to remove a member.
func (n *Node) RemoveMember(removed *Node) *Order {
	removed.dismissed = true
	return n.order("remove "+removed.String(), func(r *replica.Replica, done machine.Done) { r.RemoveMember(removed.Name, done) })
}
