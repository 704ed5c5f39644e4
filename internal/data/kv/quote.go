package kv

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/contention"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/sys/cpucache"
	"github.com/perchdb/perch/internal/sys/flat"
	"github.com/perchdb/perch/internal/sys/stock"
)

// A client's command in the log begins with
//
//	+-------------+---------+--------------+-----------------------------+
//	| formMetered | user:32 | allowance:16 | a command of any other form |
//	+-------------+---------+--------------+-----------------------------+
//
// Its allowance is one more than that number, in units of allowanceUnit.
//
// The first byte also says by which rules the command runs, since an entry must replay as it first
// ran. Later changes go by the feature level. For the other forms, see formEndingRead and formResent.
const (
	formMetered byte = 0x22

	// formMeteredMute is what 0.3 to 0.5 wrote: see op.keepsResult.
	formMeteredMute byte = 0x21

	// formMeteredLax is what 0.2 wrote: see op.lax.
	formMeteredLax byte = 0x20

	meterSize     = 1 + 4 + 2
	allowanceUnit = maxWork >> 16
)

// User returns the name by which admission knows the owner. If two owners share one, they
// only share their account.
func (o Owner) User() admission.User { return admission.User(o) }

// Meter returns an encoded command as the owner's, with room for its allowance. It must be
// the last thing done to a command before it goes to the replica.
func (o Owner) Meter(command []byte) []byte { return meterFor(o.User(), command) }

func meterFor(user admission.User, command []byte) []byte {
	return append(appendMeter(make([]byte, 0, meterSize+len(command)), user), command...)
}

func appendMeter(dst []byte, user admission.User) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, formMetered), uint32(user))
	return binary.BigEndian.AppendUint16(dst, math.MaxUint16)
}

func isMetered(command []byte) bool { return len(command) > meterSize && isMeter(command[0]) }

func isMeter(form byte) bool { return form >= formMeteredLax && form <= formHidingRead }

// UserOf returns the user of a command, which is zero unless it comes from Meter.
func UserOf(command []byte) admission.User {
	if !isMetered(command) {
		return 0
	}
	return meteredUser(command)
}

func meteredUser(command []byte) admission.User {
	return admission.User(binary.BigEndian.Uint32(command[1:]))
}

func meteredAllowance(command []byte) int {
	return (int(binary.BigEndian.Uint16(command[5:])) + 1) * allowanceUnit
}

func (p *parser) parseMetered(command []byte) staged {
	if isMeter(command[meterSize]) || isReap(command[meterSize]) {
		return unreadable{err: errUnreadable}
	}
	parsed := p.parse(command[meterSize:])
	if o := opOf(parsed); o != nil && !o.isReap {
		o.user = meteredUser(command)
		o.lax = command[0] == formMeteredLax
		o.keepsResult = command[0] >= formMetered
		o.meter = command[0]
		o.allowance = meteredAllowance(command)
	}
	return parsed
}

// opOf returns the op that a command is or wraps, or nil.
func opOf(parsed staged) *op {
	if o, ok := parsed.(*op); ok {
		return o
	}
	return wrappedOp(parsed)
}

// wrappedOp stands apart so that opOf is inlined.
//
//go:noinline
func wrappedOp(parsed staged) *op {
	if o, ok := parsed.(interface{ self() *op }); ok {
		return o.self()
	}
	return nil
}

func (o *op) self() *op { return o }

const (
	// sizeMargin is added to the size of every value that an estimate looks at. So a write that
	// adds no more than this to a key need not be counted as growth.
	sizeMargin = 128

	// A glance reads at most so many keys and bytes.
	glanceKeys  = 16
	glanceBytes = 4 << 10

	// A thorough estimate reads at most so many keys from the disk, and takes any others to be
	// of the largest size. Each read counts as workPerDiskRead of effort.
	maxDiskReads    = 4
	workPerDiskRead = 256 << 10

	// A command of more keys than this has a slot to itself, which bounds the marks of a batch.
	maxSharingKeys = 64

	maxRecordSize = maxRecordHeader + MaxValueSize
)

