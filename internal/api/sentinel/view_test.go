package sentinel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// line puts regions on a line, so many milliseconds from its start.
var line = map[string]time.Duration{"use": 0, "usw": 60, "euw": -80}

var regions = []string{"euw", "use", "usw"}

// parseCluster reads nodes such as "use-1 use silent=3s", which claims use and is silent.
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
	case "gone":
		c.gone = true
	case "leaseless":
		c.Serving = false
	case "stopping":
		c.Serving = false
		c.Stopping = true
	case "no-replica":
		c.Replica = ""
	default:
		c.Masters = append(c.Masters, word)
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
	for _, c := range []struct{ name, cluster, named, master, replicas, claims, yields string }{
		{"a new cluster", "use-1, use-2, usw-1", "", "use-1", "use-1 use-2", "use-1", ""},
		{"no move within a region", "use-1, use-2 use, usw-1", "", "use-2", "use-1 use-2", "", ""},
		{"a stop", "use-1 stopping, use-2, usw-1", "use-1", "use-2", "use-2", "use-2", ""},
		{"the last node stops", "use-1 stopping, euw-1, usw-1, usw-2", "use-1", "usw-1", "usw-1 usw-2", "usw-1", ""},
		{"a freeze moves only readers", "use-1 use silent=3s, euw-1, usw-1", "use-1", "use-1", "usw-1", "", ""},
		{"a long freeze", "use-1 use silent=5s, euw-1, usw-1", "use-1", "usw-1", "usw-1", "usw-1", ""},
		{"a crash", "use-1 use silent=50ms gone, usw-1", "use-1", "usw-1", "usw-1", "usw-1", ""},
		{"a master without a lease lets go by itself", "use-1 use leaseless, usw-1", "use-1", "use-1", "usw-1", "", ""},
		{"home claims the region back", "use-1, usw-1 use", "usw-1", "usw-1", "use-1", "use-1", ""},
		{"the stand-in is named until it has drained", "use-1 use, usw-1 use", "usw-1", "usw-1", "use-1", "", "usw-1"},
		{"and by a sentinel that has just started", "use-1 use, usw-1 use", "", "usw-1", "use-1", "", "usw-1"},
		{"an old claim that wakes up moves nobody", "use-1 use, use-2 use", "use-1", "use-1", "use-1 use-2", "", "use-2"},
		{"nobody yields to a node without a lease", "use-1 use leaseless, usw-1 use", "usw-1", "usw-1", "usw-1", "", ""},
		{"cut off", "use-1 leaseless, usw-1 silent=1h, euw-1 silent=4s", "use-1", "euw-1", "euw-1", "euw-1", ""},
		{"cut off, it keeps the masters it knew", "usw-1 leaseless, use-1 silent=9s, use-2 use silent=9s", "use-2", "use-2", "use-1 use-2", "", ""},
		{"no leases anywhere", "use-1 leaseless, usw-1 leaseless", "", "use-1", "use-1", "use-1", ""},
		{"the only node stops", "use-1 stopping", "use-1", "use-1", "use-1", "", ""},
		{"no replica ports", "use-1 use no-replica", "", "use-1", "", "", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			v := newView(parseCluster(t, c.cluster))
			claims := filter(v.all, func(n *candidate) bool { return !n.claims("use") && v.shouldClaim(n, "use") })
			yields := filter(v.all, func(n *candidate) bool { return n.claims("use") && v.isOutranked(n, "use") })
			got := []string{string(v.master("use", wire.NodeID(c.named)).node), namesOf(v.replicas("use")), namesOf(claims), namesOf(yields)}
			if want := []string{c.master, c.replicas, c.claims, c.yields}; !slices.Equal(got, want) {
				t.Errorf("master, replicas, claims and yields are %q, want %q", got, want)
			}
		})
	}
}

func directoryOf(t *testing.T, cluster string, last *directory) *directory {
	all := parseCluster(t, cluster)
	return newDirectory(newView(all), all[0], regions, last, time.Now())
}

func TestEventsOfAStop(t *testing.T) {
	before := directoryOf(t, "use-1 use, usw-1 usw, euw-1 euw", nil)
	after := directoryOf(t, "use-1 stopping, usw-1 usw, euw-1 euw", before)
	want := []event{
		{switchMaster, "use use-1 6401 usw-1 6401"},
		{wentDown, "slave use-1:6501 use-1 6501 @ use usw-1 6401"},
		{cameUp, "slave usw-1:6501 usw-1 6501 @ use usw-1 6401"},
		{newReplica, "slave usw-1:6501 usw-1 6501 @ use usw-1 6401"},
	}
	if got := before.changesTo(after); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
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
