package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A key that has expired is absent from one instant on, and its EXPIRED entry may come later, though before the
// key's next write. Keys end in the order of their deadlines, and the keys of one entry need not have ended together.

// follow is Consumer.Apply for a log that may lack the entries of other keys. Whether that log makes sense is judged elsewhere.
func (c *Consumer) follow(e Entry) {
	c.Position = e.Position - 1
	_ = c.Apply(e)
}

// addExpiries gives each key's end an entry of its own, and an operation that may take effect at any time from when its deadline
// may have passed. Where that is known, a key that has a deadline at a FLUSHALL or at the log's end gets them too, since it may have ended unlisted.
func addExpiries(ops []Op, log []Entry, earliestEnd func(deadline int64) int64) ([]Op, []Entry) {
	if len(log) == 0 {
		return ops, log
	}
	var consumer Consumer
	split := make([]Entry, 0, len(log))
	earliest := func(key string) int64 {
		if deadline, ok := consumer.Deadlines[key]; ok {
			return earliestEnd(deadline)
		}
		return 0
	}
	end := func(e Entry, key string, from int64) {
		op := Op{Node: "the leader", Call: from, Outcome: Unknown}
		e.Args, e.Token, e.Result = []string{"EXPIRED", key}, fmt.Sprint("expiry of ", key, " at ", e.Position), ""
		op.Args = slices.Concat([]string{"ONCE", e.Token}, e.Args)
		ops, split = append(ops, op), append(split, e)
	}
	endRemaining := func(position uint64, call, ret int64) {
		for _, key := range slices.Sorted(maps.Keys(consumer.Deadlines)) {
			if from := earliest(key); from != Never && from <= ret {
				end(Entry{Position: position}, key, min(from, call))
			}
		}
	}
	for _, e := range log {
		switch {
		case len(e.Args) > 0 && e.Args[0] == "EXPIRED" && (e.Result == "" || e.Result == integer(int64(len(e.Args)-1))):
			for _, key := range e.Args[1:] {
				end(e, key, earliest(key))
			}
		case len(e.Args) > 0 && e.Args[0] == "FLUSHALL":
			call, ret := spanOf(ops, e)
			endRemaining(e.Position, call, ret)
			fallthrough
		default:
			split = append(split, e)
		}
		if earliestEnd != nil {
			consumer.follow(e)
		}
	}
	endRemaining(log[len(log)-1].Position+1, Never, Never)
	return ops, split
}

// spanOf returns when the first operation began that an entry may be, and when the last had ended.
func spanOf(ops []Op, e Entry) (call, ret int64) {
	call = Never
	for _, op := range ops {
		if token, args := splitOnce(op.Args); len(args) == 0 || identity(token, args) != identity(e.Token, e.Args) {
			continue
		}
		call, ret = min(call, op.Call), max(ret, op.Return)
		if op.Outcome == Unknown {
			ret = Never
		}
	}
	return call, ret
}

// inLogOrder puts the keys that end unlisted ahead of their FLUSHALL, whose position they share. The names sort that way.
func inLogOrder(a, b *action) int {
	return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.args[0], b.args[0]))
}

// Never is the time of what has not happened.
const Never = never

// An ending is a key's deadline in some state.
type ending struct {
	key      string
	deadline int64
	isKept   bool // a later write has found the key alive
}

// endingsOf returns the keys that have a deadline before each entry of a log, and after the last, in the order of their deadlines.
func endingsOf(log []Entry) [][]ending {
	endings := make([][]ending, len(log)+1)
	var consumer Consumer
	for i, e := range log {
		consumer.follow(e)
		for _, key := range slices.Sorted(maps.Keys(consumer.Deadlines)) {
			endings[i+1] = append(endings[i+1], ending{key: key, deadline: consumer.Deadlines[key]})
		}
		slices.SortStableFunc(endings[i+1], func(a, b ending) int { return int(a.deadline - b.deadline) })
	}
	isKept := map[string]bool{}
	for i, e := range slices.Backward(log) {
		c, _ := parse(e.Args)
		for _, key := range c.keys {
			isKept[key] = e.Args[0] != "EXPIRED" && e.Args[0] != "FLUSHALL"
		}
		for j := range endings[i] {
			endings[i][j].isKept = isKept[endings[i][j].key]
		}
	}
	return endings
}

// fitsOnceKeysEnd reports whether a state fits without all the keys that are due by some time.
func fitsOnceKeysEnd(state Store, endings []ending, fits func(Store) bool) bool {
	for i, e := range endings {
		if e.isKept {
			return false
		}
		if i == 0 {
			state = maps.Clone(state)
		}
		delete(state, e.key)
		if (i+1 == len(endings) || endings[i+1].deadline > e.deadline) && fits(state) {
			return true
		}
	}
	return false
}
