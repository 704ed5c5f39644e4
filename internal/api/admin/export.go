package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// GET /export?cluster=C&prefix=P answers with an export, compressed with S2. It needs only the right to read
// that prefix. Such a user may not see the nodes' status, so it asks each node in turn, and the node says if it is unfit.
// With &picky, the leader is unfit too. An export that fails midway ends with the reason, in a block of the kind failureBlock.

const (
	// maxExports bounds the processors that exports take from a node, and the old states that they keep on its disk.
	maxExports = 2

	exportPatience = 15 * time.Second

	failureBlock = 0x80 // S2 leaves this kind of block to its users.
)

func toRead(prefix string) need {
	what := "read all keys: name its own with --prefix"
	if prefix != "" {
		what = fmt.Sprintf("read the keys that begin with %q", prefix)
	}
	return need{what, func(u *access.User) bool { return u.May(access.Read, []byte(prefix)) }}
}

func (h handlers) exporter() http.HandlerFunc {
	running := semaphore.NewWeighted(maxExports)
	serve := func(w http.ResponseWriter, r *http.Request) {
		if !running.TryAcquire(1) {
			answer(w, statusNoEffect, fmt.Sprintf("it is sending %d exports already", maxExports))
			return
		}
		defer running.Release(1)
		h.export(w, r)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		h.guard(toRead(r.URL.Query().Get("prefix")), serve)(w, r)
	}
}

func (h handlers) export(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	if err := h.checkCluster(order{Cluster: query.Get("cluster")}); err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	if err := h.awaitFitToExport(r.Context(), query.Has("picky")); err != nil {
		answer(w, statusNoEffect, err.Error())
		return
	}
	view, prefix := h.node.View(), query.Get("prefix")
	id := logid.ID{Cluster: view.Replica.Cluster, Era: view.Replica.Lead.Ballot.Era}
	conn := newTransfer(w, r)
	defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = conn.control.Flush() // If the caller has gone, the first write fails too.
	packer := s2.NewWriter(conn, s2.WriterConcurrency(1))
	file := export.NewWriter(packer, export.Header{Cluster: view.Cluster, LogID: id.Short(), Prefix: prefix})
	err := h.node.VisitKeys(r.Context(), prefix, file)
	var sent export.Summary
	if err == nil {
		sent, err = file.Finish()
	}
	if err != nil {
		_ = packer.AddSkippableBlock(failureBlock, []byte(err.Error())) // The caller may have gone.
	}
	if err = cmp.Or(err, packer.Close()); err != nil {
		h.log.Warn("could not send an export", "prefix", prefix, "to", r.RemoteAddr, "error", err)
		_ = conn.control.Flush()
		panic(http.ErrAbortHandler)
	}
	h.log.Info("sent an export", "prefix", prefix, "keys", sent.Keys, "position", sent.Position, "user", h.userOf(r), "to", r.RemoteAddr)
}

