package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/sys/progress"
)

// loadRun keys are set, and then the bans among them deleted, so that commands are full.
const loadRun = 50_000

// Preload gives every key its first value, or under SkipLoad makes sure that an
// earlier run did. Run and RunTrials call it.
func Preload(ctx context.Context, opts *Options) error {
	if err := opts.Check(); err != nil {
		return err
	}
	regions, err := opts.regions()
	if err != nil {
		return err
	}
	c, err := client.New(ctx, opts.patientClient(opts.addrs("")...))
	if err != nil {
		return err
	}
	defer c.Close()
	keys := newWorkload(opts, regions).keys
	if opts.SkipLoad {
		return keys.checkLoaded(ctx, c)
	}

	start, loader := time.Now(), bulk.NewLoader(c, opts.LoadQueue)
	if err := keys.load(ctx, loader, opts.Progress); err != nil {
		return fmt.Errorf("loading the keys: %w", err)
	}
	if took := time.Since(start); opts.Progress != nil {
		_, err = fmt.Fprintf(opts.Progress, "loaded in %v, %.0f keys a second\n", took.Round(100*time.Millisecond), float64(opts.Keys)/took.Seconds())
	}
	return err
}

func (ks keyspace) load(ctx context.Context, loader *bulk.Loader, out io.Writer) error {
	var total int64
	for i, f := range ks {
		if total += int64(f.size); family(i) == bans {
			total -= int64(f.size - f.size/banStride)
		}
	}
	bar := progress.New(out, "loading keys", total)
	defer bar.Finish()
	for i, f := range ks {
		for first := uint64(0); first < f.size; first += loadRun {
			if err := ks.loadRange(ctx, loader, family(i).key(first), family(i).key(min(first+loadRun, f.size))); err != nil {
				return err
			}
			bar.Set(loader.Done())
		}
	}
	defer func() { bar.Set(loader.Done()) }()
	return loader.Flush(ctx)
}

// loadRange sets the keys from first up to end, and deletes the bans and sessions among them
// that an earlier run may have left.
func (ks keyspace) loadRange(ctx context.Context, loader *bulk.Loader, first, end key) (err error) {
	var name, value []byte
	for k := first; k < end && err == nil; k++ {
		if k.preloaded() {
			name, value = ks.appendName(name[:0], k), appendValue(value[:0], k, loaded)
			err = loader.Set(ctx, name, value)
		}
	}
	for k := first; k < end && err == nil; k++ {
		if k.writable() && !k.preloaded() {
			name = ks.appendName(name[:0], k)
			err = loader.Delete(ctx, name)
		}
	}
	return err
}

// checkLoaded looks for the last key of each family that is never deleted, so
// that a mistake in the flags is not reported as lost data.
func (ks keyspace) checkLoaded(ctx context.Context, c *client.Client) error {
	for i, f := range ks {
		if family(i) == bans || family(i) == sessions || f.size == 0 {
			continue
		}
		name := string(ks.appendName(nil, family(i).key(f.size-1)))
		if _, found, err := c.Get(ctx, name); err != nil {
			return fmt.Errorf("looking for the loaded keys: %w", err)
		} else if !found {
			return fmt.Errorf("%s is missing: run without --skip-load, or with the --keys and --workload that were loaded", name)
		}
	}
	return nil
}
