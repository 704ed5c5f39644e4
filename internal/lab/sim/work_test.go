package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const offender kv.Owner = 7

// An attack is one user doing its worst, while another reads and writes at every node.
type attack struct {
	*World
	answers map[string]int // the offender's, by their first words
	open    int
}

// underAttack fails unless every node keeps its lease and the other user is served. The
// commands really run, so one seed is all that there is time for. More loaders get no more from the disks here.
func underAttack(t *testing.T, prepare, commit func(*attack)) {
	t.Helper()
	t.Parallel()
	playAttack(t, 1, prepare, commit)
}

func playAttack(t *testing.T, seed uint64, prepare, commit func(*attack)) {
	t.Helper()
	playAll(t, seed, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, Geography: "kestrel", Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			w.cast()
			a.setSerialReads(true)
			prepare(a)
			a.await()
			load := w.StartLoad("victim:", loadGap, w.Nodes())
			w.Run(warmUp)
			start, before := w.Now(), w.Counters()
			clear(a.answers)
			w.longestCommand = 0
			commit(a)
			a.await()
			w.Run(time.Second)
			end := w.Now()
			load.Stop()

			figures := load.Measure(start, end, w.Nodes()...)
			t.Logf("longest turn of a loop: %v; longest command: %v; victim: %v; offender: %v", w.longestWork, w.longestCommand, figures, a.answers)
			w.atMost("the longest turn of a loop", w.longestWork, 50*ms)
			if lapses := w.Counters().LeaseLapses - before.LeaseLapses; lapses > 0 {
				w.Failf("too slow: %d leases lapsed", lapses)
			}
			if figures.FailedWrites+figures.Refused > 0 {
				w.Failf("no progress: the other user had %v", figures)
			}
			w.atMost("the other user's slowest write", figures.WriteMax, 1500*ms)
			w.atMost("the longest command at any node, with its waits for the disk", w.longestCommand, 1500*ms)
		})
	})
}

func (a *attack) setSerialReads(serial bool) {
	for _, n := range a.Nodes() {
		n.SerialReads = serial
	}
}

func (a *attack) send(n *Node, connection uint64, args ...string) {
	a.open++
	n.SendAs(offender, connection, args, func(reply []byte, err error) {
		a.open--
		switch {
		case errors.Is(err, machine.ErrTryAgain):
			a.answers["TRYAGAIN"]++
		case err != nil:
			a.Failf("no progress: %s was logged, and not run in time: %v", args[0], err)
		case reply[0] == '-':
			a.answers[strings.SplitN(string(reply[1:]), ",", 2)[0]]++
		default:
			a.answers["ok"]++
		}
	})
}

func (a *attack) await() {
	a.Await("the offender is answered", answerWithin, func() bool { return a.open == 0 })
}

func (a *attack) expect(answer string) {
	if a.await(); a.answers[answer] == 0 {
		a.Failf("unbounded: the offender never got %q, but %v", answer, a.answers)
	}
}

// pipeline sends a command many times at every node.
func (a *attack) pipeline(count int, args ...string) {
	for i, n := range a.Nodes() {
		for range count {
			a.send(n, uint64(i+1), args...)
		}
	}
}

func storeLargeString(a *attack) {
	a.send(a.Nodes()[0], 1, "SET", "big", strings.Repeat("v", kv.MaxValueSize-10_000))
}

func TestCostlyTransactionsTakeNoLease(t *testing.T) {
	underAttack(t, storeLargeString, func(a *attack) {
		a.pipeline(400, transaction(append(slices.Repeat([]string{"STRLEN big"}, 60), "SET x 1")...)...)
		a.expect("ok")
		a.expect("TRYAGAIN")
	})
}

func TestPipelinedFlushesTakeNoLease(t *testing.T) {
	underAttack(t, func(*attack) {}, func(a *attack) {
		a.pipeline(16_000, "FLUSHALL")
		a.expect("ok")
		a.expect("TRYAGAIN")
	})
}

