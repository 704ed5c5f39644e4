package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Entry is one entry of the log stream.
type Entry struct {
	Position uint64
	Hash     string
	Args     []string // without the ONCE prefix
	Effects  string   // the writes of its scripts, as a client would send them
	Token    string
	Time     int64  // in milliseconds, by the clock of the node that took it
	Result   string // its reply in RESP2, or empty if that is not known
}

func (e Entry) String() string {
	text := fmt.Sprintf("%d: %s", e.Position, strings.Join(e.Args, " "))
	if e.Token != "" {
		text += ", token " + e.Token
	}
	if e.Hash != "" {
		text += ", hash " + e.Hash
	}
	return text
}

// Equal reports whether two replicas may both hold these entries.
func (e Entry) Equal(other Entry) bool {
	return e.Position == other.Position && e.Hash == other.Hash && e.Token == other.Token && e.Time == other.Time &&
		e.Effects == other.Effects && e.Result == other.Result && slices.Equal(e.Args, other.Args)
}

// MergeLogs checks that each replica's entries are consecutive and that the
// replicas agree wherever they overlap. Each may hold any stretch of the log. It
// returns the union, which is not nil if the result is OK.
func MergeLogs(logs map[string][]Entry) ([]Entry, Result) {
	replicas := slices.DeleteFunc(slices.Sorted(maps.Keys(logs)), func(name string) bool { return len(logs[name]) == 0 })
	slices.SortStableFunc(replicas, func(a, b string) int { return cmp.Compare(logs[a][0].Position, logs[b][0].Position) })
	merged := []Entry{}
	var holders []string // who gave each merged entry
	for _, name := range replicas {
		log := logs[name]
		for i, entry := range log {
			if i > 0 && entry.Position != log[i-1].Position+1 {
				return nil, violation(BrokenLog, nil, nil, "the log of %s goes from position %d to %d", name, log[i-1].Position, entry.Position)
			}
			switch at := entry.Position - logs[replicas[0]][0].Position; {
			case at > uint64(len(merged)):
				return nil, unfinished("no replica gave the entry before position %d", entry.Position)
			case at == uint64(len(merged)):
				merged, holders = append(merged, entry), append(holders, name)
			case !entry.Equal(merged[at]):
				return nil, violation(BrokenLog, nil, nil, "the log forks:\n  %s has %v\n  %s has %v", holders[at], merged[at], name, entry)
			}
		}
	}
	return merged, Result{}
}

// twins is a set of writes that the log cannot tell apart, with their entries.
// Most sets hold one write.
type twins struct {
	acknowledged, unknown []*action
	refused               []int
	entries               []replayed
}

type replayed struct {
	Entry
	turn  // empty if the entry wrote nothing
	reply string
}

func identity(token string, args []string) string {
	if token != "" {
		return "ONCE\x00" + token
	}
	return strings.ToUpper(args[0]) + "\x00" + strings.Join(args[1:], "\x00")
}

// resolve checks the writes against the log: each acknowledged write is in it
// once, no refused write is, its order respects real time and pipelines, and
// replaying it gives the acknowledged replies. It gives writes their positions
// where it can, and returns the actions without those that never happened.
//
// Writes are matched to entries by token or else by their arguments. Of several
// identical writes without tokens, only the number and the replies can be checked.
func resolve(ops []Op, actions []*action, log []Entry) ([]*action, Result) {
	sets := gatherTwins(ops, actions, log)
	// A lost write also spoils the replay of later ones, so look for it first.
	for _, check := range []func(*twins, []Op) Result{(*twins).checkKept, (*twins).checkSent, (*twins).place} {
		for _, set := range sets {
			if result := check(set, ops); !result.OK() {
				return nil, result
			}
		}
	}
	void := map[*action]bool{}
	for _, set := range sets {
		for _, a := range set.unknown {
			void[a] = len(set.entries) == len(set.acknowledged)
		}
	}
	actions = slices.DeleteFunc(actions, func(a *action) bool { return void[a] })
	return actions, checkOrder(ops, actions)
}

func gatherTwins(ops []Op, actions []*action, log []Entry) []*twins {
	var sets []*twins
	byIdentity := map[string]*twins{}
	setOf := func(token string, args []string) *twins {
		id := identity(token, args)
		if byIdentity[id] == nil {
			byIdentity[id] = &twins{}
			sets = append(sets, byIdentity[id])
		}
		return byIdentity[id]
	}
	ours := map[string]bool{}
	claim := func(c *command) {
		for _, key := range c.keys {
			ours[key] = true
		}
	}
	for _, a := range actions {
		claim(a.command)
		if !a.writes() {
			continue
		}
		if set := setOf(a.token, a.args); a.optional() {
			set.unknown = append(set.unknown, a)
		} else {
			set.acknowledged = append(set.acknowledged, a)
		}
	}
	for i, op := range ops {
		if op.Outcome != Refused {
			continue
		}
		token, args := splitOnce(op.Args)
		if c, err := parse(args); err == nil && c.writes() {
			claim(c)
			set := setOf(token, args)
			set.refused = append(set.refused, i)
		}
	}
	store, writes := Store{}, map[string]int32{}
	for _, entry := range log {
		if c, err := parse(entry.Args); err == nil && slices.ContainsFunc(c.keys, func(key string) bool { return ours[key] }) {
			set := setOf(entry.Token, entry.Args)
			set.entries = append(set.entries, replay(entry, c, store, writes))
		}
	}
	return sets
}

