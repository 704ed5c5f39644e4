package bench

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// What can be wrong with an answer.
var (
	errStale        = errors.New("a stale value: another had replaced it before the request began")
	errEarlierRun   = errors.New("an earlier run's value, which the loading replaced: it is stale, unless that run left writes unanswered")
	errStaleAbsence = errors.New("the key is absent, though it had a value and no DEL can have removed it")
	errNeverWritten = errors.New("a value that was never written to this key")
	errVoidWrite    = errors.New("a write was reported to have had no effect, yet its value was read")
	errSwappedTwice = errors.New("two compare-and-sets succeeded on the same value")
	errSwapFailed   = errors.New("a compare-and-set failed, though the key had the expected value")
	errMalformed    = errors.New("a reply of the wrong type or length")
)

// A provenance says who else may have written the keys.
type provenance uint8

const (
	fresh     provenance = iota // nobody: this run loaded them
	inherited                   // earlier runs, which are over
	shared                      // other generators, at this very time
)

// A checker judges each answer as it arrives, in constant time.
//
// Writes to one key from several regions overlap, and take effect in an order
// that no client knows. So the checker assumes none, and uses two kinds of fact:
//
//   - Version v was *seen* at time t if by then its write was acknowledged or a
//     read had returned it. So v took effect before t.
//   - A completed request that began at time b, and wrote or returned version w,
//     leaves the *mark* (b, w): w was the key's value at some moment after b.
//
// If v was seen before b, then w came after v. No version is written twice, so a
// read that begins once that mark exists must not return v. This one rule catches
// a read older than an acknowledged write, a new value followed by an old one,
// and regions that disagree on the order of two writes. It is the zone test of
// Gibbons and Korach ("Testing Shared Memories"), made incremental.
//
// Absence is not unique, as each DEL brings it back. It counts as seen when the
// last DEL was, and not at all while one is unanswered. A session's absence is judged by its lifespan.
//
// All of this holds if beginnings are timed before the request is sent, and ends
// after its answer arrives. A late clock reading can then hide an error but
// never invent one.
type checker struct {
	provenance provenance
	writer     version      // the upper half of this generator's versions; not zero
	tracked    keyFilter    // has every key that a shard has
	arrays     [][]keyState // by family: see arrange
	own        ownVersions
	writes     atomic.Uint32 // the versions that runs have been given
	shards     *[1024]shard  // by themselves, so that each begins a cache line
}

// A keyFilter is a set of keys that may claim to have others too. Most reads are of keys
// that the run never writes. With it they take no lock, and so change no memory that
// other cores use, which cost more than all the rest of a request.
type keyFilter []atomic.Uint32

const filterWords = 1 << 21 // 64 million bits

// place keeps a family's keys together, so that they take as little of the processor's cache as they can.
func (f keyFilter) place(k key) (word *atomic.Uint32, bit uint32) {
	n := uint64(k.family())*0x9e3779b9 + k.number()
	return &f[n/32%filterWords], 1 << (n % 32)
}

func (f keyFilter) mayHave(k key) bool {
	word, bit := f.place(k)
	return k.writable() && word.Load()&bit != 0
}

// warm has some keys wait for main memory together. Its result only keeps the loads from being optimized away.
//
//go:noinline
func (f keyFilter) warm(keys []key) (sum uint32) {
	for _, k := range keys {
		word, _ := f.place(k)
		sum += word.Load()
	}
	return sum
}

