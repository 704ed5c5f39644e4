package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// storeNode makes and stages backups with a real store.
type storeNode struct {
	fakeNode
	store *store.Store

	// forgets is the request for a backup before which the node seems to have restarted.
	forgets  int64
	requests *atomic.Int64
}

func (storeNode) AwaitAcknowledged(context.Context) error { return nil }

func (n storeNode) WriteBackup(ctx context.Context, conn io.ReadWriteCloser, from backup.Place) error {
	if n.requests.Add(1) == n.forgets {
		from = backup.Place{}
	}
	return n.store.WriteBackup(ctx, conn, from, kv.Head)
}

func (n storeNode) StageBackup(ctx context.Context, conn io.ReadWriteCloser, from backup.Place, first wire.Checkpoint) error {
	staged, err := n.store.StageBackup(ctx, conn, from, first)
	if err != nil {
		return err
	}
	return staged.Install()
}

func (n storeNode) StagedPlace() (backup.Place, error) {
	place, isIdle := n.store.StagedPlace()
	if !isIdle {
		return place, ErrBusy
	}
	return place, nil
}

// brittleListener's connections break after 2 MiB.
type brittleListener struct{ net.Listener }

func (l brittleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &brittleConn{Conn: conn}, err
}

type brittleConn struct {
	net.Conn
	bytes atomic.Int64
}

func (c *brittleConn) count(n int, err error) (int, error) {
	if c.bytes.Add(int64(n)) > 2<<20 {
		_ = c.Close()
	}
	return n, err
}

func (c *brittleConn) Read(b []byte) (int, error)  { return c.count(c.Conn.Read(b)) }
func (c *brittleConn) Write(b []byte) (int, error) { return c.count(c.Conn.Write(b)) }

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serveBrittly(t *testing.T, forgets int64) (*Client, *store.Store) {
	s, err := store.Open("/data", store.Options{Cluster: "c", Node: "n0", Memory: 16 << 20, FS: vfs.NewMem()})
	succeed(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	cluster := &config.Cluster{Name: "c", Nodes: []config.Node{{Name: "n0", Admin: l.Addr().String()}}}
	status := &replica.Status{Node: "n0", Cluster: 1}
	node := storeNode{fakeNode{view: View{Cluster: "c", Replica: status}}, s, forgets, &atomic.Int64{}}
	server := NewServer(node, access.NewUsers(nil), Page{Cluster: cluster}, slog.New(slog.DiscardHandler))
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(brittleListener{l}) })
	t.Cleanup(func() {
		_ = server.Close()
		serving.Wait()
		succeed(t, s.Close())
	})
	return NewClient(cluster, access.Login{}, io.Discard), s
}

// No connection lasts for the whole backup, so one that began anew each time would never end.
func TestABackupAndARestoreOutlastBrokenConnections(t *testing.T) {
	client, source := serveBrittly(t, 2)
	value := make([]byte, 3<<20)
	_, _ = rand.Read(value) // It never fails.
	save := machine.Save{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: 1}, Mutations: []machine.Mutation{{Key: []byte("k"), Value: value}}}
	succeed(t, source.SaveState([]*machine.Save{&save}))
	path := filepath.Join(t.TempDir(), "backup")
	r, err := client.Backup(t.Context(), path, BackupOptions{Node: "n0"})
	succeed(t, err)
	file, err := os.ReadFile(path)
	succeed(t, err)
	if sum := fmt.Sprintf("%x", sha256.Sum256(file)); sum != r.Checksum() {
		t.Errorf("the file has the checksum %s, and the command says %s", sum, r.Checksum())
	}

	client, target := serveBrittly(t, 0)
	found := order{Cluster: "c", charter: charter{Backup: backupName(r.Header)}}
	found.Members = []Member{{Name: "n0", Region: "use", Address: "node.example.net:7401", Voter: true}}
	found.ID = found.id(1)
	founding, err := json.Marshal(found)
	succeed(t, err)
	succeed(t, client.stageWhenFree(t.Context(), path, client.cluster.Nodes, founding))
	var restored []byte
	target.Scan(machine.Data, nil, nil, func(_, value []byte) bool {
		restored = append(restored, value...)
		return true
	})
	if !bytes.Equal(restored, value) {
		t.Errorf("the %d bytes that were restored are not the value", len(restored))
	}
}
