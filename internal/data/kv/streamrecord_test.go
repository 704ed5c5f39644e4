package kv

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
)

// inOneSlot runs clients' commands as a batch.
func (n *node) inOneSlot(lines ...string) {
	var commands [][]byte
	for _, line := range lines {
		commands = append(commands, Owner(0).Meter(encode(n.t, line)))
	}
	n.applyBatch(commands...)
}

// lastFields returns what follows the time in the last entry.
func (n *node) lastFields() string {
	_, fields, _ := strings.Cut(n.do(fmt.Sprint("XRANGE perch:log ", n.Position(), " +")), "$4 time $1 0")
	return strings.Join(strings.Fields(fields), " ")
}

func TestAnEntryHasItsResult(t *testing.T) {
	n := newNode(t)
	long := strings.Repeat("x", maxResult)
	for _, c := range []struct{ command, fields string }{
		{"SET a 1 NX", "$6 result $5 +OK"},
		{"SET a 2 NX", "$6 result $5 $-1"},
		{"ONCE t INCR a", "$6 result $4 :2 $5 token $1 t"},
		{"INCRBY a x", "$6 result $46 -ERR value is not an integer or out of range"},
		{"EXEC 2 GET b 2 DEL a", "$6 result $13 *2 $-1 :1"},
		{"SET a " + long, "$6 result $5 +OK"},
		{"GETDEL a", "$6 result $0"},
		{"EVAL return{err=ARGV[1]} 0 " + long, "$7 effects $0 $6 result $1024 -" + long[3:]},
		{"XADD perch:log * match 7", "$5 match $1 7 $6 result $9 $3 9-0"},
		{"XADD perch:log * result won", "$6 result $3 won"},
	} {
		if n.inOneSlot(c.command); n.lastFields() != c.fields {
			t.Errorf("%.40s: got %.80q, want %.80q", c.command, n.lastFields(), c.fields)
		}
	}
}

// Another node may have saved the entry before it was upgraded.
func TestAnEntryFromAnEarlierReleasesLogHasNoResult(t *testing.T) {
	n := newNode(t)
	for _, form := range []byte{formMeteredLax, formMeteredMute} {
		if n.apply(inForm(form, encode(t, "INCR a"))); n.lastFields() != "" {
			t.Errorf("form %#x has %s", form, n.lastFields())
		}
	}
	n.script("GET a => $1 2")
}

func TestAnExpiryHasAResultUnlessAnEarlierReleaseLoggedIt(t *testing.T) {
	for form, want := range map[byte]string{formReap: "$6 result $4 :1", formReapMute: ""} {
		n := newNode(t)
		n.script("SET a 1 PXAT 5 => +OK")
		n.apply(appendBody([]byte{form}, nil, 0, reapCommand.Name, [][]byte{[]byte("a"), indexAt(5)}))
		if n.Position() != 2 || n.lastFields() != want {
			t.Errorf("form %#x has %q at position %d", form, n.lastFields(), n.Position())
		}
	}
}

func TestAnEntryHasTheKeysThatItChanged(t *testing.T) {
	for seed := range uint64(10) {
		w := newLogWriter(t, rand.New(rand.NewPCG(seed, 1)))
		for len(w.log) < 300 {
			w.step()
		}
		n := newNode(t)
		n.Once = briefTokens
		for _, logged := range w.log {
			before := n.Position()
			n.slot++
			_, changes := n.Parse(logged.command).Apply(n.slot, false, nil)
			n.state.Apply(changes)
			want := map[string]bool{}
			for _, m := range changes {
				if m.Space == machine.Data && !IsPageKey(m.Key) {
					want[string(m.Key)] = m.Ranged
				}
			}
			got := map[string]bool{}
			scanEntries(n.state, before+1, func(e *savedEntry) bool {
				keys, every := e.changedKeys()
				for _, key := range keys {
					got[string(key)] = false
				}
				if every {
					got[""] = true
				}
				return true
			})
			if !maps.Equal(got, want) {
				t.Fatalf("%.200q changed %v, and its entry says %v", logged.command, want, got)
			}
		}
	}
}

