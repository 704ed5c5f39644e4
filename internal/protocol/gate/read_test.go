package gate

import (
	"strings"
	"testing"
)

// A script may read one key twice, so a read of one key is checked like any other.
func TestAReadIsCheckedAfterItsLook(t *testing.T) {
	sweep := func(n *node) {
		n.write(strings.Repeat("x", 4*pageEntries))
		n.write("x")
	}
	for _, c := range []struct {
		name   string
		during func(n *node)
		want   Verdict
		looks  int
	}{
		{"a renewal", func(n *node) { n.Open(2*leaseEnd, allKeys) }, Answered, 1},
		{"the receipt of a write", func(n *node) { n.mark(1, "a") }, Answered, 1},
		{"a write to another key", func(n *node) { n.write("x") }, Answered, 1},
		{"that, and the receipt of a write", func(n *node) { n.write("x"); n.mark(2, "a") }, Answered, 1},
		{"a whole write", func(n *node) { n.write("a") }, Answered, 2},
		{"that, and the receipt of the next", func(n *node) { n.write("a"); n.stamp(2, "a", n.later()) }, Answered, 2},
		{"a whole write that fills a page", func(n *node) { n.write(strings.Repeat("a", pageEntries)); n.mark(2, "a") }, Answered, 2},
		{"a whole write whose mark is swept", func(n *node) { n.write("a"); sweep(n) }, Answered, 2},
		{"the start of a write", func(n *node) { n.mark(1, "a"); n.Start(1) }, Held, 1},
		{"the start of a stamped write", func(n *node) { n.stamp(1, "a", n.later()); n.Start(1) }, Held, 1},
		{"the start of a snapshot", func(n *node) { n.Close() }, Refused, 1},
		{"a whole snapshot", func(n *node) { n.Close(); n.Open(leaseEnd, allKeys) }, Answered, 2},
	} {
		for _, letters := range []string{"a", "ab", "ba"} {
			n, looks := newNode(1024), 0
			got := n.try(letters, func() {
				if looks++; looks == 1 {
					c.during(n)
				}
			})
			if got != c.want || looks != c.looks {
				t.Errorf("%q, %s: %s after %d looks, want %s after %d", letters, c.name, verdicts[got], looks, verdicts[c.want], c.looks)
			}
		}
	}
}

func TestASlowLookOutlastsManyWritesToOtherKeys(t *testing.T) {
	n, looks := newNode(1<<16), 0
	n.try("ab", func() {
		looks++
		for range 10_000 {
			n.write("x")
		}
	})
	if looks != 1 {
		t.Errorf("the read looked %d times", looks)
	}
}

// In each case a read of "abc" waits for slot 2. By the time that is applied, a later write to a is in effect.
func TestMultiKeyReadOfBusyKeys(t *testing.T) {
	for _, c := range []struct {
		name      string
		meanwhile func(n *node)
		want      Verdict
	}{
		{"the others are quiet", func(*node) {}, Answered},
		{"a later write to another takes effect", func(n *node) { n.mark(4, "b") }, Answered},
		{"the lease lapses", func(n *node) { n.now.Mono = leaseEnd }, Answered},
		{"a flush is received", func(n *node) { n.Close(); n.Open(leaseEnd, nil) }, Refused},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNode(1024)
			n.mark(1, "ac")
			n.mark(2, "b")
			r := n.hold("abc")
			n.mark(3, "a")
			c.meanwhile(n)
			n.apply(1)
			r.want(t, Held)
			n.apply(2)
			r.want(t, c.want)
		})
	}
}

func TestATicketNamesOnlyTheMarksThenInEffect(t *testing.T) { // R20
	n := newNode(1024)
	n.mark(1, "a")
	n.mark(2, "b")
	ticket := n.ticket("b")
	n.mark(3, "b")
	for _, want := range []Verdict{Held, Answered} {
		n.apply(n.applied.load() + 1)
		if got := n.Redeem(ticket, split("b"), NoLook); got != want {
			t.Errorf("after slot %d the read is %s, want %s", n.applied.load(), verdicts[got], verdicts[want])
		}
	}
}

// Without a lease, a write that is not even marked here may have happened already.
func TestNoTicketWithoutALease(t *testing.T) {
	n := newNode(1024)
	n.Open(0, allKeys)
	ticket := n.ticket("a")
	n.Open(leaseEnd, allKeys)
	n.holdWith(ticket, "a", func() {}).want(t, Refused)
}

func TestAReadInTurnWaitsForASlotThatHasStarted(t *testing.T) {
	n := newNode(1024)
	ticket := n.ticket("ab")
	n.mark(1, "ab")
	n.Start(1)
	r := n.holdWith(ticket, "ab", func() {})
	r.want(t, Held)
	n.Finish(1)
	r.want(t, Answered)
}
