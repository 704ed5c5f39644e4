package sequence

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The write's end would void that ticket too, so no client can show this rule by itself.
func TestNoReadBehindAWriteGetsATicket(t *testing.T) {
	clock := func() wire.Time { return wire.Time{Mono: time.Second} }
	g := gate.New(clock, 16)
	g.Open(time.Hour, roster.Keys{{}})
	q := New[*command](&unread{}, g, clock)
	keys := [][]byte{[]byte("k")}
	ahead, behind := &command{Place{Kind: Read, Keys: keys}}, &command{Place{Kind: Read, Keys: keys}}
	q.commands = []*command{ahead, {Place{Kind: Write}}, behind}
	q.reads.holding = true
	if q.issueTickets(); !ahead.ticket.Valid() || behind.ticket.Valid() {
		t.Errorf("the read ahead has a ticket: %t; the read behind: %t", ahead.ticket.Valid(), behind.ticket.Valid())
	}
}
