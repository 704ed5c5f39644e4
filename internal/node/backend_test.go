package node

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/queue"
)

func TestAThrongedNodePassesReadsOnOnlyIfItSitsOut(t *testing.T) {
	for _, sittingOut := range []bool{false, true} {
		now := func() wire.Time { return wire.Time{Mono: 1} }
		n := &node{loop: &loop{now: now, readInbox: queue.NewFair[admission.User, read](1<<20, queue.NewBell())}, gate: gate.New(now, 1), turnstile: newTurnstile()}
		n.status.Store(&replica.Status{SittingOut: sittingOut})
		n.turnstile.thronged.Store(true)
		n.allowance.fullAt = now().Mono + fullAllowance // it is spent
		refused := false
		n.Read([]byte("GET k"), func([]byte, error) { refused = true })
		if refused == sittingOut {
			t.Errorf("sitting out: %t; refused: %t", sittingOut, refused)
		}
	}
}

func TestAThrongedNodePassesOnABacklogAndShedsAFlood(t *testing.T) {
	clock := wire.Time{Mono: 1}
	now := func() wire.Time { return clock }
	n := &node{loop: &loop{now: now, readInbox: queue.NewFair[admission.User, read](clientShare.limit, queue.NewBell())}, gate: gate.New(now, 1), turnstile: newTurnstile()}
	n.status.Store(&replica.Status{})
	n.turnstile.thronged.Store(true)
	passedOn := func(reads int) int {
		for range reads {
			n.Read([]byte("GET k"), func([]byte, error) { reads-- })
		}
		return reads
	}
	const backlog = 10_000 // a freeze of 5 s, at 2,000 reads a second
	if got := passedOn(backlog); got != backlog {
		t.Errorf("of a backlog of %d reads, it passed on %d", backlog, got)
	}
	passedOn(100_000)
	clock.Mono += time.Second
	if got := passedOn(100_000); got != 1000 {
		t.Errorf("in one second of a flood, it passed on %d reads", got)
	}
}

func TestAReadThatAFreezeKeptFromTheLoopIsNotShed(t *testing.T) {
	const woken = 3 * time.Second
	var l loop
	if l.shedsAsLate(&read{}, woken) {
		t.Error("the read was shed")
	}
	l.allowance.fullAt = woken + fullAllowance
	if !l.shedsAsLate(&read{}, woken) {
		t.Error("a late read was passed on in a flood")
	}
}

func TestPipelinesStopLongBeforeTheInboxIsFullEvenIfTheLoopIsBusy(t *testing.T) {
	l := &loop{writes: inbox.New(1<<20, queue.NewBell())}
	write := inbox.Write{Quote: new(kv.Machine).Quote([]byte("SET k v"))}
	write.Done = func(_ []byte, err error) { t.Fatal(err) }
	taken := 0
	for ; l.inboxLevel(0) != inbox.Crowded; taken++ {
		l.writes.Offer(write)
	}
	for range 4 * taken {
		l.writes.Offer(write)
	}
}
