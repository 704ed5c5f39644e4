package lending

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	ms      = time.Millisecond
	forever = 1000 * time.Hour
)

var allKeys = roster.Keys{{}}

// parent plays the protocol's loop.
type parent struct {
	*Lender
	testing.TB
	now  time.Duration
	slot wire.Slot
	user *Account // may read all
}

func newParent(t testing.TB) *parent {
	p := &parent{TB: t, now: time.Hour}
	p.Lender = New(gate.New(func() wire.Time { return wire.Time{} }, 1024), 1)
	p.open(forever, allKeys)
	p.user = p.Account("all", []string{""})
	return p
}

func (p *parent) open(until time.Duration, keys roster.Keys) {
	p.gate.Open(until, keys)
	p.Permit(until, keys)
}

func keysOf(words string) (keys [][]byte) {
	for word := range strings.FieldsSeq(words) {
		keys = append(keys, []byte(word))
	}
	return keys
}

// receive takes a write whose stop time is so far away.
func (p *parent) receive(keys string, room time.Duration) {
	var stamp gate.Stamp
	if room > 0 {
		stamp.From = wire.Time{Mono: p.now + room, Wall: forever}
	}
	p.receiveStamped(keysOf(keys), stamp)
}

func (p *parent) receiveStamped(keys [][]byte, stamp gate.Stamp) {
	p.slot++
	p.gate.Mark(p.slot, keys, stamp)
	p.Receive(p.now, p.slot, keys, stamp)
}

func (p *parent) grant() sublease.Grant { return p.user.Grant(p.now, sublease.Position{}) }

func (p *parent) lend(keys string) bool {
	_, lent := p.user.Lend(keysOf(keys))
	return lent
}

func (p *parent) expectWithheld(want wire.Slot) {
	p.Helper()
	if got, _ := p.Withheld(p.now); got != want {
		p.Fatalf("slot %d is withheld, want %d", got, want)
	}
}

func (p *parent) check(holds bool, failure string) {
	p.Helper()
	if !holds {
		p.Fatal(failure)
	}
}

func TestAGrantKeepsWithinThePermitAndAllowsForSlew(t *testing.T) {
	p := newParent(t)
	g := p.grant()
	p.check((g.Length-sublease.Length).Abs() < time.Microsecond, fmt.Sprint("a full grant is ", g.Length))
	p.check(p.Debt()-p.now >= (g.Length+2*ms)*12/10-time.Microsecond, "a slow child outlasts a fast parent")
	p.open(p.now+30*ms, allKeys)
	p.check(p.grant().Length <= 23*ms+time.Microsecond, "a grant outlasts the permit")
	p.check(p.Debt() == p.now+FullTerm, "a short grant shortened the debt")
	p.lend("a")
	p.receive("a", 40*ms)
	p.expectWithheld(1)
	p.now += 30 * ms
	p.check(p.grant().Refusal == noLease, "a grant without a lease")
}

func TestWhichReceiptsWait(t *testing.T) {
	for _, c := range []struct {
		keys  string
		room  time.Duration
		waits bool
	}{{"a", 0, true}, {"b a", 0, true}, {"a", FullTerm - 1, true}, {"a", FullTerm, false}, {"b", 0, false}} {
		p := newParent(t)
		p.grant()
		p.lend("a")
		p.receive(c.keys, c.room)
		p.now += FullTerm - 1
		first, _ := p.Withheld(p.now)
		p.check(c.waits == (first == 1), fmt.Sprintf("%+v: slot %d is withheld", c, first))
		p.grant() // This one has the tag, so it adds no wait.
		p.now++
		p.expectWithheld(0)
	}
}

func TestAStopTimeInTrueTimeCounts(t *testing.T) {
	p := newParent(t)
	p.gate.KnowTrueTime(wire.Ceiling{At: p.now, Latest: time.Second})
	p.grant()
	p.lend("a b")
	from := wire.Time{Mono: p.now + 450*ms, Wall: forever}
	p.receiveStamped(keysOf("a"), gate.Stamp{From: from, TrueStop: time.Second + 200*ms})
	p.receiveStamped(keysOf("b"), gate.Stamp{From: from, TrueStop: time.Second + 20*ms})
	p.expectWithheld(2)
}