// A quote estimates what a command will cost, before it is in the log. It implements machine.Quote.
//
// The estimate is an upper bound, provided that the command's keys grow only by the writes that
// this node has in flight. It needs no knowledge of what a command does but its tariff.
type quote struct {
	staged
	machine *Machine
	command []byte
	op      *op // nil if the command costs nothing

	wantsAll bool             // see MeterInFull
	early    machine.Estimate // see estimateEarly

	// From the last estimate.
	work     int
	variable bool // it depends on the state
	scripted bool // it is only a forecast
	growth   []growth

	lifetimes lifetimes

	turn *contention.Turn // see findTurn
	date time.Duration

	supply supply
}

// A growth is how many bytes a write in flight may add to a key.
type growth struct {
	hash  uint64
	bytes int
}

var spareQuotes stock.Depot[quote]

// Quote implements machine.Machine. A command that has not been through Meter is user zero's.
func (m *Machine) Quote(command []byte) machine.Quote {
	if !isMetered(command) {
		command = Owner(0).Meter(command)
	}
	blank := blanks.Get().(*Machine)
	q := blank.quotes.Take(&spareQuotes)
	q.machine, q.command, q.wantsAll = m, command, binary.BigEndian.Uint16(command[5:]) == 0
	q.estimateEarly(blank)
	blanks.Put(blank)
	return q
}

// Warm implements machine.Warmer.
func (q *quote) Warm() { cpucache.FetchValueToWrite(q) }

func (q *quote) User() admission.User { return meteredUser(q.command) }

func (q *quote) Size() int { return len(q.command) }

func (q *quote) Bytes() []byte { return q.command }

// parse is put off, since a command may be refused for its user alone.
func (q *quote) parse() {
	if q.staged == nil {
		q.staged = q.machine.parse(q.command)
		q.op = opOf(q.staged)
	}
}

func (q *quote) AppendLoads(loads []machine.Load) []machine.Load {
	q.parse()
	return q.staged.AppendLoads(loads)
}

func (q *quote) Footprint() machine.Footprint {
	q.parse()
	return q.staged.Footprint()
}

func (q *quote) Estimate(depth machine.Depth) machine.Estimate {
	if q.hasEarlyEstimate() {
		return q.early
	}
	if q.parse(); q.op == nil {
		return machine.Estimate{Known: true}
	}
	o := q.op
	e := estimator{quote: q, depth: depth, Estimate: machine.Estimate{Known: true, Connection: o.connection}}
	e.Work = o.entryWork()
	e.Work += o.escrowEstimate()
	e.Keys = len(o.keys)
	e.IsUndated = o.earlyDate() == 0 && !o.blind()
	e.Refusal = o.originRefusal()
	e.Effort = workPerArgument*len(o.args) + workPerLookup*len(o.keys) // to parse it
	q.early = machine.Estimate{}
	q.variable = false
	q.growth = q.growth[:0]
	q.lifetimes = lifetimes{}
	if o.command.IsTransaction() {
		e.addTransaction()
	} else {
		e.addStep(o.command, o.args, o.keys, o.hashes)
	}
	if e.needsRehearsal {
		e.addRehearsal()
	}
	if o.heir != nil {
		e.Work += q.machine.families.searchWork(o.heir)
	}
	e.foreseeOverdueKeys()
	q.findTurn()
	if q.wantsAll || e.Work >= maxWork {
		e.Work, e.Unlikely = maxWork, 0
	}
	e.MayShareSlot = e.Keys <= maxSharingKeys && !o.Footprint().Total
	e.NeedsClose = len(q.growth) > 0 || q.lifetimes.weight > 0
	q.work = min(e.Work+e.unreserved, maxWork)
	return e.Estimate
}

// Commit gives the k-th command that a user has in flight a k-th of maxWork to spare. So a
// user with little in flight never meets its allowance, while all that is given to spare
// adds up to about ten times maxWork at most.
func (q *quote) Commit(inFlight int) []byte {
	allowance := maxWork
	switch {
	case q.scripted && q.command[0] == formResent:
		allowance = q.work
	case q.scripted:
		allowance = min(scriptLeeway*q.work+scriptSpare*maxWork/inFlight, maxWork)
	case q.variable:
		allowance = min(q.work+maxWork/inFlight, maxWork)
	}
	binary.BigEndian.PutUint16(q.command[5:], uint16((allowance-1)/allowanceUnit))
	for _, g := range q.growth {
		addGrowth(&q.machine.growth, g.hash, g.bytes)
	}
	if q.lifetimes.weight > 0 {
		q.machine.brake.Start(q.lifetimes.weight)
	}
	q.Shelve() // the command is parsed again when it comes back in the log
	return q.commitInputs()
}

