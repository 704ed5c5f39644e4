package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
)

// NewSource returns the source in an EVAL or a SCRIPT LOAD, unless this node has compiled it. The
// caller must pass it to Compile, since the log keeps any source that it is given. Any goroutine may call it.
func (m *Machine) NewSource(command *Command, args [][]byte) (source string, isNew bool) {
	switch {
	case command.IsExecFenced() && FencedScript(args) != nil:
		return m.NewSource(Lookup([]byte("EVAL")), FencedScript(args))
	case command.IsEval() && !command.takesSHA():
		if _, _, err := splitEval(args); err != nil {
			return "", false
		}
		source = string(args[1])
	case command.IsScript() && isScriptLoad(args):
		source = string(args[2])
	default:
		return "", false
	}
	return source, m.scripts.compiled.Find(source) == nil
}

// Compile returns the reply for a source that is not valid. It may take tens of milliseconds. Any goroutine may call it.
func (m *Machine) Compile(source string) error {
	_, err := m.scripts.compiled.Compile(source)
	return err
}

// HasNoWrites reports whether the command is an EVAL or EVALSHA whose script is known to have the flag no-writes.
// Any goroutine may call it.
func (m *Machine) HasNoWrites(command *Command, args [][]byte) bool {
	var source string
	switch {
	case !command.IsEval(), command.Kind != Write:
	case command.takesSHA():
		source, _ = m.scripts.cache.sourceOf(args[1])
	case bytes.HasPrefix(args[1], []byte("#!")):
		source = string(args[1])
	}
	shebang, _, _ := script.CutShebang(source)
	return shebang.NoWrites
}

// ReadOnlyForm is for EVAL and EVALSHA.
func (c *Command) ReadOnlyForm() *Command { return Lookup([]byte(c.Name + "_RO")) }

// Date is Command.Date for a command that may have scripts. Any goroutine may call it.
//
// The log refuses a script that turns out to need a time which it may not use: see timeRefusal. Below version.HeldTime it
// cannot say TRYAGAIN, and overlooks a time that must go back. So its origin refuses one that looks as if it will need it.
func (m *Machine) Date(command *Command, args [][]byte, dating calendar.Dating, now wire.Time) (wire.Time, error) {
	date, err := command.Date(args, dating, now)
	if m.holdsTime() {
		return date, err
	}
	if err == nil && dating.InDoubt(now) && m.seemsToNeedTime(command, args) {
		return date, machine.ErrClocksInDoubt
	}
	if err == nil && m.isClosedFarBeyond(date) && (command.timeUse(args, estimates{}) != 0 || m.seemsToNeedTime(command, args)) {
		return date, machine.ErrTimeGoingBack
	}
	return date, err
}

// seemsToNeedTime looks for a word about time among a script's arguments, and between the quotes of its source.
func (m *Machine) seemsToNeedTime(command *Command, args [][]byte) bool {
	if command.IsTransaction() {
		for command, step := range steps(args) {
			if m.seemsToNeedTime(command, step) {
				return true
			}
		}
	}
	if !command.IsEval() {
		return false
	}
	source := args[1]
	if command.takesSHA() {
		cached, found := m.scripts.cache.sourceOf(args[1])
		if !found {
			return true // This node may lag.
		}
		source = []byte(cached)
	}
	for quoted := range bytes.FieldsFuncSeq(source, func(r rune) bool { return r == '"' || r == '\'' }) {
		if isAboutTime(quoted) {
			return true
		}
	}
	return slices.ContainsFunc(args[3:], isAboutTime)
}

// timeWords are the commands and options for which usesTime is not zero.
var timeWords = []string{"TIME", "TTL", "PTTL", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "SETEX", "PSETEX", "EX", "PX", "EXAT", "PXAT"}

func isAboutTime(word []byte) bool {
	return slices.ContainsFunc(timeWords, func(other string) bool { return resp.Is(word, other) })
}

// scripting is what only a script's origin knows, and every node needs. It comes before the owner:
//
//	formScripting | doubt | size | (right:8 | size | prefix)… | a command
//
// The rights are the user's within the groups, and over the channels to which it may publish. Each node has its
// own file of users, and those may differ for a while. Where there are no users, the size of the rights is zero.
type scripting struct {
	doubt int64        // by how many milliseconds true time may be before the command's: see Doubt
	user  *access.User // nil may do anything
	skew  statedSkew
}

// ForScripts adds to an encoded read or write. user is nil where there are none, and unless the command
// RunsScript. doubt comes from Doubt, and the logClock needs it of any command.
func ForScripts(command []byte, user *access.User, doubt time.Duration) []byte {
	if user == nil && doubt <= 0 {
		return command
	}
	return withScripting(command, user, doubt)
}

func withScripting(command []byte, user *access.User, doubt time.Duration) []byte {
	millis := (max(doubt, 0) + time.Millisecond - 1).Milliseconds()
	form := binary.AppendUvarint(append(make([]byte, 0, 32), formScripting), uint64(millis))
	return prepend(command, appendField(form, encodeRights(user))...)
}

