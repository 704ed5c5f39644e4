package kv

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// Lanes is how many fences each user has.
const Lanes = 256

// MaxFenceStep leaves a lane billions of steps before its number could come round again.
const MaxFenceStep = 1 << 32

var (
	errStep   = fmt.Errorf("ERR a step is a number from 1 to %d", MaxFenceStep)
	errFenced = errors.New("FENCED the command had no effect: the fence has been advanced")
	errLane   = fmt.Errorf("ERR a lane is a number from 0 to %d", Lanes-1)
)

// fences are counters that keep the late writes of one process from undoing those of
// its successor. They are the fencing tokens of perch import:
//
//	FENCE lane                             replies with the lane's number, at first 0
//	FENCE lane number                      advances the number by one, and replies with the new one
//	FENCEBY lane number step               does the same by a step of at least one
//	MSETFENCED lane number key value…      is an MSET
//	EXECFENCED lane number step…           is a transaction
//
// The last four fail with FENCED unless the lane has that number. So a process that has advanced a
// fence knows that no write made under an earlier number will ever take effect, however long a
// paused node has kept it. Nor can a late FENCE stop that process, since it names the old number.
//
// A lane may have further numbers for EXECFENCED, which last less long: see fenceWatch.
//
// A restore, or a recovery that loses writes, sets a lane back. Steps of one would then give out a
// number that some process still holds, so perch import takes random steps.
//
// Each user has its own lanes, so none can stop another's import.
// The numbers are never reset, not even by FLUSHALL. On disk:
//
//	recordFence | owner:64 | lane:8  ->  number:64
type fences map[lane]int64

type lane struct {
	owner Owner
	index uint8
}

func (l lane) recordKey() []byte {
	return append(appendNumber(nil, recordFence, uint64(l.owner)), l.index)
}

// UsesFence reports whether the command must be claimed by its user even without a token.
func (c *Command) UsesFence() bool {
	if c.Keys == noKeys {
		return c.Name == "FENCE" || c.Name == "FENCEBY" || c.IsFenceWatch()
	}
	return c.Keys == fencedPairs || c.IsExecFenced()
}

func loadFences(state machine.Scanner) fences {
	f := fences{}
	state.Scan(machine.Records, []byte{recordFence}, []byte{recordFence + 1}, func(key, value []byte) bool {
		f[lane{Owner(numberOf(key)), key[numberSize]}] = int64(binary.BigEndian.Uint64(value))
		return true
	})
	return f
}

func (o *op) lane() (_ lane, ok bool) {
	index, ok := resp.ParseInt(o.args[1])
	return lane{o.retry.owner, uint8(index)}, ok && index >= 0 && index < Lanes
}

// passFence checks the command's number, and returns the lane's number after the command.
func (o *op) passFence() (number int64, err error) {
	isFence := o.command.Name == "FENCE" || o.command.Name == "FENCEBY"
	l, ok := o.lane()
	if !ok {
		return 0, errLane
	}
	number = o.machine.fences[l]
	if len(o.args) == 2 {
		return number, nil
	}
	step, err := o.fenceStep()
	if err != nil {
		return 0, err
	}
	stated, ok := resp.ParseInt(o.args[2])
	switch {
	case !ok:
		return 0, errNotInteger
	case stated < 0 && o.command.IsExecFenced() && o.machine.fenceWatches.holds(l, stated):
	case stated != number:
		return 0, errFenced
	case isFence:
		number += step
		o.machine.fences[l] = number
		o.others = o.machine.fenceWatches.endLane(o.others, l)
		o.others = append(o.others, machine.Mutation{Space: machine.Records, Key: l.recordKey(), Value: binary.BigEndian.AppendUint64(nil, uint64(number))})
	}
	return number, nil
}

// fenceStep returns how far a command advances a fence that it passes.
func (o *op) fenceStep() (int64, error) {
	switch o.command.Name {
	case "FENCEBY":
		step, ok := resp.ParseInt(o.args[3])
		if !ok || step < 1 || step > MaxFenceStep {
			return 0, errStep
		}
		return step, nil
	case "FENCE":
		if len(o.args) > 3 {
			return 0, ErrSyntax
		}
		return 1, nil
	}
	return 0, nil
}

func fence(c *call) error {
	c.op.entry = nil
	number, err := c.op.passFence()
	if err != nil {
		return err
	}
	return c.replyInt(number)
}

// msetFenced appears in the stream as an MSET, so that consumers need know nothing of fences.
func msetFenced(c *call) error {
	o := c.op
	if _, err := o.passFence(); err != nil {
		o.entry = nil
		return err
	}
	o.entry = renameEntry(o.entry, 3, "MSET")
	c.args = c.args[2:] // mset takes the first for its name
	return mset(c)
}

// renameEntry returns a copy of an encoded body with a name in place of its first few arguments.
func renameEntry(entry []byte, arguments int, name string) []byte {
	timeAndToken, rest := cutTimeAndToken(entry)
	for range arguments {
		_, rest, _ = cutField(rest)
	}
	renamed := append(make([]byte, 0, len(entry)), timeAndToken...)
	return append(appendField(renamed, name), rest...)
}