func TestASecondWriteWaitsLikeTheFirst(t *testing.T) {
	p := newParent(t)
	for range 20 { // through several turns of the recalled keys
		p.grant()
		p.lend("a b c")
		p.receive("a", time.Second)
		for _, other := range []string{"b", "c"} {
			p.now += 30 * ms
			p.receive(other, time.Second)
		}
		p.Advise(Terms{Always: true})
		p.receive("a", 0)
		p.expectWithheld(p.slot)
		p.gate.Finish(p.slot)
		p.now += 7 * ms
	}
}

func TestTheLowestSlotThatWaitsIsWithheld(t *testing.T) {
	p := newParent(t)
	p.grant()
	p.lend("a b")
	p.slot = 8
	p.receive("a", 0)
	p.slot = 4
	p.receive("b", 0)
	p.expectWithheld(5)
}

func TestWhichKeysAreLent(t *testing.T) {
	p := newParent(t)
	p.check(!p.lend("a"), "lent without a ring")
	p.grant()
	p.receive("busy", time.Second)
	p.check(!p.lend("a busy"), "lent with a write in flight")
	p.check(!p.lend("a bull:q:1"), "lent a key that a script may write unnamed")
	p.gate.Finish(p.slot)
	p.check(p.lend("a busy"), "not lent once the write was applied")
	p.open(forever, allKeys.Without(roster.Span{Start: "b", End: "c"}))
	p.grant()
	p.check(p.lend("a") && !p.lend("a busy"), "lent a key for which the node does not respond")
}

func TestAKeyIsListedOnceForEachLoan(t *testing.T) {
	p := newParent(t)
	start := p.grant().Next
	p.lend("a")
	for range 100 {
		p.receive("a", time.Second)
		p.lend("a")
	}
	tags := p.user.Grant(p.now, start).Tags
	p.check(slices.Equal(tags, []sublease.Tag{sublease.TagOf([]byte("a"))}), fmt.Sprint("the ring has ", tags))
}

func TestAChildThatIsBehindGetsTagsBeforeAnyTime(t *testing.T) {
	p := newParent(t)
	start := p.grant().Next
	r := p.user.ring.Load()
	for i := range 2*keptTags + 1 {
		r.add(sublease.Tag(i))
	}
	g := p.user.Grant(p.now, start)
	p.check(len(g.Tags) == 0 && g.Next == r.head(), "a cursor that has left the ring got tags")
	for cursor := (sublease.Position{Ring: r.id, Count: keptTags}); cursor != r.head(); cursor = g.Next {
		g = p.user.Grant(p.now, cursor)
		p.check(g.Tags[0] == sublease.Tag(cursor.Count), "the wrong tags")
		p.check(g.Next.Count == cursor.Count+uint64(len(g.Tags)), "a gap in the tags")
		p.check((g.Length > 0) == (g.Next == r.head()), "time should come with the last tags alone")
	}
	g = p.user.Grant(p.now, sublease.Position{Ring: r.id, Count: 1 << 40})
	p.check(len(g.Tags) == 0 && g.Next == r.head(), "a cursor beyond the head got tags")
}

func TestOnlyANarrowerPermitEmptiesCaches(t *testing.T) {
	p := newParent(t)
	first := p.grant().Next.Ring
	p.Restrict(p.now, 3)
	p.expectWithheld(3)
	p.check(p.grant().Length == 0, "a grant under a permit that is out of date")
	p.open(forever, allKeys)
	p.check(p.grant().Next.Ring == first, "a change that took no keys away started a ring")
	p.lend("b")
	p.open(forever, allKeys.Without(roster.Span{Start: "b", End: "c"}))
	second := p.grant().Next.Ring
	p.check(second != first, "a narrower permit kept the ring")
	p.receive("a", 0) // The old ring may have had it.
	p.expectWithheld(1)
	p.open(forever, allKeys)
	p.check(p.grant().Next.Ring == second, "a wider permit started a ring")
}

// twins returns two keys with different prefixes and one tag.
func twins(prefix, otherPrefix string) (key, other string) {
	seen := map[sublease.Tag]string{}
	for i := 0; ; i++ {
		key, other = fmt.Sprint(prefix, i), fmt.Sprint(otherPrefix, i)
		seen[sublease.TagOf([]byte(key))] = key
		if key, found := seen[sublease.TagOf([]byte(other))]; found {
			return key, other
		}
	}
}

