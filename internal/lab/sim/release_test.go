package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR5WriteWaitsForEveryResponder(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		starve(others[0])
		hunt(leader, others[0], "k")
	})
}

func TestR5OneVoterDoesNotSpeakForTheRest(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		withhold(leader, sentBy(is[*wire.Renew], holder))
		starve(holder)
		hunt(leader, holder, "k")
	})
}

func TestR5ReportsFromBeforeAWriteDoNotCount(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		_, others := w.cast()
		writer, holder := others[0], others[2]
		writer.Pin("k", holder.String()).Must()
		holder.Links().Cut(Drop)
		w.Run(time.Second)
		withhold(writer, is[*wire.Report]) // The last ones that it has leave the holder out.
		starve(holder)
		holder.Links().Mend()
		w.Await("the holder has a lease again", time.Second, holder.Leased)
		hunt(writer, holder, "k")
	})
}

// blockWide makes the writes to keys under "wide" wait, and no others.
func blockWide(w *World) (leader *Node, unblock func()) {
	leader, others := w.cast()
	leader.Pin("narrow", leader.String()).Must()
	return leader, starve(others[0])
}

// A slowUser deletes keys that one node has only on disk. There each takes its ReadTime, so the
// command is carried out long after its release, and so are all writes behind it.
type slowUser struct {
	node *Node
	keys []string
}

// slowUserAt stores a thousand such keys. It takes two seconds.
func slowUserAt(n *Node) *slowUser {
	w, u := n.world, &slowUser{node: n}
	n.Pin("slow:", wire.Everyone).Must() // In a range of their own, they end no other keys' stop times.
	for i := range 1000 {
		u.keys = append(u.keys, fmt.Sprint("slow:", i))
		n.SendAs(offender, 0, []string{"SET", u.keys[i], "v"}, func(_ []byte, err error) {
			if err != nil {
				w.Failf("the script could not store a key: %v", err)
			}
			w.acknowledged++
		})
	}
	w.Run(2 * time.Second)
	n.NoLoaders = true
	n.Evict()
	return u
}

// hold keeps later writes to a key from being carried out at the user's node for about so long.
// It returns once its command is in the log, with a function that reports whether that is answered.
func (u *slowUser) hold(key string, long time.Duration) (done func() bool) {
	n, count := u.node, int(long/u.node.ReadTime)
	answered := false
	before := n.Status().Received
	n.SendAs(offender, 0, append([]string{"DEL", key}, u.keys[:count]...), func([]byte, error) { answered = true })
	u.keys = u.keys[count:]
	n.world.Await("the slow command is in the log", time.Second, func() bool { return n.Status().Received > before })
	return func() bool { return answered }
}

func TestR5WritesToOneKeyAreCarriedOutInOrder(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		leader.set("k", "first")
		slowUserAt(leader).hold("k", 300*ms)
		leader.set("k", "second")
		w.Run(time.Second)
		leader.get("k")
	})
}

func TestAWatchedExecIsCarriedOutAfterAnEarlierWriteToItsKey(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		leader.set("k", "first")
		var list *kv.WatchList
		leader.Watch([]string{"k"}, func(watched *kv.WatchList) { list = watched })
		w.Await("the key is watched", answerWithin, func() bool { return list != nil })
		slowUserAt(leader).hold("k", 300*ms)
		if exec := leader.SendIfUnchanged(list, transaction("SET other 1")).Wait(); exec.OK() {
			w.Failf("wrong answer: %v passed a change to its watched key", exec)
		}
	})
}

func TestR5WritesToOneKeyKeepTheirOrder(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, unblock := blockWide(w)
		leader.Send("MSET wide first narrow first")
		second := leader.Send("SET narrow second")
		w.After(time.Second, unblock)
		second.Wait()
		w.Run(time.Second)
		leader.get("narrow")
	})
}

func TestR6ReceiptsAtAnOldBallotDoNotCount(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Tuning: lenient}, func(w *World) {
		deposed := w.AwaitLeader()
		holder, rest := w.Others(deposed)[0], w.Others(deposed)[1:]
		// The two keep their leases, and fill slots that the rest fill otherwise.
		fromRest := func(m *wire.Message) bool { return slices.Contains(rest, w.Node(m.From.Node)) }
		for _, n := range []*Node{deposed, holder} {
			withhold(n, func(m *wire.Message) bool { return fromRest(m) && !is[*wire.Grant](m) && !is[*wire.Renew](m) })
		}
		for _, n := range rest {
			withhold(n, func(m *wire.Message) bool { return !fromRest(m) && m.Body.Lane() == wire.LogLane })
		}
		load := w.StartLoad("other:", 5*ms, []*Node{deposed})
		hunt(rest[0], holder, "k")
		load.Stop()
	})
}

