package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
)

const (
	// Nothing loads an undeclared key ahead of its script, so the loop may have to wait for the disk.
	// This lets a script touch about 1,300.
	workPerUndeclaredKey = 48 << 10
	maxUndeclaredKeys    = maxWork / workPerUndeclaredKey

	// Job queues move up to 1,000 jobs in one script, and their users cannot split that. So from version.Revised
	// on, each undeclared key raises a write's limit on work. A large field has a page to itself, and adds nothing.
	workPerJob = 192 << 10
	maxJobWork = 4 * maxWork

	// A script with more than fewKeys gets an index of them.
	fewKeys = 8
)

// Valkey's own texts, but for its name.
var (
	errCalledUnknown   = errors.New("ERR Unknown command called from script")
	errCalledArity     = errors.New("ERR Wrong number of args calling command from script")
	errCalledForbidden = errors.New("ERR This Redis command is not allowed from script")
	errCalledWrite     = errors.New("ERR Write commands are not allowed from read-only scripts.") //nolint:staticcheck
)

// ErrNoSuchDB is the reply to a SELECT of any database but 0.
var ErrNoSuchDB = fmt.Errorf("%w: numbered databases are left out of Perch, so use database 0, and a prefix for your keys", errDBIndex)

// errDBIndex is Redis's own text, which a script may compare or store.
var errDBIndex = errors.New("ERR DB index is out of range")

var errScriptUndated = errors.New("ERR the script had no effect: it needs the time, and too few of the voters' clocks are seen to agree: send it again")

// lookupCalled is Lookup. The table cannot name a function that names the table.
var lookupCalled func(name []byte) *Command

func init() { lookupCalled = Lookup }

// calledOnly has the commands that a connection answers itself, but a script may call too. Those without a function it may not.
var calledOnly = []Command{
	{"TIME", Read, 1, noKeys, calledTime},
	{"PING", Read, -1, noKeys, calledPing},
	{"ECHO", Read, 2, noKeys, calledPing},
	{"SELECT", Read, 2, noKeys, calledSelect},

	{Name: "MULTI"}, {Name: "EXEC"}, {Name: "DISCARD"}, {Name: "UNWATCH"}, {Name: "AUTH"}, {Name: "HELLO"}, {Name: "QUIT"},
	{Name: "RESET"}, {Name: "CLIENT"}, {Name: "CONFIG"}, {Name: "COMMAND"}, {Name: "INFO"}, {Name: "ROLE"},
}

// A scriptHost runs the commands of one script, as steps of the call that runs the script. It implements script.Host.
//
// Other commands reach their keys by an index into the footprint, and so can touch no other. A script's commands
// name theirs, so admit is the one guard between a script and a key that is neither marked nor ordered.
type scriptHost struct {
	*call
	readOnly bool

	declared [][]byte          // with the keys of their groups
	groups   [][]byte          // those keys
	admitted map[string][]byte // nil while a search of declared will do

	replyStart int // in out
	steps      int // that the script had left when it was last charged

	// Room for the keys of the usual command.
	calledKeys   [fewKeys][]byte
	calledHashes [fewKeys]uint64
}

func (h *scriptHost) run(compiled *script.Script, request script.Request) error {
	c := h.call
	version := c.version
	h.replyStart = len(c.out)
	if c.op == nil && len(h.declared) == 1 && c.staged == nil {
		defer h.pinOnlyKey()()
	}
	request.Steps = h.grantSteps()
	reply, left, err := compiled.Run(c.scriptReply[:0], request)
	h.chargeSteps(left)
	c.version = version
	c.scriptTime = 0
	if cap(reply) <= keptScratch {
		c.scriptReply = reply
	}
	switch {
	case errors.Is(err, script.ErrSteps):
		return undone{errScriptTooLong}
	case err != nil:
		return undone{err}
	}
	c.out = version.AppendReply(c.out, c.withoutReservedError(reply))
	if err := c.withinLimits(); err != nil {
		return undone{err}
	}
	return nil
}

