package wire

import (
	"slices"
	"testing"
)

func TestAMessagePassesItsRelaysInOrder(t *testing.T) {
	for _, m := range []Message{{}, {Via: "b"}, {Via: "b", Then: "c"}} {
		m.From.Node = "a"
		m.To = "z"
		way := slices.DeleteFunc([]NodeID{"a", m.Via, m.Then, "z"}, func(n NodeID) bool { return n == "" })
		for i := 1; i < len(way); i++ {
			if hop := m.Hop(way[i-1]); hop != way[i] {
				t.Errorf("on the way %v, %s hands it to %s", way, way[i-1], hop)
			}
			if last := m.LastHop(way[i]); last != way[i-1] {
				t.Errorf("on the way %v, %s takes it from %s", way, way[i], last)
			}
		}
	}
}

func TestANodeOffTheWayTakesAMessageFromNobody(t *testing.T) {
	for _, m := range []Message{{To: "z", Via: "b"}, {To: "z", Via: "b", Then: "c"}, {To: "x", Then: "c"}, {To: "z", Then: "x"}} {
		m.From.Node = "a"
		if last := m.LastHop("x"); last != "" {
			t.Errorf("x takes %+v from %s", m, last)
		}
	}
}
