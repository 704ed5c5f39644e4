package devcluster

import (
	"context"
	"fmt"
	"regexp"

	"github.com/perchdb/perch/internal/clock"
	"github.com/perchdb/perch/internal/config"
)

// WaitReady returns when every node holds a lease and has caught up.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return c.caller.awaitOK(ctx, c.config.Nodes, "/readyz", func() error { return nil })
}

// WaitSound returns when every node has checked its whole disk since it started,
// and is ready. No damage that was there at its start is then left unrepaired.
func (c *Cluster) WaitSound(ctx context.Context) error {
	for _, n := range c.config.Nodes {
		for !scrubbed.Match(c.caller.fetch(ctx, n, "/metrics")) {
			if !clock.Sleep(ctx, pollInterval) {
				return fmt.Errorf("waiting for %s to check its disk: %w", n.Name, ctx.Err())
			}
		}
	}
	return c.WaitReady(ctx)
}

var scrubbed = regexp.MustCompile(`(?m)^perch_disk_scrubs_total [1-9]`)

// awaitOK waits for each node's admin port to answer 200 at path, unless
// hopeless gives a reason to stop.
func (c caller) awaitOK(ctx context.Context, nodes []config.Node, path string, hopeless func() error) error {
	for _, n := range nodes {
		for c.fetch(ctx, n, path) == nil {
			if err := hopeless(); err != nil {
				return err
			}
			if !clock.Sleep(ctx, pollInterval) {
				return fmt.Errorf("waiting for %s of %s: %w", path, n.Name, ctx.Err())
			}
		}
	}
	return nil
}
