package sentinel

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A soleNode carries commands out at once.
type soleNode struct {
	server.Backend
	cluster uint64
	machine *kv.Machine
}

func (*soleNode) Now() wire.Time { return wire.Time{} }

func (n *soleNode) Status() *replica.Status { return &replica.Status{Cluster: n.cluster} }

func (n *soleNode) Read(command []byte, done machine.Done) {
	result, _ := n.machine.Parse(command).Apply(1, true, nil)
	done(result.Reply, nil)
}

func (n *soleNode) Submit(command []byte, _ *sequence.Place, done machine.Done) {
	n.Read(command, done)
}

// The backup may be production's, and this cluster a copy for tests.
func TestARestoredClusterNamesNoMasterOfTheOriginal(t *testing.T) {
	for _, leased := range []bool{false, true} {
		n := &soleNode{cluster: 1, machine: kv.NewMachine(kvtest.NewState())}
		record := LoggedRecord{Backend: n, Gate: gate.New(n.Now, 1), Machine: n.machine}
		if leased {
			record.Gate.Open(time.Hour, roster.Keys{{}})
		}
		expectMaster := func(want wire.NodeID) {
			t.Helper()
			var read *master.Record
			record.Read(func(r *master.Record) { read = r })
			if read.Seat("use").Node != want || record.Copy().Seat("use").Node != want {
				t.Errorf("the master should be %q, and the record is %+v", want, read)
			}
		}
		record.Propose([]master.Seat{{Region: "use", Node: "original", State: master.Seated}})
		expectMaster("original")
		n.cluster = 2
		expectMaster("")
		record.Propose([]master.Seat{{Region: "use", Node: "copy", State: master.Seated}})
		expectMaster("copy")
	}
}
