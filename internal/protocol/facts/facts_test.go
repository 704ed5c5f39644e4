package facts

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const seed share.Seed = 7

var (
	oneLog        = lineage.Lineage{}.Extend(1, 1)
	first, second = share.Share{Part: 1, Of: 2}, share.Share{Part: 2, Of: 2}
)

// A rig is an asker at slot 10, and keepers. In its log, slot 11 changes every key from "old" to "new".
type rig struct {
	t       *testing.T
	now     time.Duration
	timers  map[time.Duration][]func()
	views   link.Views
	fetcher *Fetcher
	keepers []*rigKeeper

	applied, floor wire.Slot
	table          map[string]string
	ended          map[string]bool
	head           []byte
	beforeHead     func()
}

type rigKeeper struct {
	gate     *gate.Gate
	views    link.Views
	line     *link.Line
	session  *link.Session
	value    string
	isFrozen bool
	looks    int

	beforeGet, afterGet func() // each is called once
}

func newRig(t *testing.T, members ...wire.Member) *rig {
	r := &rig{t: t, timers: map[time.Duration][]func(){}, applied: 10, table: map[string]string{}, ended: map[string]bool{}}
	if members == nil {
		members = []wire.Member{{}}
	}
	host := link.Host{Views: &r.views, Clock: r.clock, Applied: func() wire.Slot { return r.applied }, After: r.after}
	caller, view := link.NewCaller(host), &link.View{Cluster: 1, Lineage: oneLog}
	for i, m := range members {
		m.Node = wire.NodeID(fmt.Sprint(i))
		view.Peers = append(view.Peers, link.Peer{Member: m})
		r.addKeeper(caller.Connect(m.Node, func() {}), m.Share)
	}
	r.views.Store(view)
	r.fetcher = NewFetcher(host, caller, r, r)
	return r
}

func (r *rig) addKeeper(line *link.Line, part share.Share) {
	k := &rigKeeper{gate: gate.New(r.clock, 16), line: line, value: "old"}
	k.gate.Finish(10)
	k.views.Store(&link.View{Cluster: 1, Lineage: oneLog, MayTell: true})
	applied := func() wire.Slot { _, applied := k.gate.Progress(); return applied }
	k.session = link.NewSession(link.Host{Views: &k.views, Clock: r.clock, Applied: applied}, "asker", func() {})
	keeps := func(key []byte, _ uint64) bool { return part.Stores(seed, key) }
	Serve(k.session, &Data{Gate: k.gate, Views: &k.views, Clock: r.clock, Keeps: keeps, LastChange: k.lastChange, Memory: k.get})
	r.keepers = append(r.keepers, k)
}

func callOnce(do *func()) {
	if f := *do; f != nil {
		*do = nil
		f()
	}
}

func (k *rigKeeper) get(dst, _ []byte, _ uint64, limit int) (value []byte, found, known bool) {
	k.looks++
	callOnce(&k.beforeGet)
	value, found = append(dst, k.value[:min(len(k.value), limit)]...), k.value != ""
	callOnce(&k.afterGet)
	return value, found, true
}

func (k *rigKeeper) lastChange(uint64) wire.Slot {
	if k.value == "old" {
		return 1
	}
	return 11
}

func (k *rigKeeper) startChange() {
	k.gate.Start(11)
	k.value = "new"
}

func (k *rigKeeper) change() {
	k.startChange()
	k.gate.Finish(11)
}

func (r *rig) clock() wire.Time { return wire.Time{Mono: r.now} }

func (r *rig) after(d time.Duration, do func()) { r.timers[r.now+d] = append(r.timers[r.now+d], do) }

// pass rounds each wait up to a millisecond.
func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += time.Millisecond {
		for at, due := range r.timers {
			if at <= r.now {
				delete(r.timers, at)
				for _, do := range due {
					do()
				}
			}
		}
		for _, k := range r.keepers {
			if !k.isFrozen {
				r.carry(k.line.Take, k.session.Receive)
				r.carry(k.session.Take, k.line.Receive)
			}
		}
	}
}

