package history

import (
	"math"
	"slices"
	"strings"
)

// never is the return time of an action whose client got no result.
const never = math.MaxInt64

// An action is one thing that happened to the data, or may have. Most
// operations are one action each. All attempts under one ONCE token are a single
// action, and refused operations, unanswered reads and listings are none.
type action struct {
	*command
	args  []string // without the ONCE prefix
	token string
	ops   []int // the attempts that were not refused

	call, ret int64
	// reply is empty if nobody knows it. The action is then optional: it need
	// not take effect at all.
	reply string
	// position is its place in the log, or 0 if that is not known.
	position uint64
	// turns lists the log's entries that could be this action, if it writes. It is
	// nil without a log.
	turns []turn
	// behind lists actions that come first if they take effect.
	behind []*action

	// What the reply gives away, by key. An empty string is a value that cannot
	// be told. saw is nil if the action depends on no value, and left is nil if
	// it certainly wrote nothing.
	saw, left []string
	// parts holds the steps of a transaction that only reads, each with its own reply.
	parts []*action
}

// A turn is an entry of the log that wrote something.
type turn struct {
	writes []int32  // by key: how many it had had before
	left   []string // by key
}

func (a *action) optional() bool { return a.reply == "" }

// actionsOf returns the actions in the order of their first operation.
func actionsOf(ops []Op) ([]*action, Result) {
	actions := make([]*action, 0, len(ops))
	byOp := make([]*action, len(ops))
	byToken := map[string]*action{}
	for i, op := range ops {
		if op.After < 0 || op.After > i || op.Outcome == Done && (op.Reply == "" || op.Return < op.Call) {
			return nil, unfinished("operation #%d is not recorded properly: %v", i, op)
		}
		if op.Outcome == Refused || IsListing(op.Args) {
			continue
		}
		token, args := splitOnce(op.Args)
		a := byToken[token]
		if a == nil {
			c, err := parse(args)
			if err != nil {
				return nil, unfinished("operation #%d: %v", i, err)
			}
			if !c.writes() && op.Outcome == Unknown {
				continue
			}
			a = &action{command: c, args: args, token: token, call: op.Call, ret: never}
			actions = append(actions, a)
			if token != "" && c.writes() {
				byToken[token] = a
			}
		}
		if result := a.addAttempt(ops, i); !result.OK() {
			return nil, result
		}
		byOp[i] = a
	}
	for _, a := range actions {
		a.followPipeline(ops, byOp)
	}
	return actions, Result{}
}

func (a *action) addAttempt(ops []Op, i int) Result {
	op := ops[i]
	if _, args := splitOnce(op.Args); !slices.Equal(args, a.args) {
		return unfinished("token %q was sent with two different commands", a.token)
	}
	a.ops = append(a.ops, i)
	a.call = min(a.call, op.Call)
	if op.Outcome == Done {
		if !a.optional() && a.reply != canonical(op.Reply) {
			return violation(WrongAnswer, ops, a.ops, "repeats under ONCE got different replies:")
		}
		a.reply, a.ret = canonical(op.Reply), min(a.ret, op.Return)
	}
	return Result{}
}

// followPipeline fills in behind. It walks back along the connection as far as
// an action that is itself known to be behind all the rest.
func (a *action) followPipeline(ops []Op, byOp []*action) {
	if len(a.ops) > 1 {
		return // It may have taken effect through any of its attempts.
	}
	for i := ops[a.ops[0]].After - 1; i >= 0; i = ops[i].After - 1 {
		earlier := byOp[i]
		if earlier == nil {
			continue
		}
		done, single := ops[i].Outcome == Done, len(earlier.ops) == 1
		// An order that real time already gives is left out, because it would
		// tie the two actions' keys into one search for nothing.
		if (done || single && a.writes()) && earlier.ret >= a.call {
			a.behind = append(a.behind, earlier)
		}
		if done && single && (earlier.writes() || !a.writes()) {
			return
		}
	}
}

// deduce fills in saw, left and parts. They only guide the search and the explanation:
// whether a reply is right is decided by apply alone.
func (a *action) deduce() {
	blind := a.verb == verbSet && a.condition == always && !a.returnsOld
	if !blind {
		a.saw = make([]string, len(a.keys))
	}
	a.left = a.values
	switch {
	case a.verb == verbChange:
		a.left = make([]string, len(a.keys))
	case a.verb == verbLook:
		a.deduceParts()
	case a.reply == replyErr:
		a.left = nil
	case a.verb == verbIncr:
		a.deduceIncrement()
	case a.optional() || blind:
	case a.verb == verbMGet:
		_, rest, _ := strings.Cut(a.reply, "\r\n")
		for i := range a.saw {
			a.saw[i], rest, _ = cutBulk(rest)
		}
	case a.verb == verbGet:
		a.saw[0] = a.reply
	case a.returnsOld:
		a.saw[0] = a.reply
		if !a.accepts(a.reply) {
			a.left = nil
		}
	case a.reply == absent || a.reply == integer(0):
		a.left = nil
		if a.condition != ifEqual {
			a.saw = slices.Repeat([]string{absent}, len(a.keys))
		}
	case a.condition == ifEqual:
		a.saw[0] = a.expected
	}
}

func (a *action) deduceIncrement() {
	a.left = []string{""}
	if n, ok := parseInteger(strings.Trim(a.reply, ":\r\n")); ok {
		a.left[0] = number(n)
		if n != a.delta { // Otherwise the key held 0 or was absent.
			a.saw[0] = number(n - a.delta)
		}
	}
}

func (a *action) deduceParts() {
	a.parts = make([]*action, len(a.steps))
	_, rest, _ := strings.Cut(a.reply, "\r\n")
	for i, step := range a.steps {
		part := &action{command: step}
		part.reply, rest = CutReply(rest)
		part.deduce()
		a.parts[i] = part
	}
}

// couldSee reports whether an action that wrote nothing can have found value at key.
// In doubt it says yes.
func (a *action) couldSee(key, value string) bool {
	switch k := slices.Index(a.keys, key); {
	case k < 0:
		return true
	case len(a.keys) == 1:
		reply, _ := a.apply([]string{value})
		return reply == a.reply
	case len(a.parts) > 0:
		return !slices.ContainsFunc(a.parts, func(part *action) bool { return !part.couldSee(key, value) })
	default:
		return a.saw[k] == "" || a.saw[k] == value
	}
}

// opsOf lists the actions' operations in the order of the record.
func opsOf(actions ...*action) []int {
	var ops []int
	for _, a := range actions {
		ops = append(ops, a.ops...)
	}
	slices.Sort(ops)
	return ops
}