func replay(entry Entry, c *command, store Store, writes map[string]int32) replayed {
	a := action{command: c, reply: store.run(c)}
	a.deduce()
	if c.verb == verbChange {
		a.left = store.values(c.keys)
	}
	r := replayed{entry, turn{left: a.left}, a.reply}
	for _, key := range c.keys[:len(a.left)] {
		r.writes = append(r.writes, writes[key])
		writes[key]++
	}
	return r
}

func (t *twins) checkKept(ops []Op) Result {
	if len(t.entries) < len(t.acknowledged) {
		return violation(LostWrite, ops, opsOf(t.acknowledged...), "an acknowledged write is missing from the log, which has %d entries for:", len(t.entries))
	}
	return Result{}
}

func (t *twins) checkSent(ops []Op) Result {
	sent := slices.Concat(t.acknowledged, t.unknown)
	switch {
	case len(t.entries) > len(sent) && len(sent)+len(t.refused) == 0:
		return violation(BrokenLog, ops, nil, "the log has a write that nobody sent: %v", t.entries[0].Entry)
	case len(t.entries) > len(sent):
		return violation(BrokenLog, ops, append(opsOf(sent...), t.refused...), "a write was applied twice, or although refused: the log has %d entries (the last is %v) for:",
			len(t.entries), t.entries[len(t.entries)-1].Entry)
	case len(t.entries) == 1 && identity("", t.entries[0].Args) != identity("", sent[0].args):
		return violation(BrokenLog, ops, sent[0].ops, "the log has %v in place of:", t.entries[0].Entry)
	}
	return Result{}
}

// place checks the replies against the replay, and gives a position to each
// write that can have only one.
func (t *twins) place(ops []Op) Result {
	positions, turns := map[string][]uint64{}, map[string][]turn{}
	for _, entry := range t.entries {
		if entry.Result != "" && canonical(entry.Result) != entry.reply {
			return violation(BrokenLog, ops, nil, "the log says that %v had the result %q, but replaying it gives %q", entry.Entry, entry.Result, entry.reply)
		}
		positions[entry.reply] = append(positions[entry.reply], entry.Position)
		if entry.left != nil {
			turns[entry.reply] = append(turns[entry.reply], entry.turn)
		}
	}
	used := map[string]int{}
	assign := func(a *action) {
		a.turns = turns[a.reply]
		if len(positions[a.reply]) == 1 {
			a.position = positions[a.reply][0]
		}
	}
	for _, a := range t.acknowledged {
		if used[a.reply]++; used[a.reply] > len(positions[a.reply]) {
			last := t.entries[len(t.entries)-1]
			return violation(BrokenLog, ops, a.ops, "replaying the log does not give this reply (position %d gives %q):", last.Position, last.reply)
		}
		assign(a)
	}
	spare := []turn{} // those that an unknown write may have taken
	for _, entry := range t.entries {
		if used[entry.reply] == len(positions[entry.reply]) {
			continue
		}
		if len(t.unknown) == 1 {
			t.unknown[0].reply = entry.reply
			assign(t.unknown[0])
			return Result{}
		}
		if entry.left != nil {
			spare = append(spare, entry.turn)
		}
	}
	for _, a := range t.unknown {
		a.turns = spare
	}
	return Result{}
}

func checkOrder(ops []Op, actions []*action) Result {
	placed := slices.DeleteFunc(slices.Clone(actions), func(a *action) bool { return a.position == 0 })
	slices.SortFunc(placed, inLogOrder)
	inverted := func(first, second *action, why string) Result {
		return violation(BrokenLog, ops, opsOf(first, second), "#%d %s #%d, but the log has them at %d and %d:",
			first.ops[0], why, second.ops[0], first.position, second.position)
	}
	var latest *action // the last to begin of those so far
	for _, a := range placed {
		if latest == nil || a.call > latest.call {
			latest = a
		}
		if a.ret < latest.call {
			return inverted(a, latest, "was acknowledged before the start of")
		}
		for _, earlier := range a.behind {
			if earlier.position > a.position {
				return inverted(earlier, a, "was pipelined ahead of")
			}
		}
	}
	return Result{}
}
