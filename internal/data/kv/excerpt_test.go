package kv

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

// A partedState counts the bytes that it gives. Its keys leave memory after so many parts.
type partedState struct {
	machine.State
	partsLeft, given int
}

func (s *partedState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	value, found := s.State.Get(dst, key, hash, limit)
	s.given += len(value) - len(dst)
	return value, found
}

func (s *partedState) GetPart(dst, key []byte, hash uint64, from, limit int) ([]byte, int) {
	if s.partsLeft--; s.partsLeft < 0 {
		return dst, 0
	}
	whole, _ := s.State.Get(nil, key, hash, math.MaxInt)
	part := whole[min(from, len(whole)):min(from+limit, len(whole))]
	s.given += len(part)
	return append(dst, part...), len(whole)
}

func newNodeWithStrings(t *testing.T) *node {
	var long strings.Builder
	for i := 0; long.Len() < 100_000; i++ {
		fmt.Fprintf(&long, "%05d", i)
	}
	n := newNode(t)
	for _, line := range []string{"SET long " + long.String(), "SET dated " + long.String() + " EX 99", "SET short abc", "SADD set a"} {
		n.do(line)
	}
	return n
}

func TestPartsGiveTheRepliesOfWholeStrings(t *testing.T) {
	n := newNodeWithStrings(t)
	indexes := []int64{math.MinInt64, -100_001, -300, -1, 0, 2, excerptStart - maxRecordHeader, excerptStart - 2, excerptStart - 1, 99_999, math.MaxInt64}
	var lines []string
	for _, key := range []string{"long", "dated", "short", "set", "absent"} {
		lines = append(lines, "STRLEN "+key, "GET "+key)
		for _, first := range indexes {
			for _, last := range indexes {
				lines = append(lines, fmt.Sprint("GETRANGE ", key, " ", first, " ", last))
			}
		}
	}
	for _, line := range lines {
		want, _ := readLocally(n.NewReader(n.state, nil), line)
		for parts := range 3 {
			if got, _ := readLocally(n.NewReader(&partedState{State: n.state, partsLeft: parts}, nil), line); got != want {
				t.Fatalf("%s with %d parts in memory: %.40q, want %.40q", line, parts, got, want)
			}
		}
	}
}

func TestALittleOfALongStringCostsLittle(t *testing.T) {
	n := newNodeWithStrings(t)
	state := &partedState{State: n.state, partsLeft: math.MaxInt}
	reader := n.NewReader(state, nil)
	reader.Confine(1000)
	for line, want := range map[string]string{"STRLEN dated": ":100000", "GETRANGE long -5 -1": "$5 19999"} {
		state.given = 0
		if got, answered := readLocally(reader, line); got != want || !answered || state.given > 2*excerptStart {
			t.Errorf("%s read %d bytes, and got %.40q", line, state.given, got)
		}
	}
	state.given = 0
	if _, answered := readLocally(reader, "GETRANGE long 0 -1"); answered || state.given > 2000 {
		t.Errorf("a reader with room for 1000 bytes took %d", state.given)
	}
}

func TestALongStringGoesStraightIntoItsReplyUnlessItIsClosed(t *testing.T) {
	n := newNodeWithStrings(t)
	reader := n.NewReader(&partedState{State: n.state, partsLeft: math.MaxInt}, nil)
	if got, _ := readLocally(reader, "GET dated"); !strings.HasSuffix(got, "19999") || cap(reader.call.scratch) > excerptStart {
		t.Errorf("it got %.40q, by way of %d bytes", got, cap(reader.call.scratch))
	}
	n.scripts.clock.closed.Store(math.MaxInt64)
	if got, _ := readLocally(reader, "GET dated"); got != "_" {
		t.Errorf("a closed key has the value %.40q", got)
	}
}

func TestAScriptPaysForAWholeStringWhateverIsInMemory(t *testing.T) {
	n := newNodeWithStrings(t)
	line := "EVAL_RO " + relay + " 1 long STRLEN long"
	n.do(line)
	whole := n.NewReader(n.state, nil)
	parted := n.NewReader(&partedState{State: n.state, partsLeft: math.MaxInt}, nil)
	for _, reader := range []*Reader{whole, whole, parted} { // The first may pay for compiling.
		reply, _ := readLocally(reader, line)
		expectStart(t, reply, ":100000")
	}
	if parted.Work() != whole.Work() {
		t.Errorf("it paid %d with parts, and %d without", parted.Work(), whole.Work())
	}
}
