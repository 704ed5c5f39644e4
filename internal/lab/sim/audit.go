package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// recoverWithin bounds each step of getting well, after any faults at all.
	// It allows for the longest probation (R10).
	recoverWithin = 30 * time.Second

	// operatorWaits is how long the cluster gets before an operator steps in.
	operatorWaits = 5 * time.Second
)

// demandProgress fails unless every member comes to take writes and answer reads
// by itself.
func (w *World) demandProgress() {
	serving := func() bool {
		for _, n := range w.Members() {
			n.Start() // One that was leaving may have left only now.
		}
		return all(w.Members(), (*Node).Serving)
	}
	w.emptyStopped()
	left := recoverWithin
	if !w.Until(operatorWaits, serving) {
		if w.correctFiles() {
			w.Until(operatorWaits, serving)
		}
		// A slow restart may yet choose a removal that leaves it short, so the operator goes on looking.
		for left > operatorWaits && !w.recoverIfShortOfDisks() && !w.Until(operatorWaits, serving) {
			left -= operatorWaits
		}
	}
	w.Await("all members are ready and leased", left, serving)
	// Changes that were given up on may still take effect, so one try can fail.
	for deadline := w.now + recoverWithin; ; w.Run(100 * time.Millisecond) {
		err := w.tryEveryMember()
		if serving() && err == nil {
			return
		}
		if w.now > deadline {
			w.Failf("no progress: %v after all members were ready: %v%s", recoverWithin, err, w.excuses())
		}
	}
}

// correctFiles plays the operator of nodes that wait for a voter which only their files still name.
// A node whose file was right is left alone, since a restart could hide its fault.
func (w *World) correctFiles() (corrected bool) {
	for _, n := range w.nodes {
		if !strings.Contains(n.Status().Waiting, "correct the file") {
			continue
		}
		n.File = nil
		if !slices.Equal(n.process.fileVoters, n.fileVoters()) {
			w.probes["cluster file corrected"]++
			n.Crash()
			n.Start()
			corrected = true
		}
	}
	return corrected
}

// recoverIfShortOfDisks plays the operator in the cases where R14 needs one: too few disks are
// whole for a restart, a recovery has sealed some and not finished, or no one node can fill a voter (R37).
func (w *World) recoverIfShortOfDisks() (recovered bool) {
	voters := w.latestVoters()
	whole := where(voters, func(n *Node) bool { return n.disk.vote.Whole })
	if slices.ContainsFunc(whole, func(n *Node) bool { return n.Up() && w.now < n.process.startedAt+time.Second }) {
		return false // That voter may have heard no other yet, and would rightly refuse the order.
	}
	joined := where(whole, func(n *Node) bool { return n.Status().Flags.Has(wire.HasJoined) })
	majority := len(voters)/2 + 1
	isShort := len(whole) == majority && len(whole) < len(voters)
	isSealed := slices.ContainsFunc(whole, func(n *Node) bool { return n.disk.vote.Sealed })
	isStranded := slices.ContainsFunc(whole, func(n *Node) bool { return strings.Contains(n.Status().Waiting, "lags behind all the logs") })
	if len(joined) < majority && (isShort || isSealed || isStranded) {
		w.probes["recovered by the operator"]++
		pick(w, whole...).recoverFor(recoverWithin).Must() // Nobody would repeat a command that was interrupted.
		return true
	}
	return false
}

// latestVoters returns the voters as `perch status` would show them. A change counts from when it
// is chosen, and a cluster that then stops has saved no checkpoint with it.
func (w *World) latestVoters() []*Node {
	members, slot := w.ledger.newest.Members, w.ledger.newest.Slot
	for _, n := range w.Members() {
		if s := n.Status(); s.Chosen > slot {
			members, slot = s.Members, s.Chosen
		}
	}
	var voters []*Node
	for _, m := range where(members, func(m wire.Member) bool { return m.Voter }) {
		voters = append(voters, w.Node(m.Node))
	}
	return voters
}

func (w *World) tryEveryMember() error {
	members := w.Members()
	pin := members[0].Pin("", wire.Everyone)
	if err := pin.Wait(); err != nil {
		return fmt.Errorf("%s at %s: %w", pin.what, members[0], err)
	}
	var writes []*Request
	for _, n := range members {
		writes = append(writes, n.send("SET", "well:"+n.String(), w.unique()))
	}
	for _, r := range writes {
		if !r.Wait().OK() {
			return fmt.Errorf("a write failed: %v", r)
		}
	}
	for _, n := range members {
		if r := n.send("GET", "well:"+n.String()).Wait(); r.Path != Local {
			return fmt.Errorf("a read was %v, not local: %v", r.Path, r)
		}
	}
	return nil
}

