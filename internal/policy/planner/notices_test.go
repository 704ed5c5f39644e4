package planner

import (
	"strings"
	"testing"
	"time"
)

// newAnnouncingRig has clocks within a millisecond, and reads that meet writes in every range.
func newAnnouncingRig(t *testing.T) *rig {
	t.Parallel()
	r := newRig(t, "kestrel")
	r.CanAnnounce = true
	r.Stamps.Bound = time.Millisecond
	r.Met = func(int) bool { return true }
	return r
}

func TestNoticesLetRegionalPrefixesPayBesideGlobalWrites(t *testing.T) {
	r := newAnnouncingRig(t)
	r.steady(360_000, 2500)
	steady := len(r.flows)
	r.ownPrefixes(40_000, 2500)
	r.run(8 * time.Second)
	// Each prefix also keeps the regions whose receipts come before its writes are chosen.
	r.expect("match:use:1", "use", "usw")
	r.expect("match:usw:1", "use", "usw")
	for _, region := range []string{"euw", "sae", "apn"} {
		r.expect("match:"+region+":1", "use", "usw", region)
	}
	r.quiet(10 * time.Second)
	a := r.account("match:apn:1")
	if !r.notices || a.Latency > 200*time.Millisecond || !strings.Contains(a.StopTimes, "announced") {
		t.Fatalf("notices are advised: %v; the account is %+v", r.notices, a)
	}

	r.flows = r.flows[:steady]
	r.run(31 * time.Second)
	if r.notices {
		t.Error("notices outlast the regional writes")
	}
}

func TestNoticesAreNotAdvisedForNothing(t *testing.T) {
	for name, traffic := range map[string]func(*rig){
		"only global writes":  func(r *rig) { r.steady(9000, 5000) },
		"few regional writes": func(r *rig) { r.steady(9000, 5000); r.ownPrefixes(1000, 100) },
		"no others to wait for": func(r *rig) {
			r.steady(9000, 0)
			r.flows = append(r.flows, flow{"use", 1000, 5000, evenly("match:use:%d")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newAnnouncingRig(t)
			traffic(r)
			for range 20 {
				r.run(Interval)
				if r.notices {
					t.Fatalf("they are, with the roster %v", r.View.Ranges)
				}
			}
		})
	}
}
