package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/replica"
)

// A region is lost, and the operator replaces its voter with one beside the leader.
func TestAMajorityInOneRegionNeedsConsent(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		lost := others[1]
		added := w.NewNode(leader.Region)
		file := FileOf(w.Nodes(), nil)
		perch := func(change func(*admin.Client, context.Context, string) error, n *Node, consent bool) error {
			return w.Perch(file, "member", func(ctx context.Context, c *admin.Client) error {
				c.AllowRegionMajority = consent
				return change(c, ctx, n.String())
			}).Wait(recoverWithin)
		}
		mustRefuse := func(what string, err error) {
			if err == nil || !strings.Contains(err.Error(), "--allow-region-majority") {
				w.Failf("wrong answer: %s put most voters in one region, and ended with %v", what, err)
			}
		}
		mustPass := func(err error) {
			if err != nil {
				w.Failf("no progress: %v", err)
			}
			w.Run(time.Second)
		}
		lost.Crash()
		lost.dismissed = true
		mustPass(perch((*admin.Client).Remove, lost, false))
		mustRefuse("adding a voter", perch((*admin.Client).Add, added, false))
		if len(leader.Status().Members) != 2 {
			w.Failf("wrong answer: a command that was refused has added a member")
		}
		leader.AddMember(added).Must()
		w.Run(time.Second)
		mustRefuse("promoting a reader", perch((*admin.Client).Promote, added, false))
		mustPass(perch((*admin.Client).Promote, added, true))
		mustRefuse("removing a voter", perch((*admin.Client).Remove, others[0], false))

		var status strings.Builder
		w.Perch(file, "status", func(ctx context.Context, c *admin.Client) error { return c.Survey(ctx).Print(&status) }).Must()
		if !strings.Contains(status.String(), "Warning: region "+leader.Region+" holds 2 of 3 voters") {
			w.Failf("wrong answer: the status does not warn:\n%s", &status)
		}
		added.dismissed = true
		mustPass(perch((*admin.Client).Remove, added, false))
	})
}

// Two readers have one region in the cluster file, and are 300 ms apart. Seed 1090356 of TestOperatorSeeds once had this.
func TestReaderInTheWrongRegionGetsItsLeaseBack(t *testing.T) {
	playSeeds(t, 1, Options{Voters: 3, RoundTrip: 300 * ms}, func(w *World) {
		leader, others := w.cast()
		feed := w.NewNode(others[0].Region)
		fed := w.NewNode(others[1].Region)
		if fed.Name < feed.Name {
			feed, fed = fed, feed
		}
		for _, n := range []*Node{feed, fed} {
			n.Region = "elsewhere"
			n.Start()
			leader.AddMember(n).Must()
			w.awaitServing(n)
		}
		for range 3 {
			leader.send("SET", "k", w.unique())
			fed.Pause()
			w.Run(1200 * ms)
			fed.Wake()
			w.Run(700 * ms)
		}
		for range 400 {
			leader.send("SET", "k", w.unique())
			w.Run(50 * ms)
		}
		if !fed.Leased() {
			w.Failf("no progress: the reader has no lease 20 s after its last pause")
		}
	})
}

// The misplaced reader is only 80 ms away. The second reader keeps its lease although it takes the log from
// there, and the third would be just as late if it took the log from the second.
func TestReaderBehindOneInTheWrongRegionGetsItsLeaseBack(t *testing.T) {
	takesLong(t)
	playSeeds(t, 12, Options{Voters: 3, RoundTrip: 80 * ms}, func(w *World) {
		leader, others := w.cast()
		misplaced := w.NewNode(others[0].Region)
		second := w.NewNode(others[1].Region)
		third := w.NewNode(others[1].Region)
		for _, n := range []*Node{second, third, misplaced} {
			n.Region = "elsewhere"
			n.Start()
			leader.AddMember(n).Must()
			w.awaitServing(n)
		}
		for range 3 {
			leader.send("SET", "k", w.unique())
			third.Pause()
			w.Run(1200 * ms)
			third.Wake()
			w.Run(700 * ms)
		}
		for range 400 {
			leader.send("SET", "k", w.unique())
			w.Run(50 * ms)
		}
		if !third.Leased() {
			w.Failf("no progress: the reader has no lease 20 s after its last pause")
		}
	})
}
