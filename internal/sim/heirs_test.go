package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// stop stops a node cleanly, and returns a copy of its disk.
func (n *Node) stop() *Disk {
	n.Leave()
	n.world.Await("it has left", leaveWithin-ms, func() bool { return !n.Up() })
	return n.CopyDisk()
}

// seal is stop for a node that must leave a seal which names the voucher.
func (n *Node) seal(voucher *Node) *Disk {
	disk := n.stop()
	if named := disk.vote.Seal.Voucher.Node; named != voucher.Name {
		n.world.Failf("the script had %s name %q as its voucher, and not %s", n, named, voucher)
	}
	return disk
}

func TestR22BareMajorityRestartsInTurn(t *testing.T) {
	for voters := 3; voters <= 7; voters++ {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			scenario(t, even(voters, 1, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				running := append([]*Node{leader}, others[:voters/2]...)
				for _, n := range others[voters/2 : voters-1] {
					n.Crash() // The first stop begins before they are missed.
				}
				for _, n := range running {
					n.stop()
					w.Run(time.Second)
					n.Start()
					w.awaitServing(running...)
					n.set("k", w.unique())
				}
			})
		})
	}
}

func TestR22StopWaitsForABusyVoucher(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		w.Run(3 * time.Second)
		voucher.Pause()
		w.After(time.Second, voucher.Wake)
		others[0].stop()
		others[0].Start()
		w.awaitServing(voucher, others[0])
	})
}

func TestR22CleanRestartBesideAnEmptyVoterGoesOn(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.SnapshotRate = 1
		others[0].SnapshotRate = 1
		others[1].restartOn(&Disk{})
		w.Run(time.Second)
		others[0].stop()
		others[0].Start()
		w.awaitServing(leader, others[0])
	})
}

// The leader dies as the other voter stops, so the heir's promise is needed, and with it a write that the voucher lacks.
func TestR22HeirTakesPartInATakeover(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{Lenient: true, Patience: time.Second}), func(w *World) {
		leader, others := w.cast()
		stopping, voucher := others[0], others[1]
		feed := starve(voucher)
		leader.send("SET", "k", "new")
		w.Run(100 * ms)
		leader.Crash()
		stopping.seal(voucher)
		feed()
		stopping.Start()
		w.awaitServing(others...)
		voucher.get("k")
	})
}

// writeWithout has two voters of three acknowledge a write that the third lacks. One of them then
// dies, and the other comes back on an old disk and meets the third.
func writeWithout(third, dying, forgetful *Node, old *Disk) {
	w := third.world
	third.Links().Cut(Drop)
	w.awaitServing(dying, forgetful)
	dying.set("k", "new")
	dying.Crash()
	forgetful.SwapDisk(old)
	w.Run(100 * ms) // for what is on its way to arrive
	third.Links().Mend()
	forgetful.Start()
	w.Run(5 * time.Second)
	third.mustRefuse("k")
}

func TestR22DiskWithoutASealIsNoHeir(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		writeWithout(leader, others[1], others[0], others[0].CopyDisk())
	})
}

func TestR22SealOfAnEarlierStopDoesNotCount(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		sealed := others[0].seal(voucher)
		others[0].Start()
		others[1].Start()
		w.awaitServing(w.Nodes()...)
		writeWithout(voucher, others[1], others[0], sealed)
	})
}

// The voter that seemed dead was only cut off, and still takes the stopped incarnation for the latest.
func TestR22OnlyTheNamedVoterVouches(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Links().Cut(Drop)
		sealed := others[0].seal(voucher)
		others[0].Start()
		writeWithout(others[1], voucher, others[0], sealed)
	})
}

// Two machines start from one sealed disk. One reaches the voucher, and the other the voter that was cut off.
func TestR22TwoCopiesOfASealedDiskDoNotBothGoOn(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		first, away := others[0], others[1]
		away.Links().Cut(Drop)
		sealed := first.seal(voucher)
		second := first.replace()
		second.restartOn(sealed)
		Between(second, away).Cut(Drop)
		Between(first, voucher).Cut(Drop)
		Between(first, away).Mend()
		keepOldAddress(first, away)
		first.Start()
		w.awaitServing(voucher, second)
		voucher.set("k", "new")
		w.Run(2 * time.Second)
		away.mustRefuse("k")
		w.filters = nil
		first.Crash()
	})
}

