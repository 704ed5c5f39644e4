package sentinel

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// line puts regions on a line, so many milliseconds from its start.
var line = map[string]time.Duration{"use": 0, "usw": 60, "euw": -80}

var regions = []string{"euw", "use", "usw"}

// parseCluster reads nodes such as "use-1 silent=3s, usw-1 stopping".
func parseCluster(t *testing.T, text string) (all []*candidate) {
	for description := range strings.SplitSeq(text, ", ") {
		words := strings.Fields(description)
		name := words[0]
		c := &candidate{node: wire.NodeID(name), Listing: &wire.Listing{
			Region: name[:3], Client: name + ":6401", Replica: name + ":6501", Sentinel: name + ":6601", Serving: true,
		}}
		for _, region := range regions {
			c.Distances = append(c.Distances, wire.Distance{Region: region, RoundTrip: (line[region] - line[c.Region]).Abs() * time.Millisecond})
		}
		for _, word := range words[1:] {
			c.apply(t, word)
		}
		all = append(all, c)
	}
	return all
}

func (c *candidate) apply(t *testing.T, word string) {
	word, length, _ := strings.Cut(word, "=")
	switch word {
	case "silent":
		var err error
		if c.silentFor, err = time.ParseDuration(length); err != nil {
			t.Fatal(err)
		}
		c.absent = c.silentFor >= replicaPatience
	case "leaseless":
		c.Serving = false
	case "stopping":
		c.Serving = false
		c.Stopping = true
	case "no-replica":
		c.Replica = ""
	default:
		t.Fatal("unknown word", word)
	}
}

func namesOf(candidates []*candidate) string {
	var names []string
	for _, c := range candidates {
		names = append(names, string(c.node))
	}
	return strings.Join(names, " ")
}

func TestWhereARegionsClientsGo(t *testing.T) {
	for _, c := range []struct{ name, cluster, master, successor, replicas string }{
		{"a new cluster", "use-1, use-2, usw-1", "", "use-1", "use-1 use-2"},
		{"one that has only just started", "use-1 leaseless, usw-1", "", "use-1", "usw-1"},
		{"a stop", "use-1 stopping, use-2, usw-1", "use-1", "use-2", "use-2"},
		{"the last node stops", "use-1 stopping, euw-1, usw-1, usw-2", "use-1", "usw-1", "usw-1 usw-2"},
		{"a freeze", "use-1 silent=3s, euw-1, usw-1", "use-1", "usw-1", "usw-1"},
		{"home again", "use-1, usw-1", "usw-1", "use-1", "use-1"},
		{"no successor lacks a lease", "use-1 leaseless, usw-1, euw-1", "usw-1", "euw-1", "usw-1"},
		{"cut off", "use-1 leaseless, usw-1 silent=1h, euw-1 silent=4s", "use-1", "", "euw-1"},
		{"no leases anywhere", "use-1 leaseless, usw-1 leaseless", "use-1", "", "use-1"},
		{"the only node stops", "use-1 stopping", "use-1", "", "use-1"},
		{"no replica ports", "use-1 no-replica", "", "use-1", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			v := newView(parseCluster(t, c.cluster))
			successor, _ := advice{view: v}.Successor(master.Seat{Region: "use", Node: wire.NodeID(c.master)})
			if replicas := namesOf(v.replicas("use")); string(successor.Node) != c.successor || replicas != c.replicas {
				t.Errorf("the successor is %q, and the replicas are %q", successor.Node, replicas)
			}
		})
	}
}

// directoryOf takes the master of use.
func directoryOf(t *testing.T, cluster string, node wire.NodeID, last *directory) *directory {
	all := parseCluster(t, cluster)
	record := new(master.Record).Apply([]master.Seat{{Region: "use", Node: node, Address: string(node) + ":6401", State: master.Seated}})
	return newDirectory(newView(all), all[0], regions, master.Reading{Record: record, Until: math.MaxInt64}, last, time.Now())
}

func TestEventsOfAStop(t *testing.T) {
	before := directoryOf(t, "use-1, usw-1, euw-1", "use-1", nil)
	after := directoryOf(t, "use-1 stopping, usw-1, euw-1", "usw-1", before)
	want := []event{
		{channel: switchMaster, text: "use use-1 6401 usw-1 6401"},
		{channel: wentDown, text: "slave use-1:6501 use-1 6501 @ use usw-1 6401"},
		{channel: cameUp, text: "slave usw-1:6501 usw-1 6501 @ use usw-1 6401"},
		{channel: newReplica, text: "slave usw-1:6501 usw-1 6501 @ use usw-1 6401"},
	}
	if got := before.changesTo(after); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestABriefLapseMovesNobodyAndAFreezeDoes(t *testing.T) {
	var f fitness
	now := time.Now()
	pass := func(length time.Duration, ready, want bool) {
		t.Helper()
		for range length / lookInterval {
			now = now.Add(lookInterval)
			f.observe(ready, now, lookInterval)
		}
		if f.serving != want {
			t.Fatalf("serving is %v", f.serving)
		}
	}
	pass(time.Second, false, false)
	pass(lookInterval, true, true)
	pass(200*time.Millisecond, false, true)
	pass(lookInterval, true, true)
	now = now.Add(3 * time.Second)
	pass(500*time.Millisecond, true, false)
	pass(500*time.Millisecond, true, true)
	pass(500*time.Millisecond, false, false)
}

func TestDistancesOutliveTheirRegionAndIgnoreJitter(t *testing.T) {
	status := &replica.Status{Members: []wire.Member{{Node: "euw-1", Region: "euw"}, {Node: "use-1", Region: "use"}, {Node: "usw-1", Region: "usw"}}}
	status.Peers = []replica.PeerStatus{
		{Node: "euw-1", RoundTrip: 83 * time.Millisecond},
		{Node: "use-1", RoundTrip: 300 * time.Millisecond, Silent: true},
		{Node: "usw-1", RoundTrip: 60 * time.Millisecond},
	}
	var known []wire.Distance
	for _, region := range regions {
		known = append(known, wire.Distance{Region: region, RoundTrip: 80 * time.Millisecond})
	}
	if got := fmt.Sprint(measureDistances(status, regions, known)); got != "[{euw 80ms} {use 80ms} {usw 60ms}]" {
		t.Error(got)
	}
}