func (r *rig) carry(take func([]byte) ([]byte, bool), receive func([]byte) error) {
	for frame, found := take(nil); found; frame, found = take(nil) {
		if err := receive(frame); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) Keeps([]byte, uint64) bool { return false }
func (r *rig) Seed() share.Seed          { return seed }
func (r *rig) Shelf() machine.Shelf      { return r }
func (r *rig) Floor() wire.Slot          { return r.floor }

func (r *rig) GetFromMemory(_, key []byte, _ uint64, _ int) (_ []byte, found, known bool) {
	_, known = r.table[string(key)]
	return nil, known, known
}

func (r *rig) KeepHead(_, head []byte, isCurrent func() bool) {
	if callOnce(&r.beforeHead); isCurrent() {
		r.head = head
	}
}

func (r *rig) HasHead([]byte) bool { return r.head != nil }

// Fill fails the test unless the value is that of the asker's own prefix of the log.
func (r *rig) Fill(key []byte, _ uint64, value []byte) bool {
	if want := map[bool]string{false: "old", true: "new"}[r.applied >= 11]; value != nil && string(value) != want {
		r.t.Errorf("at slot %d, the table got %q", r.applied, value)
	}
	r.table[string(key)] = string(value)
	return true
}

// changeAndEvict applies slot 11, and lets its entries go.
func (r *rig) changeAndEvict() { r.applied, r.floor = 11, 11 }

func (r *rig) fetch(key string) {
	r.fetcher.Fetch(0, []byte(key), 0, false, func(isLoaded bool) { r.ended[key] = isLoaded })
}

func (r *rig) mustLoad(key, want string, within time.Duration) {
	r.t.Helper()
	r.pass(within)
	if got, has := r.table[key]; !has || got != want || !r.ended[key] {
		r.t.Fatalf("the table has %v, and the fetches have ended as %v", r.table, r.ended)
	}
}

func (r *rig) mustFail(key string, within time.Duration) {
	r.t.Helper()
	r.pass(within)
	if isLoaded, hasEnded := r.ended[key]; !hasEnded || isLoaded {
		r.t.Fatalf("the table has %v, and the fetches have ended as %v", r.table, r.ended)
	}
}

func TestAValueOrAnAbsenceComesOnceForAllWhoWantIt(t *testing.T) {
	for _, value := range []string{"old", ""} {
		r, others := newRig(t), 0
		r.keepers[0].value = value
		r.fetch("k")
		r.fetcher.Fetch(1, []byte("k"), 0, false, func(bool) { others++ })
		if r.mustLoad("k", value, time.Millisecond); others != 1 || r.keepers[0].looks != 1 {
			t.Errorf("the keeper looked %d times, and the second fetch ended %d times", r.keepers[0].looks, others)
		}
	}
}

func TestOnlyTheHeadOfALargeValueComesAndItYieldsToAChange(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"none":    func(*rig) {},
		"pinned":  func(r *rig) { r.table["k"] = "new" },
		"evicted": (*rig).changeAndEvict,
	} {
		r := newRig(t)
		r.keepers[0].value = strings.Repeat("v", largeValue)
		r.beforeHead = func() { change(r) }
		r.fetch("k")
		r.pass(time.Millisecond)
		if isKept := len(r.head) == headSize; isKept != (name == "none") || !r.ended["k"] {
			t.Errorf("with the change %q, the head is %q", name, r.head)
		}
	}
}

func TestAHeadIsFetchedOnce(t *testing.T) {
	r := newRig(t)
	r.keepers[0].value = strings.Repeat("v", largeValue)
	for range 2 {
		clear(r.ended)
		r.fetch("k")
		r.pass(time.Millisecond)
		if fetched := r.fetcher.Counts().Fetched; fetched != 1 || !r.ended["k"] {
			t.Fatalf("it was fetched %d times, and loaded is %v", fetched, r.ended["k"])
		}
	}
}

func TestAFactFromTheFutureWaits(t *testing.T) {
	for name, plot := range map[string]func(*rigKeeper){
		"applied":           (*rigKeeper).change,
		"started":           (*rigKeeper).startChange,
		"during the lookup": func(k *rigKeeper) { k.beforeGet = k.change },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			plot(r.keepers[0])
			r.fetch("k")
			r.pass(100 * time.Millisecond)
			r.applied = 11
			r.fetcher.Advance()
			r.mustLoad("k", "new", 0)
		})
	}
}

func TestAKeeperThatIsAheadAnswersAsOfTheAskersSlotIfItCan(t *testing.T) {
	r := newRig(t)
	r.keepers[0].gate.Finish(20)
	r.fetch("k")
	r.mustLoad("k", "old", time.Millisecond)
}

