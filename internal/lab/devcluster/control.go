package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"path/filepath"

	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// Attach returns a handle on the cluster that another process runs in dir.
func Attach(dir string) (*Cluster, error) {
	f := folder(dir)
	socket, err := os.Readlink(f.control())
	var client *rpc.Client
	if err == nil {
		client, err = rpc.Dial("unix", socket)
	}
	if err != nil {
		return nil, fmt.Errorf("no cluster is running in %s: start one with `perch dev`, or name its folder with --dir", dir)
	}
	c, err := config.Load(f.config())
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	return &Cluster{dir: f, config: c, driver: remote{client}}, nil
}

type remote struct{ client *rpc.Client }

func (r remote) apply(f Fault) (nodes []string, err error) {
	err = r.client.Call("Control.Apply", f, &nodes)
	return nodes, err
}

func (r remote) traffic() (t wan.Traffic, err error) {
	err = r.client.Call("Control.Traffic", true, &t)
	return t, err
}

func (r remote) stop() error { return r.client.Close() }

// A controlServer lets other processes of the same user apply faults. The path
// of a Unix socket must be short, and a cluster's folder may be anywhere, so
// the socket has a private temporary folder and the cluster's has a link to it.
type controlServer struct {
	host      *host
	socketDir string
	listener  net.Listener
	hangUp    context.CancelFunc
}

func serveControl(h *host) (*controlServer, error) {
	s := &controlServer{host: h}
	server := rpc.NewServer()
	if err := server.RegisterName("Control", s); err != nil {
		return nil, err
	}
	if err := s.listen(); err != nil {
		_ = os.RemoveAll(s.socketDir)
		return nil, fmt.Errorf("cannot make the control socket: %w", err)
	}
	var ctx context.Context
	ctx, s.hangUp = context.WithCancel(context.Background())
	go s.accept(ctx, server)
	return s, nil
}

func (s *controlServer) listen() (err error) {
	if s.socketDir, err = os.MkdirTemp("", "perch-dev-"); err != nil {
		return err
	}
	socket, link := filepath.Join(s.socketDir, "control"), s.host.dir.control()
	_ = os.Remove(link) // left behind, if the last host was killed
	if err := os.Symlink(socket, link); err != nil {
		return err
	}
	s.listener, err = net.Listen("unix", socket)
	return err
}

func (s *controlServer) accept(ctx context.Context, server *rpc.Server) {
	for {
		conn, err := s.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			server.ServeConn(conn)
		}()
	}
}

// Traffic serves Cluster.Traffic.
func (s *controlServer) Traffic(_ bool, t *wan.Traffic) (err error) {
	*t, err = s.host.traffic()
	return err
}

// Apply serves Cluster.Apply.
func (s *controlServer) Apply(f Fault, nodes *[]string) (err error) {
	*nodes, err = s.host.apply(f)
	return err
}

// close ignores errors: what it might leave behind does the next host no harm.
func (s *controlServer) close() {
	s.hangUp()
	_ = s.listener.Close()
	_ = os.Remove(s.host.dir.control())
	_ = os.RemoveAll(s.socketDir)
}