// encodeRights begins with a right that no key can use, so that a user's rights are never empty.
func encodeRights(user *access.User) (rights []byte) {
	if user == nil {
		return nil
	}
	rights = appendField(append(rights, byte(access.Read)), StreamKey)
	for right, prefixes := range [...][]string{access.Read: user.Read, access.Write: user.Write, access.Administer: user.Admin} {
		for _, prefix := range prefixes {
			if access.Right(right) != access.Read || reachesAGroup(prefix) {
				rights = appendField(append(rights, byte(right)), prefix)
			}
		}
	}
	return rights
}

func reachesAGroup(prefix string) bool {
	for _, group := range roster.Groups {
		if strings.HasPrefix(group, prefix) || strings.HasPrefix(prefix, group) {
			return true
		}
	}
	return false
}

// cut undoes ForScripts. The command is not empty, and what is left of it is empty only if it is unreadable.
func (s *scripting) cut(command []byte) (rest []byte) {
	if command = s.cutSkew(command); len(command) == 0 || command[0] != formScripting {
		return command
	}
	doubt, n := binary.Uvarint(command[1:])
	if n <= 0 || doubt > math.MaxInt64 {
		return nil
	}
	s.doubt = int64(doubt)
	rights, rest, _ := cutField(command[1+n:])
	if len(rights) > 0 {
		s.user = new(access.User)
	}
	for len(rights) > 0 {
		prefix, more, ok := cutField(rights[1:])
		if !ok {
			return nil
		}
		if access.Right(rights[0]) == access.Read {
			s.user.Read = append(s.user.Read, string(prefix))
		} else {
			s.user.Write = append(s.user.Write, string(prefix))
		}
		rights = more
	}
	return rest
}

const (
	// A script that a node has not seen its user run is taken to need half a millisecond.
	unknownScriptWork = 1 << 20

	// A script's estimate is forecastMargin times its usual work. Its allowance is scriptLeeway times its estimate,
	// and scriptSpare times as much to spare as other commands get, whose estimates are true bounds.
	forecastMargin = 4
	scriptLeeway   = 16
	scriptSpare    = 4

	// A peak falls by half in peakMemory/peak runs. That is 65,000 for a peak of 1 ms, which holds nobody
	// back, and 4,000 for one of 16 ms, which lets only 60 be in flight.
	peakMemory = 1 << 37

	maxForecasts = 16 << 10
)

// forecasts has the work of each user's scripts, since no look at a script can bound that. It is
// this node's own, and decides only the allowances that this node writes into entries.
type forecasts struct {
	mu    sync.Mutex
	byKey map[forecastKey]forecast
}

func (all *forecasts) find(key forecastKey) (f forecast, known bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	f, known = all.byKey[key]
	return f, known
}

type forecastKey struct {
	user   admission.User
	script uint64 // a hash of its source or its SHA, whichever the client sends
}

type forecast struct {
	usual int // a moving average
	peak  int
}

// estimate is high enough for its allowance to be twice the peak.
func (f forecast) estimate() int { return max(forecastMargin*f.usual, 2*f.peak/scriptLeeway) }

func (c *call) noteScriptWork(name []byte, work int) {
	if c.op == nil {
		return
	}
	if c.overdrawn() { // Nobody knows how much more it needed.
		work = min(forecastMargin*work, maxWork)
	}
	all := &c.op.machine.forecasts
	key := forecastKey{c.op.user, xxh3.Hash(name)}
	all.mu.Lock()
	defer all.mu.Unlock()
	f, known := all.byKey[key]
	if !known {
		f = forecast{usual: work, peak: unknownScriptWork}
		if all.byKey == nil || len(all.byKey) == maxForecasts {
			all.byKey = map[forecastKey]forecast{}
		}
	}
	f.usual += (work - f.usual) / 8
	f.peak -= f.peak * f.peak / peakMemory
	if hopeless := c.overdrawn() && c.allowance >= maxWork; !hopeless {
		f.peak = max(f.peak, work)
	}
	all.byKey[key] = f
}

// addScript adds what a script may cost besides its tariff.
func (e *estimator) addScript(args [][]byte) {
	q := e.quote
	q.scripted = true
	if f, known := q.machine.forecasts.find(forecastKey{q.User(), xxh3.Hash(args[1])}); known {
		e.Work += f.estimate()
		e.Unlikely += f.estimate() - forecastMargin*f.usual
	} else {
		e.Work += unknownScriptWork + compileWork(len(args[1]))
	}
	e.Effort += len(args[1]) / 8
}

// MeterInFull is Meter for a script that has been Outgrown. It gets the largest allowance, and waits for room for that.
func (o Owner) MeterInFull(command []byte) []byte {
	metered := o.Meter(command)
	askForAllWork(metered)
	return metered
}

func askForAllWork(metered []byte) { binary.BigEndian.PutUint16(metered[5:], 0) }

var replyScriptOutgrown = resp.AppendError(nil, errScriptOutgrown.Error())

// Outgrown reports whether a reply says that a script passed its allowance, and may succeed with a larger one.
func Outgrown(reply []byte) bool { return bytes.Equal(reply, replyScriptOutgrown) }
