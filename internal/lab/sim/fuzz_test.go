package sim

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestMalformedMessages(t *testing.T) {
	t.Run("echo", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			_, others := w.cast()
			alter(others[0], func(e *wire.Echo) { e.Probe.Sent, e.Ordered = math.MaxUint64, 1<<63+5 })
			hunt(others[0], others[0], "k")
		})
	})
	t.Run("promise", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			leader, others := w.cast()
			for _, n := range others {
				alter(n, func(p *wire.Promise) { p.Entries = []wire.Entry{{Slot: 9999}} })
			}
			leader.Pause()
			w.Run(3 * time.Second)
		})
	})
}

func TestALongTailIsFilledAtAPace(t *testing.T) {
	const tail = 60_000
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader := w.AwaitLeader()
		alter(leader, func(r *wire.Report) { r.Highest = max(r.Highest, tail) })
		w.Run(300 * ms)
		if ordered := leader.Status().Highest; ordered > tail/2 {
			w.Failf("%d no-ops were ordered in 300 ms", ordered)
		}
		leader.set("k", "v")
		w.Await("the tail is filled", 2*time.Second, func() bool { return leader.Status().Highest >= tail })
	})
}

// busy is the cluster that the fuzzer disturbs. It is the same in every run, so a message
// recorded in one has the names, ballots and slots to be believed in the next.
func busy(disturb func(*World)) error {
	return Play(Options{Seed: 1, Voters: 3, Readers: 1, RoundTrip: 20 * ms, Tuning: replica.Tuning{KeepEntries: 1}}, func(w *World) {
		leader, reader := w.AwaitLeader(), w.Nodes()[3]
		leader.Pin("far", leader.String()).Must()
		w.StartLoad("k:", 100*ms, w.Nodes())
		disturb(w)
		reader.Send("GET far")
		reader.Pin("far", wire.Everyone)
		leader.AddMember(w.NewNode(reader.Region))
		w.Run(100 * ms)
		stop := starve(reader)
		w.After(100*ms, stop)
		leader.Pause()
		w.Run(700 * ms)
		w.Failf("the end") // Nothing is promised of the answers, so nothing is checked.
	}).Err
}

// FuzzPeerMessage gives every node a message that decodes, whatever it says, at some
// moment of a busy run with a change of leader. Peers are trusted, so that may lead to
// wrong answers, but not to a panic.
//
// Most changes to a message's bytes only stop it decoding, so the fuzzer may also edit
// the numbers in it.
func FuzzPeerMessage(f *testing.F) {
	const moment = 4 * ms
	seen := map[string]int{}
	_ = busy(func(w *World) {
		start := w.Now()
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			a, isAppend := m.Body.(*wire.Append)
			kind := fmt.Sprintf("%T %t", m.Body, isAppend && len(a.Entries) > 0)
			if seen[kind]++; seen[kind] <= 3 {
				f.Add(uint8((w.Now()-start)/moment), codec.AppendMessage(nil, m), []byte{})
			}
			if r, isReport := m.Body.(*wire.Report); isReport && seen[kind] == 1 {
				longTail, report := *m, *r
				longTail.Body, report.Seq, report.Highest = &report, math.MaxInt64, 800_000
				f.Add(uint8(0), codec.AppendMessage(nil, &longTail), []byte{})
				sounding := *m // No link trickles in so short a run.
				for _, returned := range []bool{false, true} {
					sounding.Body = &wire.Sounding{Ballast: []byte{0}, Returned: returned}
					f.Add(uint8(0), codec.AppendMessage(nil, &sounding), []byte{0, 7})
				}
			}
			return false, 0
		})
	})
	f.Fuzz(func(t *testing.T, moments uint8, data, edits []byte) {
		m, err := codec.ParseMessage(data)
		if err != nil {
			return
		}
		edit(m.Body, edits)
		err = busy(func(w *World) { w.After(time.Duration(moments)*moment, func() { w.inject(m) }) })
		if strings.Contains(err.Error(), "panic in ") {
			t.Fatalf("%s from %s: %v", describe(m.Body), describePeer(m.From), err)
		}
	})
}

// edit takes edits in pairs: which of the body's numbers, and what to make of it.
func edit(body wire.Body, edits []byte) {
	fields := numbers(reflect.ValueOf(body))
	for ; len(edits) >= 2 && len(fields) > 0; edits = edits[2:] {
		field := fields[int(edits[0])%len(fields)]
		old := field.Convert(reflect.TypeFor[uint64]()).Uint()
		choices := []uint64{0, 1, old - 1, old + 1, old + 2, old + 1000, math.MaxInt64, 1<<63 + 5, math.MaxUint64}
		field.Set(reflect.ValueOf(choices[int(edits[1])%len(choices)]).Convert(field.Type()))
	}
}

func numbers(v reflect.Value) (found []reflect.Value) {
	switch {
	case v.CanInt() || v.CanUint():
		return []reflect.Value{v}
	case v.Kind() == reflect.Pointer && !v.IsNil():
		return numbers(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			found = append(found, numbers(v.Field(i))...)
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Struct:
		for i := range v.Len() {
			found = append(found, numbers(v.Index(i))...)
		}
	}
	return found
}

// inject gives every node the message, as if addressed to it. Replies to a sender that
// does not exist go to a machine that is down.
func (w *World) inject(m *wire.Message) {
	nobody := w.NewNode(w.regions[0])
	nobody.Crash()
	if w.byName[m.From.Node] == nil {
		w.byName[m.From.Node] = nobody
	}
	for _, n := range w.nodes {
		addressed := *m
		addressed.To = n.Name
		n.onLoop(fromOperator, func(p *process) { p.replica.Step(&addressed) })
	}
}
