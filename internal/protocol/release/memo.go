package release

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A memo keeps what one call of Advance has looked up, since its evidence does not change meanwhile. Every voter
// names much the same holders, so in a large cluster each slot would otherwise take hundreds of look-ups by name.
type memo struct {
	advance  uint64 // counts those calls
	receipts [127]knownReceipt

	othersOf        uint64 // the call for which these two hold
	slowest, second time.Duration
}

type knownReceipt struct {
	advance uint64
	holder  wire.Peer
	slot    wire.Slot
}

func (e *Evidence) receiptOf(holder wire.Peer) wire.Slot {
	m := e.memo
	if m == nil {
		return e.receipt(holder)
	}
	known := &m.receipts[holder.Incarnation%wire.Incarnation(len(m.receipts))]
	if known.advance != m.advance || known.holder != holder {
		*known = knownReceipt{m.advance, holder, e.receipt(holder)}
	}
	return known.slot
}

func (e *Evidence) others() (slowest, second time.Duration) {
	m := e.memo
	if m.othersOf != m.advance {
		m.othersOf = m.advance
		m.slowest, m.second = e.Others()
	}
	return m.slowest, m.second
}
