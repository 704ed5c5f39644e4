package server

import (
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/access"
)

const (
	// A batch ends at so many requests or keys: enough to overlap their cache
	// misses, and few enough that the first are still cached when they are read.
	batchSize = 32

	// A batch keeps room for so many arguments.
	keptArgs = 1024
)

var (
	errFull   = error(outcome.Refusal("the command had no effect: this node has too many writes waiting"))
	errNoRoom = outcome.Refusal("this node has no memory to spare for a large command")

	errNoRoomToWrite = outcome.Refusal("the command had no effect: this node has no memory for more that wait")
	errNoRoomToRead  = errors.New("NOLEASE the read would have to wait, and this node has no memory for more that do")
)

// A request is a command with its prefixes taken off. It points into the input,
// until it is made pending.
type request struct {
	tagged, once bool

	tag  []byte
	all  [][]byte // with the ONCE prefix
	args [][]byte // without it

	// The first of these that is set says what to do.
	err     error
	status  string // a whole reply, known on arrival
	local   *localCommand
	command *kv.Command

	// watches is what a WATCH adds to, and what its EXEC depends on.
	watches     *watchList
	lastWatch   *redisconn.LastWatch
	mayInherit  bool // it is an EXEC of a connection that may be an heir
	isHeirsRead bool // it goes through the log only for that reason
	unwatched   bool // it is a write or an EXEC, and has none

	user   *access.User // whose rights its scripts have
	writer uint64       // see cutNoLoop
	locals *localSteps  // of an EXEC, if it has any

	tally *diagnosis.Tally
	trail *trail // nil unless it is pending

	borrows bool             // it is a LEND or a SUBLEASE
	account *lending.Account // of its user, if it may borrow

	returns []byte // the list of putback.ReturnWord, if it came with that

	putsBack  bool // it came with putback.Word
	last      bool // the connection ends after it
	heldMulti bool // its status has to wait for a hold

	// For a Read command.
	keys    [][]byte
	hashes  []uint64
	verdict gate.Verdict
	sampled bool // for the planner, already
	cold    bool // a key is only on the disk
	fetches uint8
	isHeld  bool // see holdKeys
	isLarge bool // a guest has found that, so the receiver need not try again
}

func (r *request) is(kind kv.Kind) bool {
	return r.err == nil && r.command != nil && r.command.Kind == kind
}

// appendTag begins the request's reply.
func (r *request) appendTag(out []byte) []byte {
	if r.tagged {
		return resp.AppendBulk(resp.AppendArray(out, 2), r.tag)
	}
	return out
}

func (r *request) resolve() error {
	args, err := kv.CutPrefixes(r.all, r.tagged)
	if err != nil {
		return err
	}
	r.once, r.args = len(args) < len(r.all), args
	if resp.Is(args[0], sublease.LendCommand) {
		return r.resolveLend()
	}
	if r.command = kv.Lookup(args[0]); r.command != nil {
		return r.command.Check(args)
	}
	if r.once && resp.Is(args[0], kv.Forfeit.Name) {
		r.command = &kv.Forfeit
		return r.command.Check(args)
	}
	if resp.Is(args[0], kv.SettlePops.Name) {
		r.command = &kv.SettlePops
		return r.command.Check(args)
	}
	if kv.IsConfigSet(args) {
		return r.resolveConfigSet()
	}
	if r.local = lookup(localCommands, args[0]); r.local != nil {
		r.last = r.local.name == "QUIT"
		r.borrows = r.local.name == sublease.RenewCommand
		return kv.CheckArity(r.local.name, r.local.arity, len(args))
	}
	if r.cutNoLoop() || r.cutPutBack() {
		return r.resolve()
	}
	return kv.UnknownCommand(args)
}

func (r *request) isForScripts() bool {
	return r.err == nil && r.command != nil && (r.command.IsEvalOrScript() || r.command.IsExecFenced())
}

