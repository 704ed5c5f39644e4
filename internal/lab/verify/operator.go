package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// The faults here are an operator's commands.

// moveLeader aims at the voter of the target's region, since a reader cannot lead.
func (b *blow) moveLeader() error {
	if i := b.voterOf(b.region); i >= 0 {
		b.target = b.nodes[i].Name
	}
	return b.operate("leader", "move", b.target)
}

func (b *blow) pin() error {
	prefix := pick(b.random, prefixes)
	responders := []string{b.target}
	for _, node := range b.nodes {
		if b.random.IntN(3) == 0 && node.Name != b.target {
			responders = append(responders, node.Name)
		}
	}
	b.detail = fmt.Sprint(prefix, " at ", responders)
	return b.operate(append([]string{"roster", "pin", prefix}, responders...)...)
}

func (b *blow) unpin() error {
	b.detail = pick(b.random, prefixes)
	// Pinning first means that there is always something to undo.
	return b.operateInTurn([]string{"roster", "pin", b.detail, b.target}, []string{"roster", "unpin", b.detail})
}

// anyRegion lets changes that overlap pass through a majority in one region.
const anyRegion = "--allow-region-majority"

// replaceMember takes the target out of the cluster, and adds it again with a new name and an
// empty disk. The cluster file says whether it is then promoted.
func (b *blow) replaceMember() error {
	if i := slices.IndexFunc(b.nodes, func(n config.Node) bool { return n.Name == b.target }); i >= 0 && !b.nodes[i].Voter && !b.canDoWithout(i) {
		b.target = b.nodes[b.voterOf(b.region)].Name
	}
	return b.inBackground(b.replacement())
}

// voterOf returns an index in the nodes, or -1.
func (n *nemesis) voterOf(region string) int {
	return slices.IndexFunc(n.nodes, func(node config.Node) bool { return node.Region == region && node.Voter })
}

// canDoWithout reports whether the i-th node may leave, or store less, whatever other blows have done before.
// Of the nodes with one share, the first never does, or its voter's replica would lack that (R37).
func (n *nemesis) canDoWithout(i int) bool {
	node, voter := n.nodes[i], n.voterOf(n.nodes[i].Region)
	hasTwin := slices.ContainsFunc(n.nodes[:i], func(other config.Node) bool { return other.Region == node.Region && other.Share == node.Share })
	return voter < 0 || !hasShare(n.nodes[voter]) || hasTwin
}

// promoteReader makes a reader of the target's region a voter for a while. Where
// there is none, the target is only replaced.
func (b *blow) promoteReader() error {
	if i := slices.IndexFunc(b.nodes, func(n config.Node) bool { return n.Region == b.region && !n.Voter && n.Share.IsWhole() }); i >= 0 {
		b.target = b.nodes[i].Name
	} else if slices.ContainsFunc(b.nodes, hasShare) { // The target may have one, and so be refused.
		return b.replaceMember()
	}
	asVoter, replace := b.moment(), b.replacement()
	return b.inBackground(func() error {
		if err := b.insist("member", "promote", b.target, anyRegion); err != nil {
			return err
		}
		time.Sleep(asVoter)
		return replace()
	})
}

func hasShare(n config.Node) bool { return !n.Share.IsWhole() }

// splitShare rebuilds a node of the target's region with one half of its first share, or with all of that again.
// One that its replica needs gets every key in place of a half.
func (b *blow) splitShare() error {
	keepers := slices.DeleteFunc(slices.Clone(b.nodes), func(n config.Node) bool { return n.Region != b.region || !hasShare(n) })
	if len(keepers) == 0 {
		return onDisk(emptyDisk)(b)
	}
	n := pick(b.random, keepers)
	to := n.Share
	if half, err := share.New(2*int(to.Part)-b.random.IntN(2), 2*int(to.Of)); err == nil && b.random.IntN(3) > 0 {
		to = half
	}
	if to != n.Share && !b.canDoWithout(slices.IndexFunc(b.nodes, func(other config.Node) bool { return other.Name == n.Name })) {
		to = share.Whole
	}
	b.target = n.Name
	err := onDisk(emptyDisk)(b)
	b.detail = "to " + to.String()
	return errors.Join(err, b.cluster.Reshare(n.Name, to))
}

// replacement sometimes lets the removed node stop by itself, and sometimes kills
// it first.
func (b *blow) replacement() func() error {
	removed := b.moment()
	return func() error {
		if err := b.insist("member", "remove", b.target, anyRegion); err != nil {
			return err
		}
		time.Sleep(removed)
		// This runs in the background, so unlike onDisk it must leave the blow's detail alone.
		if err := b.kill(); err != nil {
			return err
		}
		if _, err := emptyDisk(b.cluster.DataDir(b.target), nil); err != nil {
			return err
		}
		if err := b.cluster.Rename(b.target); err != nil {
			return err
		}
		time.Sleep(b.second * 5 / 4) // The nodes read their files again each second, and find the emulated way to it there.
		return errors.Join(b.restart(), b.insist("member", "add", b.target, anyRegion))
	}
}

func (b *blow) moment() time.Duration { return time.Duration(b.random.Int64N(int64(2 * b.second))) }

// insist repeats an operator's command that another fault may have foiled. The
// membership must end as it began, so no failure is excused for good.
func (b *blow) insist(args ...string) error {
	const attempts = 8
	err := b.command(args)
	for i := 1; i < attempts && err != nil && b.shared; i++ {
		time.Sleep(b.second)
		err = b.command(args)
	}
	return err
}

// command runs an operator's command, with the names that the nodes have now.
func (b *blow) command(args []string) error {
	args = slices.Clone(args)
	for i, word := range args {
		args[i] = b.cluster.MemberName(word)
	}
	return b.perch(args...)
}

func (b *blow) awaitOutcome() error { return <-b.outcome }

func (b *blow) operate(args ...string) error { return b.operateInTurn(args) }

func (b *blow) operateInTurn(commands ...[]string) error {
	return b.inBackground(func() (err error) {
		for i := 0; i < len(commands) && err == nil; i++ {
			err = b.command(commands[i])
		}
		return err
	})
}

// inBackground lets the other blow of the episode land in the middle of an
// operator's work.
func (b *blow) inBackground(work func() error) error {
	b.outcome = make(chan error, 1)
	go func() { b.outcome <- work() }()
	return nil
}

// awaitCommand excuses a failure only if another fault may have caused it.
func (b *blow) awaitCommand() error {
	if err := b.awaitOutcome(); !b.shared {
		return err
	}
	return nil
}
