package sim

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file holds reads to promise 2 across keys. Every read must show the data as of one position
// of the log, and that may be no earlier than any that was shown or acknowledged before it began.
// Closings (R33) are not in the stream, so here they get positions of their own between those of its entries.

// Scan sends "KEYS *", "SCAN 0" or "DBSIZE", and does what the server does: it passes a barrier
// through the log, waits until that is saved, and reads the saved keys. Package history knows no
// such request, so only checkReadsSeeAPrefix judges it.
func (n *Node) Scan(command string) *history.Op {
	w := n.world
	op := &history.Op{Node: string(n.Name), Args: strings.Fields(command), Call: int64(w.now), Outcome: history.Unknown}
	w.scans = append(w.scans, op)
	n.submit(op.Args, func(reply []byte, err error) {
		if err != nil {
			return
		}
		bounds, err := kv.ParseBounds(reply)
		if err != nil {
			w.Failf("%s at %s: %v", command, n, err)
		}
		n.process.scanOnceSaved(op, bounds)
	})
	return op
}

func (p *process) scanOnceSaved(op *history.Op, bounds kv.Bounds) {
	if p.state != running || p.store.disk.checkpointSlot() < bounds.Slot {
		p.after(time.Millisecond, func() { p.scanOnceSaved(op, bounds) })
		return
	}
	scan, err := kv.ParseScan(toBytes(op.Args))
	if err != nil {
		p.world.Failf("the script sent %q: %v", op.Args, err)
	}
	if p.machine.ClosedTime() != 0 {
		scan.EndKeysBy(p.machine, wire.Time{})
	}
	reply := scan.Run(context.Background(), p.store, new(kv.Cursors))
	if scan.TakeEnding(0) != nil { // The server would go on, and this client gives up.
		return
	}
	op.Reply = string(reply)
	op.Return = int64(p.world.now)
	op.Outcome = history.Done
	p.world.probes["keys scanned"]++
}

// readAll has a node read the stream or all keys, in one way after another.
func (t *traffic) readAll(n *Node) {
	t.readsOfAll++
	switch t.readsOfAll % 4 {
	case 0:
		n.Scan("KEYS *")
	case 1:
		n.ReadStream()
	case 2:
		n.Scan("SCAN 0")
	default:
		n.Scan("DBSIZE")
	}
}

// A past has every value that each key has had, in the encoding of history.Store.
type past struct {
	versions map[string][]version // oldest first
	last     uint64
	ofEntry  map[uint64]uint64 // the position here of each entry of the stream
}

type version struct {
	from  uint64 // the position that wrote it
	value string // empty if the key is absent

	isClosed bool // so only DBSIZE counts it
}

// replay returns the past of the keys that some requests may have read.
func (w *World) replay(ops []history.Op, log []history.Entry) *past {
	matters := func(history.Entry) bool { return true }
	if w.unrecorded { // The other commands may be costly to replay, or unknown to the model.
		matters = mentionsAKeyOf(ops)
	}
	var closings []closing
	for _, slot := range slices.Sorted(maps.Keys(w.closings)) {
		closings = append(closings, w.closings[slot])
	}
	p, err := pastOf(log, closings, matters)
	if err != nil {
		w.Failf("a consumer cannot follow the log: %v", err)
	}
	return p
}

// pastOf replays the entries that matter.
func pastOf(log []history.Entry, closings []closing, matters func(history.Entry) bool) (*past, error) {
	p := &past{versions: map[string][]version{}, ofEntry: map[uint64]uint64{}}
	var consumer history.Consumer
	closeBefore := func(position uint64) {
		for ; len(closings) > 0 && closings[0].after < position; closings = closings[1:] {
			p.close(&consumer, closings[0].time)
		}
	}
	defer closeBefore(math.MaxUint64)
	for _, e := range log {
		closeBefore(e.Position)
		p.last++
		p.ofEntry[e.Position] = p.last
		changed := e.Args[1:]
		if e.Args[0] == "FLUSHALL" {
			changed = slices.Collect(maps.Keys(consumer.Store))
		} else if !matters(e) {
			continue
		}
		if e.Args[0] == "EXPIRED" { // The writes that gave the other keys their deadlines may not have been replayed.
			e.Args = append([]string{"EXPIRED"}, where(changed, func(key string) bool {
				return matters(history.Entry{Args: []string{"EXPIRED", key}})
			})...)
		}
		consumer.Position = e.Position - 1
		if err := consumer.Apply(e); err != nil {
			return nil, err
		}
		for _, key := range changed {
			if value := consumer.Store[key]; value != p.versionAt(key, p.last).value {
				p.versions[key] = append(p.versions[key], version{from: p.last, value: value})
			}
		}
	}
	return p, nil
}

// close gives a closing a position, if it ends a key.
func (p *past) close(state *history.Consumer, time int64) {
	position := p.last + 1
	for key, deadline := range state.Deadlines {
		if v := p.versionAt(key, p.last); deadline <= time && !v.isClosed {
			p.versions[key] = append(p.versions[key], version{from: position, value: v.value, isClosed: true})
			p.last = position
		}
	}
}

