package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// stagingNode checks the backup that it is sent, and passes on the checkpoint.
type stagingNode struct {
	fakeNode
	staged chan wire.Checkpoint
}

func (n stagingNode) StageBackup(_ context.Context, conn io.ReadWriteCloser, _ backup.Place, first wire.Checkpoint) error {
	r, err := backup.NewReader(conn)
	if err != nil {
		return err
	}
	n.staged <- first
	return r.Check(func(int) {})
}

func (stagingNode) StagedPlace() (backup.Place, error) { return backup.Place{}, nil }

func TestABackupIsStagedForAClusterOfAThousandNodes(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cluster := &config.Cluster{Name: "c", Nodes: []config.Node{{Name: "n0", Admin: l.Addr().String()}}}
	node := stagingNode{fakeNode{view: View{Cluster: "c"}}, make(chan wire.Checkpoint, 1)}
	server := NewServer(node, access.NewUsers(nil), Page{Cluster: cluster}, slog.New(slog.DiscardHandler))
	var serving sync.WaitGroup
	defer serving.Wait()
	defer func() { _ = server.Close() }()
	serving.Go(func() { _ = Port{Cluster: cluster, MaxStrangers: 8, MaxOperators: 8}.Serve(server, l) })

	var file bytes.Buffer
	w, err := backup.NewWriter(&file, backup.Header{})
	if err := errors.Join(err, w.Finish()); err != nil {
		t.Fatal(err)
	}
	found := order{Cluster: "c", charter: charter{Backup: backupName(backup.Header{})}}
	for i := range 1000 {
		found.Members = append(found.Members, Member{Name: fmt.Sprint("n", i), Region: "use", Address: "node.example.net:7401", Voter: i == 0})
	}
	found.ID = found.id(1)
	founding, err := json.Marshal(found)
	if err != nil {
		t.Fatal(err)
	}
	if err := NewClient(cluster, access.Login{}, io.Discard).stageAll(t.Context(), bytes.NewReader(file.Bytes()), cluster.Nodes, founding); err != nil {
		t.Fatal(err)
	}
	if first := <-node.staged; len(first.Members) != len(found.Members) {
		t.Errorf("the cluster would start with %d members", len(first.Members))
	}
}
