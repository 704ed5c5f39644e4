package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// EdgeOptions describe the edges of a cluster. Each region has one, with a name such as use-edge.
// That name is a target for Pause, Resume, Kill, Terminate, Restart, Stutter and Starve. No other target includes an edge.
type EdgeOptions struct {
	// Binary is the perch executable. If it is empty, there are no edges.
	Binary string

	// Args are added to each edge's command line.
	Args []string

	// Harsh slews the edges' clocks as fast as a time daemon ever does, and makes edges targets of Cut and Deafen.
	// Resume ends those, and Heal does not, so that edges and nodes can be harmed independently.
	// It gains no speed, and is off because all their traffic then passes through this process. Set it for a
	// fault run, as perch verify does (journal/cache.md).
	Harsh bool
}

// edgePorts is how far the edges' ports are above BasePort.
const edgePorts = 300

// harshDrifts are in millionths. A slow clock is the danger, since it stretches a sub-lease.
var harshDrifts = [...]int{-83_333, 83_333, -83_333, 0}

// Edges returns each edge's name and region, and its address as Client. An attached Cluster has none.
func (c *Cluster) Edges() []config.Node { return c.edges }

func (h *host) startEdges(ctx context.Context) error {
	if h.opts.Edges.Binary == "" {
		return nil
	}
	for i, region := range h.config.Regions() {
		e := &node{Node: config.Node{Name: region + "-edge", Region: region}, isEdge: true, noSlowSync: true, log: h.nodes[0].log}
		e.logPath = h.dir.log(e.Name)
		h.edges = append(h.edges, e)
		if err := h.prepareEdge(i, e); err != nil {
			return err
		}
	}
	return each(h.edges, func(e *node) error { return e.restart(ctx) })
}

func (h *host) prepareEdge(i int, e *node) (err error) {
	if e.Client, err = h.takeEdgePort(i); err != nil {
		return errPortTaken(e.Node, err)
	}
	opts := h.opts.Edges
	e.command = slices.Concat([]string{opts.Binary, "edge", "--listen", e.Client, "--region", e.Region}, opts.Args)
	if opts.Harsh {
		e.valve = newValve()
		e.command = append(e.command, "--clock-drift-ppm", strconv.Itoa(harshDrifts[i%len(harshDrifts)]))
	}
	var addresses []string
	for _, n := range h.config.Nodes {
		address, err := e.valve.lead(n.Client)
		if err != nil {
			return err
		}
		addresses = append(addresses, address)
	}
	e.command = append(e.command, "--nodes", strings.Join(addresses, ","))
	return nil
}

// takeEdgePort makes do with another port if the usual one is taken. See takeFree for its range.
func (h *host) takeEdgePort(i int) (address string, err error) {
	port := h.opts.BasePort + edgePorts + i
	for try := range 100 {
		if try > 0 || h.opts.BasePort == 0 {
			port = 10_000 + rand.N(6_000)
		}
		address = "127.0.0.1:" + strconv.Itoa(port)
		if err = h.ports.add(address); err != nil {
			continue
		}
		if err = CheckPort(address); err == nil {
			break
		}
	}
	return address, err
}

// awaitEdge returns once an edge listens, even if it can reach no node.
func (n *node) awaitEdge(ctx context.Context, p *process) error {
	for {
		if socket, err := net.DialTimeout("tcp", n.Client, answerTimeout); err == nil {
			return socket.Close()
		}
		if p.exited() || !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("waiting for %s: %w", n.Name, cmp.Or(n.exitOf(p), ctx.Err()))
		}
	}
}

func (n *node) applyToEdge(f Fault) error {
	if f.Kind == Resume {
		n.valve.open()
	}
	switch {
	case f.is(Pause, Resume, Kill, Terminate, Restart, Stutter, Starve):
		return n.apply(f)
	case f.is(Cut, Deafen) && n.valve != nil:
		n.valve.replies.Store(true)
		n.valve.requests.Store(f.Kind == Cut)
		return nil
	}
	return errors.New("an edge can only be paused, stopped, restarted, starved or made to stutter")
}
