package sim

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

// Operations plays the run that a seed stands for, with careless operators.
//
// They form a cluster with perch init or perch restore, and then change its members with
// perch member, while nodes crash, pause and are cut off. Their commands lose messages, are
// interrupted, are repeated with an edited file or another backup, and run at the same time.
//
// The world's ledger holds all nodes to one log, so a run fails if two clusters start, or
// if one forks. A command that reports success must have done what its file said.
func Operations(seed uint64, trace io.Writer, messages bool) Result {
	options := drawOptions(seed)
	options.Trace = trace
	options.Messages = messages
	options.Voters = min(options.Voters, 5)
	options.Unformed = seed%2 == 1
	return Play(options, func(w *World) {
		o := &operations{World: w}
		if !options.Unformed {
			o.loseCluster()
		}
		o.formCluster()
		o.changeCluster()
	})
}

// operations is the state of such a run.
type operations struct {
	*World

	machines []*Node // those that may be in a file: all but the leftover
	leftover *Node   // of the lost cluster, if any
	anchor   *Node   // is in every file, since files that share no node make separate clusters
	backups  []string
	attempts []*attempt
}

// An attempt is one run of perch init or perch restore.
type attempt struct {
	*Command
	file   *config.Cluster
	backup string // empty for init
}

// harmless are the names of the faults that leave disks and members alone.
var harmless = []string{"pause", "crash", "quick restart", "crash of many", "slow disk", "cut", "partition", "delay", "bad link"}

func (o *operations) startFaults(t *traffic, names ...string) *nemesis {
	n := &nemesis{World: o.World, traffic: t}
	n.start()
	n.faults = some(o.World, where(faults, func(f fault) bool { return slices.Contains(names, f.name) }))
	o.Logf("faults, instead: %s", describeAll(n.faults, func(f fault) string { return f.name }))
	return n
}

// loseCluster takes two backups of the cluster with the same keys and values, and destroys
// it. One node may be left over, with its data and its old file.
func (o *operations) loseCluster() {
	w := o.World
	t := w.startTraffic()
	w.Run(w.between(0, time.Second))
	t.stopped = true
	for _, r := range w.requests { // A write that ran after a backup would be missing from it.
		r.withdrawn = true
	}
	atRest := func(n *Node) bool { return n.Status().Highest == w.ledger.newest.Slot }
	for _, path := range []string{"monday", "tuesday"} {
		pick(w, w.nodes...).Pin(path, wire.Everyone).Must()
		w.Await("the old cluster is at rest", recoverWithin, func() bool { return w.settled() && all(w.nodes, atRest) })
		pick(w, w.Voters()...).Backup(path)
		o.backups = append(o.backups, path)
	}
	if len(w.Voters()) > 1 && w.chance(0.7) {
		o.leftover = pick(w, w.nodes...)
		o.leftover.TrimLog()
		w.operators.leftover = o.leftover.Name
	}
	o.machines = w.Others(o.leftover)
	o.startAfresh()
	w.ledger = newLedger()
}

// startAfresh stops every node, and starts them again with all but the leftover empty.
func (o *operations) startAfresh() {
	for _, n := range o.nodes {
		n.Crash()
	}
	o.Run(time.Second)
	for _, n := range o.machines {
		n.SwapDisk(&Disk{})
	}
	o.Heal()
}

// Empty restarts a node with an empty disk.
func (n *Node) Empty() {
	n.SwapDisk(&Disk{})
	n.halted = false
	n.Start()
}

func (o *operations) formCluster() {
	w := o.World
	if o.machines == nil {
		o.machines = w.Nodes()
	}
	for len(o.machines) < 6 {
		o.machines = append(o.machines, w.NewNode(w.regions[len(w.nodes)%len(w.regions)]))
	}
	o.anchor = pick(w, o.machines...)
	faults := o.startFaults(&traffic{World: w, stopped: true}, harmless...)
	file := o.drawFile()
	backup := o.drawBackup()
	// As with faults, each run gets its own habits: a race hides among interruptions.
	races := pick(w, 0, 0.3, 1)
	edits := pick(w, 0, 0.6, 1)
	swaps := pick(w, 0, 0.3, 1)
	for range 2 + w.rand.IntN(4) {
		a := o.attempt(file, backup)
		if !w.chance(races) {
			o.runUnsteadily(a)
		} else if w.chance(0.5) {
			a.Unsteady()
		}
		if w.chance(edits) {
			file = o.editFile(file)
			o.handOut(file)
		}
		if w.chance(swaps) {
			backup = o.drawBackup()
		}
	}
	w.Run(w.between(0, 3*time.Second))
	faults.stopped = true
	w.Heal()
	w.awaitQuietOperators()
	formed := false
	var watch func()
	watch = func() { // A founder that restarted with another attempt's file asks for its own.
		if !formed {
			w.correctFiles()
			w.After(operatorWaits, watch)
		}
	}
	w.After(operatorWaits, watch)
	o.finishForming(file, backup)
	o.checkAttempts()
	formed = true
}