// Nobody is left who has run all along, so two disks of three are not enough.
func TestR22VoucherThatRestartsDoesNotVouch(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		others[0].seal(voucher)
		voucher.stop()
		voucher.Start()
		others[0].Start()
		w.Run(3 * time.Second)
		voucher.mustRefuse("k")
		voucher.mustSay("waits for "+others[1].String(), "perch recover")
		recoversAtOnce(w)
	})
}

func TestR22StartAfterTheSealHasLapsedNeedsTheOperator(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		others[0].seal(voucher)
		w.Run(21 * time.Second)
		others[0].Start()
		w.Run(2 * time.Second)
		voucher.mustSay("waits for "+others[1].String(), "perch recover")
		recoversAtOnce(w)
	})
}

// A second voter of the three that ran has crashed, so the heir is not enough.
func TestR22RecoveryWithTheVoucherDoesNotWait(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[2].Crash()
		others[3].Crash()
		others[0].seal(voucher)
		others[1].restart()
		others[0].Start()
		w.Run(2 * time.Second)
		recoversAtOnce(w)
	})
}

// The voucher takes an order to recover, which frees the sealed disk, and is then cut off. The other two recover.
func TestR22VoucherThatWasToldToRecoverNoLongerVouches(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		stopping, away := others[0], others[1]
		away.Crash()
		sealed := stopping.seal(voucher)
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			return isJoin(m) && m.To == voucher.Name && away.era() == 0, 0
		})
		stopping.Start()
		w.Run(500 * ms)
		voucher.consent().Must()
		w.Run(200 * ms)
		voucher.Links().Cut(Drop)
		away.Start()
		w.Run(2 * time.Second)
		recoversAtOnce(w)
		writeWithout(voucher, away, stopping, sealed)
	})
}

func recoversAtOnce(w *World) {
	began := w.Now()
	if err := w.PerchRecover().Wait(recoverWithin); err != nil || w.Now() > began+10*time.Second {
		w.Failf("too slow: the recovery took %v: %v", w.Now()-began, err)
	}
}

// The voucher is cut off, and the sealed disk helps to recover without it. A copy of that disk then
// meets the voucher, whose clock has been as slow as the disk's own was fast.
func TestR22SealedCopyCannotReviveTheEraBeforeARecovery(t *testing.T) {
	for name, drift := range map[string]float64{"steady_clocks": 0, "slewed_clocks": 1.0 / 12} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				voucher, others := w.cast()
				stopping, away := others[0], others[1]
				away.Crash()
				sealed := stopping.seal(voucher)
				voucher.Links().Cut(Drop)
				voucher.SetDrift(-drift)
				stopping.SetDrift(drift)
				stopping.Start()
				away.Start()
				w.Run(200 * ms)
				stopping.restart() // The seal must outlast this.
				w.Run(500 * ms)
				_ = w.PerchRecover().Wait(recoverWithin)
				writeWithout(voucher, away, stopping, sealed)
			})
		})
	}
}

// strandVoucher cuts a voucher off, and starts another machine on the given disk under its name.
// It returns that machine, and a function that turns it off and gives the name back.
func strandVoucher(voucher *Node, disk *Disk) (twin *Node, giveBack func()) {
	w := voucher.world
	twin = voucher.replace()
	twin.restartOn(disk)
	voucher.Links().Cut(Drop)
	return twin, func() {
		twin.Crash()
		twin.halted = true
		w.byName[voucher.Name] = voucher
		voucher.halted = false
	}
}

// The voucher is taken for dead, and an empty machine answers under its name for a moment. The other two recover.
func TestR22TwinOfTheVoucherDoesNotFreeADiskForARecovery(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		stopping, away := others[0], others[1]
		away.Crash()
		sealed := stopping.seal(voucher)
		_, giveBack := strandVoucher(voucher, &Disk{})
		stopping.Start()
		away.Start()
		w.Run(time.Second)
		giveBack()
		w.Run(time.Second)
		_ = w.PerchRecover().Wait(recoverWithin)
		writeWithout(voucher, away, stopping, sealed)
	})
}

