package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/replica"
)

// Each episode keeps about a bare majority together, recovers it and cuts it short. One disk may be rolled
// back. Writes that were sent after that must never be lost, and nodes of one era must have one log.
func TestEpisodes(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]episodes{
		"good_disks":           {},
		"good_disks_members":   {changesMembers: true},
		"old_disk":             {rollbacks: 1},
		"old_disk_and_members": {rollbacks: 1, changesMembers: true},
	} {
		t.Run(name, func(t *testing.T) { playRecoverySeeds(t, plan.play, "an episode served") })
	}
}

type episodes struct {
	*World

	rollbacks      int // that are still allowed
	changesMembers bool

	copies []diskCopy
	keys   int      // written so far
	epoch  int      // counts the rollbacks
	safe   []string // keys that were sent since the last rollback, and acknowledged
}

type diskCopy struct {
	node *Node
	disk *Disk
}

func (e episodes) play(seed uint64, trace io.Writer, messages bool) Result {
	tuning := replica.Tuning{Lenient: seed/12%2 == 0, KeepEntries: int(seed / 24 % 2)}
	options := even([]int{3, 3, 3, 5, 3, 4}[seed%6], int(seed/6%2), tuning)
	options.Seed = seed
	options.Trace = trace
	options.Messages = messages
	return Play(options, func(w *World) {
		e.World = w
		w.cast()
		lossy := e.rollbacks > 0
		if lossy {
			w.boundLosses()
		}
		for number := range 3 + w.rand.IntN(6) {
			e.playOne(number)
		}
		for _, n := range w.nodes {
			if w.chance(0.4) {
				e.stop(n)
			}
		}
		w.Heal()
		w.finishRecovery()
		if lossy {
			w.takeMembersFromServingLog()
		}
		w.demandProgress()
		e.check()
		w.Run(200 * ms)
		if lossy {
			w.ledger.newest = w.AwaitLeader().disk.checkpoint() // A lost log may have been longer.
		}
	})
}

// takeMembersFromServingLog makes the members those of the log that serves, if one does.
// Otherwise they are those of the longest log, which a recovery may have lost.
func (w *World) takeMembersFromServingLog() {
	if leader := w.Leader(); leader != nil && leader.Serving() {
		w.ledger.newest = leader.disk.checkpoint()
	}
}

// A recovery on an old disk loses a long log, and the shorter one removes the only voter that has it.
// Progress must be demanded of the members that are left. Seed 27044947 of the episodes met that.
func TestProgressIsDemandedOfTheSurvivingMembers(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		w.cast()
		w.acceptLosses()
		removed, forgetful, absent, reader := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2], w.Nodes()[3]
		old := forgetful.CopyDisk()
		absent.Crash()
		reader.Crash()
		w.Run(2 * time.Second)
		for range 50 {
			removed.set("k", w.unique())
		}
		removed.RemoveMember(reader).Must()
		w.Run(time.Second)
		removed.Crash()
		forgetful.Crash()
		w.Run(time.Second) // for what they sent to be gone
		forgetful.SwapDisk(old)
		reader.Start()
		w.recoverFrom(forgetful, absent)
		absent.RemoveMember(removed).Must()
		removed.Start()
		w.Run(time.Second)
		w.takeMembersFromServingLog()
		w.demandProgress()
		if members := w.Members(); !slices.Contains(members, reader) || slices.Contains(members, removed) {
			w.Failf("wrong answer: progress was demanded of %v", members)
		}
	})
}

