package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/replica"
)

const year = 365 * 24 * time.Hour

// withBan plays a script on a cluster that has a ban of 30 days.
func withBan(t *testing.T, voters int, script func(w *World, leader *Node, others []*Node)) {
	scenario(t, newest(even(voters, 0, replica.Tuning{})), func(w *World) {
		leader, others := w.castWithExactClocks()
		leader.mustRun(strings.Fields("SET ban cheating PX 2592000000"))
		w.Run(time.Second)
		script(w, leader, others)
	})
}

func setClocks(ahead time.Duration, nodes ...*Node) {
	for _, n := range nodes {
		n.SetWallError(ahead)
	}
}

// pester has every node meet the ban for a while. None may find it gone.
func (w *World) pester(span time.Duration) {
	for end := w.Now() + span; w.Now() < end; w.Run(50 * ms) {
		for _, n := range w.nodes {
			for _, command := range []string{"GET ban", "SET ban other NX"} {
				if !n.Up() {
					continue
				}
				n.Send(command).Then(func(r *Request) {
					if command == "GET ban" && r.Reply == "$-1\r\n" || r.Reply == "+OK\r\n" {
						w.Failf("wrong answer: the ban has 30 days left: %v", r)
					}
				})
			}
		}
	}
}

// loggedHold is up to a beat ahead of the node's status.
func (n *Node) loggedHold() calendar.Hold {
	hold, _ := n.process.machine.Hold()
	return hold
}

func (w *World) awaitTime(limit time.Duration) {
	w.Await("every node is sure of the time", limit, func() bool {
		for _, n := range w.nodes {
			if n.Up() && (n.Status().SureUntil == 0 || !n.Serving() || n.loggedHold().IsOn()) {
				return false
			}
		}
		return true
	})
}

func (w *World) mustStillHaveBan() {
	w.awaitTime(8 * time.Second)
	w.Run(2 * time.Second)
	for _, n := range w.nodes {
		n.mustSeeBan(true)
		n.mustRun(strings.Fields("SET lock x PX 500"))
	}
}

func (n *Node) mustDoubt(command string) {
	if r := n.Send(command).Wait(); r.OK() {
		n.world.Failf("wrong answer: the two times disagree on %v", r)
	}
}

func (n *Node) confirmStep(step time.Duration) (err error) {
	err = machine.ErrUnknown
	replica.ConfirmStep(n.process.replica, n.Status().Hold.Serial, step, func(_ []byte, e error) { err = e })
	n.world.Await("the order has its answer", 3*time.Second, func() bool { return !errors.Is(err, machine.ErrUnknown) })
	return err
}

// stepAllClocks has the cluster believe a new time as soon as it can. Below version.HeldTime that needs no operator.
func (w *World) stepAllClocks(leader *Node, ahead time.Duration) {
	step := ahead - leader.wallError
	setAllClocks(w, ahead)
	if leader.Status().Level < levels.HeldTime {
		return
	}
	w.Await("the step is logged", 3*time.Second, func() bool { return leader.loggedHold().IsOn() })
	w.Run(time.Second) // for the leader to see it too
	if err := leader.confirmStep(step); err != nil {
		w.Failf("%v", err)
	}
}

func withAndWithoutHolds(t *testing.T, options Options, play func(*testing.T, Options)) {
	t.Run("with holds", func(t *testing.T) { play(t, newest(options)) })
	options.Build = Build{Newest: levels.Grown}
	t.Run("without holds", func(t *testing.T) { play(t, newest(options)) })
}

func TestR41ABriefStepOfMostClocksEndsNoKey(t *testing.T) {
	for name, step := range map[string]func(leader *Node, others []*Node){
		"followers": func(_ *Node, others []*Node) { setClocks(year, others...) },
		"leader":    func(leader *Node, others []*Node) { setClocks(year, leader, others[0]) },
		"all":       func(leader *Node, others []*Node) { setClocks(year, leader, others[0], others[1]) },
		"differently": func(leader *Node, others []*Node) { // so that no node is sure of any time
			others[1].Crash()
			leader.world.Run(12 * time.Second)
			setClocks(year, leader)
			setClocks(2*year, others[0])
			leader.world.After(8*time.Second, others[1].Start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withBan(t, 3, func(w *World, leader *Node, others []*Node) {
				step(leader, others)
				w.pester(8 * time.Second)
				setAllClocks(w, 0)
				w.mustStillHaveBan()
			})
		})
	}
}

