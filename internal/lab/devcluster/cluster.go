// Package devcluster runs a whole cluster on one machine, for people, tests and
// benchmarks. Each node is a real `perch serve` process with its own data
// folder. Distance and faults are applied from outside those processes and
// without root, so what is tested is the binary that ships.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// Options describe a cluster to start. Only Dir is required.
type Options struct {
	// Binary is the perch executable; by default, the running one.
	Binary string

	// Dir holds the cluster's files, data and logs. A Dir that has been used
	// before continues from its data.
	Dir string

	// Geography gives the regions, each of which gets a voter; "kestrel" by
	// default. Where that would make an even number of voters, or more than
	// seven, the last regions get a reader instead.
	Geography *geo.Geography

	// ReadersPerRegion is how many more nodes each region has. Readers add read capacity (not measured on one
	// machine). There are none by default, and each is one more process on this machine. Add them to try a region with
	// several nodes. journal/runs/many-nodes.md has their cost.
	ReadersPerRegion int

	// Shares, unless zero, spreads the keys, and cuts them into so many shares, which each region's nodes take in
	// turn, its voter first. A region then has at least as many nodes. See config.Node.Share for what that gains.
	Shares int

	// WholeVoters leaves the shares to the readers. The data must then fit on one disk, but no write rests on a reader's
	// (journal/shares-operations.md). It is off so that Shares shows a cluster that grows. Set it to try the other kind.
	WholeVoters bool

	// MaxClockOffset goes into the cluster file unless it is zero: see config.Cluster for what it gains. The nodes'
	// clocks are skewed either way, but never by more than this.
	MaxClockOffset time.Duration

	// ClockDaemons, if any, take the place of that promise. They are the command ports of running chronyds, which the
	// nodes take in turn. No clock is then skewed. They are off because you must start the chronyds. Give them to test
	// clock_source = "daemon", whose gain is at config.Cluster.UsesDaemon and in journal/time-daemon.md.
	ClockDaemons []string

	// Clocks, if set, places the wall clocks by settings of the form TARGET=OFFSET, of which a later one overrides an
	// earlier. TARGET is a node, a region or "all". OFFSET is a duration, or "ahead" or "behind" for half the bound.
	// Other clocks are true, and none drifts. It gains no speed, and is off because no one placing is the worst for
	// everything. Set it to measure a chosen skew, as in journal/runs/reads-runs.md.
	Clocks []string

	// BasePort is the first node's client port. Peer ports start 1000 higher,
	// admin ports 2000, replica ports 100 and sentinel ports 200. Zero picks free ports, or keeps those of a used Dir.
	BasePort int

	// NoSentinel leaves out the replica and sentinel ports, which an older Binary does not know. Set it only for such
	// a Binary, since Sentinel clients need the ports. There is no gain to measure, and no journal entry covers it:
	// see docs/benchmarking.md.
	NoSentinel bool

	// NoSlowSync gives up SlowSync, and so saves about 0.2 ms on every fsync. It is off because that is little against
	// a write of 265 ms, and SlowSync cannot be added to a running node (journal/emulated-distance.md). Set it for a
	// benchmark without distance, or a test that slows no disk.
	NoSlowSync bool

	// Network is how traffic between the nodes is carried. By default that is as packets if the
	// geography is rough or there are Impairments, and otherwise through proxies.
	Network wan.Mode

	// Impairments are faults of the network that hold from the start, and that Heal leaves.
	Impairments []Fault

	// ServeArgs are added to each node's command line.
	ServeArgs []string

	// Edges, if it names a binary, gives each region a `perch edge`.
	Edges EdgeOptions

	// Log, if set, gets a copy of the nodes' logs, each line with its node's name.
	Log io.Writer
}

// A Cluster is a handle on a running development cluster, which this process
// may have started or only attached to. Its methods may be called concurrently.
//
// A target is a node's name, a region's name, "leader" or "all". To Resume and
// Restart, "leader" means the node that was last paused, killed or terminated
// under that name, if it is still down, although another leads by now.
//
// A fault of the network strikes the links that join its target to other nodes. Its
// target may also be A/B, for the links between two targets, or A:B, for those from A to B.
type Cluster struct {
	dir    folder
	config *config.Cluster
	edges  []config.Node
	driver driver
}