// The keeper has yet to apply the change, and so sees none since the asker's slot.
func TestAKeeperThatIsBehindDoesNotAnswerAsOfTheAskersSlot(t *testing.T) {
	r := newRig(t)
	k := r.keepers[0]
	r.applied = 11
	k.afterGet = r.changeAndEvict
	r.fetch("k")
	r.pass(time.Millisecond)
	k.change()
	r.mustLoad("k", "new", 5*time.Millisecond)
}

func TestAWaitForAStuckApplierEnds(t *testing.T) {
	r := newRig(t)
	r.keepers[0].change()
	r.fetch("k")
	r.mustFail("k", Timeout+2*waitCheck)
}

// The keeper's value is overtaken after it has been read, and the asker's entry for that change comes and goes.
func TestAFactFromBeforeAnEvictedChangeIsVoid(t *testing.T) {
	r := newRig(t)
	k := r.keepers[0]
	k.afterGet = func() {
		k.change()
		r.changeAndEvict()
	}
	r.fetch("k")
	r.mustLoad("k", "new", 5*time.Millisecond)
}

func TestAKeeperThatIsBehindIsPassedOver(t *testing.T) {
	r := newRig(t, wire.Member{}, wire.Member{Voter: true})
	r.changeAndEvict()
	r.keepers[1].change()
	r.fetch("k")
	r.mustLoad("k", "new", time.Millisecond)
}

// The keeper's log goes another way at a slot that the asker reaches only after the reply has come.
func TestAFactOfAnotherLogIsVoid(t *testing.T) {
	r := newRig(t)
	k := r.keepers[0]
	k.change()
	k.value = "forked"
	k.views.Store(&link.View{Cluster: 1, Lineage: oneLog.Extend(11, 2), MayTell: true})
	r.fetch("k")
	r.pass(time.Millisecond)
	r.applied = 11
	r.mustFail("k", Timeout)
}

func TestAKeeperWhoseDataIsInDoubtGivesNoFact(t *testing.T) {
	r := newRig(t)
	k := r.keepers[0]
	k.beforeGet = func() {
		k.views.Store(&link.View{Cluster: 1, Lineage: oneLog})
		k.value = "disputed"
	}
	r.fetch("k")
	r.mustFail("k", Timeout)
}

func keysOf(part share.Share, count int) (keys []string) {
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprint(i); part.Stores(seed, []byte(key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// The view may be behind a node's rebuild.
func TestOnlyAKeeperAnswers(t *testing.T) {
	r := newRig(t, wire.Member{Share: first})
	view := *r.views.Load()
	view.Peers = []link.Peer{{Member: wire.Member{Node: "0", Share: second}}}
	r.views.Store(&view)
	r.keepers[0].value = ""
	key := keysOf(second, 1)[0]
	r.fetch(key)
	r.mustFail(key, Timeout)
}

func TestAVoterIsTheLastResort(t *testing.T) {
	r := newRig(t, wire.Member{Voter: true}, wire.Member{Share: first}, wire.Member{Share: second})
	keys := keysOf(first, 20)
	for _, key := range keys[:10] {
		r.fetch(key)
	}
	if r.mustLoad(keys[9], "old", time.Millisecond); r.keepers[1].looks != 10 {
		t.Errorf("the reader answered %d of 10", r.keepers[1].looks)
	}
	r.keepers[1].isFrozen = true
	r.fetch(keys[10])
	r.mustLoad(keys[10], "old", 8*time.Millisecond)
	r.fetch(keys[11])
	r.mustLoad(keys[11], "old", time.Millisecond)
}

func TestASilentShareTakesNoRoomFromAnother(t *testing.T) {
	r := newRig(t, wire.Member{Share: first}, wire.Member{Share: second})
	r.keepers[0].isFrozen = true
	for _, key := range keysOf(first, maxOpen<<(laneBits-1)+maxOpen) {
		r.fetch(key)
	}
	if failed := r.fetcher.Counts().Failed; failed < maxOpen {
		t.Errorf("only %d fetches found no room", failed)
	}
	key := keysOf(second, 1)[0]
	r.fetch(key)
	r.mustLoad(key, "old", time.Millisecond)
}

func TestAShareWithNoKeeperFailsAtOnce(t *testing.T) {
	r := newRig(t, wire.Member{Share: first})
	key := keysOf(second, 1)[0]
	r.fetch(key)
	r.mustFail(key, 0)
}
