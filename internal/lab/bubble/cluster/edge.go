package cluster

import (
	"context"
	"log/slog"

	"github.com/perchdb/perch/internal/api/edge"
)

// An Edge is a real one. Put its applications on its Host's machine or on the test's own.
type Edge struct {
	program
	Address string

	options edge.Options
}

// StartEdge runs an edge on a new host in a region. It is given all nodes, unless o names some.
func (c *Cluster) StartEdge(region string, o edge.Options) *Edge {
	if o.Nodes == nil {
		o.Nodes = c.File.ClientAddresses()
	}
	host := c.Network.NewHost(region)
	e := &Edge{Address: host.Address(6379), options: o}
	e.program = program{Host: host, cluster: c, log: c.Log.With("edge", e.Address)}
	e.Start()
	return e
}

// Start runs the edge again. Its port is open when this returns.
func (e *Edge) Start() {
	e.start(func(_ *process, log *slog.Logger) func(context.Context) error {
		options := e.options
		options.Dial, options.Log = e.Host.Dial, log
		port, err := e.Host.Listen(e.Address)
		return func(ctx context.Context) error {
			if err != nil {
				return err
			}
			return edge.New(options).Serve(ctx, port)
		}
	})
}

// Crash is SIGKILL.
func (e *Edge) Crash() { e.current.kill(e.Host.Kill) }
