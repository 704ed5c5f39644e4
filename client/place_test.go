package client

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/share"
)

// keyAt returns a key that belongs with one of the client's nodes.
func keyAt(c *Client, node int) string {
	for i := 0; ; i++ {
		key := strconv.Itoa(i)
		if placeOf([]byte(key), 0).choose(c.routes.Load().local, 0, func(*conn) bool { return true }) == c.conns()[node] {
			return key
		}
	}
}

// signReads has each node answer GET with its own name.
func signReads(cluster *fakeserver.Cluster) {
	for _, node := range cluster.Nodes {
		node.SetHook(func(args []string, run func() string) string {
			if args[0] == "GET" {
				return "+" + node.Name + "\r\n"
			}
			return run()
		})
	}
}

func nodesOfKeys(t *testing.T, c *Client) (nodes []string) {
	for i := range 600 {
		name, _, err := c.Get(t.Context(), fmt.Sprint("ent:", i))
		if err != nil {
			t.Fatal(err)
		}
		nodes = append(nodes, string(name))
	}
	return nodes
}

func TestClientsAgreeOnAKeysNodeAndOnlyALostNodesKeysMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a", "a", "b")
		signReads(cluster)
		before := nodesOfKeys(t, connect(t, cluster, Options{DisableHedging: true}))

		slices.Reverse(cluster.Nodes)
		if !slices.Equal(before, nodesOfKeys(t, connect(t, cluster, Options{DisableHedging: true, ConnsPerNode: 2}))) {
			t.Error("a client with its addresses in another order chose other nodes")
		}

		cluster.Nodes = cluster.Nodes[:3]
		moves := map[string]int{}
		for i, after := range nodesOfKeys(t, connect(t, cluster, Options{DisableHedging: true})) {
			moves[before[i]+" to "+after]++
		}
		least := map[string]int{"a-0 to a-1": 70, "a-0 to a-2": 70, "a-1 to a-1": 160, "a-2 to a-2": 160}
		for move, count := range least {
			if moves[move] < count || len(moves) != len(least) {
				t.Fatalf("the keys went %v", moves)
			}
		}
	})
}

func TestAFrozenNodesKeysGoToItsNeighbour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a")
		signReads(cluster)
		c := connect(t, cluster, Options{})
		cluster.Nodes[0].Pause()
		defer cluster.Nodes[0].Resume()
		name, _, err := c.Get(t.Context(), keyAt(c, 0))
		expect(t, "a-1")(string(name), err)
	})
}

func TestEachKeyGoesToAKeeperAndAllNodesGetAsMany(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const seed share.Seed = 0xabc
		cluster := fakeserver.Start(t, "a", "a", "a", "a", "a")
		shares := map[string]share.Share{}
		for i, text := range []string{"all", "1/3", "2/3", "3/3", "none"} {
			node := cluster.Nodes[i]
			shares[node.Name], _ = share.Parse(text)
			node.AddToInfo("perch_bin_seed:abc\r\nperch_share:" + text + "\r\n")
		}
		signReads(cluster)
		c := connect(t, cluster, Options{DisableHedging: true})
		time.Sleep(time.Second) // New waits for only one node.
		counts := map[string]int{}
		for i, node := range nodesOfKeys(t, c) {
			if counts[node]++; !shares[node].Stores(seed, fmt.Append(nil, "ent:", i)) {
				t.Fatalf("key %d went to %s, which stores %v", i, node, shares[node])
			}
		}
		if all := slices.Sorted(maps.Values(counts)); len(all) != 4 || all[0] < 120 {
			t.Errorf("600 keys went to %v", counts)
		}
	})
}

func TestACommandGoesByItsFirstKeysTag(t *testing.T) {
	for line, key := range map[string]string{
		"get a":                               "a",
		"MGET ent:{7}:x b":                    "7",
		"GET {}{7}":                           "{}{7}",
		"GET a{{7}}":                          "{7",
		"EVALSHA 0abc 2 {q}:wait b":           "q",
		"ONCE t TICK 1 SEQ 2 FLOOR 1 SET a 1": "a",
		"ONCE t TICK 1 NOLOOP 5 HSET {u}:1 f val": "u",
		"EVAL script 0 argument":                  "",
		"PING hello":                              "",
		"GET":                                     "",
	} {
		want := anywhere
		if key != "" {
			want = placeOf([]byte(key), 0)
		}
		words := strings.Fields(line)
		if newCommand(words[0], words[1:]...).place(0) != want {
			t.Errorf("%s does not go by %q", line, key)
		}
	}
	if placeOf([]byte("{}a"), 0) == placeOf([]byte("{}b"), 0) {
		t.Error("an empty tag counts as one")
	}
}

func TestEveryReadGoesByItsFirstKey(t *testing.T) {
	for _, command := range kv.Commands {
		if command.Kind != kv.Read || command.Keys.Step == 0 {
			continue
		}
		if got, _ := firstKeyOf([]byte(command.Name)); got != command.Keys.First {
			t.Errorf("%s goes by argument %d, want %d", command.Name, got, command.Keys.First)
		}
	}
}
