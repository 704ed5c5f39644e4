package notify

import (
	"bytes"
	"slices"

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

	// ahead keeps count for the keys of the last TrackAhead.
	ahead *Flight

	// The keys of the open transaction, which are read at its EXEC.
	stepKeys  [][]byte
	stepBytes int
}

type flyingKey struct {
	name          string
	reads         int
	invalidations int

	// trackedAt is one more than the count of invalidations, flushes included, when TrackAhead last had the key.
	trackedAt int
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
	if !t.on || len(args) == 0 {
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
	if command == nil || !s.tracking.on {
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
	if s.tracking.broadcast {
		return // Its prefixes see to that. Its reads still need their flights.
	}
	if err := s.source.Add(Key, keys); err != nil {
		s.Push(CutFor(err.Error()))
	}
}

// TrackAhead is Track for a source that takes a round trip. If it has to ask, it also tracks the keys that foresee
// returns. Their reads then need not ask, unless a key has been invalidated meanwhile. Depart must come first.
func (s *Session) TrackAhead(keys [][]byte, foresee func(*Forecast)) {
	r := &s.reads
	if !slices.ContainsFunc(keys, r.isUntracked) {
		return
	}
	forecast := Forecast{shadow: Session{tracking: s.tracking}, keys: slices.Clone(keys)}
	foresee(&forecast)
	last := r.ahead
	r.ahead = s.Depart(forecast.keys)
	for i, k := range r.ahead.keys {
		k.trackedAt = r.ahead.seen[i] + 1
	}
	if last != nil {
		r.release(last)
	}
	s.Track(forecast.keys)
}

func (r *reads) isUntracked(key []byte) bool {
	k := r.inFlight[string(key)]
	return k.trackedAt != k.invalidations+r.flushes+1
}

// A Forecast finds the keys that the next commands of a pipeline will want tracked. A wrong one costs only time.
type Forecast struct {
	shadow        Session
	inTransaction bool
	keys          [][]byte
}

// Add is like Arrive.
func (f *Forecast) Add(command *kv.Command, args [][]byte) {
	f.keys = append(f.keys, f.shadow.Arrive(command, args, f.inTransaction)...)
	switch {
	case len(args) == 3 && resp.Is(args[0], "CLIENT") && resp.Is(args[1], "CACHING"):
		f.shadow.tracking.opted = true
	case resp.Is(args[0], "MULTI"):
		f.inTransaction = true
	case resp.Is(args[0], "EXEC"), resp.Is(args[0], "DISCARD"):
		f.inTransaction = false
	}
}

// Depart is for a tracked read that is not answered at once.
// If it follows Track, the connection must not have let go of its lock since.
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
	}
	r.release(f)
}

func (r *reads) release(f *Flight) {
	for _, k := range f.keys {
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