// A recovery on an old disk loses a change of voters. Its leader shows the only voter that has the change that it
// has been replaced, and stops just then. The voter is right to set its data aside, and must not
// be judged by the voters of the lost log. Seed 27091080 of the episodes met the first case.
func TestSettingAsideIsJudgedAlikeIfTheLeaderHasStopped(t *testing.T) {
	for name, lose := range map[string]func(loser, forgetful, absent, reader *Node){
		"loser_still_leads": func(loser, forgetful, absent, _ *Node) {
			w := loser.world
			absent.Crash()
			loser.RemoveMember(forgetful)
			w.Await("the removal is chosen", time.Second, func() bool { return len(loser.knownVoters()) == 2 })
		},
		"nobody_leads": func(loser, _, absent, reader *Node) {
			absent.Crash()
			loser.Promote(reader).Must()
			for range 100 { // so that the lost log is the longer
				loser.set("k", loser.world.unique())
			}
			loser.world.Run(2 * time.Second)
			loser.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, lenient), func(w *World) {
				loser, _ := w.cast()
				w.boundLosses()
				reader := w.Nodes()[3]
				others := w.Others(loser, reader)
				forgetful, absent := others[0], others[1]
				old := forgetful.CopyDisk()
				lose(loser, forgetful, absent, reader)
				links := split([]*Node{loser}, others)
				reader.Crash()
				forgetful.Crash()
				w.Run(time.Second) // for what they sent to be gone
				forgetful.restartOn(old)
				absent.Start()
				w.Run(3 * time.Second)
				absent.Recover().Must()
				w.awaitServing(others...)
				absent.set("k", "acknowledged")

				leader := w.AwaitLeader()
				loser.Start()
				links.Mend()
				w.Await("the loser sets its data aside", 5*time.Second, func() bool { return w.probes[setAsideProbe] > 0 })
				leader.Crash()
				w.Heal()
				w.mustKeepWhatWasAcknowledged(others)
				w.takeMembersFromServingLog()
				w.demandProgress()
				w.ledger.newest = w.AwaitLeader().disk.checkpoint()
			})
		})
	}
}

func (e *episodes) playOne(number int) {
	for _, n := range e.Voters() {
		if e.chance(0.4) {
			e.copies = append(e.copies, diskCopy{n, n.CopyDisk()})
		}
	}
	e.filters = nil
	e.Links().Mend()
	cast := e.drawCast()
	e.Logf("episode %d: %v", number, cast)
	cut := e.shutOut(cast)
	if number > 0 {
		e.rollBack(cast)
	}
	for _, n := range cast {
		if number > 0 && e.chance(0.4) {
			e.stop(n)
		}
		if !n.halted {
			n.Start()
		}
		n.Wake()
	}
	e.recover(cast)
	if e.chance(0.3) {
		e.write(pick(e.World, cast...), 1+e.rand.IntN(8))
	}
	e.Run(pick(e.World, 0, e.between(0, 60*ms), e.between(0, 150*ms)))
	if slices.ContainsFunc(cast, (*Node).Serving) {
		e.serve(cast)
	}
	e.cutShort(cast, cut)
	e.check()
}

// drawCast returns a majority of the voters, and some readers.
func (e *episodes) drawCast() []*Node {
	voters := shuffled(e.World, e.Voters())
	size := len(voters)/2 + 1
	if e.chance(0.25) {
		size = min(len(voters), size+1+e.rand.IntN(2))
	}
	cast := slices.Clone(voters[:size])
	for _, reader := range e.Others(voters...) {
		if e.chance(0.5) && !reader.halted {
			cast = append(cast, reader)
		}
	}
	return cast
}

func (e *episodes) shutOut(cast []*Node) Links {
	rest := e.Others(cast...)
	for _, n := range rest {
		switch e.rand.IntN(4) {
		case 0:
			e.stop(n)
		case 1:
			n.Pause()
		case 2:
			n.Wake()
			e.write(n, e.rand.IntN(8))
		}
	}
	return split(cast, rest)
}

func (e *episodes) rollBack(cast []*Node) {
	copies := where(e.copies, func(c diskCopy) bool { return slices.Contains(cast[:min(2, len(cast))], c.node) })
	if e.rollbacks == 0 || len(copies) == 0 || !e.chance(0.5) {
		return
	}
	if c := pick(e.World, copies...); !c.disk.wasAlone(c.node) {
		e.rollbacks--
		e.epoch++
		e.safe = nil
		c.node.SwapDisk(c.disk)
	}
}