// stopLeftover does what a node asks for when the leftover is in the way.
func (o *operations) stopLeftover() {
	if o.leftover != nil {
		o.leftover.Crash()
		o.Run(4 * time.Second)
	}
}

// runUnsteadily waits for an attempt, which it often interrupts between two orders.
func (o *operations) runUnsteadily(a *attempt) {
	w := o.World
	a.Unsteady()
	if w.chance(0.5) {
		orders := 1 + w.rand.IntN(len(a.file.Nodes))
		a.Filter = func(_ *Node, verb string, isAnswer bool) (drop bool, delay time.Duration) {
			if isAnswer || verb == verbStatus || verb == verbStage {
				return false, 0
			}
			orders--
			if orders == 0 {
				a.Interrupt()
			}
			return false, 0
		}
	}
	_ = a.Wait(w.between(0, 4*time.Second)) // It may fail in any way.
}

// finishForming follows the commands' advice, which must lead to a cluster.
func (o *operations) finishForming(file *config.Cluster, backup string) {
	w := o.World
	if !o.started() {
		err := o.attemptBesideLeftover(file, backup)
		w.probeIf(err == nil, "finished by a repeat")
		if err != nil && !o.started() {
			if !strings.Contains(err.Error(), "empty their data folders") {
				w.Failf("no progress: the last attempt to form a cluster failed: %v", err)
			}
			w.probes["refused to go on from another attempt"]++
			o.startAfresh()
			if err := o.attemptBesideLeftover(file, backup); err != nil {
				w.Failf("no progress: an attempt to form a cluster of empty nodes failed: %v%s", err, w.excuses())
			}
		}
	}
	w.Await("the new cluster has saved a slot", recoverWithin, func() bool { return w.ledger.newest != nil })
}

// attemptBesideLeftover waits for an attempt. If that is told to stop the leftover, it does so, and tries again.
// A second refusal is allowed, since a fault may have delayed the leftover's last reports by seconds.
func (o *operations) attemptBesideLeftover(file *config.Cluster, backup string) error {
	err := o.attemptWithFairRefusals(file, backup)
	if !o.blamesLeftover(err) {
		return err
	}
	o.probes["refused beside a leftover node"]++
	defer o.leftover.Start()
	for range 2 {
		o.stopLeftover()
		if err = o.attemptWithFairRefusals(file, backup); !o.blamesLeftover(err) {
			break
		}
	}
	return err
}

// attemptWithFairRefusals waits for an attempt. A node may blame the leftover only if that has just called it.
func (o *operations) attemptWithFairRefusals(file *config.Cluster, backup string) error {
	const ofLate = 3500 * time.Millisecond // The promised 3 s, and what a slow clock adds.
	a := o.attempt(file, backup)
	a.OnRefusal = func(p *process, err error) {
		if o.blamesLeftover(err) && (p.leftoverCalledAt == 0 || o.now > p.leftoverCalledAt+ofLate) {
			o.Failf("no progress: %s was last called by %s at %v, and says that %v", p.node, o.leftover, p.leftoverCalledAt, err)
		}
	}
	return a.Wait(recoverWithin)
}

func (o *operations) blamesLeftover(err error) bool {
	return err != nil && o.leftover != nil && strings.Contains(err.Error(), "stop "+o.leftover.String()+", keep")
}

func (o *operations) started() bool {
	return slices.ContainsFunc(o.machines, func(n *Node) bool { return n.Status().Started })
}

func (o *operations) attempt(file *config.Cluster, backup string) *attempt {
	a := &attempt{file: file, backup: backup}
	if backup == "" {
		a.Command = o.Init(file)
	} else {
		a.Command = o.Restore(file, backup)
	}
	o.attempts = append(o.attempts, a)
	return a
}

