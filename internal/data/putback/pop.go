// Package putback returns to their key the elements that a pop took for a client who never got them.
//
// A pop that is in the log cannot be called back, and an outage may delay it until its client has been told UNKNOWN
// or has hung up. So each pop has a holder, which is a node, an edge or the Go client, and a name from that.
// The log keeps its reply under that name, in an [Escrow], until the holder says what has become of it:
//
//	ONCE held~holder TICK t SEQ n FLOOR 0 FORFEIT            what did it take? If it has not run, it never does.
//	ONCE putback:nonce TICK t RETURN list LPUSH key e…       these pops' elements go back
//	SETTLEPOPS holder numbers                                these pops are over
//
// No element comes twice, because of three rules:
//
//   - A reply is either passed on or put back, and never both: see [Claim].
//   - A pop under an application's own token is left alone, since a repeat could fetch its reply.
//   - Each part of a pop is returned once, and only in a log that has the pop.
//
// Feature level 4 has a [History] in place of the Escrow. That has only a receipt of each pop, for two minutes, and each pop needs a push of its own:
//
//	ONCE putback:receipt:nonce TICK t PUTBACK LPUSH key e…
//
// A transaction of pops and reads is undone too. GETDEL, GETSET, scripts and other transactions are not. Others may have
// acted on their effect, and unlike an element that rejoins its queue, a value that came back would be a wrong answer.
//
//	pop.go      what a pop has taken
//	push.go     the names of pops, and the pushes that undo them; returns.go joins many of those
//	claim.go    the fate of one pop, at its holder
//	queue.go    all that a holder owes; round.go pays it, and settle.go tells the log
//	escrow.go   the log's side; records.go saves it, and unsaved.go bridges the time until then
//	history.go  the same at feature level 4, and index.go how it is searched
package putback

import (
	"bytes"
	"iter"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
)

// A Pop is what it takes to undo a pop, or a transaction of pops and reads. It owns its bytes. The zero value undoes nothing.
type Pop struct {
	lone  step
	steps []step // of a transaction
}

type step struct {
	push string // LPUSH, RPUSH, ZADD or SADD; empty for a read
	key  []byte // nil if the reply begins with it

	isLocal bool // a node answers it without the log
}

// pops has the commands that can be undone. An empty push goes by the command's LEFT or RIGHT.
var pops = [...]struct {
	name, push string
	hasOneKey  bool
}{
	{"LPOP", "LPUSH", true}, {"RPOP", "RPUSH", true}, {"SPOP", "SADD", true}, {"ZPOPMIN", "ZADD", true}, {"ZPOPMAX", "ZADD", true},
	{"BLPOP", "LPUSH", false}, {"BRPOP", "RPUSH", false}, {"LMPOP", "", false}, {"BLMPOP", "", false},
	{"BZPOPMIN", "ZADD", false}, {"BZPOPMAX", "ZADD", false}, {"ZMPOP", "ZADD", false}, {"BZMPOP", "ZADD", false},
}

// IsPop reports whether the command of that name can be undone.
func IsPop(name []byte) bool {
	for i := range pops {
		if resp.Is(name, pops[i].name) {
			return true
		}
	}
	return false
}

// Parse takes a command without prefixes. It may be malformed, and then takes nothing.
func Parse(args [][]byte) (_ Pop, isPop bool) {
	lone := parseStep(args)
	return Pop{lone: lone}, lone.push != ""
}

func parseStep(args [][]byte) step {
	for i := range pops {
		switch row := &pops[i]; {
		case len(args) < 2 || !resp.Is(args[0], row.name):
		case row.hasOneKey:
			return step{push: row.push, key: append([]byte{}, args[1]...)}
		case row.push == "":
			return step{push: pushAtNamedEnd(args)}
		default:
			return step{push: row.push}
		}
	}
	return step{}
}

// A Transaction finds the Pop for some steps. The zero value has none.
type Transaction struct {
	steps         []step
	hasPop        bool
	isIrrevocable bool
}

// Add takes the next step. Unless that only reads or pops, no step may be undone.
func (t *Transaction) Add(args [][]byte, onlyReads bool) {
	if t.isIrrevocable {
		return
	}
	added := parseStep(args)
	if added.push == "" && !onlyReads {
		*t = Transaction{isIrrevocable: true}
		return
	}
	t.steps = append(t.steps, added)
	t.hasPop = t.hasPop || added.push != ""
}

// AddLocal takes a step that a node answers itself, such as PING.
func (t *Transaction) AddLocal() {
	if !t.isIrrevocable {
		t.steps = append(t.steps, step{isLocal: true})
	}
}

// Pop is like Parse.
func (t *Transaction) Pop() (_ Pop, isPop bool) { return Pop{steps: t.steps}, t.hasPop }

// asLogged returns the pop for the reply that the log keeps. That lacks the local steps.
func (p Pop) asLogged() Pop {
	if p.steps != nil {
		p.steps = slices.DeleteFunc(slices.Clone(p.steps), func(s step) bool { return s.isLocal })
	}
	return p
}

// pushAtNamedEnd reads "… LEFT|RIGHT [COUNT n]" from behind, since a key may have any name.
func pushAtNamedEnd(args [][]byte) string {
	end := args[len(args)-1]
	if _, isCount := resp.ParseInt(end); isCount && len(args) > 3 {
		end = args[len(args)-3]
	}
	if resp.Is(end, "RIGHT") {
		return "RPUSH"
	}
	return "LPUSH"
}

// Took reports whether a reply, in either version of the protocol, has an element.
func (p Pop) Took(reply []byte) bool {
	for range p.takings(reply) {
		return true
	}
	return false
}

// takings visits each step that has taken elements, with its key filled in, and the part of the reply that has them.
func (p Pop) takings(reply []byte) iter.Seq2[step, []byte] {
	return func(yield func(step, []byte) bool) {
		visit := func(s step, reply []byte) (goesOn bool) {
			first, rest, found := cutText(reply)
			if s.key == nil {
				s.key, reply = first, rest
				_, _, found = cutText(rest)
			}
			return s.push == "" || !found || yield(s, reply)
		}
		if p.steps == nil {
			visit(p.lone, reply)
			return
		}
		if count, rest := resp.CutArray(reply); count >= len(p.steps) { // The log may add the time.
			for _, s := range p.steps {
				if reply, rest = resp.CutReply(rest); !visit(s, reply) {
					return
				}
			}
		}
	}
}

// cutText returns the next string or number of a reply, however deep in arrays. No null or error is among others.
func cutText(reply []byte) (text, rest []byte, found bool) {
	for len(reply) > 0 {
		line, rest, _ := bytes.Cut(reply[1:], []byte("\r\n"))
		switch reply[0] {
		case '*', '~':
			reply = rest
			continue
		case ',':
			return line, rest, true
		case '$':
			if size, _ := resp.ParseInt(line); size >= 0 && size+2 <= int64(len(rest)) {
				return rest[:size], rest[size+2:], true
			}
		}
		break
	}
	return nil, nil, false
}