// A batch is the next few requests of the input. They are parsed together so
// that the memory for all their reads can be fetched together.
type batch struct {
	requests []request
	taken    int // how many of them

	isIrregular bool // a series has been cut short, so the rest go one by one
	isHeavy     bool // an EXEC has brought a large transaction into it, which is no longer charged

	// The requests' slices are parts of these.
	args [][]byte
	keyList
}

// A keyList has the keys of some reads.
type keyList struct {
	keys   [][]byte
	hashes []uint64
}

// fill replaces the batch. It reports whether it stopped before a wide command.
func (b *batch) fill(in *input) (wide bool) {
	if max(cap(b.args), cap(b.keys)) > keptArgs {
		*b = batch{}
	}
	b.requests, b.args, b.keys, b.hashes = b.requests[:0], b.args[:0], b.keys[:0], b.hashes[:0]
	b.taken = 0
	b.isIrregular = false
	for len(b.requests) < batchSize && len(b.keys) < batchSize {
		args, err := in.next(b.args)
		if err == resp.ErrIncomplete {
			return false
		}
		if err == resp.ErrWide {
			return true
		}
		own := args[len(b.args):]
		if b.args = args; len(own) > 0 || err != nil {
			b.add(own, err)
		}
	}
	return false
}

// refill replaces a connection's batch. A wide command gets one to itself.
func (c *conn) refill() {
	b := &c.batch
	if c.input.wide > 0 || b.isHeavy {
		c.input.releaseWide()
		c.forgetBatch()
	}
	if !b.fill(&c.input) || len(b.requests) > 0 {
		return
	}
	args, err := c.input.nextWide(nil, !c.isStranger())
	switch {
	case err == resp.ErrIncomplete: // the input could not grow a moment ago, and now it has
		c.input.releaseWide()
	case err == nil && len(args) == 0: // a line of blanks
		c.refill()
	default:
		if c.input.wide > 0 { // growing by appends would leave four times as much garbage
			b.keys = slices.Grow(b.keys, len(args))
			b.hashes = slices.Grow(b.hashes, len(args))
		}
		b.add(args, err)
	}
}

// forgetBatch drops all that points to a batch or its input.
func (c *conn) forgetBatch() {
	c.batch = batch{}
	if c.listening != nil {
		c.listening.tracked = nil
	}
	c.forgetRead()
}

// forgetRead drops what the connection's reader knows of its last request.
func (c *conn) forgetRead() {
	c.nearby.reset()
	c.reader.request = nil
	c.reader.init(&c.server.options, ownRoom)
	c.reader.KeepTo(&c.nearby)
}

func (b *batch) add(args [][]byte, err error) {
	b.requests = append(b.requests, request{})
	r := &b.requests[len(b.requests)-1]
	r.tag, r.all, r.tagged = kv.CutTag(args)
	if err != nil {
		r.err = err
		_, r.last = err.(resp.ProtocolError)
		return
	}
	if r.err = r.resolve(); r.is(kv.Read) {
		b.addKeys(r)
	}
}

func (b *batch) addKeys(r *request) {
	r.keys = r.command.Keys.Of(r.args)
	for _, key := range r.keys {
		b.keys, b.hashes = append(b.keys, key), append(b.hashes, gate.Hash(key))
	}
	r.hashes = b.hashes[len(b.hashes)-len(r.keys):]
}

// first leaves out most keys of a wide command, which would push each other out of the cache.
func (l *keyList) first() keyList {
	n := min(len(l.keys), 2*batchSize)
	return keyList{l.keys[:n], l.hashes[:n]}
}

func (l *keyList) prefetch(o *Options) { l.first().prefetchAll(o) }

func (l keyList) prefetchAll(o *Options) {
	if len(l.keys) > 1 {
		o.Gate.Prefetch(l.keys)
		o.State.Prefetch(l.keys, l.hashes)
	}
}