func (p *past) versionAt(key string, position uint64) version {
	versions := p.versions[key]
	newer := sort.Search(len(versions), func(i int) bool { return versions[i].from > position })
	if newer == 0 {
		return version{}
	}
	return versions[newer-1]
}

// replyAt returns what a read would show at a position.
func (p *past) replyAt(args []string, position uint64) (string, error) {
	isScan := slices.Contains([]string{"KEYS", "SCAN", "DBSIZE"}, args[0])
	keys := args[1:]
	if isScan {
		keys = slices.Collect(maps.Keys(p.versions))
	}
	store := history.Store{}
	for _, key := range keys {
		if v := p.versionAt(key, position); v.value != "" && (!v.isClosed || args[0] == "DBSIZE") {
			store[key] = v.value
		}
	}
	if isScan {
		return scanReply(args[0], slices.Sorted(maps.Keys(store))), nil
	}
	return store.Do(args)
}

// scanReply is for so few keys that one step of a SCAN has them all.
func scanReply(command string, keys []string) string {
	var reply []byte
	switch command {
	case "DBSIZE":
		return string(resp.AppendInt(nil, int64(len(keys))))
	case "SCAN":
		reply = resp.AppendBulk(resp.AppendArray(nil, 2), "0")
	}
	reply = resp.AppendArray(reply, len(keys))
	for _, key := range keys {
		reply = resp.AppendBulk(reply, key)
	}
	return string(reply)
}

// A glimpse is a request that has told its client how far the log had come, at least.
type glimpse struct {
	history.Op
	isRead   bool
	position uint64
}

// checkReadsSeeAPrefix gives each read the earliest position that fits, which leaves the later
// reads the most room. So it fails only if no choice of positions would do.
func (w *World) checkReadsSeeAPrefix(ops []history.Op, log []history.Entry) {
	p := w.replay(ops, log)
	if !w.unrecorded {
		ops = slices.Clip(ops)
		for _, scan := range w.scans {
			ops = append(ops, *scan)
		}
	}
	byCall := glimpsesOf(ops, log)
	for _, s := range byCall {
		s.position = p.ofEntry[s.position]
	}
	byReturn := slices.Clone(byCall)
	slices.SortStableFunc(byCall, func(a, b *glimpse) int { return cmp.Compare(a.Call, b.Call) })
	slices.SortStableFunc(byReturn, func(a, b *glimpse) int { return cmp.Compare(a.Return, b.Return) })
	furthest := &glimpse{}
	for _, s := range byCall {
		for ; byReturn[0].Return < s.Call; byReturn = byReturn[1:] {
			if byReturn[0].position > furthest.position {
				furthest = byReturn[0]
			}
		}
		if s.isRead && !p.place(s, furthest.position) {
			w.Failf("wrong answer: no prefix of the log from position %d on explains %v, which began after %v",
				furthest.position, s.Op, furthest.Op)
		}
	}
}

// place gives a read the first position from least on that explains it, if there is one.
func (p *past) place(read *glimpse, least uint64) bool {
	for position := least; position <= p.last; position++ {
		reply, err := p.replyAt(read.Args, position)
		if err != nil || reply == read.Reply { // Package history refuses commands that it does not know.
			read.position = position
			return true
		}
	}
	return false
}

// glimpsesOf returns the reads that were answered, and the acknowledged writes that only one entry can be.
func glimpsesOf(ops []history.Op, log []history.Entry) (glimpses []*glimpse) {
	name := func(token string, args []string) string { return token + " " + strings.Join(args, " ") }
	positions := map[string]uint64{}
	for _, e := range slices.Backward(log) {
		positions[name(e.Token, e.Args)] = e.Position
	}
	sent := map[string]int{}
	for _, op := range ops {
		sent[name("", op.Args)]++
	}
	for _, op := range ops {
		if op.Outcome != history.Done || strings.HasPrefix(op.Reply, "-") {
			continue
		}
		s := &glimpse{Op: op}
		command, err := kv.Resolve(toBytes(op.Args))
		switch {
		case op.Args[0] == "ONCE":
			s.position = positions[name(op.Args[1], op.Args[2:])]
		case err == nil && command.Kind != kv.Write:
			s.isRead = true
		case sent[name("", op.Args)] == 1:
			s.position = positions[name("", op.Args)]
		}
		glimpses = append(glimpses, s)
	}
	return glimpses
}

func mentionsAKeyOf(ops []history.Op) func(history.Entry) bool {
	keys := map[string]bool{}
	for _, op := range ops {
		_, args, _ := kv.CutOnce(toBytes(op.Args))
		if command, err := kv.Resolve(args); err == nil {
			for _, key := range command.Keys.Of(args) {
				keys[string(key)] = true
			}
		}
	}
	return func(e history.Entry) bool {
		return slices.ContainsFunc(e.Args[1:], func(word string) bool { return keys[word] })
	}
}
