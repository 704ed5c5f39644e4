package cluster

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/edge"
)

// An Edge is a real one. Put its applications on its Host's machine or on the test's own.
type Edge struct {
	program
	Address string

	options edge.Options
	box     Middlebox
	server  atomic.Pointer[edge.Edge]
}

// StartEdge runs an edge on a new host in a region. It is given all nodes, unless o names some.
func (c *Cluster) StartEdge(region string, o edge.Options) *Edge {
	return c.StartEdgeBehind(nil, region, o)
}

// A Middlebox stands between an edge and the nodes. It is given the edge's own way to dial.
type Middlebox func(address string, dial func() (net.Conn, error)) (net.Conn, error)

// StartEdgeBehind is StartEdge with a Middlebox, which may be nil.
func (c *Cluster) StartEdgeBehind(box Middlebox, region string, o edge.Options) *Edge {
	if o.Nodes == nil {
		o.Nodes = c.File.ClientAddresses()
	}
	host := c.Network.NewHost(region)
	e := &Edge{Address: host.Address(6379), options: o, box: box}
	e.program = program{Host: host, cluster: c, log: c.Log.With("edge", e.Address)}
	e.Start()
	return e
}

// Start runs the edge again. Its port is open when this returns.
func (e *Edge) Start() {
	e.start(func(_ *process, log *slog.Logger) func(context.Context) error {
		options := e.options
		options.Dial, options.Log = e.Host.Dial, log
		if host := e.Host; e.box != nil {
			options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				return e.box(address, func() (net.Conn, error) { return host.Dial(ctx, address) })
			}
		}
		port, err := e.Host.Listen(e.Address)
		return func(ctx context.Context) error {
			if err != nil {
				return err
			}
			server := edge.New(options)
			e.server.Store(server)
			return server.Serve(ctx, port)
		}
	})
}

// Status is what its admin port would show. It must have served a command.
func (e *Edge) Status() edge.Status { return e.server.Load().Status(e.cluster.t.Context()) }

// Crash is SIGKILL.
func (e *Edge) Crash() { e.current.kill(e.Host.Kill) }