// The origin finds the key empty. By the time that its commands run, another node has made it large.
func TestCommandsThatTurnOutCostlyAreStopped(t *testing.T) {
	underAttack(t, storeLargeString, func(a *attack) {
		leader := a.AwaitLeader()
		a.send(leader, 1, "RENAME", "big", "bait")
		for range 300 {
			a.send(a.Others(leader)[0], 2, transaction(append(slices.Repeat([]string{"STRLEN bait"}, 60), "SET x 1")...)...)
		}
		a.expect("ERR the command's values grew while it was on its way")
	})
}

// Each of these keys takes as long to read as a value of 1 MiB would.
func storeKeysOnDisk(a *attack, options ...string) (keys []string) {
	for i := range 2000 {
		keys = append(keys, fmt.Sprint("large:", i))
		a.send(a.Nodes()[0], 1, append([]string{"SET", keys[i], "v"}, options...)...)
	}
	a.await()
	a.Run(500 * ms)
	for _, n := range a.Nodes() {
		n.Evict()
	}
	return keys
}

func TestDeletingManyKeysOnDiskTakesNoLease(t *testing.T) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys...)...)
		a.expect("ok")
	})
}

// deleteSlowly has the offender delete a key together with many that are on disk, while the other
// user's writes meet reads. Then it calls meanwhile.
func deleteSlowly(t *testing.T, key string, meanwhile func(*Node)) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		leader, _ := heat(a.World, "met")
		a.send(leader, 1, append([]string{"DEL", key}, keys...)...)
		a.Run(50 * ms)
		meanwhile(leader)
		a.expect("ok")
	})
}

func TestAKeyWithAnothersHashHoldsUpNoOtherKeys(t *testing.T) {
	deleteSlowly(t, banTwin, func(n *Node) { n.send("SET", banKey, "cheating") })
}

// readSlowly has the offender read the other user's key in a transaction that takes seconds. Then it calls meanwhile.
func readSlowly(t *testing.T, meanwhile func(leader *Node)) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		leader, _ := heat(a.World, "met")
		a.send(leader, 1, transaction("GET "+banKey, "DEL "+strings.Join(keys, " "))...)
		a.Run(50 * ms)
		meanwhile(leader)
		a.expect("ok")
	})
}

// The transaction must see the key as of its own slot, so the next write to that key waits for it.
func TestASlowTransactionThatReadsAnothersKeyHoldsUpNoOtherKeys(t *testing.T) {
	readSlowly(t, func(leader *Node) { leader.send("SET", banKey, "cheating") })
}

func TestWritesBehindOneThatIsHeldUpHoldUpNoOtherKeys(t *testing.T) {
	readSlowly(t, func(leader *Node) {
		ignore := func([]byte, error) {}
		leader.SendAs(offender+1, 2, []string{"SET", banKey, "cheating"}, ignore)
		leader.SendAs(offender+1, 2, []string{"SET", "second", "on its connection"}, ignore)
		leader.SendAs(offender+1, 3, []string{"SET", "second", "on that one's key"}, ignore)
	})
}

// XADD waits for every earlier write.
func TestAnXaddBehindASlowWriteHoldsUpNoKeys(t *testing.T) {
	readSlowly(t, func(leader *Node) {
		leader.SendAs(offender+1, 2, []string{"XADD", kv.StreamKey, "*", "field", "value"}, func([]byte, error) {})
	})
}

func TestASlowTransactionThatWatchesAnothersKeyHoldsUpNoOtherKeys(t *testing.T) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		leader, _ := heat(a.World, "met")
		var list *kv.WatchList
		leader.Watch([]string{banKey}, func(l *kv.WatchList) { list = l })
		a.Await("the key is watched", time.Second, func() bool { return list != nil })
		args := transaction("DEL " + strings.Join(keys, " "))
		leader.onLoop(fromWrites, func(p *process) {
			p.offer(offender.Meter(list.Guard(p.encode(args, 1))), 0, func([]byte, error) {})
		})
		a.Run(50 * ms)
		leader.send("SET", banKey, "cheating")
		a.Run(4 * time.Second)
	})
}

