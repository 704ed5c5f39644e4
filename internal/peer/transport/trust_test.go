package transport

import (
	"context"
	"net"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// newAuthority returns the credentials of two nodes under an authority of their own.
func newAuthority(t *testing.T) map[string]*certs.Node {
	file := &config.Cluster{Name: "test", Certs: t.TempDir(), Nodes: []config.Node{{Name: "a", Client: "a:1", Admin: "a:2"}, {Name: "b", Client: "b:1", Admin: "b:2"}}}
	_, err := certs.Make(file, false)
	nodes := map[string]*certs.Node{}
	for _, n := range file.Nodes {
		if err == nil {
			nodes[n.Name], err = certs.Load(file, n.Name)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return nodes
}

func TestAPeerOfADroppedAuthorityLosesEveryWayIn(t *testing.T) {
	old, renewed := newAuthority(t), newAuthority(t)
	secure := func(o *Options) {
		o.Security, o.Trusts = old[string(o.Self)], old[string(o.Self)].Trusts
		o.ServeSnapshot = func(ctx context.Context, _ wire.NodeID, _ net.Conn) { <-ctx.Done() }
	}
	b := startFar(t, "b", book{}, secure)
	a := startFar(t, "a", book{"b": b.address()}, secure)
	awaitUDP(t, a, b)
	first := a.peer("b")
	if a.Recheck(); a.peer("b") != first {
		t.Fatal("a peer that is still trusted was cut off")
	}
	snapshot, err := a.DialSnapshot(t.Context(), "b")
	if err != nil {
		t.Fatal(err)
	}

	old["a"].Renew(renewed["a"])
	a.Recheck()
	await(t, "the end of connections and sessions", func() bool {
		first.path.mu.Lock()
		hasSession := first.path.in != nil || first.path.out != nil
		first.path.mu.Unlock()
		return !hasSession && !a.Traffic()["b"].Connected && !b.Traffic()["a"].Connected
	})
	await(t, "the end of the snapshot", func() bool {
		_, err := snapshot.Write([]byte{0})
		return err != nil
	})

	old["b"].Renew(renewed["b"])
	awaitUDP(t, a, b)
}
