package sim

import (
	"strings"
	"testing"
	"time"

	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/replica"
)

func TestWokenNodesFindNoKeyThatEndedMeanwhile(t *testing.T) {
	wakeAfterADeadline(t, newest(even(3, 0, replica.Tuning{})))
}

// At this level only a command's origin refuses it.
func TestWokenNodesOfLevel2FindNoKeyThatEndedMeanwhile(t *testing.T) {
	options := newest(even(3, 0, replica.Tuning{}))
	options.Build = Build{Newest: levels.Revised}
	wakeAfterADeadline(t, options)
}

func wakeAfterADeadline(t *testing.T, options Options) {
	scenario(t, options, func(w *World) {
		leader, _ := w.cast()
		w.setExpiring(leader)
		for _, n := range w.nodes {
			n.Pause()
		}
		w.Run(11 * time.Second)
		for _, n := range w.nodes {
			n.Wake()
		}
		for range 50 {
			for _, command := range []string{"GET k", "ONCE " + w.unique() + " GETEX k PERSIST"} {
				pick(w, w.nodes...).Send(command).Then(func(r *Request) {
					if r.OK() && !strings.HasPrefix(r.Reply, "$-1") {
						w.Failf("wrong answer: the key ended 10 s ago: %v", r)
					}
				})
			}
			w.Run(20 * ms)
		}
	})
}

// wakeBehind pauses one node, has the others take a write, and pauses them too. It returns the first, just as all wake.
func (w *World) wakeBehind(write string) *Node {
	leader, others := w.cast()
	others[0].Pause()
	w.Run(time.Second)
	leader.mustRun(strings.Fields(write))
	leader.Pause()
	others[1].Pause()
	w.Run(5 * time.Second)
	for _, n := range w.nodes {
		n.Wake()
	}
	return others[0]
}

func TestAWokenNodeFindsNoOverdueKeyThatItHasNotApplied(t *testing.T) {
	for _, command := range []string{"GET k", "GETEX k PERSIST"} {
		t.Run(command, func(t *testing.T) {
			scenario(t, withoutChores, func(w *World) {
				woken := w.wakeBehind("SET k valid PX 1000")
				requests := []*Request{woken.Send(command)}
				requests = append(requests, woken.Pipeline("APPEND order a", command, "APPEND order b")[1])
				for range 40 {
					w.Run(3 * ms)
					requests = append(requests, woken.Send(command))
				}
				for _, r := range requests {
					if strings.Contains(r.Wait().Reply, "valid") {
						w.Failf("wrong answer: the key ended 4 s ago: %v", r)
					}
				}
			})
		})
	}
}

func TestKeysEndOnceBothClocksOfABareMajorityHavePassedThem(t *testing.T) {
	for name, wrong := range map[string]time.Duration{"slow": -5 * time.Second, "fast": time.Hour} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutClosings(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				leader.Send("SET ban cheating PX 20000").Wait()
				others[1].Crash()
				leader.SetWallError(wrong)
				w.Run(19 * time.Second)
				others[0].mustSeeBan(true)
				w.Run(2*time.Second + max(-wrong, 0))
				others[0].mustSeeBan(false)
			})
		})
	}
}

func TestClocksThatGoWrongInTurnBesideADeadVoterEndNoBan(t *testing.T) {
	withAndWithoutHolds(t, even(3, 0, replica.Tuning{}), spoilClocksInTurnBesideADeadVoter)
}

func spoilClocksInTurnBesideADeadVoter(t *testing.T, options Options) {
	scenario(t, options, func(w *World) {
		leader, others := w.cast()
		leader.Send("SET ban cheating PX 600000").Wait()
		others[1].Crash()
		others[0].SetWallError(time.Hour)
		w.Run(15 * time.Second)
		others[0].SetWallError(0)
		leader.SetWallError(2 * time.Hour)
		w.Run(5 * time.Second)
		leader.SetWallError(0)
		w.Run(15 * time.Second)
		others[0].mustSeeBan(true)
	})
}
