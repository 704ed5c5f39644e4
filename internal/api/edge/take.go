package edge

import (
	"cmp"
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// laneOverhead is charged for a tagged command that takes a connection to a node for itself.
const laneOverhead = 1 << 20

var errTaggedState = errors.New("ERR the edge needs this command in order with the others: send it without TAGGED")

// take handles the connection's next command.
func (c *conn) take(w *words) {
	c.pipeline.NoteCommand()
	c.noteCaller(w)
	if c.takeHit(w) {
		return
	}
	c.sendHits()
	if w.tag == nil {
		c.parting.taken = c.parting.Take(c.age())
		c.parting.noteLibrary(w)
	}
	if _, malformed := w.err.(resp.ProtocolError); malformed {
		c.ending = true
	} else if c.upstream == nil && !w.isForStrangers() {
		w.err = cmp.Or(c.connect(), w.err)
	}
	if w.route == write && w.err == nil && c.upstream != nil && (w.tag != nil || !c.multi.IsOpen()) {
		w.noteUndo(putback.Parse(w.args))
		w.err = c.checkRoomToPop(w)
	}
	switch {
	case (c.listening != nil || w.route == ownCommand) && c.heed(w):
	case w.err != nil:
		c.reject(w, w.err)
	case c.multi.IsOpen() && w.mayBeOwnStep():
		c.transact(w)
	case w.route == ownCommand:
		c.answerItself(w)
	case !c.multi.IsOpen() && w.asksForSubLease():
		c.reply(w, replyNoSubLease)
	case c.isUnwatchedWrite(w):
		c.reject(w, redisconn.CheckUnwatched(c.hello.Name))
	case w.tag == nil && (c.multi.IsOpen() || w.route == transaction):
		c.transact(w)
	case c.shed(w):
	case w.tag != nil:
		c.takeTagged(w)
	default:
		c.addInOrder(c.newRelayed(w, c.describe(w)))
	}
}

// isUnwatchedWrite is for a write outside a transaction, which may be a step whose MULTI was lost.
// A node says what is wrong with one that is malformed.
func (c *conn) isUnwatchedWrite(w *words) bool {
	if isStep := c.multi.IsOpen() && w.tag == nil; isStep || w.route != write {
		return false
	}
	return redisconn.CheckUnwatched(c.hello.Name) != nil && (w.command() != nil || kv.IsConfigSet(w.args))
}

// describe is for a command that is no part of a transaction.
func (c *conn) describe(w *words) relay.Command {
	switch w.route {
	case read:
		return relay.Command{Kind: relay.Read, Taggable: true}
	case keyless:
		if w.is("TIME") { // Like a read, it must not run again behind a later write.
			return relay.Command{Kind: relay.Read, Taggable: true}
		}
		return relay.Command{Kind: relay.Keyless, Taggable: true}
	case longRead:
		command := relay.Command{Kind: relay.Read, Slow: true, Blocks: w.is("AWAITKEYS")}
		if stages := blocking.ParseRead(w.args); stages != nil {
			command.Blocks = true
			command.Stages = stages
		}
		if w.is("SCAN") && len(w.args) > 1 {
			command.Node = c.upstream.CursorAddr(w.args[1])
		}
		return command
	}
	return relay.Command{Kind: relay.Write, Taggable: true}
}

// addInOrder is for an untagged command. It reaches the relay at once, unless it is a write that follows a refusal.
func (c *conn) addInOrder(r *request) {
	action := c.admit(r)
	r.relayed.IsHeld = action != drain.Start
	r.isPlain = !r.isHeld && r.pop == nil && r.undo == nil
	if r.pop == nil && r.writes && len(c.in.unused()) > 0 { // If it went alone, the rest of its pipeline would wait for its reply.
		r.relayed.Taggable = false
	}
	r.lane = c.lane
	r.Kind = sequence.Relayed
	if r.writes {
		r.Kind = sequence.Write
	}
	c.notePipelined(r)
	c.unstarted++
	c.order.Add(r)
	if action != drain.Start && action != drain.Hold {
		c.unhold(r, action)
	}
}

// takeTagged leaves a command to the Go client, unless it needs a line.
func (c *conn) takeTagged(w *words) {
	if w.route == transaction {
		c.reject(w, errTaggedState)
		return
	}
	tagging := c.upstreamForTagged()
	r := c.newRelayed(w, c.describe(w))
	if r.relayed.Taggable {
		r.upstream = tagging
		r.countWrite()
		r.isDelayed = c.arrivedAt.Before(c.taggingAt)
		if !r.defersPop() {
			r.beginTaking()
			c.queue(r)
		}
		return
	}
	r.charge(laneOverhead)
	r.lane = newLane(c)
	r.lane.add(&r.relayed)
	r.lane.publish()
}

// reply answers a command that goes to no node.
func (c *conn) reply(w *words, reply []byte) { c.addReply(c.newRequest(w), reply) }

func (c *conn) addReply(r *request, reply []byte) {
	r.reply = reply
	switch {
	case r.header != nil:
		r.Reply()
	case outcome.Of(reply).IsRefusal(): // The writes behind it must be refused too.
		r.Kind = sequence.Relayed
		c.order.Add(r)
	default:
		r.Kind = sequence.Known
		c.order.Add(r)
	}
}

// reject answers a command with an error, which does to a transaction what it would on a node.
func (c *conn) reject(w *words, err error) {
	m, r := &c.multi, c.lane.relay
	action, wasOpen := redisconn.Ignore, m.IsOpen()
	failsWatch := !c.ending && m.RejectWatch(w.args, err)
	if !c.ending && w.tag == nil {
		action, err = m.Reject(w.args, err, c.upstream == nil)
	}
	c.reply(w, resp.AppendError(nil, err.Error()))
	if failsWatch {
		r.AddFailedWatch(wasOpen)
	}
	switch action {
	case redisconn.Open:
		r.AddMulti()
		r.AddBadStep()
	case redisconn.Spoil:
		r.AddBadStep()
	case redisconn.Discard:
		*m = multi{}
		r.AddDiscard()
	}
}