func TestAUserLearnsNothingOfOtherKeys(t *testing.T) {
	p := newParent(t)
	own, secret := twins("own:", "secret:")
	guest := p.Account("guest", []string{"own:"})
	start := guest.Grant(p.now, sublease.Position{}).Next
	all := p.grant().Next
	_, lent := guest.Lend(keysOf(secret))
	p.check(!lent, "lent a key that the user may not read")
	guest.Lend(keysOf(own))
	p.lend(secret)
	p.receive(secret, time.Second)
	p.check(guest.Grant(p.now, start).Next == start, "the user's ring shows a write to another's key")
	p.check(len(guest.Grant(p.now, all).Tags) == 0, "the user can read another's ring")
	p.check(p.Account("guest", []string{""}) != guest, "other rights share an account")

	p.Revoke("guest")
	p.check(guest.Grant(p.now, start).Next.Ring != start.Ring, "a revoked ring lives on")
	p.check(p.grant().Next.Ring == all.Ring, "another user's ring was revoked")
}

func TestAUserWhoseKeysDelayWritesLosesItsGrants(t *testing.T) {
	for _, room := range []time.Duration{0, 10 * ms, 40 * ms} {
		p := newParent(t)
		other := p.Account("other", []string{""})
		var waited time.Duration
		run := func(length, room time.Duration) {
			for end := p.now + length; p.now < end; p.now += 10 * ms {
				p.grant()
				p.lend("a")
				p.receive("a", room)
				p.gate.Finish(p.slot)
				if first, _ := p.Withheld(p.now); first != 0 {
					waited += 10 * ms
				}
			}
		}
		run(100*time.Second, room)
		p.check(waited < 350*ms, fmt.Sprintf("with %v of room, receipts waited for %v in 100 s", room, waited))
		p.check((p.grant().Length > 0) == (room > briefTerm), "a grant should fit the room, or be refused")
		p.check(other.Grant(p.now, sublease.Position{}).Length >= sublease.Length-ms, "another user paid for it")
		run(calm+20*ms, 200*ms)
		p.check(p.grant().Length >= sublease.Length-ms, "stop times are back, and grants are not")
	}
}

func TestARangeWithoutStopTimesIsNotLent(t *testing.T) {
	p := newParent(t)
	p.grant()
	p.Avoid(p.now, roster.Span{Start: "b", End: "c"})
	p.check(!p.lend("a b") && p.lend("c"), "only the other range should be lent")
	p.check(slices.ContainsFunc(p.Examples(p.now), func(key []byte) bool { return string(key) == "b" }), "nobody asks for its stop times")
	p.Tend(p.now+avoidTime, 0)
	p.check(p.lend("a b"), "the range is avoided for ever")
}

func TestOneLateWriteCostsNoGrant(t *testing.T) {
	p := newParent(t)
	p.grant()
	p.lend("a")
	p.receive("a", 0)
	p.check(p.grant().Length >= sublease.Length-ms, "one late write shortened the grants")
}

func TestGrantsShrinkAtOnceWhenWritesLeaveALittleTooLittleRoom(t *testing.T) {
	p := newParent(t)
	for range 100 {
		p.grant()
		p.lend("a")
		p.receive("a", 56*ms)
		p.gate.Finish(p.slot)
		p.now += 10 * ms
	}
	waited := p.Counts(p.now).Withheld
	p.check(waited == 1, fmt.Sprintf("%d receipts waited, and only the first had to", waited))
	p.check(p.grant().Length > sublease.Length/2, "grants shrank too far")
	p.now += roomMemory
	p.check(p.grant().Length >= sublease.Length-ms, "the writes have ended, and grants stay short")
}

func TestMemoryIsBounded(t *testing.T) {
	p := newParent(t)
	fill := func(user string) *Account {
		a := p.Account(user, []string{""})
		a.Grant(p.now, sublease.Position{})
		for i := range shards * (maxListed + 1) {
			a.ring.Load().lent.add(sublease.Tag(i/(maxListed+1)*shardTags + i%(maxListed+1)))
		}
		p.Tend(p.now, 0)
		return a
	}
	p.grant()
	p.check(fill("first").ring.Load() != nil, "one user's largest set does not fit")
	fill("second")
	counts := p.Counts(p.now)
	p.check(counts.Users == 2 && counts.Memory <= MinMemory, fmt.Sprintf("%+v", counts))
	p.check(p.user.ring.Load() != nil, "a small ring was dropped")
	p.Tend(p.now+idleTime+1, 0)
	p.check(p.Counts(p.now).Memory == 0, "an idle ring was kept")
}

