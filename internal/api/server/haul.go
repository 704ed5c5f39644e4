package server

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// This file has the large reads that lack keys of other shares (R35).
//
// A builder never waits for a keeper. The read gives its builder up, reserves room, fetches all that it lacks together, and holds
// that in the table until its reply is made. Only a read that is running has room, so that is never held by an idle connection.
//
// Keepers first send only the head of a large value. Such values are then fetched whole in rounds, each beginning where the
// read has stopped. So one that passes its limits, or needs only their heads, fetches little in vain.

const (
	// A read waits so long for room. It is refused sooner if its client would give up.
	haulPatience = 2 * time.Second

	// A round aims at roundBytes of large values, which 20 Mbit a second carry within a fetch's time-out. Sizes are known
	// only afterwards, so it has at most roundGrowth times as many as all before it.
	roundBytes  = 2 << 20
	roundGrowth = 8
	firstRound  = roundBytes / kv.MaxValueSize

	// A script may read few of its keys, in any order. So once a read has as many bytes as any can use, it fetches only the values that it misses.
	maxGuessed = 64 << 20

	// No round begins after so long.
	maxHaulTime = 10 * time.Second
)

var errNoRoomToFetch = outcome.Refusal("this node is overloaded: too many reads are waiting for keys of other shares")

// A haul is what one read has fetched.
type haul struct {
	keys            keyList // the read's own, and any that it has found by way of them
	foreign, own    machine.Hold
	from            fetchRoom
	room            int64
	began           time.Time
	lastAt, repeats int  // where the read last stopped, and how often in a row
	largeKeys       int  // that have been fetched whole
	isNarrow        bool // a round has outlasted its time-out, so the others have one value each
}

// A foreignMiss is where a read has stopped.
type foreignMiss struct {
	key  []byte
	hash uint64
}

// A fetchRoom is a user's part of the bytes that hauls may hold.
type fetchRoom struct {
	own, all *semaphore.Weighted
	size     int64
}

// newFetchRoom leaves a quarter to the others. Their reads then wait behind few of this user's.
func (s *Server) newFetchRoom() fetchRoom {
	size := max(s.buffered.limit/4*3, 1)
	return fetchRoom{semaphore.NewWeighted(size), s.fetchRoom, size}
}

func (r fetchRoom) tryTake(bytes int64) bool {
	if !r.own.TryAcquire(bytes) {
		return false
	}
	if !r.all.TryAcquire(bytes) {
		r.own.Release(bytes)
		return false
	}
	return true
}

func (r fetchRoom) take(ctx context.Context, bytes int64) bool {
	if r.own.Acquire(ctx, bytes) != nil {
		return false
	}
	if r.all.Acquire(ctx, bytes) != nil {
		r.own.Release(bytes)
		return false
	}
	return true
}

// drop gives back all that a haul has. It may be called again.
func (h *haul) drop() {
	if h.foreign != nil {
		h.foreign.Release()
		h.own.Release()
		h.foreign, h.own = nil, nil
	}
	if h.room > 0 {
		h.from.all.Release(h.room)
		h.from.own.Release(h.room)
		h.room = 0
	}
}

// bring is one round. It returns nil if the read should look again.
func (c *conn) bring(h *haul, r *request, missed foreignMiss) error {
	defer c.order.ForgetTime()
	o := &c.server.options
	at := h.place(r, missed)
	if at < 0 {
		at = len(h.keys.keys)
		h.keys.add(missed.key, missed.hash)
		h.drop()
	}
	if h.repeats++; at != h.lastAt {
		h.lastAt, h.repeats = at, 1
	}
	if h.repeats > maxFetches || time.Since(h.began) >= maxHaulTime {
		return errRefusedNoKeeper
	}
	bytes, count := h.plan(o.Holder)
	var large, ahead keyList
	if o.Machine.HasHead(missed.key) {
		large = o.appendHeaded(large, keyList{h.keys.keys[at:], h.keys.hashes[at:]}, count)
		large = o.appendHeaded(large, keyList{h.keys.keys[:at], h.keys.hashes[:at]}, count)
		if !h.isNarrow {
			ahead = c.largeBehind(r, max(c.lastRound, firstRound)-len(large.keys))
		}
	}
	c.flush() // A client that reads nothing must not keep the room.
	if err := c.reserve(h, r, bytes+min(int64(len(large.keys)+len(ahead.keys))*kv.MaxValueSize, roundBytes)); err != nil {
		return err
	}
	user := c.owner.User()
	own := o.startLoads(h.keys.load(user, false), large.load(user, true))
	o.startLoads(ahead.load(user, true))
	isLoaded := own.await()
	came := len(large.keys) - len(o.appendHeaded(keyList{}, large, len(large.keys)).keys)
	h.largeKeys += came
	if !isLoaded {
		if len(large.keys) == 0 || came == 0 && h.isNarrow {
			return o.whyUnloaded(h.keys)
		}
		h.isNarrow = true
	}
	if came > 0 {
		_, c.lastRound = h.plan(o.Holder)
	}
	return nil
}

