package putback

import "sort"

// An index finds what a walk back through a History would, in a few steps. It is no part of the replicated state.
// Most pops are never asked about, so it catches up only when a push is judged.
//
// An event's position counts all that the History has ever had, from 1. The index may still have some that are forgotten.
type index struct {
	begin, end int // it has the positions after the first, and through the second

	popped  map[popOfKey]int
	cleared map[uint64]int
	emptied map[uint64][]ending // by rising position and deadline, since an earlier deadline hides those before it
}

type popOfKey struct{ key, receipt uint64 }

type ending struct {
	position int
	deadline int64
}

// catchUp takes a History's events, and how many it has forgotten.
func (x *index) catchUp(events []event, forgotten int) {
	if x.popped == nil {
		*x = index{begin: forgotten, end: forgotten, popped: map[popOfKey]int{}, cleared: map[uint64]int{}, emptied: map[uint64][]ending{}}
	}
	for _, e := range events[x.end-forgotten:] {
		x.end++
		switch e.kind {
		case popped:
			x.popped[popOfKey{e.key, e.value}] = x.end
		case cleared:
			x.cleared[e.key] = x.end
		case emptied:
			earlier := x.emptied[e.key]
			kept := sort.Search(len(earlier), func(i int) bool { return earlier[i].deadline >= int64(e.value) })
			x.emptied[e.key] = append(earlier[:kept], ending{x.end, int64(e.value)})
		}
	}
}

// forget drops the index once half of it is forgotten.
func (x *index) forget(forgotten int) {
	if 2*forgotten >= x.begin+x.end {
		*x = index{}
	}
}

// judge is History.Judge, for an index that has caught up.
func (x *index) judge(key uint64, receipt Receipt, now int64, forgotten int) (v Verdict) {
	endings, pop := x.emptied[key], x.popped[popOfKey{key, uint64(receipt)}]
	stop := max(pop, x.cleared[key], forgotten+1)
	if past := sort.Search(len(endings), func(i int) bool { return endings[i].deadline > now }); past > 0 {
		stop = max(stop, endings[past-1].position)
	}
	if n := len(endings); n > 0 && endings[n-1].position >= stop && endings[n-1].deadline > now {
		v.Deadline = endings[n-1].deadline
	}
	v.MayRun, v.Steps = stop == pop, x.end-stop+1
	return v
}
