package server

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// This file has the reads whose keys are only on the disk, or at a keeper (R35).
//
// Such a read becomes pending, and the loaders bring its keys into memory. They answer nothing: the read
// comes back to its connection, and starts like any other. Meanwhile the connection goes on taking commands.
// Tagged ones are answered at once. Untagged ones wait their turn, but their keys are fetched side by side.
//
// At a node with a share, a pending read holds its keys in the table until it ends, if there is room for that. A wide
// one that finds none fetches nothing yet, since its keys would be evicted while it waited for a builder: see haul.go.

const (
	// A connection takes no more commands while its untagged reads wait for this many keys. So a
	// long pipeline goes at the pace of the disk, and does not make the line that would get it refused.
	maxFetching = 128

	// A command reads files by itself only for its first maxAtOnce keys, as it may be on one of the poller's workers.
	maxAtOnce = 32

	// A read may miss again, on records that it finds by way of the first.
	maxFetches   = 6
	maxRefetched = 32

	// A tagged read cannot be slowed like that without the reads that hit. It is refused sooner instead.
	taggedPatience   = 100 * time.Millisecond
	untaggedPatience = time.Second

	// For this long after a refusal, a connection refuses such tagged reads without copying them or asking the loaders.
	shedTime = time.Millisecond
)

var errDiskIsBusy = outcome.Refusal("this node is overloaded: a key is not in memory, and too many reads are waiting for the disk")

var (
	errNoKeeper        = errors.New("a key is outside this node's share, and no keeper of it has answered in time")
	errRefusedNoKeeper = outcome.Refusal(errNoKeeper.Error())
)

// Loaders is a loader.Pool.
type Loaders interface {
	StartRead(load machine.Load, now, patience time.Duration, done func(isLoaded bool)) bool
}

// A nearby is the part of the state that a connection may read by itself. It notes the keys that a read has missed.
type nearby struct {
	state  State
	heads  *kv.Machine
	gets   int
	missed keyList
}

func (n *nearby) reset() {
	n.gets = 0
	if n.missed.keys != nil {
		n.missed = keyList{}
	}
}

// GetFromMemory implements kv.Memory.
func (n *nearby) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if n.gets++; n.gets <= maxAtOnce {
		value, found, known = n.state.GetAtOnce(dst, key, hash, limit)
	} else {
		value, found, known = n.state.GetFromMemory(dst, key, hash, limit)
	}
	if known {
		return value, found, true
	}
	if value, known = n.heads.ForeignHead(dst, key, hash, limit); !known {
		n.missed.keys = append(n.missed.keys, bytes.Clone(key))
		n.missed.hashes = append(n.missed.hashes, hash)
	}
	return value, known, known
}

// besides adds what was missed to a read's own keys. Those are all wanted, since a read may stop at its first miss.
func (n *nearby) besides(own keyList) keyList {
	all := keyList{slices.Clip(own.keys), slices.Clip(own.hashes)}
	for i, hash := range n.missed.hashes[:min(len(n.missed.hashes), maxRefetched)] {
		if !slices.Contains(own.hashes, hash) {
			all.keys = append(all.keys, n.missed.keys[i])
			all.hashes = append(all.hashes, hash)
		}
	}
	return all
}

// noteMisses follows a look that the connection's reader could not finish. It reports whether the read is to be fetched.
func (c *conn) noteMisses(r *request) bool {
	missed := c.nearby.missed.hashes
	r.cold = len(missed) > 0 && int(r.fetches) < r.allowedFetches(missed[0]) && c.server.options.mayFetchEarly(r)
	if r.cold && r.fetches > 0 { // A keeper has sent only the head of a large value. A haul fetches the rest.
		r.cold = c.server.options.Keeps(c.nearby.missed.keys[0], missed[0])
	}
	return r.cold
}

func (o *Options) mayFetchEarly(r *request) bool {
	return o.Holder == nil || r.isHeld || len(r.keys) <= maxRefetched || o.welcomesHold(r)
}

func (o *Options) welcomesHold(r *request) bool {
	_, isWelcome := o.Holder.HoldingCost(len(r.keys))
	return isWelcome
}

// holdKeys is for a command that has just become pending. A read that goes through the log needs its keys here too.
func (c *conn) holdKeys(p *pending) {
	if o := &c.server.options; o.Holder != nil && p.is(kv.Read) && len(p.keys) > 0 && o.welcomesHold(&p.request) {
		p.held, p.isHeld = o.Holder.HoldKeys(p.keys, p.hashes, false), true
		if c.holding == nil {
			c.holding = map[*pending]struct{}{}
		}
		c.holding[p] = struct{}{}
	}
}

