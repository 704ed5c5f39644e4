package admin

import (
	"bytes"
	"cmp"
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

// breakPause follows a transfer that broke or was refused. The other nodes notice its end meanwhile.
const breakPause = time.Second

// ErrBusy is a node's refusal of a backup while another transfer is under way. Only its text reaches the command.
var ErrBusy = errors.New("this node is already taking a snapshot or a backup")

// stageWhenFree waits for nodes that are still taking the backup of an interrupted run. If that
// run's machine has vanished, they notice only when the transfer has stalled.
func (c *Client) stageWhenFree(ctx context.Context, path string, nodes []config.Node, founding []byte) error {
	deadline := c.link.Now().Add(stallTimeout + patience)
	for first := true; ; first = false {
		err := c.link.Stage(ctx, path, nodes, founding)
		if err == nil || !strings.Contains(err.Error(), ErrBusy.Error()) || c.link.Now().After(deadline) {
			return err
		}
		if first {
			c.note("Waiting: %v", err)
		}
		if !c.link.Sleep(ctx, breakPause) {
			return err
		}
	}
}

// stageAll sends a backup to some nodes. It leaves out what all of them have from a transfer that
// broke, in this run of the command or in one that ended within the last minute.
func (c *Client) stageAll(ctx context.Context, file io.ReadSeeker, nodes []config.Node, founding []byte) error {
	var start bytes.Buffer
	r, err := backup.NewReader(io.TeeReader(file, &start))
	if err != nil || len(nodes) == 0 {
		return err
	}
	opening := slices.Concat(founding, []byte("\n"), start.Bytes()[:r.Place().Offset])
	var furthest backup.Place
	for fruitless := 0; fruitless < maxFruitlessTries; fruitless++ {
		var from backup.Place
		if from, err = c.commonPlace(ctx, nodes, r.Place()); err != nil {
			return err
		}
		if from.Chunks > furthest.Chunks {
			c.note("The transfer goes on where it stopped.")
			furthest, fruitless = from, 0
		}
		if _, err := file.Seek(from.Offset, io.SeekStart); err != nil {
			return err
		}
		err = c.sendToAll(ctx, nodes, "/restore"+queryFrom(from), io.MultiReader(bytes.NewReader(opening), file))
		if _, isBroken := errors.AsType[notYet](err); !isBroken || !c.link.Sleep(ctx, breakPause) {
			break
		}
	}
	return err
}

// commonPlace returns the last place that all nodes have reached, in the backup with the given start.
func (c *Client) commonPlace(ctx context.Context, nodes []config.Node, start backup.Place) (backup.Place, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	places := make([]backup.Place, len(nodes))
	for i, n := range nodes {
		answer, err := c.call(ctx, http.MethodGet, n, "/restore", nil)
		if err != nil {
			return start, fmt.Errorf("%s: %w", n.Name, err)
		}
		if json.Unmarshal(answer, &places[i]) != nil || places[i].ID == 0 || places[i].ID != start.ID {
			places[i] = start
		}
	}
	return slices.MinFunc(places, func(a, b backup.Place) int { return cmp.Compare(a.Chunks, b.Chunks) }), nil
}

// sendToAll sends one stream to all nodes, so that they finish together.
func (c *Client) sendToAll(ctx context.Context, nodes []config.Node, path string, stream io.Reader) error {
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
			answer, err := c.open(ctx, http.MethodPut, n, path, io.NopCloser(body))
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return answer.Close()
		})
	}
	_, err := io.Copy(io.MultiWriter(all...), stream)
	for _, pipe := range pipes {
		_ = pipe.CloseWithError(err) // it never fails
	}
	return group.Wait() // which has any failure of the copy, and more of why
}
