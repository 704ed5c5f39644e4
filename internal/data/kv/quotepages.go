package kv

import (
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
)

// This file estimates commands on collections. One that names its members is priced by the heights
// of its trees. One that takes a range, or all members, is rehearsed.

// A reach says how much of its collections a command touches.
type reach struct {
	// argsPerItem is how many arguments there are for each item that it seeks. It is zero if only a rehearsal can tell.
	argsPerItem int

	// counted says that a third argument is a number of items, so that the command is then rehearsed.
	counted bool

	// tariffed says that the command's tariff bounds it for as long as its collections are small.
	tariffed bool

	grows growthRule
}

// items returns how many the command seeks, or zero if only a rehearsal can tell.
func (r reach) items(args [][]byte) int {
	if r.argsPerItem == 0 || r.counted && len(args) > 2 {
		return 0
	}
	return max((len(args)-2)/r.argsPerItem, 1)
}

// mayWalkFar reports whether the op's arguments do not bound the members that it touches.
func (o *op) mayWalkFar() bool {
	if o.command.Name == "SET" { // which saves the search
		return false
	}
	r, hasReach := reaches[o.command.Name]
	return hasReach && r.items(o.args) == 0
}

var reaches = map[string]reach{}

func init() {
	add := func(r reach, names ...string) {
		for _, name := range names {
			reaches[name] = r
		}
	}
	const one = MaxArgs
	add(reach{argsPerItem: one, grows: byNothing},
		"HGET", "HEXISTS", "HLEN", "HSTRLEN", "SISMEMBER", "SCARD", "ZCARD", "ZSCORE", "ZRANK", "ZREVRANK", "ZCOUNT",
		"LLEN", "LINDEX", "BLPOP", "BRPOP", "BZPOPMIN", "BZPOPMAX")
	add(reach{argsPerItem: one, counted: true, grows: byNothing},
		"LPOP", "RPOP", "SPOP", "ZPOPMIN", "ZPOPMAX", "SRANDMEMBER", "HRANDFIELD", "ZRANDMEMBER")
	add(reach{argsPerItem: one, grows: byArguments},
		"HSETNX", "HINCRBY", "HINCRBYFLOAT", "SMOVE", "ZINCRBY", "LSET", "LMOVE", "BLMOVE", "RPOPLPUSH", "BRPOPLPUSH")
	add(reach{argsPerItem: 1, grows: byNothing}, "HMGET", "HDEL", "SMISMEMBER", "SREM", "ZMSCORE", "ZREM")
	add(reach{argsPerItem: 1, grows: byArguments}, "SADD", "LPUSH", "RPUSH", "LPUSHX", "RPUSHX")
	add(reach{argsPerItem: 2, grows: byArguments}, "HSET", "HMSET", "ZADD")
	add(reach{tariffed: true, grows: byNothing}, "HGETALL", "HKEYS", "HVALS", "HSCAN", "SMEMBERS", "SSCAN", "SINTER", "SUNION", "SDIFF", "MEMORY")
	add(reach{grows: byNothing},
		"SINTERCARD", "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE", "ZRANGEBYLEX", "ZREVRANGEBYLEX", "ZLEXCOUNT", "ZSCAN",
		"ZREMRANGEBYRANK", "ZREMRANGEBYSCORE", "ZREMRANGEBYLEX", "ZMPOP", "BZMPOP", "ZUNION", "ZINTER", "ZDIFF", "ZINTERCARD",
		"LRANGE", "LPOS", "LTRIM", "LREM", "LMPOP", "BLMPOP")
	add(reach{grows: byArguments}, "LINSERT")
	add(reach{grows: byOtherKey}, "SINTERSTORE", "SUNIONSTORE", "SDIFFSTORE", "ZRANGESTORE", "ZUNIONSTORE", "ZINTERSTORE", "ZDIFFSTORE", "COPY")
}

