package bucket

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A slowBucket takes ten steps over each call, and ignores its context, as a volume that hangs does.
type slowBucket struct{ step time.Duration }

const steps = 10

func (b slowBucket) work(ctx context.Context) {
	for range steps {
		time.Sleep(b.step)
		noteProgress(ctx)
	}
}

func (b slowBucket) Put(_ context.Context, _ string, content io.Reader, _ int64) error {
	_, err := io.Copy(io.Discard, slowReader{content, b.step})
	return err
}

func (b slowBucket) Get(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(slowReader{strings.NewReader(strings.Repeat("x", steps)), b.step}), nil
}

func (b slowBucket) List(ctx context.Context) ([]Entry, error) {
	b.work(ctx)
	return nil, nil
}

func (b slowBucket) Delete(ctx context.Context, _ []string) error {
	b.work(ctx)
	return nil
}

type slowReader struct {
	content io.Reader
	step    time.Duration
}

func (r slowReader) Read(p []byte) (int, error) {
	time.Sleep(r.step)
	return r.content.Read(p[:1])
}

func TestEveryCallEndsIfItStallsAndNotIfItIsSlow(t *testing.T) {
	for name, call := range map[string]func(context.Context, Bucket) error{
		"put": func(ctx context.Context, b Bucket) error {
			return b.Put(ctx, "o", strings.NewReader(strings.Repeat("x", steps)), steps)
		},
		"get": func(ctx context.Context, b Bucket) error {
			content, err := b.Get(ctx, "o")
			if err != nil {
				return err
			}
			time.Sleep(time.Hour) // A reader may take its time.
			_, err = io.ReadAll(content)
			return errors.Join(err, content.Close())
		},
		"list": func(ctx context.Context, b Bucket) error {
			_, err := b.List(ctx)
			return err
		},
		"delete": func(ctx context.Context, b Bucket) error { return b.Delete(ctx, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := call(t.Context(), Bounded(slowBucket{stallTimeout / 2})); err != nil {
				t.Errorf("a slow %s: %v", name, err)
			}
			if err := call(t.Context(), Bounded(slowBucket{2 * stallTimeout})); !errors.Is(err, ErrStalled) {
				t.Errorf("a stalled %s: got %v", name, err)
			}
			time.Sleep(time.Hour) // for the call that was left behind
		})
	}
}

func TestEveryKindOfLocationIsBounded(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "not-a-secret")
	for _, location := range []string{t.TempDir(), "s3://bucket/p?endpoint=http://127.0.0.1"} {
		b, err := Open(location) // It contacts nothing.
		if _, ok := b.(bounded); !ok || err != nil {
			t.Errorf("%s: got %T and %v", location, b, err)
		}
	}
}
