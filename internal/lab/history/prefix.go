package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// Prefixes holds a run to promise 2 across all keys: each read shows the state after some
// prefix of the log, and no operation stands at an earlier position than one that had ended
// before it began. [Check] demands that only of operations that share a key. A read may also miss
// all the keys that are due by some time, if none of them is found alive again: their EXPIRED may come later.
//
// It also judges listings, which Check leaves out: "KEYS prefix*", "SCAN 0 MATCH prefix*"
// and DBSIZE.
//
// Nothing has to be searched for. In the order of their calls, the operations each take
// the lowest position that fits, which leaves the most room for those that follow.
type Prefixes struct {
	// First is the position of the run's first entry. Set it before any call.
	First uint64

	// shownAt[i] is when an operation first ended that showed position First+i or a later one.
	shownAt []int64

	// sizes[p] is the number of keys after position p. It is nil unless Count has had
	// every entry from position 1 on, and understood them all.
	sizes  []int32
	exists map[string]bool
	store  Store
}

// Count takes each entry of the whole log in turn, whoever sent it. DBSIZE is judged only if
// that began at position 1.
func (p *Prefixes) Count(entry Entry) {
	if entry.Position == 1 {
		p.sizes = []int32{0}
		p.exists = map[string]bool{}
		p.store = Store{}
	}
	if p.sizes == nil {
		return
	}
	c, err := parse(entry.Args)
	if err != nil || entry.Position != uint64(len(p.sizes)) {
		p.sizes = nil
		return
	}
	if entry.Args[0] != "XADD" { // The log is no key.
		p.store.run(c)
		for _, key := range c.keys {
			if p.store.has(key) {
				p.exists[key] = true
			} else {
				delete(p.exists, key)
			}
		}
	}
	p.sizes = append(p.sizes, int32(len(p.exists)))
}

// Counts reports whether DBSIZE is judged.
func (p *Prefixes) Counts() bool { return p.sizes != nil }

func (s Store) has(key string) bool { return cmp.Or(s[key], absent) != absent }

// IsListing reports whether a command is KEYS, SCAN or DBSIZE.
func IsListing(args []string) bool {
	return len(args) > 0 && slices.Contains([]string{"KEYS", "SCAN", "DBSIZE"}, args[0])
}

// Check judges some operations, given every entry of the log for their keys, and remembers
// what they showed. A run may be given in parts that share no key. Each is held to what the
// parts before it showed, so give them all twice to hold each to every other.
//
// It is meant for a record that has passed the function [Check], and stops at the first violation.
func (p *Prefixes) Check(ops []Op, log []Entry) Result {
	ops, log, result := complete(ops, log, nil)
	if !result.OK() {
		return result
	}
	actions, result := actionsOf(ops)
	if result.OK() {
		actions, result = resolve(ops, actions, log)
	}
	if !result.OK() {
		return result
	}
	for i, op := range ops {
		if op.Outcome == Done && IsListing(op.Args) {
			actions = append(actions, &action{args: op.Args, ops: []int{i}, call: op.Call, ret: op.Return, reply: op.Reply})
		}
	}
	slices.SortStableFunc(actions, func(a, b *action) int { return cmp.Compare(a.call, b.call) })

	past := newPast(log)
	places := map[*action]uint64{}
	for _, a := range actions {
		if a.optional() && a.position == 0 {
			continue // It may be any of several entries, or none.
		}
		floor, witness := p.floor(a, places)
		place, ok := p.place(a, floor, past)
		if !ok {
			return p.blame(ops, actions, a, floor, witness)
		}
		places[a] = place
		p.show(place, a.ret)
	}
	return Result{}
}

// floor returns the highest position that was shown before an action began, or ahead of it in its
// pipeline. In the second case it also returns the action that showed it.
func (p *Prefixes) floor(a *action, places map[*action]uint64) (floor uint64, witness *action) {
	shown := sort.Search(len(p.shownAt), func(i int) bool { return p.shownAt[i] >= a.call })
	floor = p.First - 1 + uint64(shown)
	for _, earlier := range a.behind {
		if places[earlier] > floor {
			floor = places[earlier]
			witness = earlier
		}
	}
	return floor, witness
}

func (p *Prefixes) show(position uint64, when int64) {
	count := int(position + 1 - p.First)
	for len(p.shownAt) < count {
		p.shownAt = append(p.shownAt, never)
	}
	for i := count - 1; i >= 0 && p.shownAt[i] > when; i-- {
		p.shownAt[i] = when
	}
}

