package store

import (
	"context"
	"io"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/clock"
)

// minBackupRate is in bytes a second. See journal/scheduled-backups.md.
const minBackupRate = 16 << 20

// WritePacedBackup is WriteBackup for a caller that is in no hurry. It leaves the disk, the network and the
// cores to clients, and goes faster than minBackupRate only if it must to end in about the given time.
func (s *Store) WritePacedBackup(ctx context.Context, out io.Writer, head Head, within time.Duration) error {
	return s.transfer(ctx, nil, func(ctx context.Context) error {
		o, err := s.takeOffer(s.ctx, backup.Place{}, head, share.Whole)
		if err != nil {
			return err
		}
		size := max(s.space.used.Load(), o.image.header.Estimate) // It may be gathered from many disks.
		rate := max(minBackupRate, int64(float64(size)/within.Seconds()))
		return s.sendOffer(ctx, &pacedWriter{out, pacer{ctx: ctx, rate: rate}}, o, request{}, rate)
	})
}

// A pacer holds work below a rate in bytes a second. Time that was lost is never made up, so no burst follows a stall.
type pacer struct {
	ctx  context.Context
	rate int64
	owed time.Duration
}

func (p *pacer) restAfter(bytes int) {
	const worthSleeping = 10 * time.Millisecond
	p.owed += time.Duration(bytes) * time.Second / time.Duration(p.rate)
	if p.owed >= worthSleeping {
		clock.Sleep(p.ctx, p.owed)
		p.owed = 0
	}
}

type pacedWriter struct {
	out io.Writer
	pacer
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.out.Write(p)
	w.restAfter(n)
	return n, err
}
