package kv

import (
	"slices"

	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// This file says how full the disks may be for each command to be logged. That is never
// asked while one runs, since free space differs between nodes.

// The end of a key adds its name to the stream, which may take more than its value frees.
const roomForExpiry = machine.Scarce

// ChoreNeedsRoom implements machine.Machine. All chores but expiry are ticks, or free far more than they take.
func (m *Machine) ChoreNeedsRoom(chore []byte) machine.Room {
	if isReap(chore[0]) {
		return roomForExpiry
	}
	return machine.Exhausted
}

func (q *quote) NeedsRoom() machine.Room {
	if q.parse(); q.op == nil {
		return machine.Exhausted
	}
	if q.op.isKeptRead() { // Its reply is saved.
		return machine.Scarce
	}
	if q.canHide() {
		return machine.Exhausted
	}
	if q.op.undoesPops() { // It goes wherever they do, since it restores only what they have freed.
		return machine.Low
	}
	room := q.op.command.needsRoom()
	(&estimator{quote: q}).foreseeOverdueKeys()
	// It does the chore's work. But a WATCH cannot hide its keys, and the deletions behind it may be all that makes room.
	if q.op.meter == formEndingRead && q.op.command.Kind != Watch {
		room = min(room, roomForExpiry)
	}
	for command := range q.op.steps() {
		room = min(room, command.needsRoom())
	}
	return room
}

func (q *quote) KeepsClearOf(bins share.Spans) bool {
	spreading := q.machine.Spreading()
	if q.parse(); q.op == nil || len(q.op.keys) == 0 || !spreading.IsOn() {
		return false
	}
	return !slices.ContainsFunc(q.op.keys, func(key []byte) bool { return !share.IsSpread(key) || bins.Have(spreading.Seed, key) })
}

// canHide reports whether the command can become a formHidingRead, which needs no room.
func (q *quote) canHide() bool { return q.op.command.Kind == Read && q.machine.isRevised() }

func (q *quote) FitTo(room machine.Room) {
	if room <= roomForExpiry {
		return
	}
	if q.parse(); q.op == nil || !q.canHide() {
		return
	}
	if q.op.meter == formEndingRead || q.op.opScripts != nil {
		q.setMeter(formHidingRead)
	}
}

// needsRoom takes any write that it does not know to add data.
func (c *Command) needsRoom() machine.Room {
	if c.Kind == Watch { // Its keys are saved.
		return machine.Low
	}
	if c.Kind == Read && c.IsEval() { // Its source may be saved.
		return machine.Scarce
	}
	if c.Kind != Write {
		return machine.Exhausted
	}
	switch c.Name {
	case "FLUSHALL", "FLUSHDB":
		return machine.Exhausted
	case "DEL", "UNLINK", "GETDEL", "DELIFEQ", "DELEX", "HDEL", "SREM", "SPOP", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "EXEC", execFencedName, fenceWatchName,
		"ZREM", "ZREMRANGEBYRANK", "ZREMRANGEBYSCORE", "ZREMRANGEBYLEX", "ZPOPMIN", "ZPOPMAX", "ZMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP",
		"LPOP", "RPOP", "LMPOP", "BLPOP", "BRPOP", "BLMPOP", "LREM", "LTRIM", forfeitName, putback.SettleCommand, xgroupName:
		return machine.Low
	}
	return machine.Ample
}
