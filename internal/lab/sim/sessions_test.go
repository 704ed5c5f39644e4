package sim

import (
	"cmp"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Every other seed has short ticks, so that faults outlast its sessions.
func TestSeedsWithSessions(t *testing.T) {
	t.Parallel()
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(4, 16, 60)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Sessions = true
		if seed%2 == 1 {
			options = shortenTicks(options)
		}
		return chaos(options, trace, *messagesFlag)
	})
}

// Copies of one write keep coming after its floor has passed it, and after its session has been forgotten.
func TestNoCopyOutlivesItsSession(t *testing.T) {
	scenario(t, quickTicks(), func(w *World) {
		leader, others := w.cast()
		sender := once.NewSender(w.unique)
		leader.awaitTick(leader.Tick() + 1)
		next := func() *sessionWrite { return newSessionWrite(sender, leader.Tick(), "INCR", "n") }
		first, slow := next(), next()
		leader.mustApply(&first.onceWrite)
		first.number.Release()
		leader.mustApply(&next().onceWrite)
		leader.mustApply(&slow.onceWrite) // with its lower floor
		for end := w.Now() + 2*w.tokenLife(); w.Now() < end; w.Run(50 * ms) {
			leader.sendCopy(&first.onceWrite, 0)
			leader.sendCopy(&slow.onceWrite, 0)
		}
		others[0].mustApply(&next().onceWrite)
	})
}

// One write stays unanswered now and then, so the user's share fills and empties.
func TestARestartOrASnapshotKeepsSessions(t *testing.T) {
	options := quickTicks()
	options.TokenMemory = 1 << 10
	options.Tuning.KeepEntries = 1
	scenario(t, options, func(w *World) {
		leader, others := w.cast()
		sender := once.NewSender(w.unique)
		var writes []*sessionWrite
		for i := range 100 {
			write := newSessionWrite(sender, leader.Tick(), "INCR", "n")
			writes = append(writes, write)
			leader.sendCopy(&write.onceWrite, 0).Wait()
			if i%25 == 0 {
				continue
			}
			write.number.Release()
			switch i % 25 {
			case 5, 22:
				others[0].restart()
			case 20:
				writes[i-20].number.Release()
			}
			if i == 53 {
				others[1].SwapDisk(new(Disk))
				others[1].Start()
				w.Run(2 * time.Second)
			}
			leader.sendCopy(&pick(w, writes[max(i-8, 0):]...).onceWrite, 0).Wait()
		}
		if w.probes["no memory for a token"] == 0 {
			w.Failf("unbounded: no write was refused")
		}
		leader.mustApply(&newSessionWrite(sender, leader.Tick(), "INCR", "n").onceWrite)
	})
}
