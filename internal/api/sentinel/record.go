package sentinel

import (
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/replica"
)

// A Record is a node's way to the masters' record in the log. None of its methods blocks.
type Record interface {
	// Now returns the monotonic clock, which runs on while the machine sleeps.
	Now() time.Duration

	Status() *replica.Status

	// Copy returns the node's own, which may be stale.
	Copy() *master.Record

	// Read calls done with the result of a linearizable read, now or later, unless the read fails.
	Read(done func(*master.Record))

	// Propose may lose the changes.
	Propose(changes []master.Seat)
}

// LoggedRecord is the Record of a real node.
type LoggedRecord struct {
	server.Backend
	Gate    *gate.Gate
	Machine *kv.Machine
}

// Now implements Record.
func (r LoggedRecord) Now() time.Duration { return r.Backend.Now().Mono }

// Copy implements Record.
func (r LoggedRecord) Copy() *master.Record { return r.Machine.Masters().Of(r.Status().Cluster) }

// Read implements Record.
func (r LoggedRecord) Read(done func(*master.Record)) {
	cluster := r.Status().Cluster
	if record, answered := r.Machine.TryMasters(r.Gate, r.Backend.Now()); answered {
		done(record.Of(cluster))
		return
	}
	r.Backend.Read(kv.ReadMasters(), func(reply []byte, err error) {
		if err != nil {
			return
		}
		if record, err := kv.ParseMasters(reply); err == nil {
			done(record.Of(cluster))
		}
	})
}

// Propose implements Record.
func (r LoggedRecord) Propose(changes []master.Seat) {
	r.Submit(kv.ChangeMasters(r.Status().Cluster, changes), nil, func([]byte, error) {})
}

// maxReads is more than can end between two looks.
const maxReads = 64

type read struct {
	record *master.Record
	began  time.Duration
}

// readRecord begins a read if one is due, and passes those that have ended to the keeper.
func (s *Sentinel) readRecord() {
	if s.asked.Load() {
		s.keeper.Activate()
	}
	if began := s.record.Now(); s.keeper.BeginsRead(began, s.record.Copy()) {
		s.record.Read(func(record *master.Record) {
			select {
			case s.reads <- read{record, began}:
			default: // The protocol's loop must not wait.
			}
		})
	}
	for len(s.reads) > 0 {
		r := <-s.reads
		s.keeper.EndRead(r.record, r.began, s.record.Now())
	}
}
