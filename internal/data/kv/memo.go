package kv

import (
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/machine"
)

// A memo is what one node tells all others by way of the log. It changes nothing, and has no entry in the stream.
//
//	formMemo | owner:64 | text
const formMemo byte = 0x59

// Memo returns a command whose text every node finds among its notices.
func (o Owner) Memo(text []byte) []byte {
	return o.Meter(append(appendNumber(nil, formMemo, uint64(o)), text...))
}

type memoOp struct {
	inert
	machine *Machine
	command []byte
}

func (o memoOp) Footprint() machine.Footprint {
	return machine.Footprint{User: Owner(numberOf(o.command)).User()}
}

func (o memoOp) Work() int { return workPerStoredByte * len(o.command) }

func (o memoOp) Settle(changes []machine.Mutation) []machine.Mutation {
	o.machine.notices.Add(notice.Notice{Position: o.machine.stream.last, Memo: o.command[numberSize:]})
	return changes
}
