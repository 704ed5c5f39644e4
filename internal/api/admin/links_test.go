package admin

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestStatusShowsEachLink(t *testing.T) {
	view := View{
		Replica: &replica.Status{Node: "a", Peers: []replica.PeerStatus{{Node: "b"}, {Node: "c"}, {Node: "d"}, {Node: "e"}}},
		Traffic: map[wire.NodeID]transport.Traffic{
			"b": {Connected: true},
			"c": {Connected: true, Fallback: true},
			"d": {Connected: true, UDP: true, View: datagram.View{Loss: 0.05}},
		},
	}
	status := describe(view)
	for i, want := range []string{"tcp", "tcp", "udp", ""} {
		if got := status.Peers[i]; got.Way != want {
			t.Errorf("the way to %s is %q", got.Name, got.Way)
		}
	}
	var text strings.Builder
	if err := summarize("c", []NodeStatus{status}).Print(&text); err != nil {
		t.Fatal(err)
	}
	if want := "5% of its packets to d are lost; UDP is blocked to or from c\n"; !strings.Contains(text.String(), want) {
		t.Errorf("%q is not in:\n%s", want, &text)
	}
}