// pinOnlyKey makes a local read see one value of its key, however often it looks. The gate checks that
// the keys of a read stood still only if it has several.
func (h *scriptHost) pinOnlyKey() (unpin func()) {
	c := h.call
	if c.pinned == nil {
		c.pinned = map[string]change{}
	}
	handled := c.handled
	c.pinned[string(c.keys[0])] = change{record: c.fetch(0)}
	c.handled = handled // each look will count it
	c.scratch, c.pinnedRoom = c.pinnedRoom, c.scratch
	c.staged = c.pinned
	return func() {
		clear(c.pinned)
		c.staged = nil
	}
}

// grantSteps turns what is left of the allowance into steps.
func (h *scriptHost) grantSteps() int {
	h.steps = max(min(h.allowance, maxWork+h.jobWork)-h.spent(), 0) / workPerScriptStep
	return h.steps
}

// chargeSteps pays for the steps since grantSteps, and for the reply of the last command, which it drops.
func (h *scriptHost) chargeSteps(left int) {
	h.work += workPerScriptStep * (h.steps - max(left, -1))
	h.work += workPerReplyByte * (len(h.out) - h.replyStart)
	h.steps = left
	h.out = h.out[:h.replyStart]
}

// Call implements script.Host.
func (h *scriptHost) Call(words [][]byte, version resp.Version, steps int) (reply []byte, left int, err error) {
	h.chargeSteps(steps)
	h.version = version
	err = h.runCalled(words)
	switch {
	case h.isUndoneBy(err):
		return nil, h.grantSteps(), err
	case h.cramped, h.overdrawn():
		return nil, h.grantSteps(), script.ErrSteps
	case err != nil:
		h.fail(h.replyStart, err)
	}
	return h.out[h.replyStart:], h.grantSteps(), nil
}

func (h *scriptHost) runCalled(words [][]byte) error {
	c := h.call
	c.work += workPerStep + workPerArgument*len(words)
	command, err := h.resolve(words)
	if err != nil {
		return err
	}
	c.args = words
	c.keys = h.calledKeys[:0]
	c.hashes = h.calledHashes[:0]
	for _, key := range command.Keys.Of(words) {
		if err := h.admit(key, command.Kind); err != nil {
			return undone{err}
		}
	}
	if err := h.setTime(command, words); err != nil {
		return undone{err}
	}
	return c.runNoting(command)
}

func (h *scriptHost) resolve(words [][]byte) (*Command, error) {
	command := lookupCalled(words[0])
	if command != nil && !command.existsAt(wire.Level(h.scripts.level.Load())) {
		command = nil // as in an older build (R29)
	}
	if command != nil && !command.isCallable() {
		return nil, errCalledForbidden
	}
	if command == nil {
		i := slices.IndexFunc(calledOnly, func(c Command) bool { return resp.Is(words[0], c.Name) })
		if i < 0 {
			return nil, errCalledUnknown
		}
		command = &calledOnly[i]
	}
	switch {
	case command.run == nil:
		return nil, errCalledForbidden
	case CheckArity(command.Name, command.Arity, len(words)) != nil:
		return nil, errCalledArity
	case command.Kind == Write && h.readOnly:
		return nil, errCalledWrite
	}
	return command, command.Check(words)
}

// isCallable reports whether a command's result depends only on its keys. Those of SCAN and XADD
// depend on how far a node has got with other keys, and a script could store them.
func (c *Command) isCallable() bool { return c.Queueable() && !c.IsEvalOrScript() && c.Name != "XADD" }

// admit adds a key to the call, if the script may touch it. The call gets a copy that outlasts the command's words.
func (h *scriptHost) admit(key []byte, kind Kind) error {
	c := h.call
	c.work += len(key) / 8
	lasting, known := h.findKey(key)
	if !known && !hasKey(h.groups, roster.GroupOf(key)) {
		return fmt.Errorf("ERR the script had no effect: it touched the key '%.128s', which is not in KEYS. "+
			"Pass every key in KEYS. Only keys that begin with %s may be left out, if one in KEYS begins likewise",
			key, strings.Join(roster.Groups, " or "))
	}
	if err := h.checkRight(key, kind); err != nil {
		return err
	}
	if !known {
		lasting = bytes.Clone(key)
	}
	c.keys = append(c.keys, lasting)
	c.hashes = append(c.hashes, gate.Hash(key))
	if !known {
		h.addUndeclared(lasting)
	}
	return nil
}

