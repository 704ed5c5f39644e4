package kv

import (
	"reflect"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/gate"
)

// racedState has something happen right after its next read.
type racedState struct {
	*onDisk
	meanwhile func()
}

func (s *racedState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	value, found := s.onDisk.Get(dst, key, hash, limit)
	if meanwhile := s.meanwhile; meanwhile != nil {
		s.meanwhile = nil
		meanwhile()
	}
	return value, found
}

func TestALoaderKeepsNoHeaderThatAWriteHasReplaced(t *testing.T) {
	for meanwhile, want := range map[string]string{"GET k": ":1\r\n", "DEL k": ":0\r\n", "FLUSHALL": ":0\r\n"} {
		n, disk := newNodeOnDisk(t)
		n.do("SET k " + strings.Repeat("v", largeRecord))
		state := &racedState{onDisk: disk}
		n.Machine = NewMachine(state)
		state.meanwhile = func() { n.do(meanwhile) }
		n.Fetch(nil, []byte("k"), gate.Hash([]byte("k")), false)

		disk.reads = 0
		op := n.order(n.admit("DEL k", 1))
		if reply := string(op.Run(true)); reply != want {
			t.Errorf("after %s: got %q", meanwhile, reply)
		}
		if meanwhile == "GET k" && disk.reads > 0 {
			t.Error("the value was read again")
		}
	}
}

func TestARequestLoadsTheKeysOfItsCommand(t *testing.T) {
	n := newNode(t)
	n.do("SET timed v EX 1000")
	for line, want := range map[string]string{"DEL a b": "a b", "INCR a": "a", "MSET a 1 timed 2": "timed"} {
		load := n.Parse(Owner(7).Meter(encode(t, line))).AppendLoads(nil)[0]
		if !reflect.DeepEqual(load.Keys, words(want)) || load.User != 7 || load.Values != (line == "INCR a") {
			t.Errorf("%s loads %+v", line, load)
		}
		request := n.Parse(n.RequestLoad(load))
		load.Requested = true
		if got := request.AppendLoads(nil)[0]; !reflect.DeepEqual(got, load) || len(request.Footprint().Keys) > 0 {
			t.Errorf("the request for %s loads %+v, and has the footprint %+v", line, got, request.Footprint())
		}
	}
	if loads := n.Parse(encode(t, "SET a 1")).AppendLoads(nil); loads != nil {
		t.Errorf("a plain SET loads %+v", loads)
	}
}
