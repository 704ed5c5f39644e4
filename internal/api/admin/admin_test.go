package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The commands themselves are tested on real clusters, in package node.

func TestFoundingID(t *testing.T) {
	ours := charter{Members: []Member{{Name: "a", Voter: true}}}
	id := ours.id(0)
	empty, down := NodeStatus{}, NodeStatus{Error: "down"}
	begun, used := NodeStatus{ClusterID: id}, NodeStatus{ClusterID: id, Started: true}
	for want, nodes := range map[string][]NodeStatus{
		fmt.Sprint(id, " <nil>"): {empty, begun, begun},
		"already exists":         {down, empty, used},
		"needs no repeat":        {used},
		"run perch upgrade":      {{ClusterID: id, Started: true, Name: "a", Members: ours.Members, Build: version.Range{Newest: 2}}},
		"has its log":            {{ClusterID: charter{}.id(0), Started: true}},
		"must be running":        {empty, empty, down},
		"divided":                {begun, {ClusterID: ours.id(2 << 32)}, empty},
		"another cluster file":   {empty, {ClusterID: charter{}.id(0)}},
	} {
		id, err := summarize("c", nodes).foundingID(ours)
		if got := fmt.Sprint(id, " ", err); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestNoCommandAdvisesInitWhileANodeIsSilent(t *testing.T) {
	err := summarize("c", []NodeStatus{{Name: "old", Error: "down"}, {Name: "new"}}).Formed()
	if !isPending(err) || strings.Contains(err.Error(), "init") || !strings.Contains(err.Error(), "old (down)") {
		t.Errorf("beside a silent node: %v", err)
	}
	if err := summarize("c", []NodeStatus{{Name: "new"}}).Formed(); isPending(err) || !strings.Contains(err.Error(), "perch init") {
		t.Errorf("with all nodes empty: %v", err)
	}
}

func TestTheStatusSaysThatASnapshotDoesNotFit(t *testing.T) {
	v := View{Replica: &replica.Status{Waiting: "it is fetching a snapshot"}, NoRoom: "it needs 2 GiB"}
	if got := v.waiting(); !strings.Contains(got, v.NoRoom) {
		t.Errorf("it says %q", got)
	}
}

func TestARecoveryInADisputeDoesNotClaimToTakeWrites(t *testing.T) {
	for _, isDisputed := range []bool{false, true} {
		members := []Member{{Name: "a", Voter: true}}
		s := summarize("c", []NodeStatus{{Name: "a", ClusterID: 1, Members: members, Leader: "a", Joined: true, Ready: !isDisputed, Disputed: isDisputed}})
		r := recovering{Client: &Client{notes: io.Discard}}
		if err := r.step(t.Context(), s); err != nil || strings.Contains(r.Outcome(), "takes writes") == isDisputed {
			t.Errorf("disputed %v: it ends with %v, %s", isDisputed, err, r.Outcome())
		}
	}
}

func TestLeaderNeedsAMajorityOfVoters(t *testing.T) {
	members := []Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "r"}}
	for want, leaders := range map[string][]string{"b": {"a", "b", "b", "a"}, "": {"a", "", "b", "a"}} {
		var nodes []NodeStatus
		for i, m := range members {
			nodes = append(nodes, NodeStatus{Name: m.Name, ClusterID: 1, Members: members, Leader: leaders[i], Joined: true})
		}
		if got := summarize("c", nodes).Leader; got != want {
			t.Errorf("%q gave %q, not %q", leaders, got, want)
		}
	}
}

type fakeNode struct {
	view   View
	usage  Usage
	result error
	Node   // the rest is not called
}

func (n fakeNode) View() View                               { return n.view }
func (n fakeNode) Usage() Usage                             { return n.usage }
func (n fakeNode) Operate(context.Context, Operation) error { return n.result }

func TestEndpoints(t *testing.T) {
	caughtUp := &replica.Status{Ready: true, Peers: []replica.PeerStatus{{Node: "b"}}}
	good := View{Cluster: "c", Replica: caughtUp, Leased: true, Traffic: map[wire.NodeID]transport.Traffic{"b": {Sent: 9}}}
	const order = `{"cluster": "c"}`
	for _, test := range []struct {
		node          fakeNode
		request, body string
		site          string
		code          int
		want          string
	}{
		{node: fakeNode{view: good}, request: "GET /readyz", code: 200},
		{node: fakeNode{view: View{Replica: caughtUp}}, request: "GET /readyz", code: 503, want: "no lease"},
		{node: fakeNode{view: View{Replica: &replica.Status{Waiting: "for b"}, Leased: true}}, request: "GET /readyz", code: 503, want: "for b"},
		{node: fakeNode{view: good}, request: "GET /metrics", code: 200, want: `perch_peer_sent_bytes_total{peer="b"} 9`},
		{node: fakeNode{view: good}, request: "POST /do/recover", body: order, code: 200},
		{node: fakeNode{view: good}, request: "GET /do/recover", code: 405},
		{node: fakeNode{view: good}, request: "POST /do/recover", body: order, site: "cross-site", code: 403},
		{node: fakeNode{view: good}, request: "POST /do/recover", body: `{"cluster": "d"}`, code: 400},
		{node: fakeNode{view: good}, request: "POST /do/found", body: order, code: 400},
		{node: fakeNode{view: good}, request: "POST /do/pin", body: order, code: 400},
		{node: fakeNode{view: good}, request: "POST /do/add", body: order, code: 400},
		{node: fakeNode{view: good, result: machine.ErrTryAgain}, request: "POST /do/promote", body: order, code: statusNoEffect},
		{node: fakeNode{view: good, result: machine.ErrUnknown}, request: "POST /do/promote", body: order, code: statusUnknown},
		{node: fakeNode{view: good, result: errors.New("never")}, request: "POST /do/promote", body: order, code: http.StatusConflict, want: "never"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		request, got := httptest.NewRequest(method, path, strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", test.site)
		NewServer(test.node, nil, Page{}, slog.New(slog.DiscardHandler)).Handler.ServeHTTP(got, request)
		if got.Code != test.code || !strings.Contains(got.Body.String(), test.want) {
			t.Errorf("%s %s: got %d %s; want %d %s", test.request, test.body, got.Code, got.Body, test.code, test.want)
		}
	}
}
