package bench

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

var (
	entitlement = entitlements.key(1)
	match       = matches.key(1)
	banned      = bans.key(banStride - 1)
	notBanned   = bans.key(2*banStride - 1)
	neverBanned = bans.key(0)
	session     = sessions.key(1)
)

const foreign = version(2<<32 | 1) // a checker's own writer is odd

// A script plays requests for one key against a checker, each step at a later time.
type script struct {
	*checker
	key   key
	clock instant
	errs  []error
}

func (s *script) step() instant { s.clock++; return s.clock }

func (s *script) ask() *ticket { t := s.beginRead(s.key, s.step()); return &t }
func (s *script) put() *change {
	ch := s.beginWrite(new(versionRun), s.key, false, s.step())
	return &ch
}
func (s *script) del() *change {
	ch := s.beginWrite(new(versionRun), s.key, true, s.step())
	return &ch
}

func (s *script) answer(t *ticket, v version) { s.errs = append(s.errs, s.endRead(t, v, s.step())) }

func (s *script) read(vs ...version) {
	for _, v := range vs {
		s.answer(s.ask(), v)
	}
}

func (s *script) end(ch *change, e ending) version {
	s.errs = append(s.errs, s.endWrite(ch, e, s.step()))
	return ch.version
}

func (s *script) ack(ch *change) version { return s.end(ch, applied) }

// await moves the clock to some time after the end of a write's TTL.
func (s *script) await(ch *change, after time.Duration) {
	s.clock = ch.began.add(ch.version.ttl() + after)
}

// overlap returns two acknowledged writes that overlapped, the one with the shorter TTL first.
func (s *script) overlap() (short, long *change) {
	for {
		short, long = s.put(), s.put()
		s.ack(long)
		s.ack(short)
		if short.version.ttl()+4*expirySlack < long.version.ttl() {
			return short, long
		}
	}
}

func TestChecker(t *testing.T) {
	for name, tc := range map[string]struct {
		key        key
		provenance provenance
		play       func(s *script)
		want       error // at the last step
	}{
		"older than an acknowledged write": {entitlement, fresh, func(s *script) { s.ack(s.put()); s.read(loaded) }, errStale},
		"begun before the acknowledgement": {entitlement, fresh, func(s *script) { w, r := s.put(), s.ask(); s.ack(w); s.answer(r, loaded) }, nil},
		"new then old":                     {entitlement, fresh, func(s *script) { s.read(s.put().version, loaded) }, errStale},
		"new then old, past a slow read": {entitlement, fresh, func(s *script) {
			w, first, slow := s.put(), s.ask(), s.ask()
			s.answer(first, w.version)
			s.answer(slow, loaded)
			s.read(loaded)
		}, errStale},
		"overlapping writes in either order": {entitlement, fresh, func(s *script) { a, b := s.put(), s.put(); s.ack(a); s.ack(b); s.read(a.version) }, nil},
		"overlapping writes in both orders":  {entitlement, fresh, func(s *script) { a, b := s.put(), s.put(); s.read(s.ack(a), s.ack(b)) }, errStale},
		"a write in doubt lands late":        {entitlement, fresh, func(s *script) { a := s.end(s.put(), unknown); s.read(s.ack(s.put()), a) }, nil},
		"a rejected write is read":           {entitlement, fresh, func(s *script) { s.read(s.end(s.put(), rejected)) }, errVoidWrite},
		"a write is read, then rejected":     {entitlement, fresh, func(s *script) { w := s.put(); s.read(w.version); s.end(w, rejected) }, errVoidWrite},
		"a value from the future":            {entitlement, fresh, func(s *script) { s.read(s.writer | 9) }, errNeverWritten},
		"a session ends on time": {session, fresh, func(s *script) {
			w := s.put()
			s.read(absent)
			s.read(s.ack(w))
			s.await(w, 0)
			s.read(w.version, absent)
		}, nil},
		"a session ends early":                 {session, fresh, func(s *script) { w := s.put(); s.ack(w); s.await(w, -2*expirySlack); s.read(absent) }, errEndedEarly},
		"a session ends late":                  {session, fresh, func(s *script) { w := s.put(); s.ack(w); s.await(w, 2*expirySlack); s.read(w.version) }, errEndedLate},
		"a session comes back":                 {session, fresh, func(s *script) { w := s.put(); s.ack(w); s.await(w, 0); s.read(absent, w.version) }, errStale},
		"a renewal misses a live session":      {session, fresh, func(s *script) { s.ack(s.put()); s.end(s.put(), foundAbsent) }, errEndedEarly},
		"a renewal leaves a gap":               {session, fresh, func(s *script) { s.ack(s.put()); r := s.ask(); s.ack(s.put()); s.answer(r, absent) }, errEndedEarly},
		"the shorter of two TTLs wins":         {session, fresh, func(s *script) { short, _ := s.overlap(); s.await(short, 0); s.read(absent) }, nil},
		"the longer of two TTLs wins":          {session, fresh, func(s *script) { _, long := s.overlap(); s.await(long, 0); s.read(long.version) }, nil},
		"another generator shortens a session": {session, shared, func(s *script) { s.ack(s.put()); s.read(absent) }, nil},
		"a lost key":                           {entitlement, shared, func(s *script) { s.read(absent) }, errStaleAbsence},

		"a ban out of nowhere":  {neverBanned, shared, func(s *script) { s.read(absent, foreign) }, errNeverWritten},
		"a lost ban":            {banned, fresh, func(s *script) { s.read(absent) }, errStaleAbsence},
		"a missed ban":          {notBanned, fresh, func(s *script) { s.read(absent); s.ack(s.put()); s.read(absent) }, errStaleAbsence},
		"a missed second ban":   {banned, fresh, func(s *script) { s.ack(s.del()); s.ack(s.put()); s.read(absent) }, errStaleAbsence},
		"a lifted ban returns":  {banned, fresh, func(s *script) { s.del(); s.read(absent, loaded) }, errStale},
		"a DEL in doubt lands":  {banned, fresh, func(s *script) { s.end(s.del(), unknown); s.read(s.ack(s.put()), absent) }, nil},
		"another lifts the ban": {banned, shared, func(s *script) { s.ack(s.put()); s.read(absent) }, nil},

		"two swaps win":              {match, fresh, func(s *script) { a, b := s.put(), s.put(); s.ack(a); s.ack(b) }, errSwappedTwice},
		"the loser is told first":    {match, fresh, func(s *script) { a, b := s.put(), s.put(); s.end(a, mismatched); s.ack(b) }, nil},
		"both swaps lose":            {match, fresh, func(s *script) { a, b := s.put(), s.put(); s.end(a, mismatched); s.end(b, mismatched) }, errSwapFailed},
		"a swap loses to one unseen": {match, fresh, func(s *script) { s.end(s.put(), unknown); s.end(s.put(), mismatched) }, nil},
		"a swap guesses wrong":       {match, inherited, func(s *script) { s.end(s.put(), mismatched); s.read(foreign); s.ack(s.put()) }, nil},

		"an earlier run's value after loading": {entitlement, fresh, func(s *script) { s.read(foreign) }, errEarlierRun},
		"an earlier run's value after a write": {entitlement, inherited, func(s *script) { s.ack(s.put()); s.read(foreign) }, errStale},
		"another generator overwrites":         {entitlement, shared, func(s *script) { s.ack(s.put()); s.read(foreign) }, nil},
		"another generator's value returns":    {entitlement, shared, func(s *script) { s.read(foreign, foreign+1, foreign) }, errStale},
	} {
		for _, keys := range []keyspace{nil, newKeyspace(minKeys, minKeys, nil, false, steepExponent)} {
			t.Run(name, func(t *testing.T) {
				s := &script{checker: newChecker(tc.provenance), key: tc.key}
				s.arrange(keys)
				tc.play(s)
				last := len(s.errs) - 1
				if early := errors.Join(s.errs[:last]...); early != nil || !errors.Is(s.errs[last], tc.want) {
					t.Fatalf("got %v; want only %v at the end", s.errs, tc.want)
				}
			})
		}
	}
}

