package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// An excerpt of a history proves something only if it holds every write that
// its actions may have seen. Without those, a right answer would look wrong.
// With them, an excerpt of a linearizable history is linearizable, and so a
// violation in the excerpt is a violation in the whole.
type excerpter struct {
	all     []*action // by call time
	writers map[string][]*action
	sources map[*action][]*action // a cache for sourcesOf
}

func newExcerpter(actions []*action) *excerpter {
	e := &excerpter{all: actions, writers: map[string][]*action{}, sources: map[*action][]*action{}}
	for _, a := range actions {
		for _, key := range a.keys[:len(a.left)] {
			e.writers[key] = append(e.writers[key], a)
		}
	}
	return e
}

// smallestViolation returns a small group of actions that cannot be linearized.
// If the search of the whole was unfinished it may find none, and returns nil.
func smallestViolation(actions []*action, whole Verdict, budget int) []*action {
	e := newExcerpter(actions)
	// An excerpt that is hard to judge is not worth waiting for: there are others.
	const patience = 50
	tooHard := 0
	wrong := func(chosen []*action) bool {
		if tooHard == patience {
			return false
		}
		verdict := linearize(e.excerpt(chosen), false, budget/patience)
		if verdict == Unfinished {
			tooHard++
		}
		return verdict == Violation
	}
	suspects := firstWindow(actions, wrong)
	if suspects == nil {
		if whole == Unfinished {
			return nil
		}
		suspects = actions
	}
	for size := (len(suspects) + 1) / 2; size > 0; size /= 2 {
		for end := len(suspects); end > 0; end -= size {
			if rest := slices.Concat(suspects[:max(0, end-size)], suspects[end:]); wrong(rest) {
				suspects = rest
			}
		}
	}
	return e.excerpt(suspects)
}

// firstWindow tries ever longer stretches of the actions. Proving a violation
// means trying every order of all that came before it, so a short stretch often
// gives an answer where the whole does not.
func firstWindow(actions []*action, wrong func([]*action) bool) []*action {
	for size := 32; size < len(actions); size *= 4 {
		for start := 0; start+size/2 < len(actions); start += size / 2 {
			if window := actions[start:min(start+size, len(actions))]; wrong(window) {
				return window
			}
		}
	}
	return nil
}

// excerpt returns the chosen actions and the writes that they may have seen. A
// write that is there only for its value is made unconditional, so that it needs
// no sources of its own.
func (e *excerpter) excerpt(chosen []*action) (excerpt []*action) {
	kept := map[*action]*action{}
	for queue := slices.Clone(chosen); len(queue) > 0; queue = queue[1:] {
		a := queue[0]
		if kept[a] == a {
			continue
		}
		kept[a] = a
		for _, source := range e.sourcesOf(a) {
			if source.left[0] == "" {
				queue = append(queue, source) // What an unanswered INCR left depends on what it found.
			} else if kept[source] == nil {
				kept[source] = source.unconditional()
			}
		}
	}
	for _, a := range e.all {
		if kept[a] != nil {
			excerpt = append(excerpt, kept[a])
		}
	}
	return excerpt
}

func (a *action) unconditional() *action {
	blind := *a
	blind.command, blind.saw = &command{verb: verbSet, keys: a.keys, values: a.left}, nil
	if !a.optional() {
		blind.reply = replyOK
	}
	return &blind
}

// sourcesOf returns the writes whose values a may have seen.
func (e *excerpter) sourcesOf(a *action) []*action {
	sources, ok := e.sources[a]
	if ok {
		return sources
	}
	for k, saw := range a.saw {
		key := a.keys[k]
		overwritten := int64(math.MinInt64) // a write that returned before this was gone before a began
		for _, w := range e.writers[key] {
			if w.ret < a.call {
				overwritten = max(overwritten, w.call)
			}
		}
		for _, w := range e.writers[key] {
			left := w.left[slices.Index(w.keys, key)]
			possible := (saw == "" || left == "" || saw == left) && w.call <= a.ret && w.ret >= overwritten
			// The origin of a stale value is not needed for the proof, but whoever
			// reads the explanation will want it.
			if possible || saw == left && saw != "" && saw != absent {
				sources = append(sources, w)
			}
		}
	}
	e.sources[a] = sources
	return sources
}

func headline(actions []*action) string {
	var positions []string
	for _, a := range actions[max(0, len(actions)-maxShown):] {
		if a.position > 0 {
			positions = append(positions, fmt.Sprintf("#%d at %d", a.ops[0], a.position))
		}
	}
	text := "no order of these operations gives their replies"
	if len(positions) > 0 {
		text += " (the log has " + strings.Join(positions, ", ") + ")"
	}
	return text + ":"
}
