package devcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	// A fault that a button starts ends by itself after this long.
	buttonFault = 5 * time.Second

	maxPageConnections = 128

	// The traffic that a button starts, at each node.
	demoKeys       = 10_000
	demoInterval   = 5 * time.Millisecond
	demoWriteEvery = 20
)

// ServePage serves the status page, with buttons that harm the nodes and send them
// traffic, until ctx ends. Unlike a node's own page, it survives any fault.
func (c *Cluster) ServePage(ctx context.Context, l net.Listener) {
	p := &playground{cluster: c, ctx: ctx}
	server := &http.Server{Handler: admin.Page{Cluster: c.config, Act: p.act}.Handler(), ReadHeaderTimeout: answerTimeout}
	port := admin.Port{Cluster: c.config, MaxStrangers: maxPageConnections}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var senders sync.WaitGroup
	defer senders.Wait()
	for _, n := range c.config.Nodes {
		senders.Go(func() { p.send(n) })
	}
	_ = port.Serve(server, l) // the cluster is as good without its page
}

type playground struct {
	cluster *Cluster
	ctx     context.Context
	sending atomic.Bool
	harmed  atomic.Bool
}

func (p *playground) act(action, node string) error {
	switch action {
	case "start-traffic", "stop-traffic":
		p.sending.Store(action == "start-traffic")
		return nil
	case string(Pause):
		return p.harm(Fault{Kind: Pause, Target: node}, Resume)
	case string(Cut):
		return p.harm(Fault{Kind: Cut, Target: node}, Heal)
	}
	return fmt.Errorf("there is no action %q", action)
}

// harm returns when it has undone the fault, even if the page has been closed.
func (p *playground) harm(f Fault, undo Kind) error {
	if !p.harmed.CompareAndSwap(false, true) {
		return errors.New("the last fault has not ended yet")
	}
	defer p.harmed.Store(false)
	if err := p.cluster.do(f); err != nil {
		return err
	}
	clock.Sleep(p.ctx, buttonFault)
	return p.cluster.do(Fault{Kind: undo, Target: f.Target})
}

// send reads and writes keys that begin with "demo:" at one node, whenever the
// traffic is on. The node times the answers, so nothing waits for them here.
func (p *playground) send(n config.Node) {
	for p.ctx.Err() == nil {
		if p.sending.Load() {
			options := client.Options{Addrs: []string{n.Client}, DisableDiscovery: true, DisableRetries: true, DisableHedging: true, DisableOnce: true, DisableCache: true, Timeout: buttonFault}
			if c, err := client.New(p.ctx, options); err == nil {
				p.sendBy(c)
			}
		}
		time.Sleep(20 * demoInterval)
	}
}

func (p *playground) sendBy(c *client.Client) {
	var inFlight sync.WaitGroup // bounded by the rate and the client's timeout
	defer inFlight.Wait()
	defer c.Close()
	ticker := time.NewTicker(demoInterval)
	defer ticker.Stop()
	for i := 0; p.sending.Load() && p.ctx.Err() == nil; i++ {
		key := fmt.Sprint("demo:", rand.N(demoKeys))
		if i%demoWriteEvery == 0 {
			inFlight.Go(func() { _, _ = c.IncrBy(p.ctx, key, 1) })
		} else {
			inFlight.Go(func() { _, _, _ = c.Get(p.ctx, key) })
		}
		<-ticker.C
	}
}
