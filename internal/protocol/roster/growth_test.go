package roster

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

var growthSteps = flag.Int("growth-steps", 4, "how many changes of members each history of the growth model has")

// history is a cluster's changes of members, and how much of them each disk holds. A node that goes down stays
// down. That loses no case, since it may as well have been up until it last learned anything.
type history struct {
	views   []*View // the change in slot i made views[i]
	tenures Tenures
	downAt  map[wire.NodeID]wire.Slot // the last slot on the disk of each node that is down or removed
	names   []wire.NodeID             // all that were ever members
	story   string
}

// removedAtFirst is a name that was removed before each history begins.
const removedAtFirst wire.NodeID = "x"

func founded(voters, readers int) history {
	h := history{story: fmt.Sprintf("%d voters and %d readers", voters, readers)}
	var members []wire.Member
	for i := range voters + readers {
		h.names = append(h.names, h.freshName())
		members = append(members, wire.Member{Node: h.names[i], Voter: i < voters})
	}
	h.views = []*View{New(0, members, nil)}
	h.names = append(h.names, removedAtFirst)
	return h
}

func (h history) freshName() wire.NodeID { return wire.NodeID(rune('a' + len(h.names))) }
func (h history) now() wire.Slot         { return wire.Slot(len(h.views) - 1) }
func (h history) view() *View            { return h.views[h.now()] }

func (h history) saved(node wire.NodeID) wire.Slot {
	if slot, down := h.downAt[node]; down {
		return slot
	}
	return h.now()
}

func (h history) isDown(node wire.NodeID) bool {
	_, down := h.downAt[node]
	return down
}

func (h history) stop(node wire.NodeID) history {
	downAt := map[wire.NodeID]wire.Slot{node: h.saved(node)}
	maps.Copy(downAt, h.downAt)
	h.downAt = downAt
	return h
}

// change returns the history after a change of members, if a majority is up and the rule allows it.
func (h history) change(what string, node wire.NodeID, members []wire.Member) (_ history, ok bool) {
	before, after := h.view(), h.view().WithMembers(members)
	voters := VotersOf(before.Members)
	up := slices.DeleteFunc(slices.Clone(voters), h.isDown)
	if len(up) < before.Majority() || len(after.Voters) == 0 {
		return h, false
	}
	if len(h.tenures.Uninformed(voters, VotersOf(after.Members), h.saved)) > 0 {
		return h, false
	}
	h.views = append(slices.Clip(h.views), after)
	h.tenures = h.tenures.After(h.now(), before, after)
	h.story += ", " + what + " " + string(node)
	return h, true
}

func (h history) add(node wire.NodeID) (_ history, ok bool) {
	h, ok = h.change("add", node, append(slices.Clone(h.view().Members), wire.Member{Node: node}))
	h.names = append(slices.Clip(h.names), node)
	return h, ok
}

func (h history) promote(node wire.NodeID) (_ history, ok bool) {
	members := slices.Clone(h.view().Members)
	i, _ := h.view().index(node)
	members[i].Voter = true
	return h.change("promote", node, members)
}

func (h history) remove(node wire.NodeID) (_ history, ok bool) {
	i, _ := h.view().index(node)
	h, ok = h.change("remove", node, slices.Delete(slices.Clone(h.view().Members), i, i+1))
	return h.stop(node), ok
}

// explore visits all that can follow in so many steps. To add a node and promote it at once is one step.
func (h history) explore(steps int, visit func(history)) {
	visit(h)
	if steps > 0 {
		h.exploreStops(VotersOf(h.view().Members), steps, visit)
	}
}

func (h history) exploreStops(voters []wire.NodeID, steps int, visit func(history)) {
	for i, node := range voters {
		if !h.isDown(node) {
			stopped := h.stop(node)
			stopped.story += ", stop " + string(node)
			stopped.exploreStops(voters[i+1:], steps, visit)
		}
	}
	goOn := func(next history, ok bool) {
		if ok {
			next.explore(steps-1, visit)
		}
	}
	for _, node := range append(slices.Clip(h.names), h.freshName()) {
		switch m, isMember := h.view().Member(node); {
		case m.Voter:
			goOn(h.remove(node))
		case isMember:
			goOn(h.promote(node))
		case !slices.Contains(h.names, node): // A removed name never returns.
			if added, ok := h.add(node); ok {
				goOn(added, true)
				goOn(added.promote(node))
			}
		}
	}
}

