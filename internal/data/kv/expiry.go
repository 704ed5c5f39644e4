package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var (
	errExpireNX   = errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
	errExpireGTLT = errors.New("ERR GT and LT options at the same time are not compatible")
)

// A timeForm is one of the ways in which commands spell a deadline.
type timeForm struct {
	option   string // of SET and GETEX
	unit     int64  // in milliseconds
	relative bool
}

var (
	inSeconds = &timeForm{"EX", 1000, true}
	inMillis  = &timeForm{"PX", 1, true}
	atSeconds = &timeForm{"EXAT", 1000, false}
	atMillis  = &timeForm{"PXAT", 1, false}
)

// origin is the time that amounts of this form count from.
func (f *timeForm) origin(c *call) int64 {
	if f.relative {
		return c.now()
	}
	return 0
}

// deadline reads an amount that must be at least least.
func (f *timeForm) deadline(c *call, arg []byte, least int64) (int64, error) {
	amount, ok := resp.ParseInt(arg)
	if !ok {
		return 0, errNotInteger
	}
	deadline, ok := f.add(f.origin(c), amount, least)
	if !ok {
		return 0, fmt.Errorf("ERR invalid expire time in '%s' command", bytes.ToLower(c.args[0]))
	}
	return deadline, nil
}

// add fails if the amount is below least, or the sum out of range.
func (f *timeForm) add(origin, amount, least int64) (deadline int64, ok bool) {
	const small = 1 << 50 // Nothing below this can overflow, which saves two divisions.
	isSmall := amount > -small && amount < small && origin < small
	if amount < least || !isSmall && (amount < math.MinInt64/f.unit || amount > (math.MaxInt64-origin)/f.unit) {
		return 0, false
	}
	return origin + amount*f.unit, true
}

// An expiryOption is what SET or GETEX is told about the deadline: a time, the one
// other word that the command takes, or nothing.
type expiryOption struct {
	form   *timeForm
	amount []byte
	other  bool
}

// parse reads the option at the start of args, and returns them from its last word on.
func (o *expiryOption) parse(args [][]byte, other string) ([][]byte, error) {
	if resp.Is(args[0], other) && o.form == nil {
		o.other = true
		return args, nil
	}
	for _, form := range [...]*timeForm{inSeconds, inMillis, atSeconds, atMillis} {
		if resp.Is(args[0], form.option) && len(args) > 1 && !o.other && (o.form == nil || o.form == form) {
			o.form, o.amount = form, args[1]
			return args[1:], nil
		}
	}
	return args, ErrSyntax
}

// deadline returns zero if the option gives no time.
func (o expiryOption) deadline(c *call) (int64, error) {
	if o.form == nil {
		return 0, nil
	}
	return o.form.deadline(c, o.amount, 1)
}

// A timeUse says what a command needs the time for.
type timeUse uint8

const (
	countsFromNow  timeUse = 1 << iota // it gives or reports a lifetime
	statesDeadline                     // which deletes its key if it has passed
	nearDeadline                       // it has passed by the late estimate, and not by the early one
)

// estimates are an early and a late guess at the time, in milliseconds.
type estimates struct{ early, late int64 }

// timeUse is for a command that has passed Check.
func (c *Command) timeUse(args [][]byte, now estimates) (use timeUse) {
	switch c.Name {
	case "SETEX", "PSETEX", "EXPIRE", "PEXPIRE", "TTL", "PTTL":
		return countsFromNow
	case "EXPIREAT":
		return expiryOption{form: atSeconds, amount: args[2]}.timeUse(now)
	case "PEXPIREAT":
		return expiryOption{form: atMillis, amount: args[2]}.timeUse(now)
	case "SET":
		if len(args) > 3 {
			options, _ := parseSetOptions(args[3:])
			return options.expiry.timeUse(now)
		}
	case "GETEX":
		option, _ := parseGetExOption(args[2:])
		return option.timeUse(now)
	case writeTransaction.Name, execFencedName:
		for command, step := range steps(args) {
			use |= command.timeUse(step, now)
		}
	}
	return use
}

func (o expiryOption) timeUse(now estimates) timeUse {
	switch {
	case o.form == nil:
		return 0
	case o.form.relative:
		return countsFromNow
	}
	amount, _ := resp.ParseInt(o.amount)
	if amount > now.early/o.form.unit && amount <= now.late/o.form.unit {
		return statesDeadline | nearDeadline
	}
	return statesDeadline
}

// MayGiveLifetime reports whether a write may count a lifetime from its date.
func (c *Command) MayGiveLifetime(args [][]byte) bool {
	return c.timeUse(args, estimates{})&countsFromNow != 0 || c.RunsScript(args)
}

// lateStarts remembers the dates of lifetimes whose origins knew the time only roughly. Such a date may lie ahead.
// Nodes differ in it, and no result depends on it.
type lateStarts struct {
	latest   int64        // in milliseconds
	repeated atomic.Int64 // latest, as of the last repeat of a ONCE write
}

