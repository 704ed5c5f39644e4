package parcel

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

func holdsNothing(wire.Slot) []byte { return nil }

// deliver has a second store, of incarnation 2, take the parcel of a command.
func deliver(command []byte) (sender, receiver *Store) {
	sender, receiver = new(Store), new(Store)
	m, _ := sender.Make(0, command)
	sender.NoteHolder(0, 2, receiver.Take(0, 1, m))
	return sender, receiver
}

func TestAParcelIsLeftOutOnlyForItsHolderAndOnlyForAWhile(t *testing.T) {
	command := bytes.Repeat([]byte("v"), defaultMinParcel)
	sender, receiver := deliver(command)
	command[5] = 'x' // as an origin sets the allowance
	body := &wire.Submit{Writes: []wire.Write{{Command: []byte("small")}, {Command: command}}}

	m := &wire.Message{Body: body}
	sender.Shrink(0, m, Receiver{Incarnation: 3})
	sender.Shrink(awake.Time(lifetime+1), m, Receiver{Incarnation: 2})
	if len(m.Omitted) > 0 {
		t.Fatal("it was left out for a peer that may not have it")
	}
	sender.Shrink(awake.Time(lifetime), m, Receiver{Incarnation: 2})
	if m.Weight() > 1000 || len(body.Writes[1].Command) != len(command) {
		t.Fatalf("the message weighs %d, and the sender's own command has %d bytes", m.Weight(), len(body.Writes[1].Command))
	}
	if !reflect.DeepEqual(receiver.Restore(m, holdsNothing), body) {
		t.Error("the message did not come back whole")
	}
	receiver.Expire(awake.Time(2*lifetime + 1))
	if receiver.Restore(m, holdsNothing) != nil {
		t.Error("a message was restored without its parcel")
	}
}

func TestATailIsLeftOutOnlyOnce(t *testing.T) {
	command := bytes.Repeat([]byte("v"), defaultMinOmitted)
	body := &wire.Append{}
	for slot := range wire.Slot(4) {
		body.Entries = append(body.Entries, wire.Entry{Slot: slot + 1, Write: wire.Write{Command: command}})
	}
	var s Store
	to := Receiver{Highest: 2, Tail: new(Tail)}
	to.Tail.LeaveBallot(wire.Ballot{}, 3, &wire.Report{})
	first, repeat := &wire.Message{Body: body}, &wire.Message{Body: body}
	s.Shrink(0, first, to)
	s.Shrink(0, repeat, to)
	if len(first.Omitted) != 2 || len(repeat.Omitted) != 0 {
		t.Fatalf("%d commands were left out, and %d of the repeat", len(first.Omitted), len(repeat.Omitted))
	}
	if !reflect.DeepEqual(s.Restore(first, func(wire.Slot) []byte { return command }), body) {
		t.Error("the message did not come back whole")
	}
	if s.Restore(first, func(wire.Slot) []byte { return bytes.ToUpper(command) }) != nil {
		t.Error("another command passed for the one that was left out")
	}
}

func TestMalformedOmissionsLoseTheMessage(t *testing.T) {
	_, s := deliver(bytes.Repeat([]byte("v"), defaultMinParcel))
	var flood []uint32
	for i := range uint32(100) {
		flood = append(flood, i)
	}
	writes := slices.Repeat([]wire.Write{{Command: []byte("head")}}, len(flood))
	for _, indexes := range [][]uint32{{100}, {1<<32 - 1}, {0, 0}, {1, 0}, flood} {
		m := &wire.Message{Body: &wire.Submit{Writes: writes}}
		for _, i := range indexes {
			m.Omitted = append(m.Omitted, wire.Omission{Index: i, Digest: s.parcels[0].digest})
		}
		if s.Restore(m, holdsNothing) != nil {
			t.Errorf("omissions at %v were taken", indexes)
		}
	}
}

func TestAFloodOfLargeWritesMostlyGoesWhole(t *testing.T) {
	for _, step := range []int{0, 1} { // the same value, or different ones
		var s Store
		made := 0
		for i := range 20 {
			if m, _ := s.Make(0, bytes.Repeat([]byte{byte(i * step)}, 1<<20)); m != nil {
				made++
			}
		}
		if made != maxOwnBytes>>20 {
			t.Errorf("%d parcels of a megabyte were made", made)
		}
	}
}