// plan returns what the haul's keys take without further large values, and how many of those the next round may fetch.
func (h *haul) plan(holder machine.Holder) (bytes int64, count int) {
	if h.foreign == nil {
		bytes, _ = holder.HoldingCost(len(h.keys.keys))
		return bytes, firstRound
	}
	large, keys := max(h.foreign.Bytes(), 1), int64(h.largeKeys)
	switch {
	case large > maxGuessed, h.isNarrow:
		count = 1
	case keys == 0:
		count = firstRound
	default:
		count = int(max(min(roundBytes*keys/large, roundGrowth*keys), 1))
	}
	return large + h.own.Bytes(), count
}

// place returns the index of a key, or -1. The first call copies the read's keys, since the loaders may outlast its input.
func (h *haul) place(r *request, missed foreignMiss) int {
	if h.keys.keys == nil {
		h.began = time.Now()
		for i, key := range r.keys {
			h.keys.add(slices.Clone(key), r.hashes[i])
		}
	}
	return slices.IndexFunc(h.keys.keys, func(key []byte) bool { return string(key) == string(missed.key) })
}

// reserve leaves a haul with its holds, and with room for so many bytes. While it waits it has neither, so no two wait for each other.
func (c *conn) reserve(h *haul, r *request, bytes int64) error {
	o, room := &c.server.options, h.from
	if bytes = min(max(bytes, h.room), room.size); bytes > h.room && !room.tryTake(bytes-h.room) {
		h.drop()
		patience := haulPatience
		if !r.tagged && c.wouldRepeat() {
			patience = min(patience, c.timeLeft())
		}
		ctx, cancel := context.WithTimeout(c.alive, patience)
		defer cancel()
		if !room.take(ctx, bytes) {
			return errNoRoomToFetch
		}
		c.waitedForOthers()
	}
	if h.room = bytes; h.foreign == nil {
		var foreign, own keyList
		for i, key := range h.keys.keys {
			if hash := h.keys.hashes[i]; o.Keeps(key, hash) {
				own.add(key, hash)
			} else {
				foreign.add(key, hash)
			}
		}
		h.foreign, h.own = o.Holder.HoldKeys(foreign.keys, foreign.hashes, true), o.Holder.HoldKeys(own.keys, own.hashes, false)
	}
	return nil
}

// appendHeaded appends the keys of which this node has only a head, until there are so many.
func (o *Options) appendHeaded(list, from keyList, count int) keyList {
	for i := 0; i < len(from.keys) && len(list.keys) < count; i++ {
		key, hash := from.keys[i], from.hashes[i]
		if _, _, known := o.State.GetFromMemory(nil, key, hash, 0); !known && !o.Keeps(key, hash) && o.Machine.HasHead(key) {
			list.add(key, hash)
		}
	}
	return list
}

// largeBehind returns the next large values of a pipeline, which would otherwise take a round trip for each.
func (c *conn) largeBehind(first *request, count int) (large keyList) {
	o, keys := &c.server.options, 0
	for p := range c.order.Waiting() {
		if keys += max(len(p.keys), 1); keys > maxFetching {
			break
		}
		if p.Kind == sequence.Read && &p.request != first && p.held != nil && p.command.ReadsOnlyValues(p.args) {
			large = o.appendHeaded(large, keyList{p.keys, p.hashes}, count)
		}
	}
	return large
}

// loadEnds gets, for each of some loads, whether it has brought its keys. The loaders end each in time.
type loadEnds chan bool

func (o *Options) startLoads(loads ...machine.Load) loadEnds {
	ends := make(loadEnds, len(loads))
	for _, load := range loads {
		if !o.Loaders.StartRead(load, o.Backend.Now().Mono, untaggedPatience, func(isLoaded bool) { ends <- isLoaded }) {
			ends <- false
		}
	}
	return ends
}

func (ends loadEnds) await() (areLoaded bool) {
	for range cap(ends) {
		if !<-ends {
			return false
		}
	}
	return true
}

func (l *keyList) add(key []byte, hash uint64) {
	l.keys, l.hashes = append(l.keys, key), append(l.hashes, hash)
}

func (l keyList) load(user machine.User, values bool) machine.Load {
	return machine.Load{User: user, Keys: l.keys, Hashes: l.hashes, Values: values}
}
