package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/admin"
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
