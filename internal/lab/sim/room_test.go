package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/replica"
)

func setRoom(room machine.Room, nodes ...*Node) {
	for _, n := range nodes {
		n.DiskRoom = room
	}
	nodes[0].world.Run(300 * ms)
}

// mustTake and mustTurnDown send each command to every node that is up.
func mustTake(w *World, commands ...string) {
	for _, n := range where(w.Nodes(), (*Node).Up) {
		for _, command := range commands {
			if r := n.Send(command).Wait(); !r.OK() {
				w.Failf("no progress: %v", r)
			}
		}
	}
}

func mustTurnDown(w *World, commands ...string) {
	for _, n := range where(w.Nodes(), (*Node).Up) {
		for _, command := range commands {
			if r := n.Send(command).Wait(); r.Outcome != history.Refused {
				w.Failf("unbounded: the disks are full, and yet %v", r)
			}
		}
	}
}

func TestFullDisksRefuseOnlyWhatAddsData(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		mustTake(w, "SET k v", "SET brief v PX 2000")

		setRoom(machine.Scarce, leader, others[0])
		mustTurnDown(w, "SET k w", "INCR n", "EXEC 2 DEL k 3 SET n 1")
		mustTake(w, "GET k", "DEL k", "EXEC 2 DEL k 2 GET k")

		setRoom(machine.Exhausted, leader)
		mustTurnDown(w, "SET k w", "DEL k")
		w.Run(3 * time.Second)
		if r := leader.get("brief"); !r.OK() || r.Reply[0] == '$' && r.Reply[1] != '-' {
			w.Failf("no progress: a key did not expire: %v", r)
		}
		mustTake(w, "FLUSHALL")

		setRoom(machine.Ample, leader)
		mustTake(w, "SET k w")
	})
}

func TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		setRoom(machine.Exhausted, others[0], others[2]) // a voter and a reader
		mustTake(w, "SET k v")

		others[1].Crash()
		w.Run(time.Second)
		mustTurnDown(w, "SET k w")
	})
}

// Each of these commands is a few bytes, and has a value of 1 MiB written to the disks again.
func TestRewritesSlowDownOnFullDisks(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, test := range map[string]struct {
		command []string
		before  bool // they were waiting at their origins when the disks became full
		room    machine.Room
	}{
		"allowed":         {[]string{"EXPIRE", "big", "100000"}, false, machine.Scarce},
		"already_waiting": {[]string{"APPEND", "big", "x"}, true, machine.Scarce},
		"small_disks":     {[]string{"APPEND", "big", "x"}, false, machine.Ample},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Seed: seed, Voters: 3, RoundTrip: 20 * ms, Trace: trace}, func(w *World) {
					a := &attack{World: w, answers: map[string]int{}}
					leader, _ := w.cast()
					storeLargeString(a)
					a.await()
					if test.before {
						a.pipeline(200, test.command...)
					}
					for _, n := range w.Nodes() {
						n.DiskTight = test.room == machine.Ample
					}
					setRoom(test.room, w.Nodes()...)
					clear(a.answers)
					if !test.before {
						a.pipeline(200, test.command...)
					}
					w.Run(200 * ms)
					began := w.Now()
					if r := leader.Send("DEL other").Wait(); !r.OK() {
						w.Failf("no progress: %v", r)
					}
					w.atMost("another user's deletion", w.Now()-began, 200*ms)
					if a.await(); a.answers["ok"] > 30 {
						w.Failf("unbounded: %d MiB were written to full disks", a.answers["ok"])
					}
				})
			})
		})
	}
}

// The user offers 50 MB a second. A real node wrote its disk's whole headroom in a fifth of a second that way.
func TestPlainWritesSlowDownOnSmallDisks(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 2 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			leader, _ := w.cast()
			leader.DiskTight = true
			value := strings.Repeat("v", 500_000)
			for range 50 {
				a.send(leader, 1, "SET", "k", value)
				w.Run(10 * ms)
			}
			taken := a.answers["ok"]
			if taken > 25 {
				w.Failf("unbounded: %d of 50 writes went to a small disk in half a second", taken)
			}
			if taken < 10 {
				w.Failf("too slow: the disk has room, and took only %d writes", taken)
			}
			a.await()
		})
	})
}

// The rewrites come faster than a small disk may take them. The same user's small writes must not wait for those.
func TestSmallWritesPassPacedRewrites(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 2 * ms, Trace: trace}, func(w *World) {
			rewrites := &attack{World: w, answers: map[string]int{}}
			small := &attack{World: w, answers: map[string]int{}}
			leader, _ := w.cast()
			storeLargeString(rewrites)
			rewrites.await()
			leader.DiskTight = true
			for range 20 {
				rewrites.send(leader, 1, "APPEND", "big", "x")
				began := w.Now()
				small.send(leader, 2, "SET", "k", "v")
				small.await()
				w.atMost("a small write", w.Now()-began, 200*ms)
			}
			if small.answers["ok"] != 20 {
				w.Failf("no progress: the small writes got %v", small.answers)
			}
			rewrites.await()
		})
	})
}

// streamLength returns how many entries of the stream the leader has saved, a second from now.
func streamLength(w *World) int {
	w.Run(time.Second)
	return savedStreamLength(w.AwaitLeader())
}

func savedStreamLength(n *Node) int { return len(n.stream()) }

