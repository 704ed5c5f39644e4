package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Each step of a SCAN waits for a barrier, so it looks at more keys than Redis would.
	leastScanned = 1000
	mostScanned  = 100_000
	scanBytes    = 1 << 20

	// A node knows its last keptCursors cursors. Their numbers suit JavaScript.
	keptCursors = 4096
	cursorLimit = 1 << 53
)

var (
	errCursor        = errors.New("ERR invalid cursor")
	errNoValues      = errors.New("ERR NOVALUES option can only be used in HSCAN")
	errNoScores      = errors.New("ERR NOSCORES option can only be used in ZSCAN")
	errUnknownCursor = errors.New("ERR invalid cursor: it is too old, or from another node; start again from 0")
)

type scanOptions struct {
	pattern   glob
	count     int64
	typeName  []byte // nil for any
	namesOnly bool
}

func parseCursor(arg []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(arg), 10, 64)
	if err != nil {
		return 0, errCursor
	}
	return cursor, nil
}

// appendCursor begins the reply to a step of any scan.
func appendCursor(dst []byte, cursor uint64) []byte {
	var digits [20]byte
	return resp.AppendBulk(resp.AppendArray(dst, 2), strconv.AppendUint(digits[:0], cursor, 10))
}

// parseScanOptions reads those for a type of collection, or with typeNone for the keys.
func parseScanOptions(args [][]byte, kind byte) (o scanOptions, err error) {
	for o.pattern = matchAll; len(args) > 0 && err == nil; {
		taken := 2
		switch {
		case resp.Is(args[0], "NOVALUES"):
			if o.namesOnly, taken = true, 1; kind != typeHash {
				err = errNoValues
			}
		case resp.Is(args[0], "NOSCORES"):
			if o.namesOnly, taken = true, 1; kind != typeSortedSet {
				err = errNoScores
			}
		case len(args) < 2:
			return o, ErrSyntax
		case resp.Is(args[0], "MATCH") && kind == typeNone:
			o.pattern, err = parseKeysGlob(args[1])
		case resp.Is(args[0], "MATCH"):
			o.pattern, err = parseGlob(args[1])
		case resp.Is(args[0], "TYPE") && kind == typeNone:
			o.typeName = append([]byte{}, args[1]...)
		case resp.Is(args[0], "COUNT"):
			var ok bool
			if o.count, ok = resp.ParseInt(args[1]); !ok {
				return o, errNotInteger
			}
			if o.count < 1 {
				return o, ErrSyntax
			}
		default:
			return o, ErrSyntax
		}
		args = args[taken:]
	}
	return o, err
}

// scanKeys visits the clients' saved keys from one on, and passes over the pages.
func scanKeys(state machine.Scanner, from []byte, visit func(key, record []byte) bool) {
	machine.ScanAround(state, from, machine.Gap{From: []byte(PagePrefix), To: []byte(PagesEnd)}, visit)
}

// A Scan is a KeyspaceRead command. It reads the saved keys in order, away from the
// protocol's loop and after a barrier, as a Query reads the stream.
type Scan struct {
	scanOptions
	stepwise bool // SCAN
	counting bool // DBSIZE
	cursor   uint64

	// These are set where several nodes each collect a part.
	selects func(key []byte) bool
	room    int

	now int64 // by which keys are overdue, or zero

	// The last Run has left these keys out, although no closing has ended them (R33). The log must end them before the reply is given.
	overdue   [][]byte
	overdueBy int64

	// isRefused says that the reply would not stand even then: a write on its way may keep one alive, or there are too many.
	isRefused bool

	ended map[string]bool // by TakeEnding; full disks still have them
}

// ParseScan reads a KeyspaceRead command that has passed Check.
func ParseScan(args [][]byte) (s *Scan, err error) {
	s = &Scan{scanOptions: scanOptions{count: math.MaxInt64}}
	switch {
	case resp.Is(args[0], "DBSIZE"):
		s.counting = true
	case resp.Is(args[0], "KEYS"):
		s.pattern, err = parseKeysGlob(args[1])
	default:
		if s.cursor, err = parseCursor(args[1]); err == nil {
			s.scanOptions, err = parseScanOptions(args[2:], typeNone)
		}
		s.stepwise, s.count = true, min(max(s.count, leastScanned), mostScanned)
	}
	return s, err
}

// Prefix is what every key begins with that the scan shows or counts.
func (s *Scan) Prefix() []byte { return s.pattern.prefix() }

// Unbounded reports whether the scan may visit every key.
func (s *Scan) Unbounded() bool { return !s.stepwise }

// EndKeysBy has Run show no key that is due by the date of the scan's arrival, or by the time of the state that it shows.
func (s *Scan) EndKeysBy(m *Machine, now wire.Time) { s.now = m.TimeAt(now) }

// IsRefused reports whether the scan must start again, once the read from TakeEnding is answered.
func (s *Scan) IsRefused() bool { return s.isRefused }