func (f keyFilter) add(k key) {
	if word, bit := f.place(k); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

// A shard's maps hold no pointers, so the garbage collector does not scan them.
// Keys that only ever had their loaded value have no entry.
type shard struct {
	mu        sync.Mutex
	keys      map[key]keyState
	versions  map[keyVersion]versionState // all but this generator's own
	lifespans map[key]lifespan            // of sessions
	writing   int                         // writes that are not yet answered
	_         [24]byte                    // fills the cache line
}

type keyVersion struct {
	key     key
	version version
}

type keyState struct {
	marks      marks
	newest     version // the last to be seen for the first time; absent if none was
	lastDelete instant // when a DEL was last acknowledged; zero if none was
	begun      uint32  // counts writes
	inFlight   uint32  // writes that are not yet answered
	inDoubt    uint32  // writes that may take effect at any time
	deletes    uint32  // DELs in flight or in doubt
}

type versionState struct {
	seen     instant // never, until it is seen; zero if it was there before the run
	void     bool    // its write certainly had no effect
	replaced bool    // a compare-and-set has succeeded on it
}

type mark struct {
	at      instant
	version version
}

// marks holds the latest mark, and the latest of another version than that.
type marks [2]mark

func (m *marks) add(n mark) {
	switch {
	case n.version == m[0].version:
		m[0].at = max(m[0].at, n.at)
	case n.at > m[0].at:
		m[0], m[1] = n, m[0]
	case n.at > m[1].at:
		m[1] = n
	}
}

// against returns the time of the latest mark of a version other than v.
func (m *marks) against(v version) instant {
	if m[0].version == v {
		return m[1].at
	}
	return m[0].at
}

// A ticket is what was known about a key when a request for it began.
type ticket struct {
	key       key
	began     instant
	marks     marks
	begun     uint32
	contended bool
}

// A change is a write under way.
type change struct {
	ticket
	version  version // absent for a DEL
	expected version // absent unless it is a compare-and-set
}

// An ending is what the client learned about a write.
type ending uint8

const (
	applied     ending = iota
	mismatched         // a compare-and-set found another value
	foundAbsent        // a renewal found that its session had ended
	rejected           // it certainly had no effect
	unknown
)

func newChecker(p provenance) *checker {
	// The writer does not come from the seed, which a later run may use again.
	c := &checker{provenance: p, writer: version(rand.Uint32()|1) << 32, tracked: make(keyFilter, filterWords), shards: new([1024]shard)}
	for i := range c.shards {
		c.shards[i].keys = map[key]keyState{}
		c.shards[i].versions = map[keyVersion]versionState{}
		c.shards[i].lifespans = map[key]lifespan{}
	}
	return c
}

func (c *checker) shardOf(k key) *shard { return &c.shards[mix(uint64(k))%uint64(len(c.shards))] }

func (c *checker) lock(k key) *shard {
	s := c.shardOf(k)
	s.mu.Lock()
	return s
}

func (ks *keyState) ticket(k key, now instant) ticket {
	return ticket{key: k, began: now, marks: ks.marks, begun: ks.begun, contended: ks.inFlight > 0}
}

func (c *checker) beginRead(k key, now instant) ticket {
	if !c.tracked.mayHave(k) {
		return ticket{key: k, began: now}
	}
	s := c.lock(k)
	defer s.mu.Unlock()
	ks := c.keyState(s, k)
	return ks.ticket(k, now)
}

// contended reports whether a write to the key has been in flight since t was issued.
func (c *checker) contended(t *ticket) bool {
	if t.contended || !c.tracked.mayHave(t.key) {
		return t.contended
	}
	s := c.lock(t.key)
	defer s.mu.Unlock()
	return c.keyState(s, t.key).begun != t.begun
}

// endRead judges a read that returned v.
func (c *checker) endRead(t *ticket, v version, now instant) error {
	if v > loaded {
		c.tracked.add(t.key)
	} else if v == t.key.first() && !c.tracked.mayHave(t.key) {
		return nil
	}
	s := c.lock(t.key)
	defer s.mu.Unlock()
	ks := c.keyState(s, t.key)
	tracked := ks != keyState{}
	err := c.observe(s, &ks, t, v, now)
	if tracked || v > loaded {
		c.setKeyState(s, t.key, ks)
	}
	return err
}

// observe judges the claim that the key had version v at some time since t.
func (c *checker) observe(s *shard, ks *keyState, t *ticket, v version, now instant) error {
	var seen instant
	var err error
	stale := errStale
	if v == absent {
		seen, err = c.absenceSeen(ks, t.key)
		stale = errStaleAbsence
	} else {
		seen, err = c.see(s, ks, keyVersion{t.key, v}, now)
	}
	if err != nil {
		return err
	}
	if seen < t.marks.against(v) {
		return stale
	}
	if t.key.family() == sessions {
		if err := c.judgeLifetime(s, t, v, seen, now); err != nil {
			return err
		}
	}
	ks.marks.add(mark{t.began, v})
	return nil
}

func (c *checker) absenceSeen(ks *keyState, k key) (instant, error) {
	switch {
	case k.family() == sessions:
		return never, nil
	case k.family() != bans:
		return 0, errStaleAbsence
	case c.provenance == shared || ks.deletes > 0:
		return never, nil
	case c.provenance == fresh && k.preloaded() && ks.lastDelete == 0:
		return 0, errStaleAbsence
	}
	return ks.lastDelete, nil
}

// see notes that a version has taken effect, and returns when that was first known.
func (c *checker) see(s *shard, ks *keyState, kv keyVersion, now instant) (instant, error) {
	if kv.version == loaded && kv.key.preloaded() {
		return 0, nil
	}
	vs, known := c.stateOf(s, kv)
	switch {
	case vs.void:
		return 0, errVoidWrite
	case known && vs.seen != never:
		return vs.seen, nil
	case known:
		vs.seen = now
	case kv.version == loaded || !kv.key.writable() || c.isOwn(kv.version):
		return 0, errNeverWritten
	case c.provenance == fresh:
		return 0, errEarlierRun
	case c.provenance == shared:
		vs.seen = now
	}
	c.setState(s, kv, vs)
	ks.newest = kv.version
	return vs.seen, nil
}

// beginWrite starts a DEL if remove is set, and otherwise a write of a new
// version: a compare-and-set on the newest known one, if the key is a match.
func (c *checker) beginWrite(run *versionRun, k key, remove bool, now instant) change {
	c.tracked.add(k)
	s := c.lock(k)
	defer s.mu.Unlock()
	ks := c.keyState(s, k)
	ch := change{ticket: ks.ticket(k, now)}
	ks.begun++
	ks.inFlight++
	s.writing++
	if remove {
		ks.deletes++
	} else {
		ch.version = c.newVersion(run)
		c.own.add(keyVersion{k, ch.version})
	}
	if k.family() >= matches {
		ch.expected = max(ks.newest, loaded)
	}
	if k.family() == sessions {
		s.lifespans[k] = s.lifespans[k].withWrite(&ch, ks.inFlight == 1 && ks.inDoubt == 0)
	}
	c.setKeyState(s, k, ks)
	return ch
}

// writesAnswered reports whether every write that was begun has ended. No more may begin meanwhile.
func (c *checker) writesAnswered() bool {
	writing := 0
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		writing += s.writing
		s.mu.Unlock()
	}
	return writing == 0
}

