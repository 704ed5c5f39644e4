package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/backup"
	"github.com/perchdb/perch/internal/config"
)

// Restore forms a new cluster out of all the nodes in the file, as Init does, but
// with the data of a backup. Every voter has all of it on disk before any starts.
func (c *Client) Restore(ctx context.Context, path string) (*backup.Reader, error) {
	found, err := c.founding(ctx, func(n NodeStatus) bool { return n.ClusterID != 0 })
	if err != nil {
		return nil, err
	}
	r, err := c.link.CheckBackup(ctx, path)
	if err != nil {
		return nil, err
	}
	found.Cluster = c.cluster.Name
	founding, err := json.Marshal(found)
	if err != nil {
		return nil, err
	}
	if err := c.link.Stage(ctx, path, c.voters(), founding); err != nil {
		return nil, fmt.Errorf("%w\nnothing was restored", err)
	}
	for _, n := range c.voters() {
		err := c.pursue(ctx, patience, func(*Survey) error { return c.send(ctx, n.Name, verbRestore, order{ID: found.ID}) })
		if err != nil {
			return nil, fmt.Errorf("%w\nstop the nodes, empty their data folders, and restore again", err)
		}
	}
	return r, c.awaitVoters(ctx, patience)
}

// stageAll sends one stream to all voters, so that they finish together.
func (c *Client) stageAll(ctx context.Context, file io.Reader, nodes []config.Node, founding []byte) error {
	ctx, watchdog := watchStalls(ctx)
	defer watchdog.stop()
	group, ctx := errgroup.WithContext(ctx)
	var pipes []*io.PipeWriter
	all := []io.Writer{watchdog}
	for _, n := range nodes {
		body, pipe := io.Pipe()
		pipes, all = append(pipes, pipe), append(all, pipe)
		context.AfterFunc(ctx, func() { _ = body.Close() })
		group.Go(func() error {
			answer, err := c.open(ctx, http.MethodPut, n, "/restore", http.Header{foundingHeader: {string(founding)}}, io.NopCloser(body))
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return answer.Close()
		})
	}
	_, err := io.Copy(io.MultiWriter(all...), file)
	for _, pipe := range pipes {
		_ = pipe.CloseWithError(err) // it never fails
	}
	return group.Wait() // which has any failure of the copy, and more of why
}