const (
	// Rehearsals stop at this much work. A command that needs more is taken to need the most.
	glanceRehearsal   = 128 << 10
	thoroughRehearsal = 2 << 20

	// By the time that a rehearsed command runs, it may find more to do: about twice as much, and some for each byte in flight.
	rehearsalMargin      = 64 << 10
	workPerByteInFlight  = 128
	workPerTrimmableByte = 4

	// A collection that becomes large may have an item for each two bytes.
	workPerConvertedByte = workPerSpread/2 + 32

	// workPerSmallSeek bounds finding, removing and adding one item, for each byte of a small list or sorted set.
	workPerSmallSeek = 3

	workPerPageRead    = workPerLookup + tree.PageSize
	workPerPageWritten = workPerPageRead + workPerStore + workPerPageByte*tree.PageSize
)

// justLarge stands for a collection that may become large while the command is on its way.
var justLarge = summary{headSize: tree.PageSize, namesHeight: 1, orderHeight: 1}

// addCollections is the rest of addStep, for a command that has a reach.
func (e *estimator) addCollections(command *Command, r reach, t tariff, args, keys [][]byte, hashes []uint64) {
	e.quote.variable = true
	argBytes := sizeOfArguments(args)
	items := r.items(args)
	stored := 0
	if r.grows == byArguments {
		e.Work += hugeItemWork(args, max(items, 1))
	}
	for i, hash := range hashes {
		if r.grows == byOtherKey && i == command.targetIndex() {
			continue // It is overwritten, so its size costs nothing.
		}
		size := e.read(keys, hashes, i)
		growth := e.growthOf(hash)
		var large summary
		if size <= maxRecordHeader+summarySize {
			large = parseRecord(e.quote.machine.peeked).summary()
		}
		isLarge := large.generation != 0
		grown := sizeMargin + size + growth + t.reach
		if r.grows == byArguments {
			grown += argBytes
		}
		small := min(grown, sizeMargin+max(size, tree.SmallSize)) // It grows no further as one record.
		if stored += grown; isLarge {
			stored = maxRecordSize
		}
		switch {
		case items == 0 && (isLarge || grown > small || !r.tariffed):
			e.needRehearsal(command, growth)
			if r.counted && large.widest > tree.PageSize { // It may take huge items where its rehearsal took short ones.
				count, _ := resp.ParseInt(args[2])
				e.Work += large.seekWork(command, int(min(max(count, -count, 0), maxItemsAtOnce)))
			}
		case isLarge:
			e.Work += large.seekWork(command, items)
		default:
			work := smallWork(command, t.perByte, small, items)
			if grown > tree.SmallSize/2 { // A sorted set's items are larger than their arguments.
				work += justLarge.seekWork(command, items)
			}
			e.Work += work
			if items > 0 { // The tariff is for the shortest items that there can be.
				e.Unlikely += max(work-smallWork(command, workPerStringByte, small, items), 0)
			}
			if command.Kind == Write && command.collectionType() != typeList && small > tree.SmallSize {
				e.addConversion(workPerConvertedByte*small, tree.SmallSize-sizeMargin-size, growth, argBytes+t.reach)
			}
		}
	}
	for _, hash := range hashes {
		if r.grows == byArguments {
			e.grow(hash, argBytes+t.reach)
		}
	}
	if r.grows == byOtherKey {
		e.grow(hashes[command.targetIndex()], stored)
	}
}

// hugeItemWork allows for a command's own huge items to be moved and copied as each of the others is added.
func hugeItemWork(args [][]byte, items int) int {
	widest := 0
	for _, arg := range args[2:] {
		widest = max(widest, len(arg))
	}
	if widest <= tree.PageSize {
		return 0
	}
	return (items - 1) * 2 * workPerStringByte * widest
}

// Target returns which key a command changes, if it only reads the others.
func (c *Command) Target() (index int, ok bool) {
	r, hasReach := reaches[c.Name]
	return c.targetIndex(), hasReach && r.grows == byOtherKey
}

