package history

import (
	"cmp"
	"slices"
)

// DefaultBudget takes a second or two and a few hundred megabytes to use up.
const DefaultBudget = 300_000

// Options adjusts [Check]. The zero value checks the replies alone.
type Options struct {
	// Log, unless nil, is the cluster's log in order of position, read after the
	// last operation ended. It holds every entry for the operations' keys; others
	// are ignored or may be left out.
	//
	// Check then demands that the log agrees with the replies, learns what became
	// of Unknown writes, and holds the writes to each key to the log's order. That
	// is stricter, and leaves next to nothing to search.
	Log []Entry

	// EarliestEnd, if set, returns the first time on the operations' clock at which a key with some deadline may
	// be absent, or Never. A deadline is in milliseconds since 1970. Without it, the log must have every EXPIRED.
	EarliestEnd func(deadline int64) int64

	// Budget bounds the states tried for one group of keys, beyond one for each
	// operation. It is a count and not a time, so that results repeat. Zero means
	// DefaultBudget.
	Budget int
}

// Check decides whether the operations are linearizable, given that all their
// keys start out absent. It leaves listings to [Prefixes].
func Check(ops []Op, options Options) Result {
	ops, log, result := complete(ops, options.Log, options.EarliestEnd)
	if !result.OK() {
		return result
	}
	if result = applyRefusals(ops); !result.OK() {
		return result
	}
	actions, result := actionsOf(ops)
	if result.OK() && log != nil {
		actions, result = resolve(ops, actions, log)
	}
	if !result.OK() {
		return result
	}
	prepare(actions)
	budget := cmp.Or(options.Budget, DefaultBudget)
	for _, group := range partition(actions) {
		verdict := linearize(group, true, budget)
		if verdict == Linearizable {
			continue
		}
		if core := smallestViolation(group, verdict, budget); core != nil {
			return violation(WrongAnswer, ops, opsOf(core...), "%s", headline(core))
		}
		result = unfinished("gave up on the %d operations tied to key %q after %d states; give the log, or spread the load over more keys",
			len(group), group[0].keys[0], budget)
	}
	return result
}

// prepare readies actions for a search, and sorts them by call time.
func prepare(actions []*action) {
	for _, a := range actions {
		a.deduce()
	}
	slices.SortStableFunc(actions, func(a, b *action) int { return cmp.Compare(a.call, b.call) })
}

// partition splits actions into groups that share no key and no pipeline.
// Linearizability is local, so each group can be judged alone.
func partition(actions []*action) [][]*action {
	parent := map[string]string{} // a forest of keys; roots have no entry
	var root func(key string) string
	root = func(key string) string {
		up, ok := parent[key]
		if !ok {
			return key
		}
		up = root(up)
		parent[key] = up
		return up
	}
	join := func(a, b string) {
		if a, b = root(a), root(b); a != b {
			parent[b] = a
		}
	}
	for _, a := range actions {
		for _, key := range a.keys[1:] {
			join(a.keys[0], key)
		}
		for _, earlier := range a.behind {
			join(a.keys[0], earlier.keys[0])
		}
	}
	var groups [][]*action
	index := map[string]int{}
	for _, a := range actions {
		key := root(a.keys[0])
		if _, ok := index[key]; !ok {
			index[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], a)
	}
	return groups
}