func (h *scriptHost) findKey(key []byte) (lasting []byte, known bool) {
	if h.admitted == nil && len(h.declared) > fewKeys {
		h.indexKeys()
	}
	if h.admitted != nil {
		lasting, known = h.admitted[string(key)]
		return lasting, known
	}
	if i := indexOfKey(h.declared, key); i >= 0 {
		return h.declared[i], true
	}
	return nil, false
}

func (h *scriptHost) indexKeys() {
	h.work += workPerLookup * len(h.declared)
	h.admitted = make(map[string][]byte, len(h.declared))
	for _, key := range h.declared {
		h.admitted[string(key)] = key
	}
}

// addUndeclared takes the call's last key. It pays for the whole value, since the disk cannot give less.
func (h *scriptHost) addUndeclared(key []byte) {
	if h.admitted == nil {
		h.indexKeys()
	}
	h.admitted[string(key)] = key
	if h.op != nil {
		h.op.undeclared = append(h.op.undeclared, key)
		h.allowForJob()
	}
	if h.afford(workPerUndeclaredKey) {
		h.fetch(len(h.keys) - 1)
	}
}

// allowForJob adds to an allowance that is the largest already. The number of undeclared keys stays as bounded as it was.
func (h *scriptHost) allowForJob() {
	o := h.op
	hasLargest := o.allowance == maxWork+h.jobWork
	if !hasLargest || o.command.Kind != Write || !h.isRevised() {
		return
	}
	if len(o.undeclared) > maxUndeclaredKeys {
		h.attempt(maxJobWork)
		return
	}
	h.jobWork = min(h.jobWork+workPerJob, maxJobWork-maxWork)
	o.allowance = maxWork + h.jobWork
	h.allowance = o.allowance
}

// checkRight is for the keys of groups. The script's origin has checked those that it declares.
func (h *scriptHost) checkRight(key []byte, kind Kind) error {
	user := h.user
	if h.op != nil {
		user = h.op.scripting.user
	}
	if user == nil || roster.GroupOf(key) == nil {
		return nil
	}
	right := access.Read
	if kind == Write {
		right = access.Write
	}
	if !user.May(right, key) {
		return fmt.Errorf("NOPERM the script had no effect: its user has no permissions to %v the '%.128s' key", right, key)
	}
	return nil
}

// setTime chooses what a command takes for now, as Date would have for the command alone. Time stands still in a script.
func (h *scriptHost) setTime(command *Command, words [][]byte) error {
	c := h.call
	if c.op == nil {
		if c.scriptTime == 0 && command.usesTime(words, estimates{}) != 0 {
			c.scriptTime = c.toldTime()
		}
		return nil
	}
	now := estimates{early: c.op.time - c.op.doubt, late: c.op.now()}
	if c.op.clock != 0 {
		now.early = c.op.clock
	}
	use := command.usesTime(words, now)
	c.scriptTime = now.late
	c.usedTime = c.usedTime || use != 0
	switch {
	case use != 0 && c.op.time == 0: // A lock would end in 1970, and a second client would get it.
		c.op.lackedTime = true
		return errScriptUndated
	case use&nearDeadline != 0:
		c.scriptTime = now.early
	}
	return nil
}

// usesTime is timeUse for a command that a script calls.
func (c *Command) usesTime(words [][]byte, now estimates) timeUse {
	if c.Name == "TIME" {
		return countsFromNow
	}
	return c.timeUse(words, now)
}

func calledTime(c *call) error {
	now := c.toldTime()
	return c.reply(resp.AppendCommand(c.out, strconv.FormatInt(now/1000, 10), strconv.FormatInt(now%1000*1000, 10)))
}

func calledPing(c *call) error {
	switch len(c.args) {
	case 1:
		return c.reply(resp.AppendStatus(c.out, "PONG"))
	case 2:
		return c.replyBulk(c.args[1])
	}
	return WrongArity("PING")
}

func calledSelect(c *call) error {
	if string(c.args[1]) != "0" {
		return errDBIndex
	}
	return c.replyOK()
}
