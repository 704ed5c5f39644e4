package server

import (
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
)

// unsentPops follows the replies of pops to the socket. As at an edge, one is delivered with its last byte,
// and otherwise putback.Claim.AbandonAfter decides. It is under the connection's lock.
//
// Positions count the connection's output. Nothing is written after a write has failed, so conn.out begins at sent.
type unsentPops struct {
	sent    int
	replies []unsentPop // oldest first
}

type unsentPop struct {
	claim      *putback.Claim
	start, end int

	// These say how the machine's reply is spelled for the client.
	reply         []byte
	shapes        kv.Shapes
	version       resp.Version
	isTransaction bool
}

// noEnd stands for the end of a reply that is being spelled. Its start may leave meanwhile.
const noEnd = math.MaxInt

// begin takes over the claim of a pop whose reply comes next in c.out.
func (u *unsentPops) begin(c *conn, p *pending) {
	u.replies = append(u.replies, unsentPop{
		claim: p.claim, start: u.sent + len(c.out), end: noEnd,
		reply: p.reply, shapes: p.shapes, version: c.version, isTransaction: p.command.IsTransaction(),
	})
	p.claim = nil
}

// end follows each reply. A connection that has died may have dropped some of it.
func (u *unsentPops) end(c *conn) {
	if last := len(u.replies) - 1; last >= 0 && u.replies[last].end == noEnd && !c.dead {
		u.replies[last].end = u.sent + len(c.out)
		u.noteSent(0)
	}
}

// noteSent must follow every write of replies, with the bytes that the socket has taken.
func (u *unsentPops) noteSent(bytes int) {
	u.sent += bytes
	delivered := 0
	for ; delivered < len(u.replies) && u.replies[delivered].end <= u.sent; delivered++ {
		u.replies[delivered].claim.Deliver()
	}
	u.replies = slices.Delete(u.replies, 0, delivered)
}

// abandon is for a connection that has ended.
func (u *unsentPops) abandon() {
	for _, r := range slices.Backward(u.replies) {
		sent := max(u.sent-r.start, 0)
		if sent > 0 {
			r.claim.Respell(r.spelled())
		}
		r.claim.AbandonAfter(sent)
	}
	u.replies = nil
}

// spelled leaves out the steps that the connection has answered itself. So an element may seem to have begun that has not.
func (r unsentPop) spelled() []byte {
	if !r.isTransaction {
		return r.shapes.At(0).Append(nil, r.version, r.reply)
	}
	count, steps := resp.CutArray(r.reply)
	out := resp.AppendArray(nil, count)
	for i := range count {
		var step []byte
		step, steps = resp.CutReply(steps)
		out = r.shapes.At(i).Append(out, r.version, step)
	}
	return out
}
