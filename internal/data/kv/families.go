package kv

import (
	"container/list"
	"iter"
	"slices"
	"sync"
)

// A family is the watches that one user holds under one label. An heir is judged by whole families: see heirs.go.
type family struct {
	label Label
	owner Owner

	open, lost list.List // of *heldList

	lists, keys int
}

// A membership is a list's place in a family.
type membership struct {
	family *family
	place  *list.Element
}

// families finds the labelled watches. Only the applier changes them, and it reads them without the lock.
// Origins take the lock, and read only the owners and the counts.
type families struct {
	mu      sync.Mutex
	byLabel map[Label][]*family // A label has several only if it was forged, or is silentLabel.
}

func (fs *families) clear() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.byLabel = map[Label][]*family{}
}

// of returns an owner's family as a slice of one, or of none.
func (fs *families) of(label Label, owner Owner) []*family {
	all := fs.byLabel[label]
	if i := slices.IndexFunc(all, func(f *family) bool { return f.owner == owner }); i >= 0 {
		return all[i : i+1 : i+1]
	}
	return nil
}

// note takes the WATCH that has just joined a list. The first decides the list's families.
func (fs *families) note(l *heldList, w *heldWatch) {
	if l.watches[0].source.Label == 0 {
		return
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(l.watches) == 1 {
		fs.join(l, w.source.Label)
		if w.source.isSilent {
			fs.join(l, silentLabel)
		}
	}
	for i := range l.memberships {
		m := &l.memberships[i]
		m.family.keys += len(w.keys)
		m.leave()
		queue := &m.family.open
		if l.isLost() {
			queue = &m.family.lost
		}
		m.place = queue.PushBack(l)
	}
}

func (fs *families) join(l *heldList, label Label) {
	owner := l.watches[0].owner
	if fs.of(label, owner) == nil {
		fs.byLabel[label] = append(fs.byLabel[label], &family{label: label, owner: owner})
	}
	f := fs.of(label, owner)[0]
	f.lists++
	l.memberships = append(l.memberships, membership{f, f.open.PushBack(l)})
}

// leave relies on Remove, which ignores an element of another list.
func (m membership) leave() {
	m.family.open.Remove(m.place)
	m.family.lost.Remove(m.place)
}

// forget takes a list that has been released.
func (fs *families) forget(l *heldList) {
	if l.memberships == nil {
		return
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, m := range l.memberships {
		m.leave()
		f := m.family
		f.lists--
		f.keys -= l.keys
		if f.lists > 0 {
			continue
		}
		fs.byLabel[f.label] = slices.DeleteFunc(fs.byLabel[f.label], func(other *family) bool { return other == f })
		if len(fs.byLabel[f.label]) == 0 {
			delete(fs.byLabel, f.label)
		}
	}
}

// listsIn visits the lists of some queues. Their order differs after a restart, so no result may depend on it.
func listsIn(queues ...*list.List) iter.Seq[*heldList] {
	return func(yield func(*heldList) bool) {
		for _, queue := range queues {
			for e := queue.Front(); e != nil; e = e.Next() {
				if !yield(e.Value.(*heldList)) {
					return
				}
			}
		}
	}
}

// searchWork is the most that an heir would be charged for its search, as things stand. Any goroutine may call it.
func (fs *families) searchWork(h *heirsClaim) (work int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range h.judges(fs) {
		work += workPerComparison*f.lists + h.workPerKey()*f.keys
	}
	return work
}

// has is for any goroutine.
func (fs *families) has(label Label, owner Owner) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.of(label, owner) != nil
}

// hasOtherOwner reports whether anybody else holds watches under a label. Any goroutine may call it.
func (fs *families) hasOtherOwner(label Label, owner Owner) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return len(fs.byLabel[label]) > len(fs.of(label, owner))
}
