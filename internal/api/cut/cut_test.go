package cut

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/clock"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNode returns a node without a lease, which has saved one key as of a checkpoint.
func startNode(t *testing.T, status *replica.Status, at wire.Checkpoint) *Node {
	s, err := store.Open("data", store.Options{Cluster: "c", Node: string(status.Node), FS: vfs.NewMem(), Memory: 16 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	must(t, s.SaveState([]*machine.Save{{Checkpoint: &at, Mutations: []machine.Mutation{{Key: []byte("k"), Value: []byte("v")}}}}))
	return &Node{Store: s, Status: func() *replica.Status { return status }}
}

// askerOf returns a node with no share, whose only peer is a keeper.
func askerOf(t *testing.T, keeper *Node, at wire.Checkpoint, isReady bool) *Node {
	asker := startNode(t, &replica.Status{
		Node: "asker", Cluster: 1, Ready: isReady, Share: share.None, Members: []wire.Member{{Node: "keeper"}}, Peers: []replica.PeerStatus{{Node: "keeper"}},
	}, at)
	asker.Dial = func(ctx context.Context, _ wire.NodeID) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(ctx, func() { _ = near.Close() })
		go keeper.Serve(ctx, "asker", far)
		return near, nil
	}
	return asker
}

// A voter that needs a snapshot still grants leases. So its peers are ready, although nothing can be chosen without it.
func TestReadyNodesMakeACutWhetherTheLogStandsStillOrIsSlow(t *testing.T) {
	for delay, within := range map[time.Duration]time.Duration{time.Hour: 2 * time.Second, 5 * time.Second: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			at := wire.Checkpoint{Cluster: 1, Slot: 5}
			theirs := at
			if delay < time.Hour {
				theirs.Slot++
			}
			keeper := startNode(t, &replica.Status{Node: "keeper", Cluster: 1, Ready: true}, theirs)
			asker := askerOf(t, keeper, at, true)
			asker.Log = func(ctx context.Context, command []byte) error {
				if !clock.Sleep(ctx, delay) {
					return ctx.Err()
				}
				save := []*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: 9}, Cut: kv.CutIn(command)}}
				return errors.Join(asker.Store.SaveState(save), keeper.Store.SaveState(save))
			}
			began := time.Now()
			cut, err := asker.Open(t.Context(), share.Whole.Span())
			must(t, err)
			if _, err := cut.Size(t.Context(), share.Whole.Selection()); err != nil || time.Since(began) > within {
				t.Errorf("with a log that takes %v, the cut took %v: %v", delay, time.Since(began), err)
			}
		})
	}
}

func TestAKeeperIsReadOnlyIfItsStateIsTheAskers(t *testing.T) {
	at := wire.Checkpoint{Cluster: 1, Slot: 5, Changes: 77}
	for refusal, change := range map[string]func(*replica.Status, *wire.Checkpoint){
		"":                    func(*replica.Status, *wire.Checkpoint) {},
		"saved slot 4, not 5": func(_ *replica.Status, c *wire.Checkpoint) { c.Slot-- },
		"another log":         func(_ *replica.Status, c *wire.Checkpoint) { c.Changes++ },
		"has another log":     func(s *replica.Status, _ *wire.Checkpoint) { s.Cluster++ },
		"its data differs":    func(s *replica.Status, _ *wire.Checkpoint) { s.Flags, s.Waiting = wire.Disputed, "its data differs" },
	} {
		synctest.Test(t, func(t *testing.T) {
			theirs, theirsAt := replica.Status{Node: "keeper", Cluster: 1}, at
			change(&theirs, &theirsAt)
			asker := askerOf(t, startNode(t, &theirs, theirsAt), at, false)
			var batches []store.Batch
			cut, err := asker.Open(t.Context(), share.Whole.Span())
			if err == nil {
				batches, err = cut.Read(t.Context(), share.Selection{Bins: share.Whole.Span()}, store.Range{From: []byte{0}, To: []byte{0xff}})
			}
			if refusal == "" && (err != nil || !strings.HasSuffix(string(batches[0].Pairs), "k\x01v")) {
				t.Errorf("it has read %v: %v", batches, err)
			}
			if refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
				t.Errorf("got %v, and not a refusal with %q", err, refusal)
			}
		})
	}
}