// recover goes on until the cast serves, or perhaps only until a founder has reached some step.
func (e *episodes) recover(cast []*Node) {
	stopsEarly := e.chance(0.5)
	last := pick(e.World, recovery.Sealing, recovery.Staging, recovery.Staged, recovery.Committing, recovery.Committed)
	before := map[*Node]recovery.Status{}
	for _, n := range cast {
		before[n] = n.Status().Recovery
	}
	isOver := func() bool {
		return slices.ContainsFunc(cast, func(n *Node) bool {
			now := n.Status().Recovery
			moved := (now.Attempt != before[n].Attempt || now.Step != before[n].Step) && now.Step >= last
			return n.Serving() || stopsEarly && moved
		})
	}
	e.Run(pick(e.World, 0, 300*ms))
	if !e.chance(0.8) {
		e.Until(6*time.Second, isOver)
		return
	}
	for i := 0; i < 4 && !isOver(); i++ {
		command := e.recoverWithFile(cast)
		command.Filter = func(to *Node, _ string, _ bool) (bool, time.Duration) { return !slices.Contains(cast, to), 0 }
		e.Until(8*time.Second, func() bool { return isOver() || command.Ended })
		e.After(pick(e.World, 0, 0, e.between(0, 200*ms)), command.Interrupt)
		e.Until(500*ms, isOver)
	}
}

func (e *episodes) serve(cast []*Node) {
	e.Until(3*time.Second, func() bool { return all(cast, (*Node).Serving) })
	e.probes["an episode served"]++
	e.check()
	e.write(pick(e.World, cast...), 1+e.rand.IntN(4))
	e.Run(pick(e.World, 50*ms, 150*ms))
	if !e.changesMembers || !e.chance(0.6) {
		return
	}
	subject := pick(e.World, e.nodes...)
	if asked := pick(e.World, cast...); e.chance(0.5) && len(e.Voters()) > 2 {
		asked.RemoveMember(subject)
	} else {
		asked.Promote(subject)
	}
	e.Run(e.between(0, 80*ms))
}

// cutShort leaves the logs of the cast uneven.
func (e *episodes) cutShort(cast []*Node, cut Links) {
	if e.chance(0.7) {
		for _, n := range cast {
			switch e.rand.IntN(8) {
			case 0:
				starve(n)
			case 1:
				keepInDoubt(n)
			}
		}
	}
	if e.chance(0.2) {
		cut.Mend()
	}
	if e.chance(0.6) {
		e.write(pick(e.World, cast...), 1+e.rand.IntN(8))
	}
	e.Run(pick(e.World, e.between(0, 60*ms), e.between(0, 200*ms), e.between(0, 2*time.Second)))
	if e.chance(0.15) {
		pick(e.World, e.nodes...).TrimLog()
	}
}

func (e *episodes) stop(n *Node) {
	if len(n.disk.steps) > 0 && e.chance(0.7) {
		n.cutPower()
	}
	n.Crash()
}

func (e *episodes) write(n *Node, count int) {
	sentIn := e.epoch
	for range count {
		e.keys++
		key := fmt.Sprint("w", e.keys)
		n.send("SET", key, "v").Then(func(r *Request) {
			if r.OK() && sentIn == e.epoch {
				e.safe = append(e.safe, key)
			}
		})
	}
}

func (e *episodes) check() {
	up := where(e.nodes, (*Node).Up)
	for i, n := range up {
		for _, other := range up[:i] {
			e.checkOneLog(n, other)
		}
		if n.Serving() && n.process.state == running {
			e.checkSafeKeys(n)
		}
	}
}

func (e *episodes) checkOneLog(a, b *Node) {
	if a.Status().Lead.Ballot.Era != b.Status().Lead.Ballot.Era {
		return
	}
	ofA, ofB := a.stream(), b.stream()
	if shared := min(len(ofA), len(ofB)); shared > 0 && ofA[shared-1].Hash != ofB[shared-1].Hash {
		e.Failf("the log forks: %s and %s are in one era, and differ by position %d", a, b, shared)
	}
}

func (e *episodes) checkSafeKeys(n *Node) {
	sentIn := e.epoch
	for _, key := range e.safe {
		n.send("GET", key).Then(func(r *Request) {
			if r.OK() && r.Reply != "$1\r\nv\r\n" && sentIn == e.epoch {
				e.Failf("wrong answer: an acknowledged write is lost: %v", r)
			}
		})
	}
}