// saveAsFormat5 saves the entries of some commands as the releases through that format did.
func (n *node) saveAsFormat5(lines []string) {
	var hash [hashSize]byte
	var offset uint64
	for i, line := range lines {
		body := encode(n.t, line)[1:]
		hash = xxh3.Hash128(append(hash[:], body...)).Bytes()
		record := slices.Concat(binary.BigEndian.AppendUint64(nil, offset), hash[:], body)
		offset += uint64(len(record))
		n.state.Apply([]machine.Mutation{n.record(recordEntry, uint64(i+1), record)})
	}
	n.restart()
}

func TestTheStreamReadsTheSameHoweverItsRecordsAreCut(t *testing.T) {
	var lines []string
	lone, mixed := newNode(t), newNode(t)
	for i := range 12 {
		lines = append(lines, fmt.Sprint("SET k", i/2, " v NX"))
		if i < 4 {
			lone.do(lines[i])
		} else {
			lone.inOneSlot(lines[i])
		}
	}
	mixed.saveAsFormat5(lines[:4])
	mixed.inOneSlot(lines[4:7]...)
	mixed.inOneSlot(lines[7:]...)
	if records := mixed.records(recordEntry); records != 4+2 {
		t.Fatalf("there are %d records", records)
	}
	for first := 1; first <= len(lines)+1; first++ {
		lone.apply(appendNumber(nil, formTrim, uint64(first)))
		mixed.apply(appendNumber(nil, formTrim, uint64(first)))
		mixed.restart()
		queries := []string{"XLEN perch:log", "XRANGE perch:log - +"}
		for from := range len(lines) + 1 {
			queries = append(queries, fmt.Sprint("XRANGE perch:log ", from, " + COUNT 2"), fmt.Sprint("XREAD STREAMS perch:log ", from))
		}
		for _, query := range queries {
			if got, want := mixed.do(query), lone.do(query); got != want {
				t.Fatalf("%s, from position %d on: got %s, want %s", query, first, got, want)
			}
		}
		if !reflect.DeepEqual(Entries(mixed.state), Entries(lone.state)) || mixed.StreamHash() != lone.StreamHash() {
			t.Fatalf("from position %d on, the entries or their hashes differ", first)
		}
	}
	if records := mixed.records(recordEntry); records != 1 {
		t.Errorf("%d records are left", records)
	}
}

func TestARestartKeepsTheSizeOfTheStream(t *testing.T) {
	n := newNode(t)
	n.inOneSlot("SET a 1", "INCR a")
	n.inOneSlot("MSET a 1 b 2", "SET a "+strings.Repeat("x", 2*keptScratch), "DEL a")
	before := n.stream
	if n.restart(); n.stream.size != before.size || n.stream.hash.sum != before.hash.sum || n.Position() != 5 {
		t.Errorf("it has %d entries and %d bytes, and had %d", n.Position(), n.stream.size, before.size)
	}
}

func TestChoresInTheMiddleOfABatchTrimNothingEarly(t *testing.T) {
	n := newNode(t)
	set := encode(t, "SET a 1")
	op := n.Parse(batchOf(set, set, set))
	op.Apply(1, false, nil)
	op.Apply(1, false, nil)
	if chores := n.choresAt(0); len(chores) > 0 {
		t.Errorf("the stream is short, and the chores are %q", chores)
	}
}

func TestAStreamWhoseLastEntriesAreLargeIsCutFinelyAfterARestart(t *testing.T) {
	const large, size = 50, 32 << 10
	n := newNode(t)
	for range 100 * marksPerStream {
		n.inOneSlot("SET a 1")
	}
	for range large {
		n.inOneSlot("SET a " + strings.Repeat("x", size))
	}
	n.restart()
	limit := n.stream.size / 2
	if kept := n.stream.last + 1 - n.stream.excess(limit); kept > limit/size+3 {
		t.Errorf("it would keep %d entries, and %d reach its limit", kept, limit/size+1)
	}
}