func TestASlowTransactionHoldsUpNoWriteToAKeyThatItOnlyReads(t *testing.T) {
	readSlowly(t, func(leader *Node) {
		w := leader.world
		sent := w.Now()
		leader.send("SET", banKey, "cheating").Wait()
		w.atMost("the write to the key", w.Now()-sent, 1500*ms)
	})
}

func widestWrite() []string {
	write := []string{"MSET"}
	for i := range kv.MaxWrittenKeys {
		write = append(write, fmt.Sprint("k", i), "")
	}
	return write
}

// Receiving takes no simulated time, so a pause stands for what the first such writes do to a starved node.
func TestLeasesAreLongerOnlyUntilWritesOfManyKeysProveQuick(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 2 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			leader, others := w.cast()
			lapsesAfterAWrite := func() bool {
				w.Run(2 * time.Second)
				a.send(leader, 1, widestWrite()...)
				w.Run(100 * ms)
				for _, n := range others {
					n.Pause()
				}
				w.Run(400 * ms)
				lapsed := !leader.Status().Flags.Has(wire.Leased)
				for _, n := range others {
					n.Wake()
				}
				a.await()
				return lapsed
			}
			if lapsesAfterAWrite() {
				w.Failf("too soon: the lease lapsed behind the first write of many keys")
			}
			if !lapsesAfterAWrite() {
				w.Failf("too slow: leases are still long, although such writes are quick here")
			}
		})
	})
}

// Far nodes need nearly all of the second for a takeover, so their leases have none of it to spare.
func TestAWriteOfManyKeysDelaysNoTakeover(t *testing.T) {
	write := widestWrite()[:1+2*admission.WideKeys]
	for name, options := range map[string]Options{
		"wide":   {Geography: "wide"},
		"200_ms": {Voters: 3, RoundTrip: 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, options, func(c *trial) Figures {
				c.leader.SendAs(offender, 1, write, func([]byte, error) {})
				c.Run(150 * ms)
				c.mark()
				c.leader.Pause()
				return c.keepsWriting(c.Others(c.leader), 2*time.Second, time.Second)
			})
		})
	}
}

// On these processors one write of 10,000 keys takes about 90 ms.
func TestWritesOfManyKeysTakeNoLeaseFromStarvedNodes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	write := widestWrite()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 2 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			w.cast()
			load := w.StartLoad("victim:", loadGap, w.Nodes())
			w.Run(warmUp)
			for _, n := range w.Nodes() {
				n.WorkTime = 12 * usualHardware.WorkTime
			}
			start, before := w.Now(), w.Counters()
			for range 4 {
				a.pipeline(6, write...)
				w.Run(time.Second)
			}
			a.await()
			end := w.Now()
			load.Stop()

			figures := load.Measure(start, end, w.Nodes()...)
			t.Logf("longest turn of a loop: %v; victim: %v; offender: %v", w.longestWork, figures, a.answers)
			if lapses := w.Counters().LeaseLapses - before.LeaseLapses; lapses > 0 {
				w.Failf("too slow: %d leases lapsed", lapses)
			}
			if figures.FailedWrites+figures.Refused > 0 || a.answers["ok"] < 4 {
				w.Failf("no progress: the other user had %v, and the offender %v", figures, a.answers)
			}
			w.atMost("the other user's slowest write", figures.WriteMax, 500*ms)
		})
	})
}

func TestTheExpiryOfManyKeysOnDiskTakesNoLease(t *testing.T) {
	underAttack(t, func(a *attack) { storeKeysOnDisk(a, "PX", "3000") }, func(a *attack) {
		a.Await("the last key expires", 5*time.Second, func() bool { return a.Nodes()[0].process.peek("EXISTS", "large:999") == ":0\r\n" })
	})
}

