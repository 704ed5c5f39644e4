package lending

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const deadline = 1000

// lendUntil lends a key whose deadline comes so soon by the parent's clock.
func (p *parent) lendUntil(key string, deadline int64, left time.Duration) bool {
	return p.lend(key) && p.user.EndLoan(keysOf(key), deadline, p.now+left)
}

// receiveClosing takes one whose stop time is so far away.
func (p *parent) receiveClosing(closes int64, room time.Duration) {
	var stamp gate.Stamp
	if room > 0 {
		stamp.From = wire.Time{Mono: p.now + room, Wall: forever}
	}
	p.slot++
	p.gate.MarkClosing(p.slot, closes, stamp)
	p.ReceiveClosing(p.now, p.slot, closes, stamp)
}

func TestAClosingTakesBackTheLoansThatAreDue(t *testing.T) {
	for room, withheld := range map[time.Duration]wire.Slot{0: 2, FullTerm / 2: 2, FullTerm: 0} {
		p := newParent(t)
		cursor := p.grant().Next
		p.check(p.lendUntil("k", deadline, time.Minute), "the key is not lent") // The parent's clock is slow.
		p.check(p.lendUntil("later", deadline+1, time.Minute), "the key is not lent")
		p.receiveClosing(deadline-1, room)
		p.receiveClosing(deadline, room)
		p.expectWithheld(withheld)
		p.check(len(p.user.Grant(p.now, cursor).Tags) == 1, "the child is not told of just that key")
	}
}

// One child has heard that the key is taken back. Another has not renewed yet.
func TestAClosingWaitsForALoanThatTheClockHasTakenBack(t *testing.T) {
	p := newParent(t)
	p.grant()
	p.check(p.lendUntil("k", deadline, FullTerm+10*ms), "the key is not lent")
	p.now += 20 * ms
	p.grant()
	p.receiveClosing(deadline-1, 0)
	p.expectWithheld(0)
	p.receiveClosing(deadline, 0)
	p.expectWithheld(2)
	p.now += FullTerm - 20*ms
	p.grant()
	p.receiveClosing(deadline+10, 0)
	p.expectWithheld(0)
}

func TestNoKeyIsLentWhoseClosingHasCome(t *testing.T) {
	p := newParent(t)
	p.grant()
	p.receiveClosing(deadline, time.Second)
	p.check(!p.lendUntil("k", deadline, time.Minute), "the key is lent")
	p.check(p.lendUntil("later", deadline+1, time.Minute), "a later key is not lent")
}

func TestAClosingOfVeryManyLoansWaitsForAllCaches(t *testing.T) {
	p := newParent(t)
	ring := p.grant().Next.Ring
	for i := range 2 * maxClosedTags {
		p.lendUntil(fmt.Sprint(i), deadline, time.Minute)
	}
	p.receiveClosing(deadline, 0)
	p.expectWithheld(1)
	p.check(p.grant().Next.Ring != ring, "the children keep their keys")
}