// audit checks the members' disks against each other, and the clients' record
// against them.
func (w *World) audit() {
	w.Await("every request is answered, and all members have saved the same slot", recoverWithin, w.settled)
	members := w.Members()
	logs := map[string][]history.Entry{}
	for _, n := range members {
		logs[n.String()] = n.stream()
	}
	log, result := history.MergeLogs(logs)
	if !result.OK() {
		w.Failf("%v", result)
	}
	for _, n := range members[1:] {
		if a, b := members[0].contents(), n.contents(); !slices.EqualFunc(a, b, bytes.Equal) {
			w.Failf("the saved states of %s and %s differ:\n%q\n%q", members[0], n, a, b)
		}
	}
	if w.boundsLosses {
		w.checkBesideLosses(log)
	}
	if w.acceptsLosses() {
		w.checkConsumer(members[0], log)
		return
	}
	w.clockRecord.noteLog(log, w.requests)
	ops := make([]history.Op, len(w.requests))
	for i, r := range w.requests {
		var alone []history.Op
		ops[i], alone = w.clockRecord.excuse(r)
		ops = append(ops, alone...)
		if r.OK() {
			w.probes[r.Path.String()+" answered"]++
		}
	}
	if w.unrecorded {
		w.checkReadsSeeAPrefix(ops, log)
		w.checkBesideUnrecorded(ops, log)
		return
	}
	w.checkRecord(ops, history.Options{Log: log, EarliestEnd: w.earliestEnd})
	w.checkSeenBeforeSent(log)
	w.checkReadsSeeAPrefix(ops, log)
	w.checkConsumer(members[0], log)
}

// checkBesideUnrecorded checks the record of a run whose log also has commands from SendAs.
// Those keep to keys of their own, unless they flush all.
func (w *World) checkBesideUnrecorded(ops []history.Op, log []history.Entry) {
	if slices.ContainsFunc(log, func(e history.Entry) bool { return e.Args[0] == "FLUSHALL" }) {
		return
	}
	w.checkRecord(ops, history.Options{})
}

func (w *World) checkRecord(ops []history.Op, options history.Options) {
	if result := history.Check(ops, options); !result.OK() {
		w.Failf("%v", result)
	}
	if err := w.clockRecord.checkTallies(ops, options); err != nil {
		w.Failf("%v", err)
	}
}

func (w *World) settled() bool {
	saved := func(n *Node) bool {
		slot := w.ledger.newest.Slot
		return n.disk.checkpointSlot() == slot && n.Status().Chosen == slot
	}
	return all(w.nodes, (*Node).idle) && all(w.Members(), saved)
}

func (n *Node) stream() (entries []history.Entry) {
	for _, e := range kv.Entries(n.process.store) {
		entries = append(entries, history.Entry(e))
	}
	return entries
}

// contents lists all that the node has saved, as keys and values in turn. They are the simulated disk's own.
func (n *Node) contents() (pairs [][]byte) {
	for _, space := range []machine.Space{machine.Data, machine.Records} {
		n.process.store.Scan(space, nil, nil, func(key, value []byte) bool {
			pairs = append(pairs, key, value)
			return true
		})
	}
	return pairs
}

// checkConsumer fails unless the log alone gives exactly what a node has.
func (w *World) checkConsumer(n *Node, log []history.Entry) {
	var consumer history.Consumer
	for _, e := range log {
		if err := consumer.Apply(e); err != nil {
			w.Failf("a consumer cannot follow the log: %v", err)
		}
		if slices.Contains([]string{"EXPIRED", "FLUSHALL"}, e.Args[0]) {
			w.probes[e.Args[0]+" in the log"]++
		}
	}
	var keys []string
	n.process.store.Scan(machine.Data, nil, nil, func(key, _ []byte) bool {
		if !kv.IsPageKey(key) {
			keys = append(keys, string(key))
		}
		return true
	})
	if err := consumer.Compare(keys, n.process.peek); err != nil {
		w.Failf("a consumer and %s differ: %v", n, err)
	}
}
