package rebuild

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/protocol/share"
)

// Export writes the keys with a prefix, in place of a backup.
func (r Request) Export(ctx context.Context, prefix string, out io.Writer) (s export.Summary, err error) {
	r.prefix = prefix
	err = r.rebuild(ctx, func(work *run, _ time.Time) error {
		s, err = work.exportKeys(ctx, prefix, out)
		return err
	})
	return s, err
}

// ExportFile is Export from one backup file. It uses no vault, keys or limit.
func (r Request) ExportFile(ctx context.Context, file io.Reader, prefix string, out io.Writer) (s export.Summary, err error) {
	h, file, err := peekKnown(file)
	if err != nil {
		return s, err
	}
	state, remove, err := r.openScratch(share.Whole)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, remove()) }()
	w := export.NewWriter(out, export.Header{Cluster: h.Cluster, Prefix: prefix})
	if err := state.VisitBackup(ctx, file, prefix, w); err != nil {
		return s, err
	}
	return w.Finish()
}

func (r *run) exportKeys(ctx context.Context, prefix string, out io.Writer) (export.Summary, error) {
	w := export.NewWriter(out, export.Header{Cluster: r.source.Cluster, Prefix: prefix})
	if err := r.store.VisitSaved(ctx, prefix, w); err != nil {
		return export.Summary{}, err
	}
	return w.Finish()
}
