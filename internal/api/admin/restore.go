package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/sys/config"
)

// Restore forms a new cluster out of all the nodes in the file, as Init does, but
// with the data of a backup. Every voter has all of it on disk before any starts.
// It finishes an earlier Restore with the same nodes and backup that was interrupted.
func (c *Client) Restore(ctx context.Context, path string) (*backup.Reader, error) {
	r, err := c.link.CheckBackup(ctx, path)
	if err != nil {
		return nil, err
	}
	found, survey, err := c.founding(ctx, backupName(r.Header))
	if err != nil {
		return nil, err
	}
	found.Cluster = c.cluster.Name
	founding, err := json.Marshal(found)
	if err != nil {
		return nil, err
	}
	empty := slices.DeleteFunc(c.voters(), func(n config.Node) bool { return survey.node(n.Name).ClusterID != 0 })
	if err := c.stageWhenFree(ctx, path, empty, founding); err != nil {
		return nil, fmt.Errorf("%w\nthis run restored nothing", err)
	}
	return r, c.form(ctx, found)
}

// ErrBusy is a node's refusal of a backup while another transfer is under way. Only its text reaches the command.
var ErrBusy = errors.New("this node is already taking a snapshot or a backup")

// stageWhenFree waits for nodes that are still taking the backup of an interrupted run. If that
// run's machine has vanished, they notice only when the transfer has stalled.
func (c *Client) stageWhenFree(ctx context.Context, path string, nodes []config.Node, founding []byte) error {
	const pause = time.Second // in which the other nodes drop what the refused try has sent them
	deadline := c.link.Now().Add(stallTimeout + patience)
	for first := true; ; first = false {
		err := c.link.Stage(ctx, path, nodes, founding)
		if err == nil || !strings.Contains(err.Error(), ErrBusy.Error()) || c.link.Now().After(deadline) {
			return err
		}
		if first {
			c.note("Waiting: %v", err)
		}
		if !c.link.Sleep(ctx, pause) {
			return err
		}
	}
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
			answer, err := c.open(ctx, http.MethodPut, n, "/restore", io.NopCloser(body))
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return answer.Close()
		})
	}
	order := strings.NewReader(string(founding) + "\n")
	_, err := io.Copy(io.MultiWriter(all...), io.MultiReader(order, file))
	for _, pipe := range pipes {
		_ = pipe.CloseWithError(err) // it never fails
	}
	return group.Wait() // which has any failure of the copy, and more of why
}
