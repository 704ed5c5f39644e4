package dedup

import (
	"runtime"
	"sync"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// Saved visits the saved records from a slot on, in order, until visit returns false.
type Saved func(from wire.Slot, visit func(slot wire.Slot, record []byte) bool)

// Past is what a store is loaded from.
type Past struct {
	Saved   Saved
	Horizon wire.Slot // the writes through this slot are forgotten
	TickAt  func(wire.Slot) once.Tick

	Tick   once.Tick // the latest
	Limits Limits
}

// Load returns a store that goes on from what has been saved.
func Load(past Past, room Room) *Store {
	s := new(Store)
	s.tokens.init(past.Saved, past.Horizon, room)
	s.sessions.byName = map[string]*session{}
	for from, more := past.Horizon+1, true; more; {
		more = false
		past.Saved(from, func(slot wire.Slot, record []byte) bool {
			s.tick = past.TickAt(slot)
			s.replay(slot, record)
			from = slot + 1
			more = s.tokens.exceeds(s.sessions.size)
			return !more
		})
		if more {
			s.tokens.inherit(from - 1)
			s.tokens.shed(s.sessions.size)
		}
	}
	s.tokens.finishLoading()
	s.tick = past.Tick
	s.quotas.renew(past.Limits, 0)
	return s
}

func (s *Store) replay(slot wire.Slot, record []byte) {
	for r := (recordReader{rest: record}); r.next(); {
		s.quotas.charge(r.Owner, r.charges, s.tick)
		switch r.kind {
		case itemToken:
			s.tokens.push(&r.Token, r.reply, slot, s.tick)
		case itemNumber:
			s.sessions.replay(&r.Write, s.loaded(slot, &r), r.kept, &s.quotas)
		}
	}
}

// finishLoading indexes all that has been pushed. If that is much, each processor takes some of the shards.
func (t *tokens) finishLoading() {
	const maxWorkers = 8
	workers := 1
	if count := int(t.added - t.dropped); count > shardDraws {
		workers = min(runtime.GOMAXPROCS(0), maxWorkers)
		t.makeRoom(count)
	}
	var group sync.WaitGroup
	for i := range workers {
		group.Go(func() { t.indexPart(i, workers) })
	}
	group.Wait()
	t.cells = 0
	for i := range t.shards {
		t.cells += len(t.shards[i].cells)
	}
}

// makeRoom gives each shard the size for its share of so many tokens.
func (t *tokens) makeRoom(count int) {
	var draws [indexShards]int
	for hash := range uint64(shardDraws) {
		draws[shardOf(hash)]++
	}
	for i := range t.shards {
		t.rebuild(&t.shards[i], count*draws[i]/shardDraws)
	}
}

// indexPart fills one of so many parts of the shards. Each token misses the processor's cache
// there. Taken for many at once, those misses overlap.
func (t *tokens) indexPart(part, parts int) {
	var isOwn [indexShards]bool
	for i := part; i < indexShards; i += parts {
		isOwn[i] = true
		clear(t.shards[i].cells) // A new page that is read first is faulted in twice.
	}
	q := t.queue
	q.joined = nil // the others read it too
	var scratch []uint64
	var burst cpucache.Burst
	var group [WarmTogether]struct {
		hash uint64
		at   position
	}
	for p := q.head; p < q.tail; {
		n := 0
		for n < len(group) && p < q.tail {
			token, _, end := tokenAt(&q, p)
			group[n].hash = indexHash(&token)
			group[n].at = p
			if isOwn[shardOf(group[n].hash)] {
				n++
			}
			p = end
		}
		for _, token := range group[:n] {
			t.warm(&burst, token.hash)
		}
		burst.Fetch()
		for _, token := range group[:n] {
			shard := t.shard(token.hash)
			if shard.isFull(token.at) {
				shard.rebuild(q.head, 1, &scratch)
			}
			shard.add(token.hash, token.at, q.head)
		}
	}
}