// note takes the date of a write that has set a deadline. A date that is far behind the latest shows that the clocks were set back.
func (s *lateStarts) note(date, doubt int64) {
	if doubt > 0 && (date > s.latest || date < s.latest-maxClockLag) {
		s.latest = date
	}
}

// RepeatedStart returns the latest date from which the first copy of a repeated write may count a lifetime,
// unless its origin was sure of that date. Any goroutine may call it.
func (m *Machine) RepeatedStart() time.Duration {
	return time.Duration(m.lateStarts.repeated.Load()) * time.Millisecond
}

// Date returns the time that a write is to carry in the log, or else replica.ErrClocksInDoubt.
//
// Behind a slow link, a node knows the time only roughly. A key must not end early for that, so a
// lifetime is counted from a late estimate, and a stated deadline is compared with an early one.
// A transaction has only one time. If it needs both, it is refused until its deadline has passed by both.
func (c *Command) Date(args [][]byte, dating calendar.Dating, now wire.Time) (wire.Time, error) {
	undated := wire.Time{Mono: now.Mono}
	late := dating.NotTooEarly(now)
	early := dating.NotTooLate(now)
	inDoubt := dating.InDoubt(now)
	if !inDoubt && late == early {
		return late, nil
	}
	use := c.timeUse(args, estimates{early.Wall.Milliseconds(), late.Wall.Milliseconds()})
	switch {
	case inDoubt && use == 0:
		return undated, nil
	case inDoubt, use == countsFromNow|statesDeadline|nearDeadline:
		return undated, machine.ErrClocksInDoubt
	case use&nearDeadline != 0 && c.RunsScript(args): // A script may count a lifetime from now.
		return undated, machine.ErrClocksInDoubt
	case use&nearDeadline != 0:
		return early, nil
	}
	return late, nil
}

// storeUntil stores the first key's value with a deadline. One that had passed by the
// command's own time deletes the key, and raises none of the given events.
func (c *call) storeUntil(old, v value, deadline int64, events ...*notice.Event) {
	c.setsDeadline = true
	if deadline <= c.now() {
		c.noteCleared(0)
		c.remove(0, old)
		if old.exists() {
			c.raise(0, eventExpired)
		}
		return
	}
	v.deadline = deadline
	c.store(0, old, v)
	for _, event := range events {
		c.raise(0, event)
	}
}

func ttl(form *timeForm) func(*call) error {
	return func(c *call) error {
		switch v := c.head(0); {
		case !v.exists():
			return c.replyInt(-2)
		case v.deadline == 0:
			return c.replyInt(-1)
		default: // a key that is overdue is still there until the log says otherwise
			left := uint64(max(v.deadline-form.origin(c), 0))
			return c.replyInt(int64((left + uint64(form.unit/2)) / uint64(form.unit)))
		}
	}
}

type expireOptions struct{ nx, xx, gt, lt bool }

func parseExpireOptions(args [][]byte) (o expireOptions, err error) {
	for _, arg := range args {
		switch {
		case resp.Is(arg, "NX"):
			o.nx = true
		case resp.Is(arg, "XX"):
			o.xx = true
		case resp.Is(arg, "GT"):
			o.gt = true
		case resp.Is(arg, "LT"):
			o.lt = true
		default:
			return o, fmt.Errorf("ERR Unsupported option %.128s", arg)
		}
	}
	switch {
	case o.nx && (o.xx || o.gt || o.lt):
		return o, errExpireNX
	case o.gt && o.lt:
		return o, errExpireGTLT
	}
	return o, nil
}

// allow counts a key without a deadline as having the latest of all.
func (o expireOptions) allow(old, deadline int64) bool {
	if old == 0 {
		return !o.xx && !o.gt
	}
	return !o.nx && (!o.gt || deadline > old) && (!o.lt || deadline < old)
}

func expire(form *timeForm) func(*call) error {
	return func(c *call) error {
		options, err := parseExpireOptions(c.args[3:])
		if err != nil {
			return err
		}
		deadline, err := form.deadline(c, c.args[2], math.MinInt64)
		if err != nil {
			return err
		}
		old := c.load(0)
		allowed := old.exists() && options.allow(old.deadline, deadline)
		if allowed {
			c.storeUntil(old, old, deadline, eventExpire)
		} else if !old.exists() {
			c.noteAbsentDeadline(options, deadline, false)
			if deadline <= c.op.now() {
				c.noteClearedHash(0)
			}
		}
		return c.replyBool(allowed)
	}
}

func persist(c *call) error {
	old := c.load(0)
	if old.deadline != 0 {
		c.store(0, old, value{kind: old.kind, payload: old.payload})
		c.raise(0, eventPersist)
	} else if !old.exists() {
		c.noteAbsentDeadline(expireOptions{}, 0, true)
	}
	return c.replyBool(old.deadline != 0)
}