func (c *conn) releaseKeys(p *pending) {
	if p.held != nil {
		p.held.Release()
		p.held = nil
		delete(c.holding, p)
	}
}

// releaseAllKeys is for the reads that a dead connection leaves pending.
func (c *conn) releaseAllKeys() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p := range c.holding {
		c.releaseKeys(p)
	}
}

// allowedFetches says after how many a read that has missed a key waits for the disk itself.
func (r *request) allowedFetches(missed uint64) int {
	switch {
	case len(r.keys) > maxRefetched: // Its values may not fit in memory together.
		return 1
	case slices.Contains(r.hashes, missed): // The key was evicted again, or is one that memory does not keep.
		return 2
	}
	return maxFetches
}

// foreseeMisses is for a read that has to wait before it looks. It leaves out one that another node will answer.
func (c *conn) foreseeMisses(p *pending) {
	o := &c.server.options
	if p.is(kv.Read) && o.Gate.Allows(c.now(), p.keys) && o.mayFetchEarly(&p.request) && !o.State.LoadAtOnce(p.keys, p.hashes) {
		c.nearby.reset()
		p.cold = true
	}
}

// fetch is for a read that has just been found cold. It either makes it Unready until
// it comes back by the mailbox, or makes it an error.
func (c *conn) fetch(p *pending) {
	missed := c.nearby.besides(keyList{p.keys, p.hashes})
	c.nearby.reset()
	p.cold = false
	p.fetches++
	p.trail.await(diagnosis.Disk, c.now().Mono)
	patience := untaggedPatience
	if p.tagged {
		patience = taggedPatience
	} else if c.wouldRepeat() {
		patience = max(min(patience, c.timeLeft()), 0)
	}
	load := machine.Load{User: p.owner.User(), Keys: missed.keys, Hashes: missed.hashes}
	p.Unready = c.server.options.Loaders.StartRead(load, c.now().Mono, patience, p.fetched)
	switch {
	case !p.Unready:
		c.refuseColdRead(p, errDiskIsBusy)
	case !p.tagged:
		c.fetching += len(p.keys)
	}
}

// fetchAhead follows a read that has missed only when its turn came. Those behind it would probably do the same, one
// after another: they too arrived while this node was leaving its reads to others, or their keys have left memory since.
func (c *conn) fetchAhead() {
	o, keys := &c.server.options, 0
	for p := range c.order.Waiting() {
		if keys += max(len(p.keys), 1); keys > maxFetching {
			return
		}
		if p.Kind == sequence.Read && !p.Unready && !p.isFetchedAhead && o.mayFetchEarly(&p.request) {
			p.isFetchedAhead = true
			o.Loaders.StartRead(machine.Load{User: p.owner.User(), Keys: p.keys, Hashes: p.hashes}, c.now().Mono, untaggedPatience, func(bool) {})
		}
	}
}

func (p *pending) fetched(isLoaded bool) {
	p.isUnloaded = !isLoaded
	p.conn.mail.post(p)
}

func (c *conn) refuseColdRead(p *pending, why error) {
	p.err = why
	c.counters.refused.Add(uint64(len(p.keys)))
	p.keys = nil
	if why == errDiskIsBusy { //nolint:errorlint // It is never wrapped. A silent share says nothing of the other reads.
		c.shedsUntil = c.now().Mono + shedTime
	}
}

func (o *Options) whyUnloaded(wanted keyList) error {
	for i, key := range wanted.keys {
		if _, _, known := o.State.GetFromMemory(nil, key, wanted.hashes[i], 0); !known && !o.Keeps(key, wanted.hashes[i]) {
			return errRefusedNoKeeper
		}
	}
	return errDiskIsBusy
}

func (c *conn) shedsColdRead(r *request) bool {
	return r.cold && r.tagged && r.watches == nil && c.now().Mono < c.shedsUntil
}

// resume is for the finisher, when a read's keys have been fetched.
func (c *conn) resume(p *pending) {
	p.Unready = false
	p.trail.await(diagnosis.Turn, c.now().Mono)
	if p.awaitsVouching {
		p.awaitsVouching = false
	} else if !p.tagged {
		c.fetching -= len(p.keys)
	}
	if p.isUnloaded {
		c.refuseColdRead(p, c.server.options.whyUnloaded(keyList{p.keys, p.hashes}))
		p.Kind, p.Keys = p.kind(), nil // It has not started, so it is now like one refused on arrival.
	}
	p.checkRights()
	switch {
	case !p.tagged:
	case c.answer(&p.request):
		c.discard(p)
	default:
		c.launchTagged(p)
	}
}

func (c *conn) launchTagged(p *pending) {
	if p.cold {
		c.fetch(p)
	}
	if !p.Unready {
		c.launch(p)
	}
}
