// Package cache keeps replies in the Go client and the edge, and never gives a stale one (R25).
// Package sublease has the rules. This one has what they are applied to:
//
//	cache.go     hits, fills and drops
//	batch.go     many hits at once
//	question.go  which commands are cached
//	memory.go    the entries' memory, with entry.go and index.go
//	thrift.go    whether caching pays, and which keys to borrow; no answer rests on it
//	tally.go     counting hits without sharing a cache line
//	example.go   telling a node which keys hit
//
// It has no goroutines or sockets. The Go client carries its requests.
package cache

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A Cache has the replies that one user was lent, in one version of the protocol. It is safe for concurrent use.
//
// Its parents are nodes, numbered from zero. Each entry counts only under the sub-lease of the parent that lent it.
// So when a parent stops, the others' entries go on answering.
//
// Caches may share a Memory. None ever finds another's entries.
type Cache struct {
	memory *Memory
	owner  uint32
	salt   label // so that all users' entries for a popular key do not crowd the same buckets
	child  *sublease.Child

	isUsed atomic.Bool // Until something is lent, as in a cluster of one region, no look is worth its hashes.
	thrift
}

// New returns an empty cache.
func New(m *Memory, parents int) *Cache {
	c := &Cache{memory: m, salt: rand.N[label](1 << labelBits), child: sublease.NewChild()}
	c.init(parents, m.recent, m.now())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.owners++
	c.owner = m.owners
	return c
}

func (c *Cache) labelOf(tag sublease.Tag) label { return label(tag) ^ c.salt }

func (c *Cache) idOf(k kind, name []byte) id {
	return id{owner: c.owner, label: c.labelOf(sublease.TagOf(name)), kind: k}
}

// Get returns the reply to GET, or nil. The caller must not change it.
//
// Like Answer, it may be called for a connection's read only once all its earlier commands have their replies.
func (c *Cache) Get(key []byte) []byte {
	read := c.child.Begin()
	e := c.findValue(&read, key, c.labelOf(sublease.TagOf(key)))
	if e == nil || e.replySize() == 0 {
		return nil
	}
	if !read.IsCurrent(c.memory.now()) {
		return nil
	}
	c.hits.add(parentOf(e), [][]byte{key})
	return e.reply()
}

func parentOf(e entry) int { return sublease.Epoch(e.epoch()).Parent() }

// Answer appends the reply to a command, if the cache has all of it.
func (c *Cache) Answer(dst []byte, v resp.Version, args [][]byte) (_ []byte, isHit bool) {
	reply, keys, parent := c.look(dst, v, args)
	if keys == nil {
		return dst, false
	}
	c.hits.add(parent, keys)
	return reply, true
}

// Peek is Answer, but counts no hit.
func (c *Cache) Peek(dst []byte, v resp.Version, args [][]byte) (_ []byte, isHit bool) {
	reply, keys, _ := c.look(dst, v, args)
	if keys == nil {
		return dst, false
	}
	return reply, true
}

// Has reports whether a command would probably hit. It copies nothing, and no answer may rest on it.
func (c *Cache) Has(args [][]byte) bool {
	if !c.isUsed.Load() {
		return false
	}
	q, read := questionOf(args), c.child.Begin()
	for _, key := range q.keys {
		var e entry
		if q.form == ofOneKey {
			e = c.findAnswer(&read, args)
		} else {
			e = c.findValue(&read, key, c.labelOf(sublease.TagOf(key)))
		}
		if e == nil || q.form == get && e.replySize() == 0 {
			return false
		}
	}
	return q.form != uncached && read.IsCurrent(c.memory.now())
}

// look returns no keys for a miss. The parent is the one that lent the first.
func (c *Cache) look(dst []byte, v resp.Version, args [][]byte) (_ []byte, keys [][]byte, parent int) {
	if !c.isUsed.Load() {
		return nil, nil, 0
	}
	q := questionOf(args)
	var room [maxWarmed]label
	labels := c.appendLabels(room[:0], q.keys)
	if len(labels) > 1 {
		c.memory.warm(labels, 0)
	}
	read := c.child.Begin()
	dst, first := c.gather(dst, v, &read, &q, labels)
	if first == nil || !read.IsCurrent(c.memory.now()) {
		return nil, nil, 0
	}
	return dst, q.keys, parentOf(first)
}

func (c *Cache) appendLabels(dst []label, keys [][]byte) []label {
	for _, key := range keys {
		dst = append(dst, c.labelOf(sublease.TagOf(key)))
	}
	return dst
}

// gather appends a reply, and returns the first entry that it has used. That is nil if any is missing.
// The labels begin with those of the question's keys.
func (c *Cache) gather(dst []byte, v resp.Version, read *sublease.Read, q *question, labels []label) (_ []byte, first entry) {
	switch q.form {
	case mget:
		return c.appendValues(dst, v, read, q.keys, labels)
	case get:
		first = c.findValue(read, q.keys[0], labels[0])
	case ofOneKey:
		first = c.findAnswer(read, q.args)
	}
	if first == nil || first.replySize() == 0 {
		return nil, nil
	}
	return append(dst, first.reply()...), first
}

func (c *Cache) findValue(read *sublease.Read, key []byte, l label) entry {
	e := c.memory.find(id{owner: c.owner, label: l, kind: value}, key)
	if e == nil || !read.Uses(sublease.Epoch(e.epoch())) {
		return nil
	}
	return e
}