func (q *quote) Shelve() {
	if q.op != nil {
		q.machine.loopParser.recycle(q.op)
	}
	q.staged = nil
	q.op = nil
}

func (q *quote) Close() {
	q.closeInputs()
	if q.lifetimes.weight > 0 {
		q.machine.brake.Finish(q.lifetimes.weight)
	}
	for _, g := range q.growth {
		addGrowth(&q.machine.growth, g.hash, -g.bytes)
	}
	m, growth := q.machine, q.growth
	*q = quote{}
	if cap(growth) <= maxSharingKeys {
		q.growth = growth[:0]
	}
	m.quotes.Give(&spareQuotes, q)
}

func addGrowth(byHash *flat.Map[int], hash uint64, bytes int) {
	old := byHash.Get(hash)
	if old+bytes == 0 {
		byHash.Remove(hash, old)
	} else {
		byHash.Put(hash, old+bytes)
	}
}

// An estimator is one attempt at an estimate.
type estimator struct {
	machine.Estimate
	quote *quote
	depth machine.Depth

	keysRead, bytesRead, diskReads int
	needsRehearsal                 bool

	unreserved int // is part of the allowance, but not of Work: see addConversion

	// earlier is what the transaction's steps so far may have added to each key.
	earlier *flat.Map[int]
}

func (e *estimator) addTransaction() {
	e.earlier = new(flat.Map[int])
	hashes := e.quote.op.hashes
	for command, step := range steps(e.quote.op.args) {
		keys := command.Keys.Of(step)
		e.Work += workPerStep
		e.Effort += workPerStep
		e.addStep(command, step, keys, hashes[:len(keys)])
		hashes = hashes[len(keys):]
	}
}

func (e *estimator) addStep(command *Command, args, keys [][]byte, hashes []uint64) {
	if e.quote.machine.brake.IsOn() {
		e.quote.lifetimes.add(command, args, keys)
	}
	t := tariffOf(command, args)
	argBytes := sizeOfArguments(args)
	e.Work += t.fixed + workPerReplyByte*errorSize + (workPerLookup+maxRecordHeader)*len(keys)
	if command.Kind == Write {
		for _, key := range keys {
			e.Work += storeWork(key, maxRecordHeader, 0, 1)
		}
	}
	e.Work += t.perArgByte * argBytes
	e.Unlikely += t.unlikely
	if command.IsEval() {
		e.addScript(args)
	}
	if t.onCollections {
		e.Work += sortWork(len(args), argBytes)
		e.addCollections(command, reaches[command.Name], t, args, keys, hashes)
		return
	}

	stored := 0 // in all its keys
	if t.perByte > 0 {
		e.quote.variable = true
		for i := range keys {
			stored += e.size(keys, hashes, i)
			if i == 0 && command.isRename() {
				e.addRename(command, hashes)
			}
		}
		e.Work += t.perByte * (stored + t.reach)
		if command.IsEval() { // Its forecast has what it usually does with a small collection.
			e.Unlikely += t.perByte * min(stored, tree.SmallSize)
		}
	}
	for i, hash := range hashes {
		switch t.grows {
		case byValue:
			if size := len(args[t.value+2*i]); size > sizeMargin-maxRecordHeader {
				e.grow(hash, size)
			}
		case byArguments:
			e.grow(hash, argBytes+t.reach)
		case byOtherKey:
			e.grow(hash, argBytes+stored)
		}
	}
}

func sizeOfArguments(args [][]byte) (size int) {
	for _, arg := range args[1:] {
		size += 3 + len(arg)
	}
	return size
}

// errorSize is room for a short reply, such as a number or an error.
const errorSize = 160

