package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// Faults is a cluster that can be made to fail. Targets are names of nodes.
type Faults interface {
	Pause(target string) error
	Resume(target string) error
	Kill(target string) error
	Terminate(target string) error
	Restart(target string) error
	Cut(target string) error
	CutLink(from, to string) error
	Deafen(target string) error
	Delay(target string, extra time.Duration) error
	ScaleDelays(factor float64) error
	Lose(target string, fraction float64) error
	Spikes(every, size time.Duration) error
	BlockUDP(target string) error
	LowerMTU(target string, bytes int, blackHole bool) error
	SlowSync(target string, d time.Duration) error
	Stutter(target string, frozen, period time.Duration) error
	Starve(target string) error
	Heal() error
}

// A scope says what a kind of fault makes of its targets.
type scope uint8

const (
	ofNodes   scope = iota // stops or harms each
	ofRegions              // does so to their whole regions
	ofLink                 // harms the way between two, and stops neither
	ofNetwork              // has none
)

type faultKind struct {
	scope      scope
	target     string // the default
	begin, end action
	stretch    Millis // multiplies distances, unless it is zero
}

type action func(c Faults, targets []string) error

const delayFactor = 3

var faultKinds = map[string]faultKind{
	"pause":    {target: "leader", begin: each(Faults.Pause), end: each(Faults.Resume)},
	"kill":     {target: "leader", begin: each(Faults.Kill), end: each(Faults.Restart)},
	"rolling":  {target: "each", begin: each(Faults.Terminate), end: each(Faults.Restart)},
	"cut":      {target: "leader", scope: ofRegions, begin: each(Faults.Cut), end: heal},
	"deafen":   harm(Faults.Deafen),
	"starve":   harm(Faults.Starve),
	"slowsync": harm(func(c Faults, t string) error { return c.SlowSync(t, 500*time.Millisecond) }),
	"stutter":  harm(func(c Faults, t string) error { return c.Stutter(t, 300*time.Millisecond, time.Second) }),
	"lose":     harm(func(c Faults, t string) error { return c.Lose(t, 0.02) }),
	"delay":    harm(func(c Faults, t string) error { return c.Delay(t, 200*time.Millisecond) }),
	"cutlink": {target: "link", scope: ofLink, end: heal, begin: func(c Faults, t []string) error {
		return errors.Join(c.CutLink(t[0], t[1]), c.CutLink(t[1], t[0]))
	}},
	"scale": {scope: ofNetwork, stretch: delayFactor, end: heal, begin: func(c Faults, _ []string) error {
		return c.ScaleDelays(delayFactor)
	}},
	"spikes": {scope: ofNetwork, end: heal, begin: func(c Faults, _ []string) error {
		return c.Spikes(2*time.Second, 50*time.Millisecond)
	}},
	"blockudp": {scope: ofNetwork, end: heal, begin: func(c Faults, _ []string) error { return c.BlockUDP("all") }},
	"muteudp":  harm(func(c Faults, t string) error { return c.BlockUDP(t + ":all") }),
	"blackhole": {scope: ofNetwork, end: heal, begin: func(c Faults, _ []string) error {
		return c.LowerMTU("all", 1000, true)
	}},
}

func each(f func(Faults, string) error) action {
	return func(c Faults, targets []string) (err error) {
		for _, t := range targets {
			err = errors.Join(err, f(c, t))
		}
		return err
	}
}

func heal(c Faults, _ []string) error { return c.Heal() }

func harm(f func(Faults, string) error) faultKind {
	return faultKind{target: "leader", begin: each(f), end: heal}
}

// FaultKinds lists the kinds that ParseFault knows.
func FaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

// A Fault is what each trial does to the cluster.
type Fault struct {
	name     string
	kind     faultKind
	target   string
	duration time.Duration
}

// ParseFault reads KIND[:TARGET][:DURATION], such as pause:leader+backup:5s.
func ParseFault(spec string) (Fault, error) {
	name, rest, _ := strings.Cut(spec, ":")
	kind, ok := faultKinds[name]
	if !ok {
		return Fault{}, fmt.Errorf("no fault is called %q: choose among %s", name, strings.Join(FaultKinds(), ", "))
	}
	f := Fault{name: name, kind: kind, target: kind.target, duration: 5 * time.Second}
	parts := strings.FieldsFunc(rest, func(r rune) bool { return r == ':' })
	if n := len(parts); n > 0 {
		if d, err := time.ParseDuration(parts[n-1]); err == nil {
			f.duration, parts = d, parts[:n-1]
		}
	}
	switch {
	case len(parts) > 1 || f.duration <= 0:
		return Fault{}, fmt.Errorf("cannot read the fault %q: write KIND[:TARGET][:DURATION], such as pause:leader:5s", spec)
	case len(parts) == 1 && kind.scope == ofNetwork:
		return Fault{}, fmt.Errorf("%s acts on the whole network: leave out the target", name)
	case len(parts) == 1:
		f.target = parts[0]
	}
	return f, nil
}

func (f Fault) String() string {
	return strings.Replace(fmt.Sprintf("%s:%s:%v", f.name, f.target, f.duration), "::", ":", 1)
}

// A cast is who plays which part in one trial.
type cast struct {
	nodes          []config.Node
	leader, backup string
	trial          int // from 0; turns the rotating targets
}

// resolve returns the nodes that the fault acts on, and the names to give for them.
func (f Fault) resolve(c cast) (nodes []config.Node, targets []string, err error) {
	for part := range strings.FieldsFuncSeq(f.target, func(r rune) bool { return r == '+' }) {
		found := c.find(part, nodes)
		if len(found) == 0 {
			return nil, nil, fmt.Errorf("no further node is %q: use leader, backup, responder, each, link, or the name of a node or region", part)
		}
		nodes = append(nodes, found...)
	}
	if f.kind.scope == ofLink && len(nodes) != 2 {
		return nil, nil, fmt.Errorf("%s needs two nodes, such as %[1]s:leader+responder", f.name)
	}
	for _, n := range nodes {
		if f.kind.scope != ofRegions {
			targets = append(targets, n.Name)
		} else if !slices.Contains(targets, n.Region) {
			targets = append(targets, n.Region)
		}
	}
	if f.kind.scope == ofRegions {
		nodes = c.where(func(n config.Node) bool { return slices.Contains(targets, n.Region) }, nil)
	}
	return nodes, targets, nil
}

// find returns the nodes that one part of a target means, apart from those taken.
func (c cast) find(part string, taken []config.Node) []config.Node {
	switch part {
	case "leader":
		part = c.leader
	case "backup":
		part = c.backup
	case "responder":
		return c.inTurn(c.where(func(n config.Node) bool { return n.Name != c.leader }, taken))
	case "each":
		return c.inTurn(c.where(func(config.Node) bool { return true }, taken))
	case "link":
		return c.link()
	}
	return c.where(func(n config.Node) bool { return n.Name == part || n.Region == part }, taken)
}

func (c cast) where(wanted func(config.Node) bool, taken []config.Node) []config.Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n config.Node) bool { return !wanted(n) || slices.Contains(taken, n) })
}

func (c cast) inTurn(nodes []config.Node) []config.Node {
	if len(nodes) == 0 {
		return nil
	}
	return []config.Node{nodes[c.trial%len(nodes)]}
}

// link returns each pair of voters in turn.
func (c cast) link() []config.Node {
	var pairs [][]config.Node
	voters := c.where(func(n config.Node) bool { return n.Voter }, nil)
	for i, a := range voters {
		for _, b := range voters[i+1:] {
			pairs = append(pairs, []config.Node{a, b})
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	return pairs[c.trial%len(pairs)]
}
