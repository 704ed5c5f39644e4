package node_test

import (
	"maps"
	"net"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
)

// hasWays says how a ready node must reach each of its peers.
func hasWays(want map[string]string) func(admin.NodeStatus) bool {
	return func(n admin.NodeStatus) bool {
		ways := map[string]string{}
		for _, p := range n.Peers {
			ways[p.Name] = p.Way
		}
		return n.Ready && maps.Equal(ways, want)
	}
}

func TestRegionsUseUDPUnderTLS(t *testing.T) {
	c := newSecured(t)
	c.await(hasWays(map[string]string{"b": "udp", "c": "udp"}), "a")
	c.await(hasWays(map[string]string{"a": "udp", "b": "udp"}), "c")
	c.do("root", "a", "OK", "SET", "key", "value")
	c.do("root", "c", "value", "GET", "key")
}

func TestANodeWhoseUDPPortIsTakenUsesTCP(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	squatter, err := net.ListenPacket("udp", c.node("c").Peer)
	c.check(err)
	defer squatter.Close()
	c.form()
	c.await(hasWays(map[string]string{"b": "udp", "c": "tcp"}), "a")
	c.await(hasWays(map[string]string{"a": "tcp", "b": "tcp"}), "c")
	c.eventually("the warning", func() bool { return strings.Contains(c.log("c"), "cannot use the peer port for UDP") })
}
