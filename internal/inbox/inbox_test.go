package inbox

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A rig is an inbox, and an origin that notes what it is given.
type rig struct {
	*Inbox
	now     time.Duration
	room    int // in writes; a light user needs none
	taken   []string
	refused int
}

const heavy, light machine.User = 1, 2

type quote struct {
	machine.Quote
	user    machine.User
	command string
}

func (q quote) User() machine.User { return q.user }
func (q quote) Size() int          { return len(q.command) }

func newRig() *rig { return &rig{Inbox: New(64<<20, queue.NewBell())} }

func (r *rig) HoldsBack(user machine.User, isRead, _ bool) bool {
	return user != light && !isRead && r.room <= 0
}

func (r *rig) Submit(q machine.Quote, _ time.Duration, _ machine.Done) {
	r.room--
	r.taken = append(r.taken, q.(quote).command)
}

func (r *rig) send(user machine.User, place *sequence.Place, command string) {
	r.Offer(Write{Quote: quote{user: user, command: command}, Place: place, Arrived: r.now, Done: func(_ []byte, err error) {
		if errors.Is(err, machine.ErrTryAgain) {
			r.refused++
		}
	}})
}

// round lets some time pass, and makes room for so many writes.
func (r *rig) round(after time.Duration, room int) Level {
	r.now += after
	r.room = room
	r.Drain(r, r.now, math.MaxInt, false)
	return r.Level(r.now)
}

func TestWritesWaitInOrderForRoomWhileALightUserPasses(t *testing.T) {
	r := newRig()
	r.send(heavy, nil, "first")
	r.send(light, nil, "light")
	r.round(0, 0)
	r.send(heavy, nil, "second")
	if level := r.round(MaxWait, 0); level != Queueing || r.CanGoOn(r, false) {
		t.Errorf("the level is %d, or there seems to be room", level)
	}
	if r.room = 1; !r.CanGoOn(r, false) {
		t.Error("the room goes unnoticed")
	}
	r.round(0, 2)
	if !slices.Equal(r.taken, []string{"light", "first", "second"}) || r.refused > 0 {
		t.Errorf("%q were taken, and %d refused", r.taken, r.refused)
	}
}

func TestAReadInItsOwnLinePassesItsUsersWrites(t *testing.T) {
	r := newRig()
	r.send(heavy, nil, "write")
	r.send(heavy, &sequence.Place{Kind: sequence.Read, Line: ReadLine(heavy)}, "read")
	if r.round(0, 0); !slices.Equal(r.taken, []string{"read"}) {
		t.Errorf("%q were taken", r.taken)
	}
}

func TestAWriteThatAFreezeKeptFromTheLoopIsRefused(t *testing.T) {
	r := newRig()
	r.send(heavy, nil, "late")
	if r.round(3*time.Second, 1); r.refused != 1 {
		t.Error("a write was started with no time left")
	}
}

func TestAnOverloadUsesAllTheRoomAndKeepsWaitsShort(t *testing.T) {
	const step, room = time.Millisecond, 10
	r := newRig()
	level := Clear
	for r.now < 10*time.Second {
		for i := 0; i < 3*room && level != Shedding; i++ {
			r.send(heavy, nil, "write")
		}
		level = r.round(step, room)
		if r.now > 4*time.Second && r.waited > 200*time.Millisecond {
			t.Fatalf("after %v, a write waited for %v", r.now, r.waited)
		}
	}
	if most := room * int(r.now/step); len(r.taken) < most*98/100 {
		t.Errorf("%d writes were taken, with room for %d", len(r.taken), most)
	}
	r.round(0, math.MaxInt)
	r.round(time.Second, 0)
	r.send(heavy, nil, "write")
	if r.round(MaxWait/2, 0) != Queueing {
		t.Error("a later pause is taken for the same overload")
	}
}

func TestAnOverloadKeepsOnlyAFewMillisecondsOfWrites(t *testing.T) {
	const step, room = time.Millisecond, 10
	r := newRig()
	for level := Clear; r.now < 6*time.Second; level = r.round(step, room) {
		for i := 0; i < 3*room && level != Shedding; i++ {
			r.send(heavy, nil, "write")
		}
		if r.now > 4*time.Second && r.waited > shortWait+5*step {
			t.Fatalf("after %v, a write waited for %v", r.now, r.waited)
		}
	}
}

func TestOneUserCannotFillTheInbox(t *testing.T) {
	const other = 3
	r := newRig()
	for r.refused == 0 {
		r.send(heavy, nil, "flood")
	}
	if r.send(other, nil, "other"); r.refused > 1 {
		t.Error("the only write of another user was refused")
	}
	r.room = math.MaxInt
	if r.Drain(r, 0, 64<<10, false); !slices.Contains(r.taken, "other") {
		t.Error("the other user's write waits behind the flood")
	}
}

func TestAConnectionKeepsItsOrderAcrossALogin(t *testing.T) {
	r := newRig()
	place := &sequence.Place{Line: uint32(heavy)}
	for range 100 {
		r.send(heavy, place, "old")
	}
	r.send(light, place, "new")
	if r.round(0, 99); slices.Contains(r.taken, "new") {
		t.Error("a write has overtaken others of its connection")
	}
}