// The voucher is taken for dead, and a machine with a copy of its disk helps to restart the cluster.
func TestR22TwinOfTheVoucherDoesNotFreeADiskForARestart(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		stopping, away := others[0], others[1]
		away.Crash()
		sealed := stopping.seal(voucher)
		twin, giveBack := strandVoucher(voucher, voucher.CopyDisk())
		stopping.Start()
		away.Start()
		w.Await("they serve", recoverWithin, func() bool { return all([]*Node{twin, stopping, away}, (*Node).Serving) })
		giveBack()
		writeWithout(voucher, away, stopping, sealed)
	})
}

// The voucher loses its disk, so only a recovery can go on, and that must wait for the seal. The script
// ends there: it is the simulator's own operator that must not give its order too soon.
func TestR22OperatorOutlastsASeal(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		others[0].seal(voucher)
		voucher.SwapDisk(&Disk{})
	})
}

// All voters stop in turn. The last one's disk shows that it has stopped, so no seal is waited for.
func TestR22OrderlyStopOfAllRestartsAtOnce(t *testing.T) {
	for _, voters := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			scenario(t, even(voters, 0, lenient), func(w *World) {
				for _, n := range shuffled(w, w.Nodes()) {
					n.stop()
				}
				restartsAtOnce(w)
			})
		})
	}
}

// A second voter of the three that ran has crashed, so the heir is not enough. All five are up.
func TestR22RestartWithTheVoucherDoesNotWait(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[2].Crash()
		others[3].Crash()
		others[0].seal(voucher)
		others[1].Crash()
		restartsAtOnce(w)
	})
}

func restartsAtOnce(w *World) {
	w.Heal()
	if !w.Until(10*time.Second, func() bool { return all(w.Nodes(), (*Node).Serving) }) {
		w.Failf("too slow: the restart is not over%s", w.excuses())
	}
}

func TestR22RestartAfterTheVoucherCrashedSaysWhyItWaits(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		others[0].seal(voucher)
		voucher.Crash()
		w.Heal()
		w.Run(3 * time.Second)
		for _, n := range w.Nodes() {
			n.mustSay(others[0].String(), "stopped cleanly")
		}
		w.Run(20 * time.Second)
		restartsAtOnce(w)
	})
}

// The log names a second copy, which then dies. The first can do nothing as an heir, and all voters are up.
func TestR22UselessHeirDoesNotHoldUpARestart(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		voucher, others := w.cast()
		others[1].Crash()
		sealed := others[0].seal(voucher)
		others[0].Start()
		w.Await("it has joined", 5*time.Second, func() bool { return others[0].Status().Flags.Has(wire.HasJoined) })
		others[0].restartOn(sealed)
		others[1].Start()
		w.Await("they serve", 10*time.Second, func() bool { return all(w.Nodes(), (*Node).Serving) })
	})
}

// TestCleanStopSeeds adds clean stops in a bare majority to the usual faults.
func TestCleanStopSeeds(t *testing.T) {
	const usual = 100
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Trace, options.Messages = trace, *messagesFlag
		options.Voters = []int{3, 3, 4, 5, 5, 6, 7}[seed%7]
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.traffic.silence = 0.8
			n.start()
			n.gap = w.scale(500*ms, 8*time.Second)
			for range 2 {
				w.Run(w.between(time.Second, 3*time.Second))
				n.leaveABareMajority(nil)
				w.Run(w.between(5*time.Second, 10*time.Second))
			}
			n.stopped = true
			w.Heal()
			n.traffic.stopped = true
		})
	}
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(10, usual, 300)), play)
	for _, seed := range []uint64{247, 290} { // They found the case of TestR22RecoveryWithTheVoucherDoesNotWait.
		playAll(t, seed, 1, play)
	}
	for _, name := range []string{"disk sealed", "heir vouched for", "sealed disk put back"} {
		reached := len(where(results, func(r Result) bool { return r.Probes[name] > 0 }))
		t.Logf("%d of %d seeds reached %q", reached, len(results), name)
		if reached == 0 && len(results) >= usual {
			t.Errorf("no seed reached %q: teach the faults to reach it", name)
		}
	}
}

// TestCleanStopsAmidRecoveries is TestRecoverySeeds with outages in which voters stop cleanly.
func TestCleanStopsAmidRecoveries(t *testing.T) {
	const usual = 40
	outage := func(n *nemesis) {
		voters := shuffled(n.World, n.Voters())
		majority := len(voters)/2 + 1
		for _, absent := range voters[majority:] {
			n.takeAway(absent)
		}
		for _, survivor := range some(n.World, voters[:majority]) {
			n.later(n.span(), func() { n.leave(survivor) })
		}
	}
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			w.playRecoveries(recoveryFaults(w), outage, outage, (*nemesis).outage)
		})
	}
	sweepSeeds(t, effort(5, usual, 200), usual, play, "heir vouched for")
}

