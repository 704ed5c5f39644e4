package apply

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// letters is an Op with a command for each byte, which changes the key of that name. A capital takes a whole step.
type letters struct {
	machine.Op
	left string
}

func (l *letters) Apply(_ wire.Slot, _ bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	key := []byte(l.left[:1])
	l.left = l.left[1:]
	result := machine.Result{Reply: key, More: l.left != ""}
	if key[0] < 'a' {
		result.Work = stepWork
	}
	return result, append(changes, machine.Mutation{Key: key})
}

// A rig is an Applier's machine, host and callers. It notes what they are told.
type rig struct {
	machine.Machine
	*Applier
	t        *testing.T
	last     wire.Slot
	notes    []string
	mayBlock bool
	isBehind bool
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	host := Alone
	host.Wake = func() { r.note("wake") }
	host.Reply = func(done machine.Done, reply []byte) { done(reply, nil) }
	host.MayBlock = func() bool { return r.mayBlock }
	host.DiskBehind = func() bool { return r.isBehind }
	r.Applier = New(Config{Host: host, Machine: r, Gate: gate.New(func() wire.Time { return wire.Time{} }, 1)})
	r.StartFrom(&wire.Checkpoint{})
	return r
}

func (r *rig) StreamHash() uint64 { return 0 }

func (r *rig) Claim(command int) machine.Done {
	return func(reply []byte, _ error) { r.note("reply ", command, ": ", string(reply)) }
}

func (r *rig) note(words ...any) { r.notes = append(r.notes, fmt.Sprint(words...)) }

func (r *rig) add(commands string) {
	r.last++
	s := &Slot{Number: r.last, Commands: len(commands), Callers: r}
	if commands != "" {
		s.Op = &letters{left: commands}
		s.Footprint.Quick = commands == strings.ToLower(commands)
	}
	r.Add(s)
}

// expect takes the finished slots, and compares all that has happened since its last call.
func (r *rig) expect(want ...string) {
	r.t.Helper()
	for s := r.Take(); s != nil; s = r.Take() {
		keys := ""
		for _, change := range s.Changes {
			keys += string(change.Key)
		}
		r.note("slot ", s.Number, " saves ", keys)
	}
	if !slices.Equal(r.notes, want) {
		r.t.Errorf("got %q, want %q", r.notes, want)
	}
	r.notes = nil
}

func TestASlotsChangesComeAtItsEnd(t *testing.T) {
	r := newRig(t)
	r.add("Ab")
	r.add("")
	r.add("c")
	r.Step()
	r.expect("reply 0: A")
	r.Step()
	r.expect("reply 1: b", "reply 0: c", "slot 1 saves Ab", "slot 2 saves ", "slot 3 saves c")
}

func TestTheLoopRunsOnlyAFewQuickCommands(t *testing.T) {
	r := newRig(t)
	r.add("a")
	r.add("B")
	r.Nudge()
	r.expect("reply 0: a", "wake", "slot 1 saves a")
	r.Step()
	r.expect("reply 0: B", "slot 2 saves B")

	r.mayBlock = true
	r.add("c")
	r.Nudge()
	r.expect("wake")

	r.mayBlock = false
	r.add(strings.Repeat("d", maxLoopCommands))
	r.Nudge()
	r.expect("wake")
}

func TestChangesDoNotPileUp(t *testing.T) {
	r := newRig(t)
	const allowed = maxUntakenWork / stepWork
	for range allowed + 5 {
		r.add("A")
	}
	r.isBehind = true
	if r.Step() || r.Backlog() != allowed+5 {
		t.Error("it ran although the disk had no room")
	}
	r.isBehind = false
	for range 2 * allowed {
		r.Step()
	}
	if r.Backlog() != 5 {
		t.Errorf("%d commands wait for a loop that takes nothing", r.Backlog())
	}
}

func TestNothingRunsAfterADrainOrAHalt(t *testing.T) {
	for _, end := range []func(*Applier){(*Applier).Drain, (*Applier).Halt} {
		r := newRig(t)
		r.add("AB")
		r.Step()
		r.add("c")
		end(r.Applier)
		r.Step()
		r.expect("reply 0: A")
	}
}