// size bounds the size that the i-th key's record will have.
func (e *estimator) size(keys [][]byte, hashes []uint64, i int) int {
	return min(sizeMargin+e.read(keys, hashes, i)+e.growthOf(hashes[i]), maxRecordSize)
}

// addRename comes just after the source has been read. A large collection brings far more to its new key than its
// record, and the RENAME may list its items: see noteMoved.
func (e *estimator) addRename(command *Command, hashes []uint64) {
	m := e.quote.machine
	v, growth := parseRecord(m.peeked), e.growthOf(hashes[0])
	if v.isLarge() {
		e.grow(hashes[1], maxRecordSize)
	}
	if m.scripts.keepsEffects() && v.kind != typeString && (v.isLarge() || len(v.payload)+growth > tree.SmallSize) {
		e.needRehearsal(command, growth)
	} else if m.Level() >= version.BoundedListings && v.kind != typeString { // An item takes a byte at least.
		e.Work += workPerNotedItem*(countFields(v.payload)+growth) + workPerPageByte*(len(v.payload)+growth)
	}
}

// growthOf returns what writes in flight and earlier steps may add to a key.
func (e *estimator) growthOf(hash uint64) int {
	growth := e.quote.machine.growth.Get(hash)
	if e.earlier != nil {
		growth += e.earlier.Get(hash)
	}
	return growth
}

// read returns the size of a key's record, or the largest if it would take too long to learn.
func (e *estimator) read(keys [][]byte, hashes []uint64, i int) int {
	m, limit := e.quote.machine, math.MaxInt
	if e.Work+e.bytesRead > maxWork || !e.Known {
		return maxRecordSize
	}
	onDisk := !m.inMemory(keys[i:i+1], hashes[i:i+1])
	if e.depth == machine.Glance {
		limit = glanceBytes - e.bytesRead
		if e.keysRead++; onDisk || e.keysRead > glanceKeys {
			e.Known = false
			return maxRecordSize
		}
	}
	if onDisk {
		if e.diskReads++; e.diskReads > maxDiskReads {
			return maxRecordSize
		}
		e.Effort += workPerDiskRead
	}
	record, _, isKnown := m.getOwn(m.peeked[:0], keys[i], hashes[i], limit)
	if m.peeked = record; !isKnown {
		return maxRecordSize
	}
	e.bytesRead += len(record)
	e.Effort += workPerLookup + len(record)
	if len(record) == limit {
		e.Known = false
	}
	return len(record)
}

func (e *estimator) grow(hash uint64, bytes int) {
	bytes = min(bytes, maxRecordSize)
	e.quote.growth = append(e.quote.growth, growth{hash, bytes})
	if e.earlier != nil {
		addGrowth(e.earlier, hash, bytes)
	}
}

// A tariff bounds what a command can cost, given the sizes of its arguments and values.
type tariff struct {
	fixed         int
	unlikely      int // of fixed
	perArgByte    int
	perByte       int // of the values that its keys hold; zero if it never reads a payload
	onCollections bool
	reach         int // how long a value it can make out of nothing
	grows         growthRule
	value         int // for byValue: the argument that is the first key's value
}

// A growthRule says by how much a command can enlarge each of its keys.
type growthRule uint8

const (
	byOtherKey  growthRule = iota // its arguments, and the values of all its keys
	byArguments                   // its arguments
	byValue                       // it replaces the value with one of its arguments
	byNothing                     // no more than sizeMargin, however often it is repeated
)

const (
	// A string is read, copied, stored and replied, at worst.
	workPerStringByte = 2 + workPerStoredByte + workPerReplyByte

	// A collection is walked twice besides, and may have an item for each three bytes.
	workPerCollectionByte = workPerStringByte + 2*workPerComparison/3

	// A search among the most items that a value can hold takes 19 comparisons.
	searchWork = 19*workPerComparison + workPerElement

	maxPrintedFloat = 330

	floatWork = 2 * (workPerFloat + workPerFloatDigit*(maxExponent+sizeMargin))
)

