package kv

import (
	"encoding/json"
	"sync/atomic"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The state says which node is each region's master (R22). Only nodes send these commands, and they make no entry in the stream:
//
//	formReadMasters
//	formChangeMasters | a mastersChange, as JSON
//
// On disk:
//
//	recordMasters  ->  a master.Record, as JSON
//
// Both commands name one key, which is never stored. So a change is released, and a read is made
// linearizable, just as for any key. A client that writes a key of that name only makes them wait.
const (
	formReadMasters byte = iota + 0x60
	formChangeMasters

	recordMasters byte = 'M'
)

var (
	mastersKeys   = [][]byte{[]byte("perch:masters")}
	mastersHashes = []uint64{gate.Hash(mastersKeys[0])}
)

// ReadMasters returns a read whose reply is for ParseMasters.
func ReadMasters() []byte { return []byte{formReadMasters} }

type mastersChange struct {
	Cluster uint64        `json:"cluster"`
	Seats   []master.Seat `json:"seats"`
}

// ChangeMasters returns a write that applies the changes to the record.
func ChangeMasters(cluster uint64, changes []master.Seat) []byte {
	return append([]byte{formChangeMasters}, toJSON(mastersChange{cluster, changes})...)
}

// ParseMasters reads the reply to ReadMasters.
func ParseMasters(reply []byte) (*master.Record, error) {
	record := &master.Record{}
	return record, json.Unmarshal(reply, record)
}

func toJSON(value any) []byte {
	text, _ := json.Marshal(value) // It has only strings and numbers.
	return text
}

// Masters returns this node's copy of the record, which may be stale. Any goroutine may call it.
func (m *Machine) Masters() *master.Record { return m.masters.Load() }

// TryMasters is a linearizable read of the record, if the gate allows one at once. Any goroutine may call it.
func (m *Machine) TryMasters(g *gate.Gate, now wire.Time) (record *master.Record, answered bool) {
	verdict := g.Try(now, mastersKeys, func(wire.Time) gate.Sight {
		record = m.Masters()
		return gate.Sight{}
	})
	return record, verdict == gate.Answered
}

// masters holds the record as of the last change that has run.
type masters struct{ atomic.Pointer[master.Record] }

func (m *masters) load(state machine.Scanner) {
	record := &master.Record{}
	state.Scan(machine.Records, []byte{recordMasters}, []byte{recordMasters + 1}, func(_, value []byte) bool {
		record, _ = ParseMasters(value) // Settle wrote it, and the store checks its sums.
		return false
	})
	m.Store(record)
}

func (m *masters) parse(command []byte) staged {
	o := &mastersOp{masters: m, writes: command[0] == formChangeMasters}
	if o.writes && json.Unmarshal(command[1:], &o.change) != nil {
		return unreadable{err: errUnreadable}
	}
	return o
}

type mastersOp struct {
	inert
	masters *masters
	writes  bool
	change  mastersChange
	result  []byte // the record, set by Run
}

func (o *mastersOp) Footprint() machine.Footprint {
	return machine.Footprint{Keys: mastersKeys, Hashes: mastersHashes, Writes: o.writes, User: machine.Unmetered}
}

func (o *mastersOp) Run(bool) []byte {
	if o.writes {
		o.masters.Store(o.masters.Load().Of(o.change.Cluster).Apply(o.change.Seats))
	}
	o.result = toJSON(o.masters.Load())
	return o.result
}

func (o *mastersOp) Settle(changes []machine.Mutation) []machine.Mutation {
	if !o.writes {
		return changes
	}
	return append(changes, machine.Mutation{Space: machine.Records, Key: []byte{recordMasters}, Value: o.result})
}
