// Package removal keeps a removed name out of the cluster for good (R15).
//
// A removed node keeps its key, and need not run this code. So once a node has seen a removal released, it
// drops all that the name sends or passes on, and sends it nothing that holds a key or a value. To the rest
// of the protocol that is only the loss of messages.
//
// The log never adds a removed name again. So however old a disk is, a name that it knows to have been
// removed is no member today. It need not listen to that name, and a restart need not wait for it.
//
// Earlier releases did let names return. A log that only they have written may take a member for removed.
// Until this release has written to it, its node hears a removed name that its cluster file lists, and
// joins no restart if another claims to have more of the log.
package removal

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Every checkpoint carries the names, and none may be forgotten. So no node is added once they take this much.
// That is some 20,000 removals.
const maxBytes = 256 << 10

// A List has the names that a log has removed. It is replaced, and never changed, so checkpoints may share it.
type List struct {
	Names []wire.NodeID // the latest last

	// Final says that none of them can return in a later slot: see wire.Join.
	Final bool
}

// After returns the list after a write that has changed the view.
func (l List) After(w *wire.Write, before, after *roster.View) List {
	if w.Join != nil {
		l.Final = l.Final || w.Join.RetiresNames
		return l
	}
	names := slices.Clone(l.Names)
	for _, m := range before.Members {
		names = append(names, m.Node)
	}
	names = slices.DeleteFunc(names, func(node wire.NodeID) bool {
		_, isMember := after.Member(node)
		return isMember
	})
	l.Names = nil
	if len(names) > 0 {
		l.Names = names
	}
	return l
}

// Has reports whether the log has removed a name.
func (l List) Has(node wire.NodeID) bool { return slices.Contains(l.Names, node) }

// IsRetired reports whether a name is sure to be no member today, however old this list is.
func (l List) IsRetired(node wire.NodeID) bool { return l.Final && l.Has(node) }

// CheckNew returns an error if a name may not be added.
func (l List) CheckNew(node wire.NodeID) error {
	if l.Has(node) {
		return fmt.Errorf("%s was removed from the cluster, and %s", node, Advice)
	}
	bytes := 0
	for _, name := range l.Names {
		bytes += len(name)
	}
	if bytes >= maxBytes {
		return fmt.Errorf("the cluster has removed %d names, and could remember no more: to replace a machine, start it empty under a member's name; to go on adding, restore a backup as a new cluster", len(l.Names))
	}
	return nil
}

// Advice says how to bring back a machine whose name was removed.
const Advice = "a removed name never returns: give the node a new name in the cluster file, and a new data folder, and run `perch member add` with that name"
