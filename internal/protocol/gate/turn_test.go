package gate

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// queued returns a read that has just taken its ticket.
func (n *node) queued(letters string) *Read {
	keys, hashes := split(letters)
	return &Read{Keys: keys, Hashes: hashes, Look: func() {}, Ticket: n.Ticket(keys, hashes)}
}

// In each case a connection has sent GET a and GET b, and each waits for a write on chain 1.
// A later write to b then takes effect, which the read of b may or may not pass.
func TestReadsInTurn(t *testing.T) { // R20
	var now wire.Time
	for _, c := range []struct {
		name      string
		first     string // the key of the first read
		meanwhile func(n *node)
		want      Verdict
	}{
		{"it is on the chain", "a", func(n *node) { n.chained(3, "b", 1, now) }, Answered},
		{"it is on another chain", "a", func(n *node) { n.chained(3, "b", 2, now) }, Held},
		{"it is on no chain", "a", func(n *node) { n.mark(3, "b") }, Held},
		{"it is on no chain, but only b has been shown", "b", func(n *node) { n.mark(3, "b") }, Answered},
		{"it is on no chain, but nothing has been shown", "x", func(n *node) { n.mark(3, "b") }, Answered},
		{"it is off the chain, and yet to take effect", "a", func(n *node) { n.chained(3, "b", 2, n.later()) }, Answered},
		{"a has shown a write off the chain", "a", func(n *node) { n.carryOut(n.mark(3, "a")); n.chained(4, "b", 1, now) }, Held},
		{"a snapshot is installed", "a", func(n *node) { n.Close(); n.Open(leaseEnd, allKeys); n.chained(3, "b", 1, now) }, Held},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNode(1024)
			a := n.chained(1, "a", 1, now)
			b := n.chained(2, "b", 1, now)
			first, second := n.queued(c.first), n.queued("b")
			c.meanwhile(n)
			n.carryOut(a)
			if c.first == "b" {
				n.carryOut(b)
				b = nil
			}
			if verdict := n.TryInTurn(first); verdict != Answered {
				t.Fatalf("the first read is %s", verdicts[verdict])
			}
			second.Cursor = first.Cursor
			got := Held
			n.HoldInTurn(second, func(answered bool) {
				if got = Refused; answered {
					got = Answered
				}
			})
			if b != nil && got != Held {
				t.Fatalf("the second read is %s before the write that its ticket names", verdicts[got])
			}
			if n.carryOut(b); got != c.want {
				t.Errorf("the second read is %s, want %s", verdicts[got], verdicts[c.want])
			}
		})
	}
}

// The first read shows slot 2, so the second may not pass slot 1.
func TestAReadInTurnPassesNoWriteForSharingAHash(t *testing.T) {
	n := newNode(1024)
	first, second := n.queued("Y"), n.queued("X")
	n.mark(1, "X")
	n.carryOut(n.mark(2, "Y"))
	if verdict := n.TryInTurn(first); verdict != Answered {
		t.Fatalf("the first read is %s", verdicts[verdict])
	}
	second.Cursor = first.Cursor
	if verdict := n.TryInTurn(second); verdict != Held {
		t.Errorf("the second read is %s", verdicts[verdict])
	}
}

// Without a lease, a write that is not even marked here may have happened already.
func TestNoTicketWithoutALease(t *testing.T) {
	n := newNode(1024)
	n.Open(0, nil)
	r := n.queued("a")
	n.mark(1, "a")
	n.Open(leaseEnd, allKeys)
	if verdict := n.TryInTurn(r); verdict != Held {
		t.Errorf("the read is %s", verdicts[verdict])
	}
}

func TestAReadInTurnWaitsForAWriteThatIsBeingCarriedOut(t *testing.T) {
	n := newNode(1024)
	r := n.queued("ab")
	m := n.chained(1, "ab", 1, wire.Time{})
	n.Reveal(m)
	answered := false
	if n.HoldInTurn(r, func(ok bool) { answered = ok }); answered {
		t.Fatal("the read may have seen half of the write")
	}
	if n.Unmark(m); !answered {
		t.Error("the read is not answered after the write")
	}
}

func TestAReadInTurnIsValidatedAfterItsLook(t *testing.T) {
	n := newNode(1024)
	r := n.queued("ab")
	m := n.chained(1, "ab", 1, wire.Time{})
	r.Look = func() { n.Reveal(m) }
	if verdict := n.TryInTurn(r); verdict != Held {
		t.Errorf("a read that may have seen half of a write is %s", verdicts[verdict])
	}
}
