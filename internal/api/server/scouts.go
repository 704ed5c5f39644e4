package server

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	// Less input than this is answered before a scout could wake.
	minScouted = 2 << 10

	keysPerScoutStep = 16
	maxScoutsPerTrip = 3

	// A trip is worth its parsing if one key in so many misses. It may fail to be only because it
	// woke late. After several such in a row, the connection lets some inputs go unscouted.
	worthwhileMisses = 16
	maxVainTrips     = 8
	inputsUnscouted  = 32
)

// Files is a State whose misses a connection may read by itself.
type Files interface {
	// ReadsAtOnce reports whether GetAtOnce is likely to read a file for a key that misses.
	ReadsAtOnce() bool

	// BringIn does that for some keys, and returns how many missed.
	BringIn(keys [][]byte, hashes []uint64) (misses int)
}

// scouts spread one busy connection's misses over idle processors.
//
// To copy a block from the system's cache takes ten times as long as a hit, and to hand the read to
// a loader nearly as long again. So when much input is waiting, scouts get a copy of it. They bring
// in its keys from the last backward, while the connection answers from the first:
//
//	connection ──►                  ◄── scouts
//	| GET a | GET b | MGET c d | GET e | GET f |
//
// They answer nothing, and nobody waits for them. Together they take half of the processors at most.
type scouts struct {
	files Files
	out   chan struct{} // has a value for each that is running
}

func newScouts(files Files) scouts {
	return scouts{files, make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))}
}

func (s *scouts) tryTake() bool {
	select {
	case s.out <- struct{}{}:
		return true
	default:
		return false
	}
}

// scouting is a connection's part.
type scouting struct {
	running sync.WaitGroup
	through int          // of the bytes that it has received
	rests   atomic.Int32 // inputs
	vain    atomic.Int32 // trips in a row
}

// A trip is one copy of a connection's input.
type trip struct {
	input []byte
	batch batch

	left, misses, scouts atomic.Int32
}

var spareTrips = sync.Pool{New: func() any { return new(trip) }}

// sendScouts follows a read of the socket.
func (c *conn) sendScouts() {
	in, s := &c.input, &c.server.scouts
	if in.end-in.start < minScouted || s.files == nil || !s.files.ReadsAtOnce() {
		return
	}
	if c.isStranger() || in.grown() || c.scouting.through == in.received {
		return
	}
	c.scouting.through = in.received
	if c.scouting.rests.Load() > 0 {
		c.scouting.rests.Add(-1)
		return
	}
	if !s.tryTake() {
		return
	}
	t := spareTrips.Get().(*trip)
	t.input = append(t.input[:0], in.buffer[in.start:in.end]...)
	c.scouting.running.Go(func() { s.lead(t, &c.scouting) })
}

func (s *scouts) lead(t *trip, sender *scouting) {
	t.parse()
	keys := len(t.batch.keys)
	t.left.Store(int32(keys))
	t.misses.Store(0)
	t.scouts.Store(1)
	for range min(keys/(4*keysPerScoutStep), maxScoutsPerTrip-1) {
		if s.tryTake() {
			t.scouts.Add(1)
			sender.running.Go(func() { s.walk(t, sender) })
		}
	}
	s.walk(t, sender)
}

func (t *trip) parse() {
	b := &t.batch
	*b = batch{requests: b.requests[:0], args: b.args[:0], keyList: keyList{b.keys[:0], b.hashes[:0]}}
	parser := resp.Parser{MaxArgs: keptArgs}
	for rest := t.input; len(rest) > 0; {
		args, used, err := parser.Parse(rest, b.args[:0], inputSize)
		if err != nil || len(args) == 0 {
			return
		}
		b.args, b.requests = args, b.requests[:0]
		b.add(args, nil)
		rest = rest[used:]
	}
}

// walk leaves out the first keys, which the connection has read by then.
func (s *scouts) walk(t *trip, sender *scouting) {
	b := &t.batch
	for {
		first := int(t.left.Add(-keysPerScoutStep))
		if first < 0 {
			break
		}
		end := first + keysPerScoutStep
		t.misses.Add(int32(s.files.BringIn(b.keys[first:end], b.hashes[first:end])))
	}
	<-s.out
	if t.scouts.Add(-1) > 0 {
		return
	}
	if int(t.misses.Load())*worthwhileMisses > len(b.keys) {
		sender.vain.Store(0)
	} else if sender.vain.Add(1) >= maxVainTrips {
		sender.rests.Store(inputsUnscouted)
	}
	spareTrips.Put(t)
}
