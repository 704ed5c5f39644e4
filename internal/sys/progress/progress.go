// Package progress shows how far a long task has got.
package progress

import (
	"context"
	"io"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/perchdb/perch/internal/sys/clock"
)

// A Bar shows progress on a terminal, and nothing elsewhere.
type Bar struct {
	display *mpb.Progress
	bar     *mpb.Bar
}

// New starts a bar that counts up to total.
func New(out io.Writer, title string, total int64) Bar {
	return start(out, title, total, decor.Percentage(decor.WCSyncSpace))
}

// NewBytes starts a bar that counts bytes. A total of zero is unknown.
func NewBytes(out io.Writer, title string, total int64) Bar {
	if total == 0 {
		return start(out, title, 0, decor.CurrentKibiByte("% .1f", decor.WCSyncSpace))
	}
	return start(out, title, total, decor.CountersKibiByte("% .1f of % .1f", decor.WCSyncSpace))
}

func start(out io.Writer, title string, total int64, count decor.Decorator) Bar {
	display := mpb.New(mpb.WithOutput(out), mpb.WithWidth(60), mpb.WithRefreshRate(500*time.Millisecond))
	return Bar{display, display.AddBar(total,
		mpb.PrependDecorators(decor.Name(title, decor.WC{W: 14, C: decor.DindentRight})),
		mpb.AppendDecorators(count, decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace)),
	)}
}

// Set says how much is done.
func (b Bar) Set(done int64) { b.bar.SetCurrent(done) }

// Follow returns a reader that moves the bar on by what is read.
func (b Bar) Follow(r io.Reader) io.Reader { return io.TeeReader(r, counter{b.bar}) }

type counter struct{ bar *mpb.Bar }

func (c counter) Write(p []byte) (int, error) {
	c.bar.IncrBy(len(p))
	return len(p), nil
}

// Finish leaves the bar on the screen as it stands.
func (b Bar) Finish() {
	b.bar.Abort(false)
	b.display.Wait()
}

// Sleep sleeps for d behind a bar.
func Sleep(ctx context.Context, out io.Writer, title string, d time.Duration) error {
	b := New(out, title, int64(d))
	defer b.Finish()
	for end := time.Now().Add(d); time.Until(end) > 0; b.Set(int64(d - time.Until(end))) {
		if !clock.Sleep(ctx, min(time.Until(end), 250*time.Millisecond)) {
			return ctx.Err()
		}
	}
	return nil
}
