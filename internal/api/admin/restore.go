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
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// A Source returns the path of a backup that has a share, until it is next called. That is either
// all keys, gathered unless the share is whole, or exactly that share. All must be of one state.
type Source func(wanted share.Share) (path string, err error)

// Restore is RestoreFrom with one file.
func (c *Client) Restore(ctx context.Context, path string) (*backup.Reader, error) {
	return c.RestoreFrom(ctx, func(share.Share) (string, error) { return path, nil })
}

// RestoreFrom forms a new cluster out of all the nodes in the file, as Init does, but
// with the data of a backup. Every replica has all of it on disk before any node starts.
// It finishes an earlier run with the same nodes and backup that was interrupted.
func (c *Client) RestoreFrom(ctx context.Context, source Source) (*backup.Reader, error) {
	check := func(wanted share.Share) (string, *backup.Reader, error) {
		path, err := source(wanted)
		if err != nil {
			return "", nil, err
		}
		r, err := c.link.CheckBackup(ctx, path)
		if err == nil && !supplies(r.Header, wanted) {
			err = fmt.Errorf("share %v cannot be taken from that backup", wanted)
		}
		return path, r, err
	}
	path, r, err := check(c.voters()[0].Share)
	if err != nil {
		return nil, err
	}
	found, survey, err := c.founding(ctx, backupName(r.Header))
	if err != nil {
		return nil, err
	}
	if survey.startedID(found.charter) != 0 { // A node that is empty now must not get the backup.
		return r, c.form(ctx, found)
	}
	found.Cluster = c.cluster.Name
	founding, err := json.Marshal(found)
	if err != nil {
		return nil, err
	}
	empty := slices.DeleteFunc(slices.Clone(c.cluster.Nodes), func(n config.Node) bool {
		return !found.needsBackup(n.Name) || survey.node(n.Name).ClusterID != 0
	})
	if !found.isSplit() {
		if err := c.stageWhenFree(ctx, path, empty, founding); err != nil {
			return nil, fmt.Errorf("%w\nthis run restored nothing", err)
		}
		empty = nil
	}
	for len(empty) > 0 {
		var groups [][]config.Node
		groups, empty = takeSupplied(empty, r.Header)
		errs := make([]error, len(groups))
		c.link.Together(len(groups), func(i int) { errs[i] = c.restoreShare(ctx, path, groups[i], found, founding) })
		if err = errors.Join(errs...); err == nil && len(empty) > 0 {
			path, r, err = check(empty[0].Share)
		}
		if err != nil {
			return nil, err
		}
	}
	return r, c.form(ctx, found)
}

func supplies(h backup.Header, wanted share.Share) bool {
	return h.Share == wanted || h.Share.IsWhole() && h.Lanes > 0
}

// takeSupplied groups by their shares those nodes that a backup can supply.
func takeSupplied(nodes []config.Node, h backup.Header) (groups [][]config.Node, rest []config.Node) {
	for _, n := range nodes {
		switch i := slices.IndexFunc(groups, func(g []config.Node) bool { return g[0].Share == n.Share }); {
		case !supplies(h, n.Share):
			rest = append(rest, n)
		case i < 0:
			groups = append(groups, []config.Node{n})
		default:
			groups[i] = append(groups[i], n)
		}
	}
	return groups, rest
}

// restoreShare stages a backup at nodes with one share, and founds them at once, since a staged backup waits only
// for minutes. The cluster does not start before all its founders are founded.
func (c *Client) restoreShare(ctx context.Context, path string, nodes []config.Node, found order, founding []byte) error {
	err := c.stageWhenFree(ctx, path, nodes, founding)
	for i := 0; i < len(nodes) && err == nil; i++ {
		err = c.pursue(ctx, patience, func(*Survey) error { return c.found(ctx, nodes[i].Name, found) })
	}
	if err != nil {
		return fmt.Errorf("share %v: %w\n%w", nodes[0].Share, err, ErrUnfinished)
	}
	return nil
}

// stageShare sends some nodes their share of a gathered backup. Several shares go side by side, and one has a progress bar.
func (c *Client) stageShare(ctx context.Context, file *os.File, nodes []config.Node, founding []byte) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	notes := io.Discard
	if nodes[0].Share == c.voters()[0].Share {
		notes = c.notes
	}
	bar := progress.NewBytes(notes, "restoring", info.Size())
	defer bar.Finish()
	part := &regenerated{write: func(out io.Writer) error {
		bar.Set(0)
		in := bar.Follow(io.NewSectionReader(file, 0, info.Size()))
		if nodes[0].Share.IsWhole() {
			_, err := io.Copy(out, in)
			return err
		}
		return store.Narrow(out, in, nodes[0].Share)
	}}
	defer part.stop()
	if _, err := part.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return c.stageAll(ctx, part, nodes, founding)
}

// A regenerated is a stream that is the same each time it is written. So it can go back without being stored.
type regenerated struct {
	*io.PipeReader
	write   func(io.Writer) error
	writing sync.WaitGroup
}

// Seek takes only io.SeekStart.
func (r *regenerated) Seek(offset int64, _ int) (int64, error) {
	r.stop()
	in, out := io.Pipe()
	r.PipeReader = in
	r.writing.Go(func() { _ = out.CloseWithError(r.write(out)) }) // It never fails.
	return io.CopyN(io.Discard, in, offset)
}

func (r *regenerated) stop() {
	if r.PipeReader != nil {
		_ = r.Close() // It never fails.
		r.writing.Wait()
	}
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
