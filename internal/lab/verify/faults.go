package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
)

// Cluster is a cluster that a run may harm. A target is a node, a region or "all".
type Cluster interface {
	Leader() (string, error)
	// WaitSound returns when every node is ready and has no damage left to find.
	WaitSound(ctx context.Context) error
	DataDir(node string) string

	// Rename gives a node that is down another name in the cluster, since a removed one never returns.
	// MemberName returns its present one. To all other methods the node keeps its first.
	Rename(node string) error
	MemberName(node string) string

	// Reshare gives a node another share, which it takes at its next start with an empty folder.
	Reshare(node string, to share.Share) error

	Pause(target string) error
	Resume(target string) error
	Kill(target string) error
	Terminate(target string) error
	FailSync(target string) error
	Restart(target string) error

	// Heal ends all of these.
	Cut(target string) error
	CutLink(from, to string) error
	Deafen(target string) error
	Delay(target string, extra time.Duration) error
	Lose(target string, fraction float64) error
	LoseBursts(target string, fraction float64) error
	Blackout(target string, length, period time.Duration) error
	Reorder(target string, fraction float64, by time.Duration) error
	Duplicate(target string, fraction float64) error
	BlockUDP(target string) error
	LowerMTU(target string, bytes int, blackHole bool) error
	SlowSync(target string, d time.Duration) error
	Stutter(target string, frozen, period time.Duration) error
	Heal() error
}

// A fault is one row of the table below. begin starts it, and end, if there is
// one, ends what Heal does not.
type fault struct {
	name       string
	begin, end func(*blow) error
	// series, in their place, runs the whole of a fault that keeps its own time.
	series func(*blow, context.Context) error
	// roams marks a series that chooses its own targets.
	roams bool
	// alone keeps other faults out of its episode.
	alone bool
	// damages marks harm to a disk. The promises allow one such disk at a time.
	damages   bool
	linuxOnly bool
	// needsShares leaves it out of a run whose nodes are all whole.
	needsShares bool
}

// The faults that the judge treats specially.
const (
	faultPause       = "pause"
	faultPauseLeader = "pause-leader"
	faultCut         = "cut"
)

var faults = []fault{
	{name: faultPauseLeader, begin: (*blow).pause, end: (*blow).resume, alone: true},
	{name: faultPause, begin: (*blow).pause, end: (*blow).resume},
	{name: "kill", begin: (*blow).kill, end: (*blow).restart},
	{name: "kill-region", begin: func(b *blow) error { b.target = b.region; return b.kill() }, end: (*blow).restart},
	{name: "kill-all", begin: func(b *blow) error { b.target = "all"; return b.kill() }, end: (*blow).restart, alone: true},
	{name: "terminate", begin: func(b *blow) error { return b.cluster.Terminate(b.target) }, end: (*blow).restart},
	{name: "restart", begin: (*blow).restart},
	{name: faultCut, begin: func(b *blow) error { return b.cluster.Cut(b.target) }},
	{name: "cut-link", begin: (*blow).cutLink},
	{name: "deafen", begin: func(b *blow) error { return b.cluster.Deafen(b.target) }},
	{name: "delay", begin: func(b *blow) error { return b.cluster.Delay(b.target, b.upTo(600*time.Millisecond)) }},
	{name: "loss", begin: (*blow).lose},
	{name: "stutter", begin: func(b *blow) error { return b.cluster.Stutter(b.target, b.upTo(600*time.Millisecond), time.Second) }},
	{name: "slow-sync", begin: func(b *blow) error { return b.cluster.SlowSync(b.target, b.upTo(time.Second)) }, linuxOnly: true},
	// A node that another fault keeps from the log would have nothing to sync.
	{name: "fail-sync", begin: func(b *blow) error { return b.cluster.FailSync(b.target) }, end: (*blow).restart, alone: true, linuxOnly: true},
	{name: "empty-disk", begin: onDisk(emptyDisk), end: (*blow).restart, damages: true},
	{name: "old-disk", begin: (*blow).copyDisk, end: (*blow).rollBackDisk, damages: true},
	{name: "torn-tail", begin: onDisk(tearTail), end: (*blow).restart, damages: true},
	{name: "flip-bits", begin: onDisk(flipBits), end: (*blow).restart, damages: true},
	{name: "pin", begin: (*blow).pin, end: (*blow).awaitCommand},
	{name: "unpin", begin: (*blow).unpin, end: (*blow).awaitCommand},
	{name: "move-leader", begin: (*blow).moveLeader, end: (*blow).awaitCommand},
	{name: "replace-member", begin: (*blow).replaceMember, end: (*blow).awaitOutcome, damages: true},
	{name: "promote-reader", begin: (*blow).promoteReader, end: (*blow).awaitOutcome, damages: true},
	{name: "leaders-in-turn", series: (*blow).pauseLeadersInTurn, alone: true, roams: true},
	{name: "flap", series: (*blow).flap, alone: true},
	{name: "crash-loop", series: (*blow).crashLoop, alone: true},
	{name: "long-pipelines", series: (*blow).longPipelines, alone: true, roams: true},
	{name: "bursts", begin: (*blow).loseBursts},
	{name: "blackout", begin: (*blow).blackOut},
	{name: "reorder", begin: (*blow).reorder},
	{name: "block-udp", begin: func(b *blow) error { return b.cluster.BlockUDP(b.someLinks()) }},
	{name: "black-hole", begin: (*blow).dropLargeDatagrams},
	{name: "split-share", begin: (*blow).splitShare, end: (*blow).restart, damages: true, needsShares: true},
}

// FaultNames lists the kinds of fault that this system can inject.
func FaultNames() (names []string) {
	for _, f := range faults {
		if !f.linuxOnly || runtime.GOOS == "linux" {
			names = append(names, f.name)
		}
	}
	return names
}

// CheckFaultNames returns an error unless all are among FaultNames.
func CheckFaultNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ", "))
		}
	}
	return nil
}

// A blow is one fault under way.
type blow struct {
	*nemesis
	fault
	random         *rand.Rand // its own, so that its draws do not shift later ones
	target, region string
	detail         string
	shared         bool       // another blow is under way too
	outcome        chan error // of the operator's command, if it runs one
}

func (b *blow) pause() error   { return b.cluster.Pause(b.target) }
func (b *blow) resume() error  { return b.cluster.Resume(b.target) }
func (b *blow) kill() error    { return b.cluster.Kill(b.target) }
func (b *blow) restart() error { return b.cluster.Restart(b.target) }

func (b *blow) upTo(limit time.Duration) time.Duration {
	d := (limit/10 + time.Duration(b.random.Int64N(int64(limit*9/10)))).Round(time.Millisecond)
	b.detail = d.String()
	return d
}

func (b *blow) cutLink() error {
	peer := b.nodeOutside(b.random, b.region).Name
	b.detail = "to " + peer
	return b.cluster.CutLink(b.target, peer)
}