// endWrite judges the answer to a write.
func (c *checker) endWrite(ch *change, e ending, now instant) (err error) {
	s := c.lock(ch.key)
	defer s.mu.Unlock()
	ks := c.keyState(s, ch.key)
	ks.inFlight--
	s.writing--
	switch {
	case e == unknown:
		ks.inDoubt++
	case ch.version == absent:
		ks.deletes--
		if e == applied {
			ks.lastDelete = max(ks.lastDelete, now)
			ks.marks.add(mark{ch.began, absent})
		}
	case e == applied:
		err = errors.Join(c.swap(s, &ks, ch, now), c.observe(s, &ks, &ch.ticket, ch.version, now))
		if ch.key.family() == sessions {
			s.lifespans[ch.key] = s.lifespans[ch.key].acknowledged(now)
		}
	case e == foundAbsent:
		err = errors.Join(c.void(s, ch), c.observe(s, &ks, &ch.ticket, absent, now))
	default:
		err = c.void(s, ch)
		if e == mismatched && c.mustHaveMatched(s, &ks, ch) {
			err = errSwapFailed
		}
	}
	c.setKeyState(s, ch.key, ks)
	return err
}

// swap judges the comparison of a write that was applied, if it made one.
func (c *checker) swap(s *shard, ks *keyState, ch *change, now instant) error {
	if ch.expected == absent {
		return nil
	}
	if err := c.observe(s, ks, &ch.ticket, ch.expected, now); err != nil {
		return err
	}
	kv := keyVersion{ch.key, ch.expected}
	vs, _ := c.stateOf(s, kv)
	if vs.replaced {
		return errSwappedTwice
	}
	vs.replaced = true
	c.setState(s, kv, vs)
	return nil
}

// mustHaveMatched reports whether the key certainly still has the expected
// version. It once had, and only a compare-and-set on that version can change
// it; but all others are answered, and none did.
func (c *checker) mustHaveMatched(s *shard, ks *keyState, ch *change) bool {
	onceHad := c.provenance == fresh || c.provenance == inherited && ch.expected != loaded
	expected, _ := c.stateOf(s, keyVersion{ch.key, ch.expected})
	return onceHad && ks.inFlight == 0 && ks.inDoubt == 0 && !expected.replaced
}

func (c *checker) void(s *shard, ch *change) error {
	kv := keyVersion{ch.key, ch.version}
	if vs, _ := c.stateOf(s, kv); vs.seen != never {
		return errVoidWrite
	}
	c.setState(s, kv, versionState{seen: never, void: true})
	return nil
}