// targetIndex returns which key a command that copies others gives its result to.
func (c *Command) targetIndex() int {
	if c.Name == "COPY" {
		return 1
	}
	return 0
}

// collectionType returns the type that a command with a reach works on.
func (c *Command) collectionType() byte {
	switch {
	case c.Name[0] == 'H':
		return typeHash
	case c.Name[0] == 'S':
		return typeSet
	case c.Name[0] == 'Z', c.Name[1] == 'Z':
		return typeSortedSet
	}
	return typeList
}

// smallWork is what a command does with a collection of one record, short of making it large.
func smallWork(command *Command, perByte, size, items int) int {
	work := perByte * size
	if isOrdered(command.collectionType()) {
		work += items * (tree.WorkPerSearch + workPerSmallSeek*size)
	}
	return work
}

// addConversion is for a write that may make a collection large. That has room for so many more bytes, the
// writes before it may add some, and it may add its own.
//
// Each such write is allowed the whole work, but only one of them can do it. So if those before it may already have
// filled the room, it reserves a part, in proportion to its own bytes. Writes that fill the room reserve the whole
// together. Otherwise a user could have only 500 writes in flight to a busy hash of counters.
func (e *estimator) addConversion(work, room, before, own int) {
	reserved := work
	if before > room && own < room {
		reserved = work * own / room
		e.Unlikely += reserved
	}
	e.Work += reserved
	e.unreserved += work - reserved
}

// seekWork bounds the work on pages, for a command that seeks so many items.
func (s summary) seekWork(command *Command, items int) int {
	const splitOrJoined = 2
	searches, pages := 2, items*s.namesHeight
	switch command.collectionType() {
	case typeList: // The items are side by side, and their arguments pay for the leaves.
		pages = s.orderHeight
	case typeSortedSet: // A member may leave one place for another.
		searches, pages = 4, items*(s.namesHeight+2*s.orderHeight)
	}
	work := items*searches*tree.WorkPerSearch + 2*workPerLookup
	if command.Kind != Write {
		return work + pages*workPerPageRead + s.headSize + items*workPerStringByte*s.widest
	}
	return work + (pages+splitOrJoined)*workPerPageWritten + (1+workPerPageByte)*s.headSize + items*2*workPerStringByte*s.widest
}

// needRehearsal allows for what the writes in flight may add to a key. Of several commands that remove members, only one
// can remove each. So those reserve a part of that, as scripts do, and the log's account covers the rest: see scriptBudgets.
// But one that may be too much work reserves it all. It would remove nothing, and so the next would cost as much.
func (e *estimator) needRehearsal(command *Command, growth int) {
	e.needsRehearsal = true
	work := workPerByteInFlight * growth
	if command.Name == "LTRIM" {
		work = workPerTrimmableByte * growth
	}
	r, hasReach := reaches[command.Name]
	if removes := hasReach && command.Kind == Write && r.grows == byNothing; removes && work < maxWork && e.quote.machine.isRevised() {
		work /= scriptLeeway
	}
	e.Work += rehearsalMargin + work
	e.Unlikely += rehearsalMargin + min(work, thoroughRehearsal)
}

// addRehearsal comes after all steps.
func (e *estimator) addRehearsal() {
	o := e.quote.op
	if o.opScripts != nil || !e.Known || e.Work >= maxWork {
		e.Work = maxWork
		return
	}
	allowance, reads := thoroughRehearsal, maxDiskReads
	if e.depth == machine.Glance {
		allowance, reads = glanceRehearsal, 0
	}
	disk := &rationedDisk{machine: e.quote.machine, reads: reads}
	work, finished := o.rehearse(disk, allowance)
	e.Effort += work + workPerDiskRead*(reads-disk.reads)
	e.Work += 2 * work
	e.Unlikely += work
	if !finished {
		e.Work = maxWork
		e.Known = e.depth == machine.Thorough
	}
}
