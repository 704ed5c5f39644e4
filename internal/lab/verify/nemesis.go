package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// Event is one fault, in time since the run began. The fault was wholly in force
// from Start to End.
type Event struct {
	Fault, Target, Detail string
	Start, End            time.Duration
}

func (e Event) String() string { return strings.TrimSpace(e.Fault + " " + e.Target + " " + e.Detail) }

// A nemesis harms a cluster in episodes. Each has one fault, or two in different
// regions, and lasts a few seconds. The next begins only once every node is ready
// again and has checked its disk, which keeps the harm within what the promises
// cover and makes a cluster that does not recover fail the run.
//
// The seed fixes the faults, their order and their lengths. Timing, and so who
// leads, belongs to the real processes.
type nemesis struct {
	cluster   Cluster
	nodes     []config.Node
	login     access.Login
	perch     func(args ...string) error
	raceReads func(ctx context.Context, random *rand.Rand, at config.Node, length time.Duration)
	kinds     []fault
	random    *rand.Rand
	now       func() time.Duration
	second    time.Duration // the unit of an episode's length
	progress  io.Writer
	events    []Event // in order of Start
}

// run returns when ctx ends or something fails, with no fault left in force.
// Waiting for the cluster to recover is bounded by patient instead.
func (n *nemesis) run(ctx, patient context.Context) error {
	// Dealing from a shuffled deck gets through every kind even in a short run.
	var deck []int
	for clock.Sleep(ctx, n.seconds(1, 2)) {
		if len(deck) == 0 {
			deck = n.random.Perm(len(n.kinds))
		}
		blows, err := n.draw(n.kinds[deck[0]])
		if err != nil {
			return err
		}
		deck = deck[1:]
		if b := blows[0]; b.series != nil {
			err = n.runSeries(patient, b)
		} else {
			length := n.seconds(2, 5)
			err = n.episode(blows, func() { clock.Sleep(patient, length) })
		}
		if err != nil {
			return err
		}
		if err := n.awaitReady(patient); err != nil {
			return fmt.Errorf("after %v: %w", n.events[len(n.events)-len(blows):], err)
		}
	}
	return nil
}

func (n *nemesis) seconds(least, most float64) time.Duration {
	return time.Duration((least + n.random.Float64()*(most-least)) * float64(n.second))
}

func (n *nemesis) draw(first fault) ([]*blow, error) {
	random := rand.New(rand.NewPCG(n.random.Uint64(), 0))
	node := pick(random, n.nodes)
	if random.IntN(3) == 0 || first.name == faultPauseLeader {
		leader, err := n.cluster.Leader()
		i := slices.IndexFunc(n.nodes, func(node config.Node) bool { return node.Name == leader })
		if i < 0 {
			return nil, errors.Join(errors.New("every node is ready, but none leads"), err)
		}
		node = n.nodes[i]
	}
	blows := []*blow{{nemesis: n, fault: first, random: random, target: node.Name, region: node.Region}}
	if first.alone {
		return blows, nil
	}
	second := pick(random, n.kinds)
	if random.IntN(2) == 0 && !second.alone && (!first.damages || !second.damages) {
		other := n.nodeOutside(random, node.Region)
		blows[0].shared = true
		blows = append(blows, &blow{nemesis: n, fault: second, random: random, target: other.Name, region: other.Region, shared: true})
	}
	return blows, nil
}

func (n *nemesis) nodeOutside(random *rand.Rand, region string) config.Node {
	return pick(random, slices.DeleteFunc(slices.Clone(n.nodes), func(node config.Node) bool { return node.Region == region }))
}

// runSeries runs a fault that keeps its own time.
func (n *nemesis) runSeries(ctx context.Context, b *blow) error {
	at := len(n.events)
	event := Event{Fault: b.name, Target: b.target, Start: n.now()}
	if b.roams {
		event.Target = ""
	}
	n.events = append(n.events, event)
	_, _ = fmt.Fprintf(n.progress, "%7.1fs  %v\n", event.Start.Seconds(), event)
	err := b.series(b, ctx)
	n.events[at].End = n.now()
	if err != nil {
		return fmt.Errorf("%v: %w", event, err)
	}
	return nil
}

// episode keeps the blows in force until wait returns.
func (n *nemesis) episode(blows []*blow, wait func()) error {
	first := len(n.events)
	var errs []error
	var begun []*blow
	for _, b := range blows {
		if err := b.begin(b); err != nil {
			errs = append(errs, fmt.Errorf("%s %s: %w", b.name, b.target, err))
			break
		}
		event := Event{Fault: b.name, Target: b.target, Detail: b.detail, Start: n.now()}
		begun, n.events = append(begun, b), append(n.events, event)
		_, _ = fmt.Fprintf(n.progress, "%7.1fs  %v\n", event.Start.Seconds(), event)
	}
	wait()
	for i := range begun {
		n.events[first+i].End = n.now()
	}
	errs = append(errs, n.cluster.Heal())
	for _, b := range slices.Backward(begun) {
		if b.end == nil {
			continue
		}
		if err := b.end(b); err != nil {
			errs = append(errs, fmt.Errorf("end of %s %s: %w", b.name, b.target, err))
		}
	}
	return errors.Join(errs...)
}

// recoveryLimit is how long a cluster with no fault in force may take to get
// ready, and to give up its data at the end.
const recoveryLimit = 2 * time.Minute

func (n *nemesis) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	return n.cluster.WaitSound(ctx)
}
