package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// startTimeout is generous: a node with much data takes a while to open it.
const startTimeout = 2 * time.Minute

// A host owns a running cluster: its folder, its nodes' processes, the network
// between them and the control socket.
type host struct {
	opts Options
	dir  folder

	// Set by start, in this order, and constant afterwards.
	lock    *os.File
	ports   reservation
	config  *config.Cluster
	network *wan.Network
	nodes   []*node // in the order of config.Nodes
	edges   []*node
	control *controlServer

	mu         sync.Mutex
	downLeader *node // the node last stopped as "leader"
	stopOnce   sync.Once
	stopErr    error
}

func (h *host) start(ctx context.Context) (err error) {
	if h.lock, err = h.dir.lock(); err != nil {
		return err
	}
	if h.config, err = layOut(h.dir, h.opts, &h.ports); err != nil {
		return err
	}
	if h.network, err = wan.New(h.config.Nodes, h.opts.Geography, h.opts.Mode()); err != nil {
		return err
	}
	if err := h.prepareNodes(); err != nil {
		return err
	}
	if err := h.impair(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := each(h.nodes, func(n *node) error { return n.restart(ctx) }); err != nil {
		return err
	}
	if err := h.form(ctx); err != nil {
		return err
	}
	if err := h.awaitLeases(ctx); err != nil {
		return err
	}
	if err := h.startEdges(ctx); err != nil {
		return err
	}
	h.control, err = serveControl(h)
	return err
}

// prepareNodes works out each node's command, and writes the files.
func (h *host) prepareNodes() error {
	clocks, err := assignClocks(h.opts.Clocks, h.config)
	if err != nil {
		return err
	}
	log := &sharedLog{w: h.opts.Log}
	for i, n := range h.config.Nodes {
		serve := []string{h.opts.Binary, "serve", "--config", h.dir.nodeConfig(n.Name), "--data", h.dir.data(n.Name)}
		if !h.config.UsesDaemon {
			serve = append(serve, clocks[i]...)
		}
		h.nodes = append(h.nodes, &node{
			Node:       n,
			command:    slices.Concat(serve, h.opts.ServeArgs),
			logPath:    h.dir.log(n.Name),
			log:        log,
			noSlowSync: h.opts.NoSlowSync,
			machine:    h.network.Machine(n.Name),
		})
	}
	return h.writeFiles()
}

// form runs `perch init`, unless it has succeeded before. An earlier start may
// have been interrupted between its success and our note of it.
func (h *host) form(ctx context.Context) error {
	if _, err := os.Stat(h.dir.formed()); err == nil {
		return nil
	}
	commands := []string{"init"}
	if h.opts.Shares > 0 { // That finishes an init that was interrupted, and spreads the keys even if all nodes are whole.
		commands = append(commands, "upgrade", "shares enable")
	}
	for _, n := range h.config.Nodes {
		if !n.Share.IsWhole() && !n.Voter {
			commands = append(commands, "member add "+n.Name)
		}
	}
	for _, command := range commands {
		out, err := exec.CommandContext(ctx, h.opts.Binary, append(strings.Fields(command), "--config", h.dir.config())...).CombinedOutput()
		if err != nil && !strings.Contains(string(out), "already") {
			return errors.Join(fmt.Errorf("perch %s: %w: %s", command, err, strings.TrimSpace(string(out))), h.crashes())
		}
	}
	return os.WriteFile(h.dir.formed(), nil, 0o644)
}

// awaitLeases gives up on all nodes as soon as one has crashed, since the
// others may be waiting for that one.
func (h *host) awaitLeases(ctx context.Context) error {
	if err := awaitOK(ctx, h.config.Nodes, "/readyz", h.crashes); err != nil {
		return fmt.Errorf("%w\nthe nodes' logs are in %s", err, h.dir)
	}
	return nil
}

func (h *host) crashes() error { return each(slices.Concat(h.nodes, h.edges), (*node).crash) }

func (h *host) stop() error {
	h.stopOnce.Do(func() {
		h.heal() // so that the nodes can stop in good order
		h.stopErr = errors.Join(h.crashes(), each(h.edges, (*node).shutDown), each(h.nodes, (*node).shutDown))
		h.release()
	})
	return h.stopErr
}

// release frees whatever start has acquired, even if it did not finish.
func (h *host) release() {
	if h.control != nil {
		h.control.close()
	}
	for _, n := range slices.Concat(h.edges, h.nodes) {
		n.retire()
	}
	if h.network != nil {
		h.network.Close()
	}
	h.ports.release()
	if h.lock != nil {
		_ = h.lock.Close()
	}
}

// each calls f for all items at once, and joins the errors.
func each[T any](items []T, f func(T) error) error {
	errs := make([]error, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { errs[i] = f(item) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
