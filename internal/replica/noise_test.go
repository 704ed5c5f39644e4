package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Whether the peers' beats fall into step in the simulator is a matter of chance. Here they are.
func TestAQuietBeatIsNoFreezeWhileWritesAreFew(t *testing.T) {
	r := among()
	for _, name := range "abcdefg" {
		hearFrom(r, r.peers.GetOrAdd(wire.NodeID(name)))
	}
	hearOnceABeat := func() time.Duration {
		for range 20 {
			r.now.Mono += beat
			r.noteHearing()
		}
		return r.life.record.Lost(r.now.Mono)
	}
	if lost := hearOnceABeat(); lost > 0 {
		t.Errorf("with no writes, it has lost %v", lost)
	}
	r.pressure.received.writes = fewWrites
	if hearOnceABeat() == 0 {
		t.Error("with many writes, it has lost nothing")
	}
}