// A driver is the host of the nodes, or a connection to it.
type driver interface {
	apply(Fault) (nodes []string, err error)
	traffic() (wan.Traffic, error)
	stop() error
}

// Start starts the nodes, forms the cluster if Dir is new, and returns when
// every node holds a lease. The context bounds only the start. The nodes run
// until Stop, or until this process ends, however it ends.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	if err := opts.fillDefaults(); err != nil {
		return nil, err
	}
	h := &host{opts: opts, dir: folder(opts.Dir)}
	if err := h.start(ctx); err != nil {
		h.release()
		return nil, err
	}
	c := &Cluster{dir: h.dir, config: h.config, driver: h}
	for _, e := range h.edges {
		c.edges = append(c.edges, e.Node)
	}
	return c, nil
}

func (o *Options) fillDefaults() (err error) {
	if o.Dir == "" {
		return errors.New("name a folder for the cluster's data")
	}
	if o.ReadersPerRegion < 0 {
		return errors.New("the number of readers cannot be negative")
	}
	if o.Shares < 0 || o.Shares > share.MaxParts {
		return fmt.Errorf("the number of shares must lie between 0 and %d", share.MaxParts)
	}
	o.ReadersPerRegion = max(o.ReadersPerRegion, o.wholeNodes()+o.Shares-1)
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return fmt.Errorf("cannot find the perch binary: %w", err)
		}
	}
	if o.Geography == nil {
		o.Geography, err = geo.Load("kestrel")
	}
	return err
}

// wholeNodes is how many nodes of each region come before those that take shares.
func (o *Options) wholeNodes() int {
	if o.WholeVoters {
		return 1
	}
	return 0
}

// Config returns the cluster file, with the nodes' direct addresses.
func (c *Cluster) Config() *config.Cluster { return c.config }

// ConfigPath returns the path of that file.
func (c *Cluster) ConfigPath() string { return c.dir.config() }

// DataDir returns a node's data folder.
func (c *Cluster) DataDir(node string) string { return c.dir.data(node) }

// Traffic counts what has been sent between regions.
func (c *Cluster) Traffic() (wan.Traffic, error) { return c.driver.traffic() }

// Stop stops the nodes, and reports any that crashed or did not stop cleanly.
// On an attached Cluster it only detaches.
func (c *Cluster) Stop() error { return c.driver.stop() }

// Apply applies a fault and returns the nodes that its target stood for. The
// methods below are shorthand for it.
func (c *Cluster) Apply(f Fault) (nodes []string, err error) { return c.driver.apply(f) }

func (c *Cluster) do(f Fault) error {
	_, err := c.Apply(f)
	return err
}

// Pause freezes the target with SIGSTOP.
func (c *Cluster) Pause(target string) error { return c.do(Fault{Kind: Pause, Target: target}) }

// Resume ends a pause.
func (c *Cluster) Resume(target string) error { return c.do(Fault{Kind: Resume, Target: target}) }

// Kill ends the target with SIGKILL, and waits until it is gone.
func (c *Cluster) Kill(target string) error { return c.do(Fault{Kind: Kill, Target: target}) }

// Terminate sends SIGTERM and waits. It is an error unless the target exits 0.
func (c *Cluster) Terminate(target string) error { return c.do(Fault{Kind: Terminate, Target: target}) }

// Restart starts the target again, killing it first if it runs, and returns when
// it listens. See WaitReady for the rest of its recovery.
func (c *Cluster) Restart(target string) error { return c.do(Fault{Kind: Restart, Target: target}) }

// Cut silently parts the target from all other nodes. Clients still reach it,
// and the nodes of a region still reach each other.
func (c *Cluster) Cut(target string) error { return c.do(Fault{Kind: Cut, Target: target}) }