func TestASetMatchesAMap(t *testing.T) {
	var s set
	want := map[sublease.Tag]bool{}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		tag := sublease.Tag(shardTags - 2000 + random.IntN(2600)) // One shard outgrows its list.
		change, adds := s.remove, random.IntN(2) == 0
		if adds {
			change = s.add
		}
		if change(tag) != (want[tag] != adds) {
			t.Fatalf("tag %d: adding is %v, and it was there: %v", tag, adds, want[tag])
		}
		want[tag] = adds
	}
}

// The loan stops at its second key, whose shard is locked. Meanwhile its first is written.
func TestAWriteComesInTheMiddleOfALoan(t *testing.T) {
	for _, applied := range []bool{false, true} {
		p := newParent(t)
		start := p.grant().Next
		shard, _ := p.user.ring.Load().lent.lock(sublease.TagOf([]byte("b")))
		var loan sublease.Position
		var lent bool
		var borrower sync.WaitGroup
		borrower.Go(func() { loan, lent = p.user.Lend(keysOf("a b")) })
		for began := time.Now(); p.user.Example(0) == nil; time.Sleep(ms) {
			p.check(time.Since(began) < time.Minute, "the first key was never lent")
		}
		p.receive("a", time.Second)
		if applied {
			p.gate.Finish(p.slot)
		}
		shard.mu.Unlock()
		borrower.Wait()
		p.check(lent == applied, "it should be lent only once the write is applied")
		p.check(loan == start, "the loan is beyond the tag that ended it")
	}
}

// A loan that races with a write must show its value, or be followed by its tag.
func TestLoansRaceWithWrites(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	p := newParent(t)
	p.grant()
	r := p.user.ring.Load()
	keys := keysOf("a" + strings.Repeat(" b", 30)) // The others make each step of a loan longer.
	const writes = 20_000
	var value atomic.Int64
	var loans [writes + 1]uint64 // by the value read: one more than the latest loan
	var heads [writes + 1]uint64 // once that value's successor was received
	var borrower sync.WaitGroup
	borrower.Go(func() {
		for value.Load() < writes {
			if loan, lent := p.user.Lend(keys); lent {
				loans[value.Load()] = loan.Count + 1
			}
		}
	})
	for i := range writes {
		p.receiveStamped(keys[:1], gate.Stamp{From: wire.Time{Mono: forever, Wall: forever}})
		heads[i] = r.head().Count
		for range i % 7 {
			p.gate.IsQuiet(keys)
		}
		value.Add(1)
		p.gate.Finish(p.slot)
		for range i % 5 {
			p.gate.IsQuiet(keys)
		}
	}
	borrower.Wait()
	for i := range writes {
		if loans[i] > heads[i] {
			t.Fatalf("value %d was lent at %d, and the next write left the ring at %d", i, loans[i]-1, heads[i])
		}
	}
}

func BenchmarkLending(b *testing.B) {
	p := newParent(b)
	p.grant()
	const lentKeys = 20_000_000
	for range lentKeys {
		p.user.ring.Load().lent.add(sublease.Tag(rand.IntN(1 << sublease.TagBits)))
	}
	keys := make([][]byte, 1<<20)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "entitlement:%08d", i)
	}
	b.Run("loan", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			p.user.Lend(keys[i%len(keys):][:1])
		}
	})
	b.Run("loan and receipt", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			p.now += 40 * time.Microsecond
			p.user.Lend(keys[i%len(keys):][:1])
			p.TakeBack(p.now, keys[(i+len(keys)/2)%len(keys):][:1], gate.Stamp{})
		}
	})
	b.Run("grant of 312 tags", func(b *testing.B) {
		cursor := p.grant().Next
		cursor.Count -= 312
		var out []byte
		for b.Loop() {
			g := p.user.Grant(p.now, cursor)
			out = g.Append(out[:0])
		}
	})
}
