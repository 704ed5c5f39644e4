package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// WaitReady returns when every node holds a lease and has caught up.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return awaitOK(ctx, c.config.Nodes, "/readyz", func() error { return nil })
}

// WaitSound returns when every node has checked its whole disk since it started,
// and is ready. No damage that was there at its start is then left unrepaired.
// It fails if a node has contradicted an input, since no fault here alters a value unseen.
func (c *Cluster) WaitSound(ctx context.Context) error {
	for _, n := range c.config.Nodes {
		for !scrubbed.Match(fetch(ctx, "http://"+n.Admin+"/metrics")) {
			if !clock.Sleep(ctx, pollInterval) {
				return fmt.Errorf("waiting for %s to check its disk: %w", n.Name, ctx.Err())
			}
		}
		if contradicted.Match(fetch(ctx, "http://"+n.Admin+"/metrics")) {
			return fmt.Errorf("writes have gone by other old values than %s had: see its log", n.Name)
		}
	}
	return c.WaitReady(ctx)
}

var (
	scrubbed     = regexp.MustCompile(`(?m)^perch_disk_scrubs_total [1-9]`)
	contradicted = regexp.MustCompile(`(?m)^perch_inputs_contradicted 1`)
)

// awaitOK waits for each node's admin port to answer 200 at path, unless
// hopeless gives a reason to stop.
func awaitOK(ctx context.Context, nodes []config.Node, path string, hopeless func() error) error {
	for _, n := range nodes {
		for fetch(ctx, "http://"+n.Admin+path) == nil {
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

var adminClient = &http.Client{Timeout: answerTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// fetch returns a page, or nil unless it came whole and with status 200.
func fetch(ctx context.Context, url string) []byte {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	resp, err := adminClient.Do(req)
	if err != nil {
		return nil
	}
	page, err := io.ReadAll(resp.Body)
	if err = errors.Join(err, resp.Body.Close()); err != nil || resp.StatusCode != http.StatusOK {
		return nil
	}
	return page
}