// CutLink silently stops data from one target to another, but not the way back.
func (c *Cluster) CutLink(from, to string) error {
	return c.do(Fault{Kind: CutLink, Target: from, To: to})
}

// Deafen lets the target send to other nodes, but not receive from them.
func (c *Cluster) Deafen(target string) error { return c.do(Fault{Kind: Deafen, Target: target}) }

// Heal ends every network and slowness fault but the Impairments. It does not resume or restart.
func (c *Cluster) Heal() error { return c.do(Fault{Kind: Heal}) }

// Delay makes each round trip between the target and other nodes longer by
// extra, half of it each way.
func (c *Cluster) Delay(target string, extra time.Duration) error {
	return c.do(Fault{Kind: Delay, Target: target, Length: extra})
}

// ScaleDelays multiplies the geography's round trips by factor.
func (c *Cluster) ScaleDelays(factor float64) error {
	return c.do(Fault{Kind: ScaleDelays, Factor: factor})
}

// Lose drops a fraction of the packets to and from the target.
func (c *Cluster) Lose(target string, fraction float64) error {
	return c.do(Fault{Kind: Lose, Target: target, Factor: fraction})
}

// LoseBursts drops a fraction of them too, but in outages of wan.MeanBurst on average.
func (c *Cluster) LoseBursts(target string, fraction float64) error {
	return c.do(Fault{Kind: LoseBursts, Target: target, Factor: fraction})
}

// Blackout drops all of them for part of every period.
func (c *Cluster) Blackout(target string, length, period time.Duration) error {
	return c.do(Fault{Kind: Blackout, Target: target, Length: length, Period: period})
}

// Reorder holds a fraction of them for a while, so that others pass.
func (c *Cluster) Reorder(target string, fraction float64, by time.Duration) error {
	return c.do(Fault{Kind: Reorder, Target: target, Factor: fraction, Length: by})
}

// Duplicate delivers a fraction of them twice.
func (c *Cluster) Duplicate(target string, fraction float64) error {
	return c.do(Fault{Kind: Duplicate, Target: target, Factor: fraction})
}

// Narrow limits the target's links to so many bits a second each way, behind a queue of the given
// length. All nodes of a region share what it has to another.
func (c *Cluster) Narrow(target string, rate float64, queue time.Duration) error {
	return c.do(Fault{Kind: Narrow, Target: target, Factor: rate, Length: queue})
}

// BlockUDP lets only TCP pass on the target's links.
func (c *Cluster) BlockUDP(target string) error { return c.do(Fault{Kind: BlockUDP, Target: target}) }

// LowerMTU limits the size of their packets. See wan.Conditions for a black hole.
func (c *Cluster) LowerMTU(target string, bytes int, blackHole bool) error {
	f := Fault{Kind: MTU, Target: target, Bytes: bytes}
	if blackHole {
		f.Kind = BlackHole
	}
	return c.do(f)
}

// Spikes stalls the way between each two regions for size once in every period, each at its own moment.
func (c *Cluster) Spikes(every, size time.Duration) error {
	return c.do(Fault{Kind: Spikes, Length: size, Period: every})
}

// SlowSync adds d to each fsync of the target, also after a restart. Linux only.
func (c *Cluster) SlowSync(target string, d time.Duration) error {
	return c.do(Fault{Kind: SlowSync, Target: target, Length: d})
}

// FailSync makes the target's fsyncs fail, and waits until it has stopped. It is an
// error unless it does so cleanly. Linux only.
func (c *Cluster) FailSync(target string) error { return c.do(Fault{Kind: FailSync, Target: target}) }

// Stutter freezes the target for part of every period, until Heal or its exit.
func (c *Cluster) Stutter(target string, frozen, period time.Duration) error {
	return c.do(Fault{Kind: Stutter, Target: target, Length: frozen, Period: period})
}

// Starve leaves the target a small share of one core, until Heal or its exit.
// Linux only.
func (c *Cluster) Starve(target string) error { return c.do(Fault{Kind: Starve, Target: target}) }
