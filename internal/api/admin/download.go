package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// maxFruitlessTries ends a transfer that breaks again and again, and gets no further.
const maxFruitlessTries = 3

// A download copies a backup to a file. After a break it asks the same node to go on. If
// that node has restarted meanwhile it sends a new backup, and the file begins again.
//
// A later run of the command never goes on with it, since its backup must have the writes that were acknowledged in between.
type download struct {
	client  *Client
	options BackupOptions
	file    *os.File

	reader *backup.Reader // of the latest try
	bar    progress.Bar
	done   int64
}

func (d *download) run(ctx context.Context) error {
	defer d.endBar()
	var furthest int64
	for fruitless := 0; ; {
		isBroken, err := d.try(ctx)
		if err == nil || d.reader == nil && !isBroken {
			return err
		}
		fruitless++
		if d.done > furthest {
			furthest, fruitless = d.done, 0
		}
		if !isBroken || fruitless == maxFruitlessTries || ctx.Err() != nil {
			return fmt.Errorf("no backup was made; run the command again: %w", err)
		}
		d.client.note("The transfer broke, and goes on where it stopped.")
	}
}

// try reports whether it failed on the way, and so is worth repeating.
func (d *download) try(ctx context.Context) (isBroken bool, err error) {
	ctx, watchdog := watchStalls(ctx)
	defer watchdog.stop()
	body, err := d.ask(ctx)
	if err != nil {
		return false, err
	}
	defer func() { _ = body.Close() }()
	if err := d.copy(io.TeeReader(body, watchdog)); err != nil {
		_, isLocal := errors.AsType[*fs.PathError](err)
		return !isLocal, errors.Join(err, context.Cause(ctx))
	}
	return false, nil
}

func (d *download) ask(ctx context.Context) (body io.ReadCloser, err error) {
	var from backup.Place
	patience := listenPatience
	if d.reader != nil {
		from, patience = d.reader.Place(), stallTimeout
	}
	path := "/backup" + queryFrom(from)
	if d.options.Salvage {
		path += "&salvage"
	}
	err = d.client.pursue(ctx, patience, func(s *Survey) error {
		n, err := d.client.backupSource(s, d.options)
		if err != nil {
			return err
		}
		if d.options.Salvage && !s.node(n.Name).Share.IsWhole() {
			d.client.vouchFor(ctx, s, n)
		}
		if body, err = d.client.open(ctx, http.MethodGet, n, path, nil); err == nil {
			d.options.Node = n.Name
		}
		return err
	})
	return body, err
}

// vouchFor lets a node gather the other shares. Keepers that reach no majority cannot tell whether it was removed (R15).
func (c *Client) vouchFor(ctx context.Context, s *Survey, n config.Node) {
	c.link.Together(len(s.Nodes), func(i int) {
		if keeper := s.Nodes[i]; keeper.Error == "" && keeper.Name != n.Name {
			if err := c.send(ctx, keeper.Name, verbVouch, order{Member: memberOf(n)}); err != nil {
				c.note("The backup may have to do without %v; see also perch backup folder.", err)
			}
		}
	})
}

func (d *download) copy(body io.Reader) error {
	r, err := backup.NewReader(body)
	if err != nil {
		return err
	}
	if !r.Continue(d.reader) {
		_, err := d.file.Seek(0, io.SeekStart)
		if err := errors.Join(err, d.file.Truncate(0)); err != nil {
			return err
		}
		d.endBar()
		d.bar, d.done = progress.NewBytes(d.client.notes, "backing up", r.Header.Estimate), 0
	}
	d.reader = r
	return r.CopyTo(d.file, func(bytes int) {
		d.done += int64(bytes)
		d.bar.Set(min(d.done, r.Header.Estimate))
	})
}

func (d *download) endBar() {
	if d.reader != nil {
		d.bar.Finish()
	}
}
