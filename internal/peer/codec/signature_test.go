package codec

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Name b was removed twice, and c was added again elsewhere.
func TestACheckpointOfFormat4GivesItsRemovedNames(t *testing.T) {
	c := unpackCheckpoint(&pb.Checkpoint{
		Members:         []*pb.Member{{Node: "a"}, {Node: "c", Address: "c:2"}},
		FormerAddresses: []*pb.Member{{Node: "b", Address: "b:1"}, {Node: "c", Address: "c:1"}, {Node: "b", Address: "b:2"}},
	})
	if !slices.Equal(c.Removed, []wire.NodeID{"b"}) || c.RemovedForGood {
		t.Errorf("the removed names are %v, for good: %t", c.Removed, c.RemovedForGood)
	}
}