// Nodes slow the flood from half of the backlog's limit on, so its peak is within a tenth of the limit, on either side.
// About two seeds in five fill a disk. Seeds are played in turn until one has, and each must meet every limit.
func TestAFullDiskRefusesOnlyTheUserWhoFillsIt(t *testing.T) {
	slowDisks := func(a *attack) {
		for _, n := range a.Nodes() {
			n.DiskRate = 40 << 20
			n.MaxBacklog = 8 << 20
		}
	}
	filled := false
	flood := func(a *attack) {
		value := strings.Repeat("v", 100_000)
		for range 200 {
			a.pipeline(1, "SET", "k", value)
			a.Run(8 * ms)
		}
		a.expect("TRYAGAIN")
		filled = a.probes["a disk was backlogged"] > 0
	}
	for seed := uint64(1); seed <= 24; seed++ {
		playAttack(t, seed, slowDisks, flood)
		if filled || t.Failed() || *seedFlag != 0 {
			return
		}
	}
	t.Error("the script filled no disk")
}

// A majority saves the log with ease, so nothing is overdue until the third disk is full.
func TestAFloodDoesNotOutrunTheSlowestDisk(t *testing.T) {
	takesLong(t)
	oneSlowerDisk := func(a *attack) {
		slowest := a.Others(a.AwaitLeader())[1]
		slowest.DiskRate = 50 << 20
		slowest.MaxBacklog = 96 << 20
	}
	underAttack(t, oneSlowerDisk, func(a *attack) {
		value := strings.Repeat("v", 250_000)
		for range 500 {
			a.pipeline(1, "SETNX", "k", value)
			a.Run(9 * ms)
		}
		a.expect("TRYAGAIN")
	})
}

// withOneSlowDisk gives a voter a disk that takes 4 MiB a second.
func withOneSlowDisk(maxBacklog int) func(*attack) {
	return func(a *attack) {
		slowest := a.Others(a.AwaitLeader())[1]
		slowest.DiskRate = 4 << 20
		slowest.MaxBacklog = maxBacklog
	}
}

func TestASmallerFloodDoesNotOutrunAVerySlowDisk(t *testing.T) {
	underAttack(t, withOneSlowDisk(8<<20), func(a *attack) {
		value := strings.Repeat("v", 50_000)
		for range 400 {
			a.pipeline(1, "SETNX", "k", value)
			a.Run(20 * ms)
		}
	})
}

func TestAFloodOfSmallWritesDoesNotOutrunAVerySlowDisk(t *testing.T) {
	takesLong(t)
	underAttack(t, withOneSlowDisk(8<<20), func(a *attack) {
		value := strings.Repeat("v", 3500)
		for range 400 {
			a.pipeline(14, "SETNX", "k", value)
			a.Run(20 * ms)
		}
	})
}

// The backlog is that of the smallest node.
func TestLargeWritesOneAtATimeDoNotOutrunAVerySlowDisk(t *testing.T) {
	underAttack(t, withOneSlowDisk(14<<20), func(a *attack) {
		value := strings.Repeat("v", 500_000)
		for end := a.Now() + 8*time.Second; a.Now() < end; a.await() {
			a.pipeline(1, "SETNX", "k", value)
		}
	})
}

// Ticks go through the log all the while, and must not pass for another user.
func TestAUserWhoIsAloneIsNotHeldBackForASlowDisk(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 20 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			leader, others := w.cast()
			others[1].DiskRate = 4 << 20
			value := strings.Repeat("v", 50_000)
			for range 1000 {
				a.send(leader, 1, "SETNX", "k", value)
				a.Run(10 * ms)
			}
			others[1].DiskRate = 0
			if a.await(); a.answers["TRYAGAIN"] > 0 {
				w.Failf("too slow: the only user had %v", a.answers)
			}
		})
	})
}

