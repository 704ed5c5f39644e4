package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR13ForgetfulVoterDoesNotVote(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		old, others := w.cast()
		disks := map[*Node]*Disk{others[0]: others[0].CopyDisk(), others[1]: others[1].CopyDisk()}
		old.Links().Cut(Drop)
		leader := w.awaitNewLeader(old)
		leader.set("k", "new")
		// Its partner in that write forgets it, and the ballot, and meets the old leader.
		leader.Links().Cut(Drop)
		w.Run(20 * ms) // for what is on its way to arrive
		forgetful := w.Others(old, leader)[0]
		forgetful.restartOn(disks[forgetful])
		Between(old, forgetful).Mend()
		w.Run(3 * time.Second)
		old.Send("SET k other").Wait()
	})
}

func TestR13ForgetfulVoterDoesNotGrant(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder, forgetful := others[0], others[1]
		disk := forgetful.CopyDisk()
		holder.Links().Cut(Drop)
		leader.set("k", "new")
		leader.Crash()
		forgetful.restartOn(disk)
		holder.Links().Mend()
		holder.poll("k", 3*time.Second)
	})
}

// A frozen voter is replaced by a new machine of the same name, and later thaws.
func TestR13SupersededVoterDoesNotGrant(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		holder, frozen := others[0], others[1]
		frozen.Pause()
		replacement := frozen.replace()
		w.Await("the replacement serves", 20*time.Second, replacement.Serving)

		split([]*Node{holder, frozen}, []*Node{leader, replacement})
		leader.set("k", "new")
		stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if from == holder && to == replacement && m.Via == "" { // It has the old address.
				from.Link(frozen).send(m)
			}
			return false, 0
		})
		starve(frozen)
		frozen.Wake()
		holder.poll("k", 2*time.Second)
		stop()
		frozen.Crash()
	})
}

// replace starts a new machine that takes over the node's name and address.
func (n *Node) replace() *Node {
	replacement := n.world.NewNode(n.Region)
	replacement.Crash()
	replacement.Name, n.world.byName[n.Name] = n.Name, replacement
	n.dismissed, n.halted = true, true // It may halt, and is not to be started again.
	replacement.Start()
	return replacement
}

func TestR13LateJoinDoesNotUndoANewerOne(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		_, others := w.cast()
		n := others[0]
		restart := func() {
			n.restart()
			w.Await("it has joined", 5*time.Second, func() bool { return n.Status().Flags.Has(wire.HasJoined) })
		}
		replay := w.record(sentBy(is[*wire.Submit], n))
		restart()
		restart()
		replay()
		w.Run(time.Second)
		n.Pause() // While its successor answers, a dead process is not even heard.
		w.Run(time.Second)
		replay()
		w.Run(time.Second)
	})
}

// Three of five voters acknowledge a write. Some of them come back without it while
// the rest of the three are paused.
func TestR14ForgetfulVotersCannotUndoAWrite(t *testing.T) {
	empty := func(*Node) *Disk { return &Disk{} }
	for name, c := range map[string]struct {
		forgetful int
		disk      func(*Node) *Disk
	}{"old": {1, (*Node).CopyDisk}, "empty": {1, empty}, "two_empty": {2, empty}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) {
				three, two := w.Nodes()[:3], w.Nodes()[3:]
				paused, forgetful := three[:3-c.forgetful], three[3-c.forgetful:]
				three[0].set("k", "old")
				disk := c.disk(three[2])
				links := split(three, two)
				three[0].set("k", "new")
				for _, n := range paused {
					n.Pause()
				}
				for _, n := range forgetful {
					n.restartOn(disk)
				}
				links.Mend()
				w.Run(5 * time.Second)
				for _, n := range w.Others(paused...) {
					n.mustRefuse("k")
					if n.Status().Waiting == "" {
						w.Failf("%s does not say why it waits", n)
					}
				}
			})
		})
	}
}

func TestR14ClusterOfOneRestartsByItself(t *testing.T) {
	scenario(t, even(1, 0, lenient), func(w *World) {
		w.Nodes()[0].set("k", "v")
		w.Nodes()[0].restart()
	})
}

