package apply

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// letters is an Op with a command for each byte, which changes the key of that name.
type letters struct {
	machine.Op
	left   string
	onDisk int
}

func (l *letters) NeedsDisk(bool) bool { return l.onDisk > 0 }
func (l *letters) Load()               { l.onDisk-- }

func (l *letters) Apply(_ wire.Slot, _ bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	key := []byte(l.left[:1])
	l.left = l.left[1:]
	return machine.Result{Reply: key, More: l.left != ""}, append(changes, machine.Mutation{Key: key})
}

func TestASlotsChangesComeAtItsEnd(t *testing.T) {
	var got []string
	note := func(words ...any) { got = append(got, fmt.Sprint(words...)) }
	var now time.Duration
	a := New(Config{
		Start:     func(slot wire.Slot) { note("start ", slot) },
		Stopwatch: func() time.Duration { now++; return now },
	})
	a.Add(Slot{Number: 1, Op: &letters{left: "ab", onDisk: 1}})
	a.Add(Slot{Number: 2})
	a.Add(Slot{Number: 3, Op: &letters{left: "c"}})
	for a.Backlog() > 0 {
		step := a.Step()
		if step.DiskTime > 0 {
			note("read")
		}
		if step.Ran {
			note("command ", step.Command, ": ", string(step.Result.Reply))
		}
		for _, change := range step.Changes {
			note("save ", string(change.Key))
		}
		if step.Finished {
			note("end ", step.Slot)
		}
	}
	want := []string{
		"read", "start 1", "command 0: a", "command 1: b", "save a", "save b", "end 1",
		"end 2",
		"start 3", "command 0: c", "save c", "end 3",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