// tariffOf gives a command that it does not know the tariff of a write to a collection.
// TestNoCommandEscapesTheAccount fails for a command that needs a higher one.
func tariffOf(command *Command, args [][]byte) tariff {
	t := tariff{perArgByte: workPerStringByte, perByte: workPerStringByte, grows: byNothing, value: 2}
	switch command.Name {
	case "SET":
		if !setNeedsPayload(args[3:]) {
			return tariff{perArgByte: workPerStoredByte, grows: byValue, value: 2}
		}
		t.grows = byValue
	case "MSET", "MSETNX", "SETNX":
		t = tariff{perArgByte: workPerStoredByte, grows: byValue, value: 2}
	case "MSETFENCED":
		t = tariff{perArgByte: workPerStoredByte, grows: byValue, value: 4}
	case "SETEX", "PSETEX":
		t = tariff{perArgByte: workPerStoredByte, grows: byValue, value: 3}
	case "DEL", "UNLINK", "EXISTS", "TYPE", "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "WATCH", "XADD", "FENCE", "FENCEBY", forfeitName, "EXPIRED", timeStep.Name:
		t = tariff{grows: byNothing}
	case "PUBLISH", "SPUBLISH", "CONFIG", xgroupName:
		t = tariff{fixed: workPerStore, perArgByte: workPerStoredByte, grows: byNothing}
	case fenceWatchName:
		t = tariff{perArgByte: workPerNameByte, grows: byNothing}
	case SettlePops.Name:
		t = tariff{perArgByte: workPerHeldPop, grows: byNothing}
	case "FLUSHALL", "FLUSHDB":
		t = tariff{fixed: workPerFlush, grows: byNothing}
	case "GET", "MGET", "STRLEN", "GETRANGE":
		t.perByte = 1 + workPerReplyByte
	case "INCR", "INCRBY", "DECR", "DECRBY", "GETDEL", "GETEX", "DELIFEQ", "DELEX", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST":
	case "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO": // see addScript for the rest
		t.perByte = 2 * workPerCollectionByte
	case "SCRIPT":
		t = tariff{perArgByte: workPerStringByte + workPerElement, grows: byNothing}
		if resp.Is(args[1], "SHOW") {
			t.fixed = workPerReplyByte * MaxValueSize
		}
	case "GETSET":
		t.grows = byValue
	case "APPEND":
		t.grows = byArguments
	case "RENAME", "RENAMENX":
		t.fixed = workPerStore + workPerPageByte // for the owner of a large collection's pages
		t.grows = byOtherKey
	case "SETRANGE":
		offset, _ := resp.ParseInt(args[2])
		t.reach = int(min(max(offset, 0), MaxValueSize))
		t.grows = byArguments
	case "INCRBYFLOAT":
		t.fixed = floatWork
		t.perArgByte += workPerFloatDigit
		t.perByte += workPerFloatDigit
		t.reach = maxPrintedFloat
	default:
		return collectionTariff(command, args)
	}
	return t
}

func collectionTariff(command *Command, args [][]byte) tariff {
	t := tariff{perArgByte: workPerCollectionByte, perByte: workPerCollectionByte, onCollections: true}
	switch command.Name {
	case "ZADD", "ZINCRBY":
		for i := len(args) - 2; i >= 2; i -= 2 {
			t.fixed += scoreWork(args[i])
		}
	case "ZCOUNT":
		t.fixed = scoreWork(args[2]) + scoreWork(args[3])
	case "BLPOP", "BRPOP", "BZPOPMIN", "BZPOPMAX", "BLMOVE", "BRPOPLPUSH":
		t.fixed = scoreWork(args[len(args)-1])
	case "HINCRBYFLOAT":
		t.fixed = floatWork + workPerFloatDigit*2*maxFloatSize
		t.unlikely = t.fixed - 2*workPerFloat // for numbers of thousands of digits
		t.reach = maxPrintedFloat
	case "HMGET": // it may ask for one large field many times
		t.perByte += workPerReplyByte * len(args)
		t.fixed = searchWork * len(args)
	case "SMISMEMBER":
		t.fixed = searchWork * len(args)
	case "SINTER", "SUNION", "SDIFF": // each merge walks the result so far
		t.perByte *= len(args)
	case "HSCAN", "SSCAN":
		options, _ := parseScanOptions(args[3:], command.collectionType())
		t.perByte += 2 * workPerPatternByte * (1 + len(options.pattern))
	}
	return t
}