// TestSealedTwinSeeds starts two machines from one sealed disk, and lets each of the other nodes reach one of them.
func TestSealedTwinSeeds(t *testing.T) {
	names := []string{"pause", "stall", "cut", "partition", "delay", "late lane", "bad link", "leader move"}
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters = []int{3, 3, 4, 5, 7}[seed%5]
		options.Trace = trace
		options.Messages = *messagesFlag
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.traffic.silence = 0.8
			n.start()
			n.faults = where(faults, func(f fault) bool { return slices.Contains(names, f.name) })
			n.gap = w.scale(time.Second, 8*time.Second)
			w.Run(w.between(0, 2*time.Second))
			voters := shuffled(w, w.Voters())
			first, away := voters[0], voters[len(voters)/2+1:]
			links := split(away, w.Others(away...))
			first.Leave()
			w.Await("it has stopped", 2*leaveWithin, func() bool { return !first.Up() })
			loyal := where(w.Others(first), func(other *Node) bool { return slices.Contains(away, other) != w.chance(0.3) })
			others := w.Others(append(loyal, first)...)
			links.Mend()
			second := first.replace()
			second.dismissed = true // Either may halt.
			second.restartOn(first.CopyDisk())
			keepOldAddress(first, loyal...)
			split(append(loyal, first), pick(w, others, nil))
			split([]*Node{first}, others)
			split([]*Node{second}, loyal)
			first.Start()
			w.Run(w.between(4*time.Second, 8*time.Second))
			n.stopped = true
			n.traffic.stopped = true
			first.Crash()
			second.Crash()
			second.halted = false
		})
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(5, 40, 100)), play)
}

// TestSealedCopiesAfterAnOutage gets a cluster going by any means after a clean stop and the loss of its voucher.
// The sealed disks are then put back, and meet only the voters that had stayed with them.
func TestSealedCopiesAfterAnOutage(t *testing.T) {
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters = []int{3, 3, 4, 5, 7}[seed%5]
		options.Trace = trace
		options.Messages = *messagesFlag
		return Play(options, playSealedCopies)
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(5, 40, 100)), play)
	playAll(t, 1409, 1, play) // It ends with a recovery that stopped halfway.
}

func playSealedCopies(w *World) {
	traffic := w.startTraffic()
	traffic.silence = 0.8
	voters := shuffled(w, w.Voters())
	stayed, away := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	for _, n := range away {
		n.Crash()
	}
	stopped := stayed[:pick(w, 1, len(away))]
	copies := map[*Node]*Disk{}
	for _, n := range stopped {
		n.Leave()
		w.Await("it has stopped", 2*leaveWithin, func() bool { return !n.Up() })
		copies[n] = n.CopyDisk()
	}
	voucher := cmp.Or(w.byName[copies[stopped[0]].vote.Seal.Voucher.Node], stayed[len(stayed)-1])
	soon := func(do func()) { w.After(pick(w, 0, w.between(0, 3*time.Second)), do) }
	for _, n := range slices.Concat(stopped, away) {
		soon(n.Start)
	}
	var twin *Node
	replace := func() {
		twin = voucher.replace()
		twin.dismissed = true // Either may halt.
		voucher.Links().Cut(Drop)
	}
	soon(pick(w, voucher.Pause, voucher.Leave, voucher.restart, func() { voucher.Links().Cut(Drop) }, replace, replace))
	for end := w.Now() + pick(w, 5*time.Second, 10*time.Second, 28*time.Second); w.Now() < end; w.Run(time.Second) {
		w.interruptCommands()
		w.PerchRecover()
	}
	w.interruptCommands()

	w.Links().Mend()
	split(stayed, w.Others(stayed...))
	voucher.Wake()
	for _, n := range stopped {
		n.restartOn(copies[n])
		if twin != nil {
			keepOldAddress(voucher, n)
		}
	}
	w.Run(4 * time.Second)
	traffic.stopped = true
	if twin != nil {
		voucher.Crash()
	}
	w.Heal()
	w.finishRecovery() // One may have been interrupted halfway.
}