// depose cuts the leader off with writes that nobody else has, and returns it and its
// successor.
func depose(w *World) (old, successor *Node) {
	old, _ = w.cast()
	old.Links().Cut(Drop)
	for range 10 {
		old.send("SET", "lost", w.unique())
	}
	return old, w.awaitNewLeader(old)
}

func TestR6LeftoversAreNotReceived(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		_, leader := depose(w)
		leader.set("k", "new")
	})
}

func TestR6LeftoversAreNotVotes(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		old, leader := depose(w)
		third := w.Others(old, leader)[0]
		// The old leader joins the new ballot, and nobody gets that ballot's write.
		feeds := []func(){starve(old), starve(third)}
		old.Links().Mend()
		leader.Send("SET k new")
		w.Run(time.Second)
		leader.Crash()
		for _, feed := range feeds {
			feed()
		}
		third.set("other", "v")
	})
}

func TestR6SlowDiskOfAResponderDelaysNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		others[0].SyncTime = 500 * ms
		start := w.Now()
		leader.set("k", "v")
		w.atMost("the write", w.Now()-start, w.Floor(w.Nodes())+15*ms)
	})
}

func TestVotesWaitForTheDisk(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		for _, n := range w.Nodes() {
			n.SyncTime = time.Second
		}
		leader.Send("SET k v")
		w.Run(100 * ms)
		for _, n := range w.Nodes() {
			n.SwapDisk(n.CopyDisk()) // nothing unsynced survives
		}
	})
}

func TestLogOnDiskIsNotTakenAsChosen(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		old, leader := depose(w)
		leader.set("k", "new")
		old.restart()
	})
}

// doubtWrite has a write acknowledged that a holder has only received.
func doubtWrite(w *World) (leader, holder *Node) {
	leader, others := w.cast()
	keepInDoubt(others[0])
	leader.set("k", "new")
	return leader, others[0]
}

func TestR7ReceivedWriteHoldsReads(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		_, holder := doubtWrite(w)
		holder.get("k")
	})
}

func TestR7MarksOutliveTheirBallot(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, holder := doubtWrite(w)
		ballot := holder.Status().Lead.Ballot
		alter(holder, func(a *wire.Append) { a.Entries = nil })
		leader.Pause()
		w.Await("the holder is at a new ballot", time.Second, func() bool { return holder.Status().Lead.Ballot != ballot })
		holder.get("k")
	})
}

func TestR7ReadStaysHeldWhenItsWriteComesAgain(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, holder := doubtWrite(w)
		leader.Pause()
		holder.get("k")
	})
}

func TestR7MarksOutliveASnapshot(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		keepInDoubt(holder)
		leader.set("k", "old")
		w.Run(100 * ms)
		snapshot := leader.CopyDisk()
		leader.set("k", "new") // The log overtakes the snapshot on its way.
		holder.install(snapshot)
		holder.get("k")
	})
}

// A node that starts knows its log to be released through the last membership change.
// It may have its lease before it has carried all of that out again.
func TestR7MarksOutliveARestart(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 2, RoundTrip: 2 * ms, Tuning: lenient}, func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		holder.TrimLog()
		for range 12 {
			leader.Send("DEL " + w.unique() + strings.Repeat(" heavy", 4096)).Wait()
		}
		leader.Send("MSET heavy last k new").Wait()
		leader.RemoveMember(others[3]).Must()
		w.Run(100 * ms)
		withhold(leader, sentBy(is[*wire.Submit], holder)) // A join would raise the floor.
		holder.restartOn(holder.disk.behind())
		holder.Stutter(19*ms, 20*ms) // Each step of the replay takes a while.
		holder.poll("k", 300*ms)
	})
}

// behind returns a copy of the disk with the oldest checkpoint that a crash may leave.
func (d *Disk) behind() *Disk {
	c := d.clone()
	c.steps = c.steps[:c.firm]
	return c
}

func TestR7LeftoverMarksAreOverwritten(t *testing.T) {
	apartAndInBatches(t, overwriteLeftoverMarks)
}

func overwriteLeftoverMarks(t *testing.T, arrange func(*World)) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		arrange(w)
		old, others := w.cast()
		origin := others[2]
		split([]*Node{old, origin}, others[:2])
		for range 10 {
			origin.send("SET", "k", w.unique())
		}
		w.Run(100 * ms)
		origin.Crash() // So nobody sends those writes again.
		w.awaitNewLeader(old)
		w.Links().Mend()
		w.Await("the old leader answers by itself", 5*time.Second, func() bool { return old.get("k").Path == Local })
	})
}