func (c *Cache) appendValues(dst []byte, v resp.Version, read *sublease.Read, keys [][]byte, labels []label) (_ []byte, first entry) {
	limit := len(dst) + maxReply
	dst = resp.AppendArray(dst, len(keys))
	for i, key := range keys {
		e := c.findValue(read, key, labels[i])
		switch {
		case e == nil, len(dst) > limit:
			return nil, nil
		case e.replySize() == 0:
			dst = v.AppendNull(dst)
		default:
			dst = append(dst, e.reply()...)
		}
		if first == nil {
			first = e
		}
	}
	return dst, first
}

func (c *Cache) findAnswer(read *sublease.Read, args [][]byte) entry {
	var room [128]byte
	name := appendName(room[:0], args)
	e := c.memory.find(c.idOf(answer, name), name)
	if e == nil || !read.Uses(sublease.Epoch(e.epoch())) {
		return nil
	}
	if a := c.memory.find(c.idOf(anchor, args[1]), args[1]); a == nil || a.serial() != e.serial() {
		return nil
	}
	return e
}

// Fill takes a reply that a parent has lent.
func (c *Cache) Fill(parent int, loan sublease.Position, args [][]byte, reply []byte) {
	q := questionOf(args)
	if reply[0] == '-' || len(reply) > maxReply {
		return
	}
	c.child.Keep(parent, loan, func(epoch sublease.Epoch) {
		if !c.isUsed.Load() { // A store would take its line from every core that has hits.
			c.isUsed.Store(true)
		}
		c.parents[parent].growth.Add(1)
		c.memory.mu.Lock()
		defer c.memory.mu.Unlock()
		switch keys := q.keys; q.form {
		case get:
			c.memory.put(c.idOf(value, keys[0]), keys[0], contents{epoch: uint64(epoch), reply: reply})
		case mget:
			c.putValues(epoch, keys, reply)
		case ofOneKey:
			c.putAnswer(epoch, args, reply)
		}
	})
}

// putValues leaves the keys that are cached already. Most MGETs that miss have some popular ones.
func (c *Cache) putValues(epoch sublease.Epoch, keys [][]byte, array []byte) {
	var header [16]byte
	rest := array[min(len(resp.AppendArray(header[:0], len(keys))), len(array)):]
	now := c.memory.now()
	for i := 0; i < len(keys) && len(rest) > 0; i++ {
		var reply []byte
		reply, rest = resp.CutReply(rest)
		valueID := c.idOf(value, keys[i])
		if read := c.child.Begin(); c.findValue(&read, keys[i], valueID.label) != nil && read.IsCurrent(now) {
			continue
		}
		if isString := reply[0] == '$' && reply[1] != '-'; !isString {
			reply = nil
		}
		c.memory.put(valueID, keys[i], contents{epoch: uint64(epoch), reply: reply})
	}
}

func (c *Cache) putAnswer(epoch sublease.Epoch, args [][]byte, reply []byte) {
	m, key := c.memory, args[1]
	var serial uint64
	if a := m.find(c.idOf(anchor, key), key); a != nil {
		serial = a.serial()
	} else {
		m.serials++
		serial = m.serials
		m.put(c.idOf(anchor, key), key, contents{serial: serial})
	}
	var room [128]byte
	name := appendName(room[:0], args)
	m.put(c.idOf(answer, name), name, contents{epoch: uint64(epoch), serial: serial, reply: reply})
}

// Ask returns the next request for a sub-lease, and how many keys the parent's entries have answered since the last.
// It must be sent after the call, and not before.
func (c *Cache) Ask(parent int) (_ sublease.Request, hits uint64) {
	return c.child.Ask(parent, c.memory.now()), c.unreportedHits(parent)
}

// Example follows each Ask, and takes its count of hits. It returns the start of a key that has hit of late, or nil.
func (c *Cache) Example(parent int, hits uint64) []byte { return c.hits.examples[parent].take(hits) }

// Granted takes the answer to that request.
func (c *Cache) Granted(parent int, asked sublease.Request, g *sublease.Grant) {
	for some := range slices.Chunk(g.Tags, maxWarmed) {
		var labels [maxWarmed]label
		for i, tag := range some {
			labels[i] = c.labelOf(tag)
		}
		for choice := range choices {
			c.memory.warm(labels[:len(some)], choice)
		}
	}
	var dropped int64
	c.child.Granted(asked, g, func(tag sublease.Tag, _ sublease.Epoch) {
		c.memory.mu.Lock()
		defer c.memory.mu.Unlock()
		dropped += c.memory.drop(c.owner, c.labelOf(tag))
	})
	c.parents[parent].growth.Add(-dropped)
	c.NoteAnswer(parent, g.Refusal)
}

// Miss counts a command that goes to a node, and reports whether to borrow its reply.
// The parent is NoParent if that node is too far away to be one.
func (c *Cache) Miss(parent int, args [][]byte, need Need) (borrow bool) {
	q := questionOf(args)
	if q.form == uncached {
		return false
	}
	if c.isFutile(parent) {
		return c.noteMiss(NoParent, len(q.keys), false, need)
	}
	isRepeat := true
	if q.form == ofOneKey {
		var room [128]byte
		isRepeat = c.recent.saw(appendName(room[:0], args), c.salt)
	} else {
		for _, key := range q.keys {
			isRepeat = c.recent.saw(key, c.salt) && isRepeat
		}
	}
	return c.noteMiss(parent, len(q.keys), isRepeat, need) && c.child.Holds(parent, c.memory.now())
}