// place returns the lowest position that an action can have, given that floor had been shown.
func (p *Prefixes) place(a *action, floor uint64, past *past) (uint64, bool) {
	switch {
	case a.position != 0:
		return a.position, a.position > floor
	case a.args[0] == "DBSIZE":
		return p.placeCount(a.reply, floor)
	case IsListing(a.args):
		return past.placeListing(a, floor)
	case a.writes():
		return past.placeTwin(a, floor)
	}
	return past.firstFit(floor, func(state Store) bool {
		reply, _ := a.apply(state.values(a.keys))
		return reply == a.reply
	})
}

func (p *Prefixes) placeCount(reply string, floor uint64) (uint64, bool) {
	if !p.Counts() {
		return floor, true
	}
	for position := floor; position < uint64(len(p.sizes)); position++ {
		if integer(int64(p.sizes[position])) == reply {
			return position, true
		}
	}
	return 0, false
}

func (p *Prefixes) blame(ops []Op, actions []*action, a *action, floor uint64, witness *action) Result {
	if floor < p.First {
		return violation(OutOfOrder, ops, a.ops, "this shows no prefix of the log:")
	}
	if witness != nil {
		return violation(OutOfOrder, ops, opsOf(witness, a), "#%d fits no position from %d on, which its pipeline had reached:", a.ops[0], floor)
	}
	when := p.shownAt[floor-p.First]
	blamed := []*action{a}
	if i := slices.IndexFunc(actions, func(other *action) bool { return other.ret == when }); i >= 0 {
		blamed = append(blamed, actions[i])
	}
	return violation(OutOfOrder, ops, opsOf(blamed...), "#%d fits no position from %d on, which had been shown at %v:", a.ops[0], floor, time.Duration(when))
}

// A past is every state that a few keys have had.
type past struct {
	entries []replayed
	states  []Store    // states[i] is from just before entries[i], and the last from after them all
	endings [][]ending // of each state
}

func newPast(log []Entry) *past {
	p := &past{states: []Store{{}}}
	var known []Entry
	for _, entry := range log {
		c, err := parse(entry.Args)
		if err != nil {
			continue
		}
		state := maps.Clone(p.states[len(p.states)-1])
		p.entries = append(p.entries, replayed{Entry: entry, reply: state.run(c)})
		p.states = append(p.states, state)
		known = append(known, entry)
	}
	p.endings = endingsOf(known)
	return p
}

// after returns the index of the first entry beyond a position.
func (p *past) after(position uint64) int {
	return sort.Search(len(p.entries), func(i int) bool { return p.entries[i].Position > position })
}

// firstFit returns the lowest position, from floor on, whose state fits.
func (p *past) firstFit(floor uint64, fits func(Store) bool) (uint64, bool) {
	position := floor
	for i := p.after(floor); !fits(p.states[i]) && !fitsOnceKeysEnd(p.states[i], p.endings[i], fits); i++ {
		if i == len(p.entries) {
			return 0, false
		}
		position = p.entries[i].Position
	}
	return position, true
}

// placeTwin places a write that the log has several of.
func (p *past) placeTwin(a *action, floor uint64) (uint64, bool) {
	id := identity(a.token, a.args)
	for _, entry := range p.entries[p.after(floor):] {
		if entry.reply == a.reply && identity(entry.Token, entry.Args) == id {
			return entry.Position, true
		}
	}
	return 0, false
}

// placeListing places a KEYS or the first step of a SCAN. A step that is not the last may leave keys out.
func (p *past) placeListing(a *action, floor uint64) (uint64, bool) {
	reply := a.reply
	whole := true
	if a.args[0] == "SCAN" {
		var cursor string
		cursor, reply, _ = cutBulk(strings.TrimPrefix(reply, "*2\r\n"))
		whole = cursor == bulk("0")
	}
	head, rest, _ := strings.Cut(reply, "\r\n")
	if !strings.HasPrefix(head, "*") {
		return 0, false
	}
	listed := map[string]bool{}
	for key, rest, ok := cutBulk(rest); ok; key, rest, ok = cutBulk(rest) {
		listed[unbulk(key)] = true
	}
	prefix := strings.TrimSuffix(a.args[len(a.args)-1], "*")
	return p.firstFit(floor, func(state Store) bool {
		found := 0
		for key := range state {
			switch {
			case !state.has(key) || !strings.HasPrefix(key, prefix):
			case listed[key]:
				found++
			case whole:
				return false
			}
		}
		return found == len(listed)
	})
}