// checkAttempts holds each attempt that reported success to its word.
func (o *operations) checkAttempts() {
	w := o.World
	w.Await("all founders serve", recoverWithin, func() bool { return all(w.Members(), (*Node).Serving) })
	backup := o.restoredFrom(w.Voters()[0])
	for _, a := range o.attempts {
		if a.Err != nil {
			continue
		}
		if a.backup != backup || !slices.Equal(membersOf(a.file), founders(w.ledger.newest)) {
			w.Failf("wrong answer: perch %s succeeded with %s, but the cluster has backup %q and %v", a.what, describeFile(a.file), backup, w.ledger.newest.Members)
		}
	}
	w.probeIf(backup != "", "formed by a restore")
	if backup == "" { // Clients of a cluster that was lost can expect nothing of this one.
		w.probeIf(len(o.backups) > 0, "an init won against a restore")
		w.requests = nil
		w.scans = nil
		w.acknowledged = 0
	}
	// The operator hands out the file that won.
	file := w.File()
	for _, n := range w.Members() {
		n.File = file
	}
}

// restoredFrom returns the backup that a voter's data began with, if any.
func (o *operations) restoredFrom(voter *Node) (path string) {
	steps := voter.disk.steps
	for _, candidate := range o.backups { // The later one includes the earlier.
		file := o.operators.backups[candidate]
		last := len(file.steps) - 1
		if len(steps) > last+1 && steps[last] == file.steps[last] && steps[last+1].Checkpoint.Cluster == o.ledger.newest.Cluster {
			path = candidate
		}
	}
	return path
}

func membersOf(file *config.Cluster) (members []wire.Member) {
	for _, n := range file.Nodes {
		members = append(members, wire.Member{Node: wire.NodeID(n.Name), Region: n.Region, Address: n.Peer, Voter: n.Voter})
	}
	slices.SortFunc(members, func(a, b wire.Member) int { return strings.Compare(string(a.Node), string(b.Node)) })
	return members
}

func founders(c *wire.Checkpoint) []wire.Member {
	members := slices.Clone(c.Members)
	for i := range members {
		members[i].Incarnation = 0
	}
	return members
}

func (o *operations) drawBackup() string {
	if len(o.backups) == 0 || o.chance(0.15) {
		return ""
	}
	return pick(o.World, o.backups...)
}

// drawFile returns a file that perch init would accept on empty nodes.
func (o *operations) drawFile() *config.Cluster {
	w := o.World
	for {
		nodes := some(w, o.machines)
		voters := min(pick(w, 1, 3, 3, 3, 5), len(nodes))
		if file := FileOf(nodes[:voters], nodes[voters:]); o.isSound(file) {
			return file
		}
	}
}

func (o *operations) isSound(file *config.Cluster) bool {
	_, err := file.CheckPlacement()
	if err == nil {
		_, err = file.Node(o.anchor.String())
	}
	return err == nil
}

// editFile returns a copy of a file with other nodes, voters, regions or order.
func (o *operations) editFile(file *config.Cluster) *config.Cluster {
	w := o.World
	edited := &config.Cluster{Name: file.Name, Nodes: shuffled(w, file.Nodes)}
	first := &edited.Nodes[0]
	last := &edited.Nodes[len(edited.Nodes)-1]
	switch w.rand.IntN(6) {
	case 0:
		first.Region = pick(w, w.regions...)
	case 1:
		first.Voter, last.Voter = last.Voter, first.Voter
	case 2: // The order alone changes nothing.
	case 3:
		edited = o.otherHalf(file)
	default:
		return o.drawFile()
	}
	if !o.isSound(edited) {
		return file
	}
	return edited
}

// otherHalf returns a file that shares only the anchor with the given one.
func (o *operations) otherHalf(file *config.Cluster) *config.Cluster {
	isFree := func(n *Node) bool { return !inFile(file)(n.Name) }
	nodes := shuffled(o.World, append(where(o.machines, isFree), o.anchor))
	voters := min(pick(o.World, 1, 3), len(nodes))
	return FileOf(nodes[:voters], nodes[voters:])
}

// handOut gives a file to some of its nodes, and restarts them.
func (o *operations) handOut(file *config.Cluster) {
	for _, listed := range file.Nodes {
		if n := o.Node(wire.NodeID(listed.Name)); o.chance(0.5) {
			n.File = file
			n.Crash()
			n.Start()
		}
	}
}

