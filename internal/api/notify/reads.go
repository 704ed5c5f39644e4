package notify

import (
	"bytes"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// reads keeps a reply from outliving its invalidation.
//
// In Redis a read, its reply and the tracking of its key are one step. Here a read may be held, or go to another
// node. So its key is tracked before it begins, and an invalidation may then be sent ahead of its reply. The client
// would cache that reply, which may be stale already, and nobody would be tracking its key any more.
//
// So the session counts the invalidations that it sends for the keys of reads in flight. If a count has
// moved by the time of a reply, the key is invalidated once more behind that reply.
type reads struct {
	inFlight map[string]*flyingKey
	flushes  int // invalidations of all keys

	// The keys of the open transaction, which are read at its EXEC.
	stepKeys  [][]byte
	stepBytes int
}

type flyingKey struct {
	name          string
	reads         int
	invalidations int
}

// A Flight is a tracked read that has yet to be answered.
type Flight struct {
	keys []*flyingKey
	seen []int // for each key, how many invalidations had been sent before the read began
}

// Arrive follows a connection's commands as they arrive. It returns the keys that must be passed
// to Track before this one begins. The command is nil unless it is a valid one of the table.
func (s *Session) Arrive(command *kv.Command, args [][]byte, inTransaction bool) (keys [][]byte) {
	t := &s.tracking
	if !t.on || t.broadcast || len(args) == 0 {
		return nil
	}
	if command != nil && t.wantsNext() {
		keys = command.ShownKeys(args)
	}
	is := func(name string) bool { return command == nil && len(args) == 1 && resp.Is(args[0], name) }
	switch {
	case inTransaction && is("EXEC"):
		keys = s.reads.stepKeys
	case inTransaction && !is("DISCARD"):
		s.reads.addStep(keys)
		return nil
	case is("MULTI"), resp.Is(args[0], "CLIENT"):
		return nil
	}
	s.reads.forgetSteps()
	t.opted = false
	return keys
}

// ArriveAside is Arrive for a tagged command that comes between the steps of a transaction.
func (s *Session) ArriveAside(command *kv.Command, args [][]byte) (keys [][]byte) {
	if command == nil || !s.tracking.on || s.tracking.broadcast {
		return nil
	}
	return command.ShownKeys(args)
}

func (t *tracking) wantsNext() bool {
	if t.optIn {
		return t.opted
	}
	return !t.optOut || !t.opted
}

// addStep keeps no more than a transaction that can run may have.
func (r *reads) addStep(keys [][]byte) {
	for _, key := range keys {
		r.stepBytes += len(key)
		if r.stepBytes <= kv.MaxCommandSize && len(r.stepKeys) < kv.MaxArgs {
			r.stepKeys = append(r.stepKeys, bytes.Clone(key))
		}
	}
}

func (r *reads) forgetSteps() {
	r.stepKeys = nil
	r.stepBytes = 0
}

// Track sees that each key is invalidated after its next change.
func (s *Session) Track(keys [][]byte) {
	if err := s.source.Add(Key, keys); err != nil {
		s.Push(CutFor(err.Error()))
	}
}

// Depart is for a tracked read that is not answered at once. The connection must not let go of its lock between Track and Depart.
func (s *Session) Depart(keys [][]byte) *Flight {
	r := &s.reads
	if r.inFlight == nil {
		r.inFlight = map[string]*flyingKey{}
	}
	f := new(Flight)
	for _, key := range keys {
		k := r.inFlight[string(key)]
		if k == nil {
			k = &flyingKey{name: string(key)}
			r.inFlight[k.name] = k
		}
		k.reads++
		f.keys = append(f.keys, k)
		f.seen = append(f.seen, k.invalidations+r.flushes)
	}
	return f
}

// Land follows the sending of a read's reply.
func (s *Session) Land(f *Flight) {
	r := &s.reads
	for i, k := range f.keys {
		if k.invalidations+r.flushes != f.seen[i] {
			s.Push(Push{Type: Invalidation, Body: &Body{Name: []byte(k.name)}, repeated: true})
		}
		k.reads--
		if k.reads == 0 {
			delete(r.inFlight, k.name)
		}
	}
}

// note counts an invalidation that is about to be sent.
func (r *reads) note(p Push) {
	if p.Body == nil {
		r.flushes++
	} else if k := r.inFlight[string(p.Name)]; k != nil && !p.repeated {
		k.invalidations++
	}
}