func TestR14OldDiskOfAClusterOfOneListensFirst(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		disk := first.CopyDisk()
		for _, reader := range others {
			w.Run(time.Second)
			first.Promote(reader).Must()
		}
		others[0].set("k", "new")
		first.File = FileOf([]*Node{first}, others) // as old as the disk
		first.Links().Slow(200 * ms)
		w.Run(100 * ms) // for what is on its way to arrive
		first.Crash()
		w.Run(500 * ms)
		first.restartOn(disk)
		w.Run(3 * time.Second)
		first.get("k")
	})
}

// loseAWrite recovers a cluster of three by force, without the one voter that has its
// last write. It returns that voter, which is down, and the other two.
func loseAWrite(w *World) (absent *Node, survivors []*Node) {
	absent, survivors = w.cast()
	b, c := survivors[0], survivors[1]
	absent.set("k", "old")
	w.Run(100 * ms)
	disk, before, requests := b.CopyDisk(), w.ledger.newest, len(w.requests)
	c.Crash()
	absent.set("k", "lost")
	w.Run(100 * ms)
	absent.TrimLog()
	absent.Crash()
	b.restartOn(disk)
	if err := w.PerchRecover().Wait(2 * time.Second); err == nil || errors.Is(err, ErrInterrupted) {
		w.Failf("wrong answer: one voter of three was let recover")
	}
	c.Start()
	w.Run(3 * time.Second)
	b.mustRefuse("k")

	// The operator accepts the loss, so the checks forget that write too.
	w.ledger, w.requests = newLedger(), w.requests[:requests]
	w.ledger.newest = before
	b.Recover().Must()
	w.Await("the two serve", 20*time.Second, func() bool { return b.Serving() && c.Serving() })
	b.set("other", "v")
	return absent, survivors
}

func TestR14VoterReturnsAfterAForcedRecovery(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		absent, _ := loseAWrite(w)
		absent.Start()
		absent.poll("k", 5*time.Second)
		if w.probes["set its data aside after a forced recovery"] != 1 {
			w.Failf("wrong answer: %s kept a write that the cluster went on without", absent)
		}
	})
}

func TestR14RecoverIsRefusedWhileAMajorityRuns(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		for _, n := range w.Nodes() {
			seal := n.order("seal", func(r *replica.Replica, done machine.Done) {
				self := wire.Peer{Node: n.Name, Incarnation: n.process.incarnation}
				done(nil, r.Recover(r.Status().Moment, recovery.Order{Step: recovery.Sealed, Attempt: wire.FirstNumberedEra, Founders: []wire.Peer{self}}))
			})
			if seal.Wait() == nil {
				w.Failf("wrong answer: %s was sealed in a cluster that was well", n)
			}
		}
		if err := w.PerchRecover().Wait(5 * time.Second); err == nil || !strings.Contains(err.Error(), "nothing to recover") {
			w.Failf("wrong answer: the command ended with %v", err)
		}
	})
}

// Each recovery leaves out the node that holds the other's writes.
func TestR14TwoForcedRecoveriesDoNotMix(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		a, rest := w.cast()
		b, c := rest[0], rest[1]
		a.set("k", "old")
		w.Run(300 * ms)
		disk, before, requests := b.CopyDisk(), w.ledger.newest, len(w.requests)
		recoverWith := func(other *Node) {
			w.Run(3 * time.Second)
			b.Recover().Must()
			w.Await("the two serve", 20*time.Second, func() bool { return b.Serving() && other.Serving() })
		}
		a.Crash()
		b.restart()
		c.restart()
		recoverWith(c)
		c.set("k", "lost")
		w.Run(time.Second)
		c.TrimLog()
		c.Crash()
		b.Crash()
		w.Run(time.Second)
		w.ledger, w.requests = newLedger(), w.requests[:requests] // The operator accepts the loss.
		w.ledger.newest = before
		b.restartOn(disk)
		a.Start()
		recoverWith(a)
		a.set("k", "new")
		c.Start()
		c.poll("k", 5*time.Second)
		if w.probes["set its data aside after a forced recovery"] != 1 || !a.Serving() || !b.Serving() {
			w.Failf("wrong answer: %s was not kept apart until it had set its data aside", c)
		}
	})
}