// passesOver reports whether a node that hears all of the view's voters restarts, because the only other voters
// in its cluster file are names that it knows to have been removed.
func passesOver(v *View, file []wire.NodeID, wasRemoved func(wire.NodeID) bool) bool {
	others := slices.DeleteFunc(slices.Clone(file), func(node wire.NodeID) bool {
		m, _ := v.Member(node)
		return m.Voter
	})
	if known := len(file) - len(others); known < len(v.Voters) {
		return false // Such a file is no old copy of a true one.
	}
	if minority(len(v.Voters)) == 0 {
		return false // All of so few disks can be a minority of today's, and no limit on growth helps.
	}
	return len(others) > 0 && !slices.ContainsFunc(others, func(node wire.NodeID) bool { return !wasRemoved(node) })
}

// checkRestart has the voters of an earlier view restart, with no disk that holds a later change, and with
// each kind of cluster file. They must not pass over the file's other voters, if a minority of old disks is enough for that.
func (h history) checkRestart(t *testing.T, slot wire.Slot) (hidden bool) {
	old, today := h.views[slot], VotersOf(h.view().Members)
	isNew := func(node wire.NodeID) bool {
		_, isMember := old.Member(node)
		return !isMember
	}
	var oldDisks, oldDisksOfRemoved int
	for _, v := range old.Voters {
		switch {
		case h.saved(v.Node) <= slot:
		case slices.Contains(today, v.Node):
			oldDisks++
		default:
			oldDisksOfRemoved++
		}
	}
	if !slices.ContainsFunc(today, isNew) || oldDisks > minority(len(today)) {
		return false
	}
	wasRemoved := func(node wire.NodeID) bool {
		if _, isMember := old.Member(node); isMember {
			return false
		}
		return node == removedAtFirst || slices.ContainsFunc(h.views[:slot], func(v *View) bool {
			_, wasMember := v.Member(node)
			return wasMember
		})
	}
	check := func(file []wire.NodeID) {
		if passesOver(old, file, wasRemoved) {
			t.Fatalf("%s: the voters %v restart with the file %v, but today's are %v", h.story, VotersOf(old.Members), file, today)
		}
	}
	for i := range today {
		check(slices.Concat(today[:i], today[i+1:]))
		for j := range i {
			check(slices.Concat(today[:j], today[j+1:i], today[i+1:]))
		}
	}
	for _, extra := range subsets(append(slices.DeleteFunc(slices.Clone(h.names), func(n wire.NodeID) bool { return slices.Contains(today, n) }), "spare")) {
		if len(today) > 1 || oldDisksOfRemoved == 0 {
			check(slices.Concat(today, extra))
		}
		if oldDisksOfRemoved == 0 {
			for i := range today {
				check(slices.Concat(today[:i], today[i+1:], extra))
			}
		}
	}
	return true
}

func subsets(nodes []wire.NodeID) [][]wire.NodeID {
	all := [][]wire.NodeID{nil}
	for _, node := range nodes {
		for _, subset := range all {
			all = append(all, append(slices.Clip(subset), node))
		}
	}
	return all
}

func TestNoRestartPassesOverAVoterOfToday(t *testing.T) {
	for voters := 1; voters <= 5; voters++ {
		for readers := range 2 {
			t.Run(fmt.Sprintf("%d_voters_%d_readers", voters, readers), func(t *testing.T) {
				t.Parallel()
				var histories, hidden int
				founded(voters, readers).explore(*growthSteps-voters/4, func(h history) {
					histories++
					for slot := range h.now() {
						if h.checkRestart(t, slot) {
							hidden++
						}
					}
				})
				t.Logf("%d histories, and %d restarts in which no disk shows the growth", histories, hidden)
			})
		}
	}
}

// Whatever has gone before, a dead voter can be removed, and once none is dead the cluster can grow.
func TestDeadVotersCanAlwaysBeReplaced(t *testing.T) {
	for voters := 1; voters <= 5; voters++ {
		founded(voters, 0).explore(3, func(h history) {
			dead := slices.DeleteFunc(VotersOf(h.view().Members), func(n wire.NodeID) bool { return !h.isDown(n) })
			if len(h.view().Voters)-len(dead) < h.view().Majority() {
				return
			}
			for _, node := range dead {
				if _, ok := h.remove(node); !ok {
					t.Fatalf("%s: %s cannot be removed", h.story, node)
				}
			}
			fresh := h.freshName()
			added, _ := h.add(fresh)
			if _, ok := added.promote(fresh); !ok && len(dead) == 0 {
				t.Fatalf("%s: %s cannot be promoted", h.story, fresh)
			}
		})
	}
}