// TakeEnding returns a read that ends the keys which Run has left out, or nil. It must be answered before the reply is given.
func (s *Scan) TakeEnding(owner Owner) []byte {
	if s.overdue == nil {
		return nil
	}
	if s.ended == nil {
		s.ended = map[string]bool{}
	}
	for _, key := range s.overdue {
		s.ended[string(key)] = true
	}
	read := endingRead(owner.User(), s.overdue, s.overdueBy)
	s.overdue = nil
	return read
}

// Run returns the reply, which means nothing if ctx has ended.
func (s *Scan) Run(ctx context.Context, state machine.State, cursors *Cursors) []byte {
	if s.counting {
		var n int64
		scanKeys(state, nil, func(_, _ []byte) bool {
			n++
			return ctx.Err() == nil
		})
		return resp.AppendInt(nil, n)
	}
	return s.list(cursors, func(from []byte) ([]byte, int, []byte) { return s.collect(ctx, state, from) })
}

// list returns the reply to KEYS or SCAN, given its way to collect.
func (s *Scan) list(cursors *Cursors, collect func(from []byte) (keys []byte, count int, next []byte)) []byte {
	from, known := cursors.find(s.cursor)
	if !known {
		return resp.AppendError(nil, errUnknownCursor.Error())
	}
	var reply []byte
	switch keys, count, next := collect(from); {
	case s.isRefused:
		return machine.ReplyOverdue
	case s.stepwise:
		reply = appendCursor(nil, cursors.add(next))
		fallthrough
	case next == nil:
		return append(resp.AppendArray(reply, count), keys...)
	}
	return resp.AppendError(nil, errReplySize.Error())
}

// limit returns the bytes of keys after which collect stops.
func (s *Scan) limit() int {
	if s.stepwise {
		return scanBytes
	}
	return cmp.Or(s.room, MaxReplySize)
}

// collect returns the matching keys as bulk strings, and where to go on or nil.
func (s *Scan) collect(ctx context.Context, state machine.State, from []byte) (keys []byte, count int, next []byte) {
	prefix, left, limit := s.pattern.prefix(), s.count, s.limit()
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	s.overdue, s.overdueBy, s.isRefused = nil, s.now, false
	overdueBytes := 0
	keys = make([]byte, 0, 32*leastScanned)
	s.scanDated(state, from, func(key, record []byte, clock savedClock) bool {
		if !bytes.HasPrefix(key, prefix) || ctx.Err() != nil {
			return false
		}
		hasTooManyToEnd := len(s.overdue) == MaxWrittenKeys || overdueBytes >= scanBytes
		if left--; left < 0 || len(keys) > limit || hasTooManyToEnd {
			next = bytes.Clone(key)
			s.isRefused = s.isRefused || hasTooManyToEnd && !s.stepwise
			return false
		}
		if s.selects != nil && !s.selects(key) {
			return true
		}
		budget := legacyLimit // more than any key needs
		if !s.pattern.matches(key, &budget) || s.typeName != nil && !bytes.EqualFold(s.typeName, []byte(parseRecord(record).typeName())) {
			return true
		}
		switch {
		case !isOverdue(record, max(s.now, clock.newest)):
			keys, count = resp.AppendBulk(keys, key), count+1
		case !isOverdue(record, clock.closed) && !s.ended[string(key)]:
			s.overdue = append(s.overdue, bytes.Clone(key))
			s.overdueBy = max(s.overdueBy, deadlineIn(record))
			s.isRefused = s.isRefused || !isOverdue(record, clock.newest)
			overdueBytes += len(key)
		}
		return true
	})
	return keys, count, next
}

// scanDated is scanKeys, but also gives the logClock of the moment that it shows, or zero if no key can be overdue.
func (s *Scan) scanDated(state machine.Scanner, from []byte, visit func(key, record []byte, clock savedClock) bool) {
	if s.now == 0 {
		scanKeys(state, from, func(key, record []byte) bool { return visit(key, record, savedClock{}) })
		return
	}
	gap := machine.Gap{From: []byte(PagePrefix), To: []byte(PagesEnd), Stamp: []byte{recordClock}}
	var clock savedClock
	isFirst := true
	machine.ScanAround(state, from, gap, func(key, record []byte) bool {
		if !isFirst {
			return visit(key, record, clock)
		}
		isFirst, clock = false, parseClock(record)
		return true
	})
}

// Cursors remembers where a node's scans go on. Clients take a cursor for a number, and
// a key does not fit in one. The zero value is ready, for any goroutine.
type Cursors struct {
	mu    sync.Mutex
	keys  map[uint64][]byte
	order []uint64 // oldest first
}

// add draws a number, so that no other node or incarnation takes it for one of its own.
func (c *Cursors) add(key []byte) uint64 {
	if key == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys == nil {
		c.keys = map[uint64][]byte{}
	}
	if len(c.order) == keptCursors {
		delete(c.keys, c.order[0])
		c.order = c.order[1:]
	}
	cursor := 1 + rand.Uint64N(cursorLimit-1)
	c.keys[cursor], c.order = key, append(c.order, cursor)
	return cursor
}

func (c *Cursors) find(cursor uint64) (key []byte, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, known = c.keys[cursor]
	return key, known || cursor == 0
}