// To hold back two users of the same load would spare neither, and one sick disk would fail writes at every node.
func TestEqualUsersAreNotHeldBackForASickDisk(t *testing.T) {
	takesLong(t)
	for name, sicken := range map[string]func(*Node){
		"hung": func(n *Node) { n.DiskHangs = true },
		"slow": func(n *Node) { n.DiskRate = 1500_000 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Seed: seed, Voters: 3, RoundTrip: 20 * ms, Trace: trace}, func(w *World) {
					a := &attack{World: w, answers: map[string]int{}}
					leader, others := w.cast()
					w.After(time.Second, func() { sicken(others[1]) })
					write := []string{"SETNX", "k", strings.Repeat("v", 25_000)}
					for range 800 {
						a.send(leader, 1, write...)
						leader.SendAs(offender+1, 2, write, func([]byte, error) {})
						a.Run(10 * ms)
					}
					others[1].Hardware = usualHardware
					if a.await(); a.answers["TRYAGAIN"] > 0 {
						w.Failf("too slow: one of the users had %v", a.answers)
					}
				})
			})
		})
	}
}

// One voter's broken disk is no reason to go on refusing anybody.
func TestAHungDiskHoldsBackAHeavyUserOnlyBriefly(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 20 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			leader, others := w.cast()
			others[1].DiskHangs = true
			value := strings.Repeat("v", 50_000)
			write := func(seconds int) {
				for range 100 * seconds {
					a.send(leader, 1, "SETNX", "k", value)
					leader.send("SET", "other", "1")
					a.Run(10 * ms)
				}
			}
			write(7)
			clear(a.answers)
			write(2)
			if a.answers["ok"] < 180 {
				w.Failf("too slow: of 200 writes, the heavy user had %v", a.answers)
			}
			others[1].DiskHangs = false
			a.await()
		})
	})
}

// A command that waits for room must not be passed by a cheap one behind it.
func TestACostlyCommandKeepsItsPlaceInItsPipeline(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{FlightBytes: 256 << 10}), func(w *World) {
		leader, others := w.cast()
		leader.set("big", strings.Repeat("v", 200_000))
		w.Run(100 * ms)
		requests := others[0].Pipeline(append(slices.Repeat([]string{"APPEND big a"}, 8), "SET big small", "SET other 1")...)
		for _, r := range requests {
			if !r.Wait().OK() {
				w.Failf("no progress: %v", r)
			}
		}
		if got := leader.get("big").Reply; got != "$5\r\nsmall\r\n" {
			w.Failf("wrong answer: the pipeline left %.20q", got)
		}
	})
}

// A client sends its whole pipeline again if the first command is refused, however much later
// the rest of it came.
func TestACommandThatWaitsTooLongTakesItsPipelineWithIt(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{Lenient: true, FlightBytes: 1 << 20}), func(w *World) {
		leader, others := w.cast()
		feed := starve(others[0])
		var outcomes []error
		note := func(_ []byte, err error) { outcomes = append(outcomes, err) }
		leader.SendAs(offender, 1, []string{"FLUSHALL"}, func([]byte, error) {}) // fills the window
		leader.SendAs(offender, 2, []string{"FLUSHALL"}, note)
		w.Run(500 * ms)
		leader.SendAs(offender, 2, []string{"INCR", "n"}, note)
		w.Run(600 * ms)
		feed()
		w.Await("both are answered", answerWithin, func() bool { return len(outcomes) == 2 })
		if !errors.Is(outcomes[0], machine.ErrTryAgain) {
			w.Failf("the script did not hold up the first command: %v", outcomes[0])
		}
		if !errors.Is(outcomes[1], machine.ErrTryAgain) {
			w.Failf("wrong answer: a write took effect behind one that was refused")
		}
	})
}
