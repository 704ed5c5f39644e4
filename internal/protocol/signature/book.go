package signature

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxSignatures bounds what each checkpoint carries. The oldest is dropped first, and a voter
// that finds none of its own signs again.
const maxSignatures = 32

// A Book has the latest signature of each folder in a log, the latest last. That of a folder which was
// replaced or removed stays, since a copy of that folder may yet be started. It is replaced, and never changed.
type Book []wire.Signature

// With returns the book after a signature has been chosen.
func (b Book) With(s *wire.Signature) Book {
	next := slices.DeleteFunc(slices.Clone(b), func(old wire.Signature) bool { return old.Key == s.Key })
	next = append(next, *s)
	return next[max(len(next)-maxSignatures, 0):]
}

// ToShow returns a node's signatures that its log may lack. They are all the more likely to if it has parted from this one.
func (b Book) ToShow(node wire.NodeID, theirs wire.ChosenLog, own fork.Log) (shown []wire.Signature) {
	for i := range b {
		s := &b[i]
		if s.Node != node {
			continue
		}
		log := fork.Log{ChosenLog: theirs, View: own.View}
		if own.HasParted(theirs) || theirs.Through < s.Slot || log.Lacks(s) {
			shown = append(shown, *s)
		}
	}
	return shown
}
