package kv

import "encoding/binary"

// A key's value is kept as a record:
//
//	+---------+--------+-------------------------+---------+
//	| flags:4 | type:4 | deadline:64, if flagged | payload |
//	+---------+--------+-------------------------+---------+
//
// So a plain string costs one byte. Its payload is itself; for the other types,
// see collection.
const (
	typeNone byte = iota // an absent key, which has no record
	typeString
	typeHash
	typeSet
	typeSortedSet
	typeList

	// flagLarge is part of the type. The payload is then a summary.
	flagLarge byte = 0x08

	typeMask     byte = 0x0f
	flagDeadline byte = 0x10

	maxRecordHeader = 1 + 8
)

// A value is a record taken apart. The zero value is an absent key.
type value struct {
	kind     byte
	deadline int64 // in milliseconds since the Unix epoch; zero for none
	payload  []byte
}

func (v value) exists() bool { return v.kind != typeNone }

func (v value) isLarge() bool { return v.kind >= typeHash|flagLarge && v.kind <= typeList|flagLarge }

// isOrdered reports whether clients see the ranks of a type's items.
func isOrdered(kind byte) bool { return kind == typeSortedSet || kind == typeList }

var typeNames = [...]string{typeNone: "none", typeString: "string", typeHash: "hash", typeSet: "set", typeSortedSet: "zset", typeList: "list"}

func (v value) typeName() string {
	if v.kind > typeList && !v.isLarge() {
		return "unknown"
	}
	return typeNames[v.kind&^flagLarge]
}

// parseRecord takes a header that it does not know for a type that no command accepts.
func parseRecord(record []byte) value {
	switch {
	case len(record) == 0:
		return value{}
	case record[0]&^typeMask != flagDeadline || len(record) < maxRecordHeader:
		return value{kind: record[0], payload: record[1:]}
	}
	return value{record[0] & typeMask, int64(binary.BigEndian.Uint64(record[1:])), record[maxRecordHeader:]}
}

// stringIn is parseRecord for the commonest reads. A value is too large for registers,
// and copying one about made a GET a quarter slower.
func stringIn(record []byte) (payload []byte, ok bool) {
	switch {
	case len(record) > 0 && record[0] == typeString:
		return record[1:], true
	case len(record) >= maxRecordHeader && record[0] == typeString|flagDeadline:
		return record[maxRecordHeader:], true
	}
	return nil, false
}

// deadlineIn is parseRecord for every change, for the same reason.
func deadlineIn(record []byte) int64 {
	if len(record) == 0 || record[0]&flagDeadline == 0 {
		return 0
	}
	return parseRecord(record).deadline
}

// recordOf takes the parts of a value, for the same reason. It returns nil for an absent key.
func (s *spare) recordOf(kind byte, deadline int64, payload []byte) []byte {
	switch {
	case kind == typeNone:
		return nil
	case deadline == 0:
		return append(append(s.take(1+len(payload)), kind), payload...)
	}
	return append(appendNumber(s.take(maxRecordHeader+len(payload)), kind|flagDeadline, uint64(deadline)), payload...)
}
