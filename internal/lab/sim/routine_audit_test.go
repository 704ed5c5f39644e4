package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/replica"
)

// auditDay stands for a day, so an audit follows a start after 5 s.
const auditDay = 2 * time.Minute

func auditedDaily(voters, readers int) Options {
	return even(voters, readers, replica.Tuning{AuditInterval: auditDay})
}

// mustBeMendedWithin alters a value. No write meets that, and no snapshot is taken.
func (n *Node) mustBeMendedWithin(span time.Duration) {
	w := n.world
	w.expectFork(n)
	n.tamper("SET gold 500", machine.Data)
	n.Start()
	if !w.Until(span, func() bool { return !n.forked }) {
		w.Failf("wrong answer: %s still goes on from data that was altered", n)
	}
	w.awaitServing(n)
	if r := n.get("gold"); !strings.Contains(r.Reply, "100") {
		w.Failf("wrong answer: %v", r)
	}
}

func TestR21AVoterThatWasAlteredWhileDownIsMendedWithinAnHour(t *testing.T) {
	scenario(t, auditedDaily(3, 0), func(w *World) {
		leader, others := w.cast()
		leader.set("gold", "100")
		w.Run(auditDay / 12)
		others[0].mustBeMendedWithin(auditDay / 12)
	})
}

// A reader asks for no audit, so it waits for the voters' next.
func TestR21AnAlteredReaderIsMendedWithinADay(t *testing.T) {
	scenario(t, auditedDaily(3, 1), func(w *World) {
		leader, others := w.cast()
		reader := others[2]
		leader.set("gold", "100")
		w.Run(auditDay / 12)
		reader.mustBeMendedWithin(auditDay)
	})
}
