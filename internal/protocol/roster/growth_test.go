package roster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// history is a cluster's changes of members, and how much of them each disk holds. A node that goes down stays
// down. That loses no case, since it may as well have been up until it last learned anything.
type history struct {
	views   []*View // the change in slot i made views[i]
	tenures Tenures
	downAt  map[wire.NodeID]wire.Slot // the last slot on the disk of each node that is down or removed
	names   []wire.NodeID             // all that were ever members
	story   string
}

func founded(voters, readers int) history {
	h := history{story: fmt.Sprintf("%d voters and %d readers", voters, readers)}
	var members []wire.Member
	for i := range voters + readers {
		h.names = append(h.names, h.freshName())
		members = append(members, wire.Member{Node: h.names[i], Voter: i < voters})
	}
	h.views = []*View{New(0, members, nil)}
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

// Voter c is down throughout. It may miss one promotion, and no more.
func TestAClusterGrowsByOneVoterAtMostBehindAVotersBack(t *testing.T) {
	h := founded(3, 0).stop("c")
	for i, name := range []wire.NodeID{"d", "e"} {
		h, _ = h.add(name)
		var ok bool
		if h, ok = h.promote(name); ok != (i == 0) {
			t.Fatalf("%s: the promotion of %s is allowed: %t", h.story, name, ok)
		}
	}
}
