package devcluster

import (
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/wan"
)

// struck lists the links whose conditions differ from those before, as "use-1:usw-2".
func struck(c *Cluster, before map[wan.Route]wan.Conditions) (links []string) {
	for r, now := range c.driver.(*host).network.Conditions() {
		if now != before[r] {
			links = append(links, r.From+":"+r.To)
		}
	}
	slices.Sort(links)
	return links
}

func TestTargetsNameLinks(t *testing.T) {
	opts := testOptions(t.TempDir())
	opts.Geography.Regions = []string{"a", "b"}
	opts.ReadersPerRegion = 1
	opts.Impairments = []Fault{{Kind: Lose, Target: "all", Factor: 0.01}}
	c := start(t, opts)
	usual := c.driver.(*host).network.Conditions()
	if across, within := usual[wan.Route{From: "a-2", To: "b-1"}], usual[wan.Route{From: "a-2", To: "a-1"}]; across.Loss != 0.01 || within.Loss != 0 {
		t.Errorf("the loss is %v between regions, and %v within one", across.Loss, within.Loss)
	}
	const fromA, fromB = "a-1:b-1 a-1:b-2 a-2:b-1 a-2:b-2", "b-1:a-1 b-1:a-2 b-2:a-1 b-2:a-2"
	for target, want := range map[string]string{
		"all":        fromA + " " + fromB,
		"a":          fromA + " " + fromB,
		"a:all":      fromA,
		"all:a":      fromB,
		"a-2":        "a-1:a-2 a-2:a-1 a-2:b-1 a-2:b-2 b-1:a-2 b-2:a-2",
		"leader/b-2": "a-1:b-2 b-2:a-1",
		"b:a-1":      "b-1:a-1 b-2:a-1",
	} {
		must(t, c.Lose(target, 0.5))
		if got := strings.Join(struck(c, usual), " "); got != want {
			t.Errorf("%s struck %s, want %s", target, got, want)
		}
		must(t, c.Heal())
		if left := struck(c, usual); left != nil {
			t.Fatalf("%v are not as at the start", left)
		}
	}
	mustFail(t, c.BlockUDP("a/mars"), "name a node")
	mustFail(t, c.LowerMTU("a", 9000, false), "from 576 to 1500")
}

// The fake node opens its client and admin ports as any program would, so this also shows that
// they are on the host.
func TestFaultsOnPackets(t *testing.T) {
	if err := wan.CheckPackets(); err != nil {
		t.Skip(err)
	}
	opts := testOptions(t.TempDir())
	opts.Network = wan.Packets
	owner := start(t, opts)
	c, err := Attach(opts.Dir)
	must(t, err)
	answers(t, c, "use-1", "/ping?euw-1")
	must(t, c.Deafen("euw"))
	fallsSilent(t, c, "use-1", "/ping?euw-1")
	answers(t, c, "use-1", "/ping?usw-1")
	must(t, c.Heal())

	must(t, c.Kill("euw"))
	if body, _ := ask(c, "use-1", "/ping?euw-1", patience); !strings.Contains(body, "refused") {
		t.Errorf("a dead node answered %q", body)
	}
	must(t, c.Restart("euw"))
	answers(t, c, "use-1", "/ping?euw-1")
	must(t, c.SlowSync("euw", patience))
	fallsSilent(t, c, "euw-1", "/sync")
	if traffic, err := c.Traffic(); traffic.Packets == 0 {
		t.Errorf("no packet was counted: %v", err)
	}
	must(t, c.Kill("euw"))
	must(t, c.Stop())
	must(t, owner.Stop())
}