// playRandomly runs overlapping requests from several generators against a true
// register, each taking effect at a random moment of its life. One read in
// lieEvery returns the version before the present one.
func playRandomly(checkers []*checker, k key, rng *rand.Rand, lieEvery int) error {
	var clock instant
	current, previous := absent, absent
	if k.preloaded() {
		current, previous = loaded, loaded
	}
	var live [][]func() error // the remaining steps of each request
	begin := func(c *checker) []func() error {
		if rng.IntN(3) > 0 {
			t, got := c.beginRead(k, clock), absent
			return []func() error{func() error {
				if got = current; lieEvery > 0 && rng.IntN(lieEvery) == 0 {
					got = previous
				}
				return nil
			}, func() error { return c.endRead(&t, got, clock) }}
		}
		ch, e := c.beginWrite(new(versionRun), k, k.family() == bans && rng.IntN(2) == 0, clock), mismatched
		apply := func() error {
			if ch.expected == absent || ch.expected == current {
				previous, current, e = current, ch.version, applied
			}
			return nil
		}
		switch rng.IntN(40) {
		case 0:
			return []func() error{func() error { return c.endWrite(&ch, unknown, clock) }, apply}
		case 1:
			return []func() error{func() error { return c.endWrite(&ch, rejected, clock) }}
		}
		return []func() error{apply, func() error { return c.endWrite(&ch, e, clock) }}
	}
	clients := 1 + rng.IntN(8)
	for clock = 1; clock < 1000; clock += instant(rng.IntN(2)) { // clock readings may tie
		i := rng.IntN(clients)
		if i >= len(live) {
			live = append(live, nil)
		} else if len(live[i]) == 0 {
			live[i] = begin(checkers[rng.IntN(len(checkers))])
		} else if err := live[i][0](); err != nil {
			return err
		} else {
			live[i] = live[i][1:]
		}
	}
	return nil
}

func TestCheckerOnRandomHistories(t *testing.T) {
	const seeds = 100
	for _, sources := range [][]provenance{{fresh}, {inherited}, {shared, shared}} {
		var checkers []*checker
		for _, p := range sources {
			checkers = append(checkers, newChecker(p))
		}
		for _, first := range []key{entitlement, match, banned, notBanned} {
			caught := 0
			for seed := range uint64(seeds) {
				rng := rand.New(rand.NewPCG(seed, uint64(first)))
				honest, lying := first+key(4*banStride*seed), first+key(4*banStride*seed+2*banStride)
				if err := playRandomly(checkers, honest, rng, 0); err != nil {
					t.Fatalf("%v, key %x, seed %d: false alarm: %v", sources, first, seed, err)
				}
				if playRandomly(checkers, lying, rng, 10) != nil {
					caught++
				}
			}
			t.Logf("%v, key %x: lies caught in %d of %d histories", sources, first, caught, seeds)
			if caught < seeds*3/4 {
				t.Error("too few")
			}
		}
	}
}