// changeCluster lets clients use the cluster while its members change or lose their disks.
// It does not do both, since fewer or other voters might not outvote a bad disk.
func (o *operations) changeCluster() {
	w := o.World
	t := w.startTraffic()
	var faults *nemesis
	if w.chance(0.3) {
		faults = o.startFaults(t, "empty disk", "pause", "cut")
		o.repeat(faults, func() { o.emptyAMember(faults) })
	} else {
		faults = o.startFaults(t, append([]string{"leader move", "trim"}, harmless...)...)
		o.repeat(faults, o.changeAMember)
	}
	w.Run(w.between(3*time.Second, 8*time.Second))
	faults.stopped = true
	w.Heal()
	w.Run(w.between(0, time.Second))
	t.stopped = true
	w.awaitQuietOperators()
}

func (o *operations) repeat(faults *nemesis, do func()) {
	faults.later(o.scale(50*time.Millisecond, 2*time.Second), func() {
		do()
		o.repeat(faults, do)
	})
}

// emptyAMember also runs an old attempt again, which must not take the node for a founder.
func (o *operations) emptyAMember(faults *nemesis) {
	faults.emptyDisk(faults.anyMember())
	old := pick(o.World, o.attempts...)
	again := o.attempt(old.file, old.backup).Unsteady()
	again.Ignores = o.nobodyCanKnow(old.file)
	again.OnEnd = func() {
		if again.Err == nil {
			o.Failf("wrong answer: perch %s succeeded on a cluster that exists", again.what)
		}
	}
}

// nobodyCanKnow selects the orders that docs/guarantees.md excuses: every node of the file has told
// the command that it has no log, and the one that gets the order has had time to listen, but has not
// heard the cluster, or a leftover node, of late.
func (o *operations) nobodyCanKnow(file *config.Cluster) func(*process, string) bool {
	const ofLate = 2500 * time.Millisecond  // The promised 3 s, less what a fast clock takes off.
	const listens = 1250 * time.Millisecond // Likewise, of 1.5 s.
	hadNoLog := map[*Node]bool{}
	return func(p *process, verb string) bool {
		if verb == verbStatus {
			delete(hadNoLog, p.node)
			if p.replica.Status().Cluster == 0 {
				hadNoLog[p.node] = true
			}
		}
		if verb == verbStatus || verb == verbStage || len(hadNoLog) < len(file.Nodes) {
			return false
		}
		if p.replica.Status().Cluster != 0 || o.now < p.startedAt+listens {
			return false
		}
		calledAt := max(p.calledAt, p.leftoverCalledAt)
		isCalled := calledAt != 0 && o.now < calledAt+ofLate
		o.probeIf(isCalled, "an emptied member was ordered to found a cluster")
		return !isCalled
	}
}

// changeAMember starts one or two runs of perch member, whose files may be out of date.
func (o *operations) changeAMember() {
	w := o.World
	subject := pick(w, o.machines...)
	isMember := slices.Contains(w.Members(), subject)
	verb := "add"
	if isMember {
		verb = pick(w, "add", "promote", "remove", "remove")
	}
	// A node that was removed asks for its name again, and another machine takes its place. One of a failed attempt is emptied.
	wasRemoved := subject.halted && slices.Contains(w.ledger.newest.Removed, subject.Name)
	if subject.halted || o.isStranger(subject) {
		subject.File = nil
		subject.Empty()
	}
	if wasRemoved {
		o.machines[slices.Index(o.machines, subject)] = w.NewNode(subject.Region)
	}
	for range pick(w, 1, 1, 2) {
		nodes := shuffled(w, w.nodes) // with any leftover, which has another cluster's id
		if w.chance(0.3) {
			nodes = append(where(some(w, nodes), func(n *Node) bool { return n != subject }), subject)
		}
		voters := w.rand.IntN(len(nodes) + 1)
		c := w.Member(FileOf(nodes[:voters], nodes[voters:]), verb, subject).Unsteady()
		c.OnEnd = func() {
			w.probeIf(c.Err == nil, "perch member "+verb+" succeeded")
			w.probeIf(c.Err != nil && strings.Contains(c.Err.Error(), "never returns"), "a removed name was refused")
		}
	}
}

// isStranger reports whether a machine runs outside the cluster, or is down with another's data.
// No node gives up such data by itself.
func (o *operations) isStranger(n *Node) bool {
	if n.Up() {
		return n.Status().Cluster != o.ledger.newest.Cluster
	}
	saved := n.disk.checkpoint()
	return saved != nil && saved.Cluster != o.ledger.newest.Cluster
}
