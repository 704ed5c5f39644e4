package putback

// This file follows what becomes of the keys of an Escrow's pops.

// A source is a collection that has lost elements to pops. It outlives its key if they have emptied that.
type source struct {
	id       sourceID
	key      string
	deadline int64 // zero for none
	account  *account
	kind     Kind // of its latest pop
	uses     int  // by runs, and by the sources that have joined it
	isGone   bool // its elements would have been deleted, or have expired

	// A key has one source. If a second comes to it, the lower joins the higher, so that no way to a root is long.
	joined *source // nil for a root; any other has no key, deadline or kind
	height uint8
}

// A Kind is the type of a collection that has pops. It is part of the records' format.
type Kind uint8

// These are all Kinds.
const (
	OfList Kind = iota + 1
	OfSet
	OfSortedSet
)

func (s step) kind() Kind {
	switch s.push {
	case "SADD":
		return OfSet
	case "ZADD":
		return OfSortedSet
	}
	return OfList
}

// root returns the source that decides the fate of this one's elements.
func (s *source) root() *source {
	for s.joined != nil {
		s = s.joined
	}
	return s
}

// A sourceID is the command and the run of its first pop.
type sourceID struct{ number, run uint64 }

func (e *Escrow) addSource(s *source) {
	if s.joined == nil {
		e.sources[s.key] = s
	}
	e.charge(s.account, sourceCost+len(s.key))
}

func (e *Escrow) removeSource(s *source) {
	if s.joined == nil {
		delete(e.sources, s.key)
	}
	e.charge(s.account, -sourceCost-len(s.key))
}

// leave ends one use of a source.
func (e *Escrow) leave(s *source, save Saver) {
	for ; s != nil; s = s.joined {
		if s.uses--; s.uses > 0 {
			return
		}
		e.drop(s, save)
	}
}

// drop takes a source, which may be nil, out of its key.
func (e *Escrow) drop(s *source, save Saver) {
	if s != nil && !s.isGone {
		s.isGone = true
		e.removeSource(s)
		key, _ := s.encode()
		save(key, nil)
		s.key = ""
	}
}

// Follows reports whether a key is that of a source.
func (e *Escrow) Follows(key []byte) bool { return len(e.sources) > 0 && e.sources[string(key)] != nil }

// Cleared notes that a key has been deleted or replaced as a whole, or would have been if it had existed.
func (e *Escrow) Cleared(key []byte, save Saver) { e.drop(e.sources[string(key)], save) }

// TrimmedAway is Cleared for a command that empties one kind of collection. It would have failed on any other.
func (e *Escrow) TrimmedAway(key []byte, kind Kind, save Saver) {
	if s := e.sources[string(key)]; s != nil && s.kind == kind {
		e.drop(s, save)
	}
}

// Stored notes that a key has got a value. One that was absent, or had no deadline, has zero for the old one.
func (e *Escrow) Stored(key []byte, oldDeadline, deadline, now int64, save Saver) {
	switch s := e.sources[string(key)]; {
	case s == nil:
	case oldDeadline == 0 && s.hasExpired(now):
		e.drop(s, save)
	case s.deadline != deadline:
		s.deadline = deadline
		save(s.encode())
	}
}

// DeadlineOf returns that of a key's source, which is zero if it has none.
func (e *Escrow) DeadlineOf(key []byte) int64 {
	if s := e.sources[string(key)]; s != nil {
		return s.deadline
	}
	return 0
}

func (s *source) hasExpired(now int64) bool { return s.deadline != 0 && s.deadline <= now }

// Renamed leaves the new key its own held elements, unless it follows Cleared for that.
// A longer key costs more, so the source is dropped if that would overdraw the account by far.
func (e *Escrow) Renamed(from, to []byte, now int64, l Limits, save Saver) {
	s := e.sources[string(from)]
	if s == nil {
		return
	}
	if len(to) > len(from) && s.account.used > 2*l.Bytes {
		e.drop(s, save)
		return
	}
	e.removeSource(s)
	if other := e.sources[string(to)]; other != nil && other.hasExpired(now) {
		e.drop(other, save)
	} else if other != nil {
		e.removeSource(other)
		s = e.join(s, other, save)
	}
	s.key = string(to)
	e.addSource(s)
	save(s.encode())
}

// join takes two roots that have been removed. It returns the one that is left, with the first one's deadline and kind.
func (e *Escrow) join(first, second *source, save Saver) (root *source) {
	root, lower := first, second
	if first.height < second.height {
		root, lower = second, first
	}
	root.deadline, root.kind, root.height = first.deadline, first.kind, max(root.height, lower.height+1)
	root.uses++
	lower.joined, lower.key, lower.deadline, lower.kind = root, "", 0, 0
	e.addSource(lower)
	save(lower.encode())
	return root
}