func (h handlers) awaitFitToExport(ctx context.Context, isPicky bool) error {
	switch view := h.node.View(); {
	case isPicky && view.Replica.Leader == view.Replica.Node:
		return errors.New("it is the leader")
	case !view.Replica.Ready:
		return errors.New(view.waiting())
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if err := h.node.AwaitAcknowledged(ctx); err != nil {
		return fmt.Errorf("cannot make sure of having every acknowledged write: %w", err)
	}
	return nil
}

// An ExportOrder says what to export, and where to.
type ExportOrder struct {
	Prefix string
	Nodes  []config.Node // that may be asked
	Out    io.Writer

	// Rewind empties Out, so that an export which broke can begin again. It is nil if that cannot be done.
	Rewind func() error
}

// Export writes the keys with a prefix as of one position, which follows every write acknowledged before the call.
func (c *Client) Export(ctx context.Context, o ExportOrder) (export.Summary, error) {
	var broken []config.Node
	for try := 1; ; try++ {
		nodes := c.nearestFirst(ctx, o.Nodes, broken) // Whatever broke the last try may have stopped others.
		asked, s, err := c.tryExport(ctx, nodes, o)
		_, isLocal := errors.AsType[*fs.PathError](err)
		switch {
		case err == nil, asked < 0, isLocal:
			return s, err
		case ctx.Err() != nil:
			return s, ctx.Err()
		}
		err = fmt.Errorf("the transfer from %s broke: %w", nodes[asked].Name, err)
		if o.Rewind == nil || try == maxFruitlessTries {
			return s, err
		}
		c.note("The export begins again: %v.", err)
		if err := o.Rewind(); err != nil {
			return s, err
		}
		broken = append(broken, nodes[asked])
	}
}

// nearestFirst puts the nodes that are ready before the others. Of the first, those whose transfers have broken come last.
func (c *Client) nearestFirst(ctx context.Context, nodes, broken []config.Node) []config.Node {
	ready := make(chan config.Node, len(nodes))
	c.link.Together(len(nodes), func(i int) {
		if _, err := c.fetch(ctx, nodes[i], "/readyz", surveyTimeout); err == nil {
			ready <- nodes[i]
		}
	})
	close(ready)
	var sorted, again []config.Node
	for n := range ready {
		if slices.ContainsFunc(broken, func(other config.Node) bool { return other.Name == n.Name }) {
			again = append(again, n)
		} else {
			sorted = append(sorted, n)
		}
	}
	sorted = append(sorted, again...)
	for _, n := range nodes {
		if !slices.ContainsFunc(sorted, func(other config.Node) bool { return other.Name == n.Name }) {
			sorted = append(sorted, n)
		}
	}
	return sorted
}

// tryExport also returns the index of the node that began to send, or -1.
func (c *Client) tryExport(ctx context.Context, nodes []config.Node, o ExportOrder) (asked int, s export.Summary, err error) {
	ctx, watchdog := watchStalls(ctx)
	defer watchdog.stop()
	asked, body, err := c.findExporter(ctx, nodes, o.Prefix)
	if err != nil {
		return -1, s, err
	}
	defer func() { _ = body.Close() }()
	bar := progress.NewBytes(c.notes, "exporting", 0)
	defer bar.Finish()
	s, err = export.Copy(o.Out, bar.Follow(s2.NewReader(io.TeeReader(body, watchdog), s2.ReaderSkippableCB(failureBlock, readFailure))))
	if errors.Is(err, s2.ErrCorrupt) { // That is also S2's word for a stream that is cut short.
		err = errors.New("the connection ended early, and the node's log may say why")
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return asked, s, err
}

func readFailure(block io.Reader) error {
	reason, err := io.ReadAll(block)
	return cmp.Or(err, errors.New(string(reason)))
}

// findExporter goes round the nodes until one begins to send.
func (c *Client) findExporter(ctx context.Context, nodes []config.Node, prefix string) (int, io.ReadCloser, error) {
	query := url.Values{"cluster": {c.cluster.Name}, "prefix": {prefix}, "picky": {""}}
	for start := time.Now(); ; query.Del("picky") {
		var failures []error
		mayMend := false
		for i, n := range nodes {
			body, err := c.askForExport(ctx, n, query)
			if err == nil {
				return i, body, nil
			}
			_, isPassing := errors.AsType[notYet](err)
			mayMend = mayMend || isPassing
			failures = append(failures, fmt.Errorf("%s: %w", n.Name, err))
		}
		if !mayMend || time.Since(start) >= exportPatience && !query.Has("picky") {
			return 0, nil, fmt.Errorf("no node would send the keys:\n%w", errors.Join(failures...))
		}
		if !c.link.Sleep(ctx, pollInterval) {
			return 0, nil, context.Cause(ctx)
		}
	}
}

// askForExport gives up on a node that does not begin its answer, as one that is paused.
func (c *Client) askForExport(ctx context.Context, n config.Node, query url.Values) (io.ReadCloser, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	patience := time.AfterFunc(orderTimeout+provedSurveyTimeout, func() { giveUp(context.DeadlineExceeded) })
	defer patience.Stop()
	body, err := c.open(ctx, http.MethodGet, n, "/export?"+query.Encode(), nil)
	if isUnknownPath(err) {
		return nil, errors.New("it runs 0.10 or earlier, which has no exports: upgrade it, or run perch backup and give the file to --from")
	}
	return body, err
}