func TestR41AHoldOutlastsARestartOfEveryNode(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			withBan(t, voters, func(w *World, _ *Node, _ []*Node) {
				setAllClocks(w, year)
				for _, ahead := range []time.Duration{year, 2 * year, 0} {
					w.pester(6 * time.Second)
					for _, n := range w.nodes {
						n.Crash()
					}
					w.Run(5 * time.Second)
					setAllClocks(w, ahead)
					for _, n := range w.nodes {
						n.Start()
					}
				}
				w.Run(3 * time.Second)
				w.mustStillHaveBan()
			})
		})
	}
}

func TestR41OneWitnessIsEnough(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, others []*Node) {
		for _, n := range []*Node{leader, others[0]} {
			n.Crash()
			n.SetWallError(year)
			n.Start()
			w.pester(4 * time.Second)
		}
		w.pester(6 * time.Second)
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

func TestR41MostVotersThatRestartWithWrongClocksEndNoKey(t *testing.T) {
	withBan(t, 5, func(w *World, leader *Node, others []*Node) {
		others[3].Inbound().Slow(300 * ms) // so that it lacks a write, and does not lead
		leader.Send("SET other 1")
		w.Run(150 * ms)
		for _, n := range []*Node{leader, others[0], others[1], others[2]} {
			n.Crash()
			n.SetWallError(year)
			n.Start()
		}
		w.pester(10 * time.Second)
		others[3].Links().Mend()
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

func TestR41KeysOnWhichBothTimesAgreeAreServedAndEnded(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, others []*Node) {
		leader.mustRun(strings.Fields("SET lock x PX 6000"))
		leader.mustRun(strings.Fields("SET session x PX 600000"))
		setAllClocks(w, time.Hour)
		w.Run(4 * time.Second)
		for _, n := range w.nodes {
			n.mustDoubt("GET lock")
		}
		leader.Crash()
		w.Run(4 * time.Second)
		for _, n := range others {
			n.mustSeeBan(true)
			n.mustRun(strings.Fields("INCR plain"))
			n.mustDoubt("GET session")
			n.mustDoubt("SET new x PX 60000")
			if r := n.Send("EXISTS lock").Wait(); r.Reply != ":0\r\n" {
				w.Failf("the lock has ended by both times: %v", r)
			}
		}
	})
}

func TestR41AStepIsBelievedOnceItHasLasted(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Second, -20 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			withBan(t, 3, func(w *World, leader *Node, others []*Node) {
				setAllClocks(w, step)
				w.Run(8 * time.Second)
				leader.Crash() // The time that it has lasted is in the log.
				leader.Start()
				w.Run(11 * time.Second)
				others[0].mustDoubt("SET lock x PX 500")
				w.mustStillHaveBan()
			})
		})
	}
}

func TestR41AnOperatorConfirmsACorrection(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, others []*Node) {
		others[0].Pause() // It sees the step only after the verdict.
		setAllClocks(w, year)
		w.Run(5 * time.Second)
		if err := leader.confirmStep(time.Hour); err == nil {
			w.Failf("another step than the operator's was not refused: %v", err)
		}
		if err := leader.confirmStep(year); err != nil {
			w.Failf("%v", err)
		}
		others[0].Wake()
		w.Run(2 * time.Second) // Until its readings are new, the log refuses its lifetimes.
		w.awaitTime(5 * time.Second)
		for range 3 {
			for _, n := range w.nodes {
				n.mustSeeBan(false)
				n.mustRun(strings.Fields("SET lock x PX 500"))
			}
		}
	})
}