// overwrite adds a hundred entries of about 1 kB to the stream. They are off the record, since
// the checker would look for them there.
func overwrite(n *Node) {
	for range 100 {
		n.SendAs(offender, 0, []string{"SET", "k", strings.Repeat("v", 1000)}, func([]byte, error) {})
	}
	n.world.Run(time.Second)
}

func TestAStreamThatCannotFitGivesWayOnceTheDisksAreFull(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		for _, n := range w.Nodes() {
			n.StreamRoom = 40_000
		}
		w.Run(time.Second)
		overwrite(leader)
		if entries := streamLength(w); entries < 100 {
			w.Failf("wrong answer: the disks have room, and only %d entries are kept", entries)
		}
		setRoom(machine.Scarce, w.Nodes()...)
		if entries := streamLength(w); entries > 25 {
			w.Failf("unbounded: the disks are full, and %d entries are kept", entries)
		}
		setRoom(machine.Ample, w.Nodes()...)
		overwrite(leader)
		if entries := streamLength(w); entries > 25 || entries < 15 {
			w.Failf("unbounded: the disks were full before, and %d entries are kept", entries)
		}
	})
}

// The disks here are full for as long as the stream is long. A real store then needs up
// to 2 s more: see store.TestADiskFullOfOverwritesHasRoomSoonAfterTheStreamGivesWay.
func TestWritesResumeSoonAfterOverwritesHaveFilledTheDisks(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		for _, n := range w.Nodes() {
			n.StreamRoom = 40_000
		}
		w.Run(time.Second)
		overwrite(leader)
		for _, n := range w.Nodes() {
			n.DiskRoom = machine.Scarce
		}
		began := w.Now()
		mustTake(w, "FLUSHALL")
		for full := w.Nodes(); len(full) > 0; {
			w.Run(10 * ms)
			w.atMost("the wait for room", w.Now()-began, time.Second)
			for _, n := range full {
				if savedStreamLength(n) <= 25 {
					n.DiskRoom = machine.Ample
				}
			}
			full = where(full, func(n *Node) bool { return n.DiskRoom != machine.Ample })
		}
		for !leader.Send("SET k v").Wait().OK() {
			w.Run(10 * ms)
			w.atMost("the wait for a write", w.Now()-began, time.Second)
		}
		w.atMost("the wait for a write", w.Now()-began, time.Second)
	})
}

// Other programs have taken the space here, and may give it back. FLUSHALL keeps the log all the same.
func TestAFlushOnFullDisksCostsTheStreamNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		for _, n := range w.Nodes() {
			n.StreamRoom = 1 << 30
		}
		mustKeepAll := func(when string) {
			if entries := streamLength(w); entries < 100 {
				w.Failf("wrong answer: %s, only %d entries are kept", when, entries)
			}
		}
		overwrite(leader)
		mustTake(w, "FLUSHALL")
		w.Run(time.Second)
		setRoom(machine.Scarce, w.Nodes()...)
		w.Run(12 * time.Second)
		mustKeepAll("after a FLUSHALL that came before the disks were full")
		mustTake(w, "FLUSHALL")
		w.Run(30 * time.Second)
		mustKeepAll("after a FLUSHALL on full disks")
	})
}

// If the stream is what fills the disks, the operator can let it go.
func TestALowerLimitTrimsTheStreamOnFullDisks(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		overwrite(leader)
		w.Run(time.Second)
		setRoom(machine.Exhausted, w.Nodes()...)
		for _, n := range w.Nodes() {
			n.Leave()
			w.Await(n.String()+" has left", leaveWithin, func() bool { return !n.Up() })
			n.Start()
			n.process.machine.Retention.StreamBytes = 20_000
			w.Await(n.String()+" is back", 10*time.Second, n.Serving)
			w.Run(3 * time.Second)
		}
		if entries := streamLength(w); entries > 25 {
			w.Failf("unbounded: the limit was lowered, and %d entries are kept", entries)
		}
	})
}

func TestAFlushThatFailsCostsTheStreamNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		overwrite(leader)
		setRoom(machine.Scarce, w.Nodes()...)
		leader.SendAs(offender, 0, []string{"FLUSHALL", "NOW"}, func([]byte, error) {})
		w.Run(12 * time.Second)
		if entries := streamLength(w); entries < 100 {
			w.Failf("wrong answer: no key was deleted, and only %d entries are kept", entries)
		}
	})
}

// Writes are refused only for as long as the voter is away. That must cost time, and no entries.
func TestOnePauseBesideOneFullDiskCostsTheStreamNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.StreamRoom = 40_000
		w.Run(time.Second)
		overwrite(leader)
		setRoom(machine.Scarce, leader)
		others[0].Pause()
		w.Run(3 * time.Second)
		others[0].Wake()
		if entries := streamLength(w); entries < 100 {
			w.Failf("wrong answer: two disks of three have room, and only %d entries are kept", entries)
		}
	})
}

func TestWatchesAreRefusedWithDeletions(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		watched := false
		for _, room := range []machine.Room{machine.Exhausted, machine.Scarce} {
			setRoom(room, w.Nodes()...)
			leader.Watch([]string{"k"}, func(*kv.WatchList) { watched = true })
			w.Run(time.Second)
			if watched != (room == machine.Scarce) {
				w.Failf("unbounded: the room is %v, and a WATCH was saved: %t", room, watched)
			}
		}
	})
}
