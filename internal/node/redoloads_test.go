package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// slowState takes a millisecond for each read.
type slowState struct {
	*kvtest.State
	reads atomic.Int64
}

func (s *slowState) Get(dst, _ []byte, _ uint64, _ int) ([]byte, bool) {
	s.reads.Add(1)
	time.Sleep(time.Millisecond)
	return dst, false
}

func TestARedoReadsItsKeysSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 640
		state := &slowState{State: kvtest.NewState()}
		m := kv.NewMachine(state)
		ops := []machine.Op{nil}
		for i := range count {
			for _, name := range []string{"INCRBY", "SET"} {
				command, err := kv.Encode([][]byte{[]byte(name), fmt.Append(nil, name, i), []byte("1")}, 0, wire.Time{})
				if err != nil {
					t.Fatal(err)
				}
				ops = append(ops, m.Parse(command))
			}
		}
		start := time.Now()
		loadSideBySide(m, ops)
		if took := time.Since(start); state.reads.Load() != count || took > 20*time.Millisecond {
			t.Errorf("%d reads took %v", state.reads.Load(), took)
		}
	})
}