func TestR41NoKeyGetsItsDeadlineFromClocksThatHaveSteppedBack(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		setAllClocks(w, -year)
		for range 30 {
			w.Run(200 * ms)
			leader.Send("SET ban cheating PX 2592000000")
		}
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

// A wrongStart is how wrong the clocks of nodes are that restart beside a witness.
type wrongStart struct {
	ahead   time.Duration
	witness time.Duration // its own clock
	ban     string
}

// Only the witness can tell of an unseen one: the gap is under a day, and no clock lies in it.
var wrongStarts = map[string]wrongStart{
	"a year": {ahead: year, ban: "SET ban cheating PX 2592000000"},
	"unseen": {ahead: time.Hour, witness: -time.Hour, ban: "SET ban cheating PX 600000"},
}

// Nothing is ordered until the witness is back, so the others have long agreed on their time by then.
func TestR41AWitnessThatWasAwayComesFirst(t *testing.T) {
	for name, start := range wrongStarts {
		for _, away := range []time.Duration{2500 * ms, 4 * time.Second, 4020 * ms, 7 * time.Second} {
			t.Run(name+"/"+away.String(), func(t *testing.T) {
				withBan(t, 3, func(w *World, leader *Node, others []*Node) {
					leader.mustRun(strings.Fields(start.ban))
					w.Run(4 * time.Second)
					others[1].Pause()
					others[1].SetWallError(start.witness)
					for _, n := range []*Node{leader, others[0]} {
						n.Crash()
						n.SetWallError(start.ahead)
						n.Start()
					}
					w.Run(away)
					others[1].Wake()
					w.pester(8 * time.Second)
					setAllClocks(w, 0)
					w.mustStillHaveBan()
				})
			})
		}
	}
}

// No node is sure of any time, and the leader has never been.
func TestR41AFollowerWitnessesUnequalSteps(t *testing.T) {
	for name, start := range wrongStarts {
		t.Run(name, func(t *testing.T) {
			withBan(t, 5, func(w *World, leader *Node, others []*Node) {
				leader.mustRun(strings.Fields(start.ban))
				others[3].Crash()
				w.Run(11 * time.Second)
				for i, n := range others[:3] {
					if i == 2 {
						leader.MoveLeader(others[1]).Must()
						leader.SetWallError(start.witness)
					}
					n.Crash()
					n.SetWallError(time.Duration(i+1) * start.ahead)
					n.Start()
					w.Run(5 * time.Second)
				}
				w.pester(8 * time.Second)
				if w.Leader() != others[1] {
					w.Failf("%s no longer leads", others[1])
				}
				setAllClocks(w, 0)
				others[3].Start()
				w.mustStillHaveBan()
			})
		})
	}
}

func TestR41TheVotersRefuteAReaderWhoseClockHasDrifted(t *testing.T) {
	for name, drift := range map[string]float64{"fast": 0.07, "slow": -0.07} {
		playCase(t, name, newest(even(3, 1, replica.Tuning{})), func(w *World) {
			leader, _ := w.castWithExactClocks()
			reader := w.nodes[3]
			reader.SetDrift(drift)
			w.Run(6 * time.Second)
			reader.Pause()
			w.Run(36 * time.Second)
			reader.Wake()
			var held time.Duration
			for range 1500 {
				if w.Run(10 * ms); leader.loggedHold().IsOn() {
					held += 10 * ms
				}
			}
			w.atMost("a mistaken hold", held, 500*ms)
			w.awaitTime(time.Second)
		})
	}
}

func TestR41ConfirmingClocksThatWereMendedEndsNoKey(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			withBan(t, voters, func(w *World, _ *Node, _ []*Node) {
				setAllClocks(w, year)
				w.Run(6 * time.Second)
				w.restartWithClocks(time.Second, 0, 0, 0)
				w.awaitServing(w.nodes...)
				leader := w.AwaitLeader()
				w.Await("the leader knows of the hold", 3*time.Second, func() bool { return leader.Status().Hold.IsOn() })
				replica.ConfirmStep(leader.process.replica, leader.Status().Hold.Serial, year, func(_ []byte, err error) {
					if err == nil {
						w.Failf("wrong answer: a time that no clock shows was confirmed")
					}
				})
				w.pester(2 * time.Second)
				w.mustStillHaveBan()
			})
		})
	}
}

// The leader's readings of the others' clocks still show the wrong time.
func TestR41ConfirmingClocksJustAsTheyAreMendedEndsNoKey(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		setAllClocks(w, year)
		w.Run(6 * time.Second)
		setAllClocks(w, 0)
		if err := leader.confirmStep(year); err == nil {
			w.Failf("wrong answer: a time that no clock shows was confirmed")
		}
		w.pester(2 * time.Second)
		w.mustStillHaveBan()
	})
}

// The outage is so long that the mended clocks are nearer to the new time than to the old. The witness has seen no step, and ends the hold.
func TestR41AVerdictBelievesNoTimeThatTheClocksHaveLeft(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, others []*Node) {
		leader.mustRun(strings.Fields("SET ban cheating PX 38000"))
		split(others[1:], []*Node{leader, others[0]})
		setClocks(40*time.Second, leader, others[0])
		w.Await("the step is logged", 5*time.Second, func() bool { return leader.loggedHold().IsOn() })
		w.Run(time.Second)
		leader.Crash()
		others[0].Crash()
		w.Run(22 * time.Second)
		w.Links().Mend()
		setAllClocks(w, 0)
		leader.Start()
		others[0].Start()
		w.pester(6 * time.Second)
		w.mustStillHaveBan()
	})
}
