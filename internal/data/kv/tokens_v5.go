package kv

import (
	"encoding/binary"

	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Up to disk format 5, each ONCE write was saved by itself, under its slot. Those records are read
// until the horizon passes them. A token there begins with its owner, unless that is zero.
//
//	recordRetry:  owner:64 | charge:16 | reply is long?:8 | token size:8 | token | reply
//	recordToken:                                            token size:8 | token | reply
//
// The first has an empty token if the write was charged, and did not run. The second is from before ticks.
const retryHeaderSize = 8 + 2 + 1

// oldTokenOverhead is what those releases charged beyond the token, its owner and its reply.
const oldTokenOverhead = 69

// savedRetries gives records of all formats as if they were of the present one.
type savedRetries struct {
	state machine.Scanner

	// No quota bounded the replies from before ticks. So the long ones are kept only before this slot.
	repliesEnd uint64
}

func newSavedRetries(state machine.Scanner, horizon wire.Slot) savedRetries {
	s := savedRetries{state: state}
	room := firstTokenMemory
	scanRecords(state, recordToken, uint64(horizon)+1, func(slot uint64, value []byte) bool {
		if _, reply, _ := cutField(value); len(reply) > longestShortReply {
			room -= len(reply)
		}
		if room >= 0 {
			s.repliesEnd = slot + 1
		}
		return room >= 0
	})
	return s
}

// scan is a dedup.Saved. The older a format, the earlier are its slots.
func (s savedRetries) scan(from wire.Slot, visit func(wire.Slot, []byte) bool) {
	var converted dedup.Record
	more := true
	for _, kind := range [...]byte{recordToken, recordRetry, recordRetries} {
		scanRecords(s.state, kind, uint64(from), func(slot uint64, record []byte) bool {
			switch kind {
			case recordToken:
				record = convertToken(&converted, record, slot < s.repliesEnd)
			case recordRetry:
				record = convertRetry(&converted, record)
			}
			more = visit(wire.Slot(slot), record)
			return more
		})
		if !more {
			return
		}
	}
}

func convertToken(dst *dedup.Record, record []byte, keepsLongReply bool) []byte {
	token, reply, _ := cutField(record)
	if len(reply) > longestShortReply && !keepsLongReply {
		reply = nil
	}
	dst.AddToken(0, new(dedup.FingerprintOf(0, token)), dedup.Charges{}, reply)
	return dst.Take()
}

func convertRetry(dst *dedup.Record, record []byte) []byte {
	owner := dedup.Owner(binary.BigEndian.Uint64(record))
	paid := dedup.Charges{Short: int64(binary.BigEndian.Uint16(record[8:]))}
	token, reply, _ := cutField(record[retryHeaderSize:])
	if isLong := record[retryHeaderSize-1]; isLong != 0 {
		paid.Long = int64(oldTokenOverhead + len(token) + len(reply))
	}
	if len(token) == 0 {
		dst.AddCharges(owner, paid)
	} else {
		dst.AddToken(owner, new(dedup.FingerprintOf(0, token)), paid, reply)
	}
	return dst.Take()
}

// oldOverhead is dedup.Write.OldOverhead for an entry of such a release.
func oldOverhead(owner Owner, token []byte) int64 {
	if owner == 0 {
		return int64(oldTokenOverhead + len(token))
	}
	return int64(oldTokenOverhead + 8 + len(token))
}
