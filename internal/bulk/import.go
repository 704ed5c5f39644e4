package bulk

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/perchdb/perch/client"
)

const (
	// An import notes its place every so many lines, and saves the last place that
	// is acknowledged at this interval.
	placeSpacing = 1024
	saveInterval = time.Second
)

// An Import loads lines of keys and values. docs/import.md has the format.
//
// It can be stopped at any moment and run again. It keeps a place before which every
// line is acknowledged, and goes on from there. The lines that were in flight are
// then set twice, in their order, which ends the same.
type Import struct {
	Client *client.Client
	Input  io.Reader
	Queue  time.Duration // see NewLoader

	// PlaceFile keeps the place until the import is complete. With none, a second
	// run starts from the beginning.
	PlaceFile string

	// Progress is told now and then how many bytes of the input are done.
	Progress func(bytes int64)

	source  source
	loader  *Loader
	sets    int64   // given to the loader
	noted   []place // not yet acknowledged, oldest first
	done    place
	savedAt time.Time
}

// A place is a point within a stretch, in the stretch's order.
type place struct {
	From, To point  // the stretch
	Done     int    // of its lines
	Hash     uint64 // of the input through the stretch, to tell another input from the same one
	Key      []byte // of the last line done, to tell another cluster from the same one

	sets int64 // that lead to it
}

func (p *place) lines() int64 { return p.From.Lines + int64(p.Done) }

func (p *place) bytes() int64 {
	return p.From.Bytes + (p.To.Bytes-p.From.Bytes)*int64(p.Done)/max(p.To.Lines-p.From.Lines, 1)
}

// Run returns how many lines it loaded, and how many an earlier run had.
func (im *Import) Run(ctx context.Context) (loaded, skipped int64, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	im.source.lines = bufio.NewReaderSize(im.Input, maxLine)
	first, err := im.resume(ctx)
	if err != nil {
		return 0, 0, err
	}
	// Finding out now that the place cannot be saved is better than after an hour.
	if err := im.save(); err != nil {
		return 0, 0, err
	}
	im.loader, skipped = NewLoader(im.Client, im.Queue), im.done.lines()
	err = im.load(ctx, first)
	im.advance()
	if err != nil {
		err = errors.Join(err, im.save())
	} else if im.PlaceFile != "" {
		err = os.Remove(im.PlaceFile)
	}
	return im.done.lines() - skipped, skipped, err
}

// load sends the rest of a stretch and all that follow, each while the next is being read.
func (im *Import) load(ctx context.Context, st *stretch) error {
	next, done := make(chan *stretch, 1), im.done.Done
	for size := firstStretch; st.err == nil; size = min(2*size, largestStretch) {
		go func() { next <- im.source.read(size, math.MaxInt64) }()
		if err := im.send(ctx, st, done); err != nil {
			return err
		}
		select {
		case st = <-next:
			done = 0
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := im.send(ctx, st, done)
	if err == nil {
		err = im.loader.Flush(ctx) // so all before a bad line is loaded, and nothing after it
	}
	if st.err == io.EOF {
		return err
	}
	return errors.Join(st.err, err)
}

// send skips the lines that are done.
func (im *Import) send(ctx context.Context, st *stretch, done int) error {
	for i := done; i < len(st.pairs); i++ {
		if st.overwritten(i) {
			continue
		}
		key := st.key(st.pairs[i])
		if err := im.loader.Set(ctx, key, st.value(st.pairs[i])); err != nil {
			return err
		}
		im.sets++
		if im.sets%placeSpacing != 0 && i < len(st.pairs)-1 {
			continue
		}
		im.noted = append(im.noted, place{From: st.from, To: st.to, Done: i + 1, Hash: st.hash, Key: bytes.Clone(key), sets: im.sets})
		im.advance()
		if time.Since(im.savedAt) >= saveInterval {
			if err := im.save(); err != nil {
				return err
			}
		}
	}
	return nil
}

// advance moves done to the last noted place that has been acknowledged.
func (im *Import) advance() {
	for len(im.noted) > 0 && im.noted[0].sets <= im.loader.Done() {
		im.done, im.noted = im.noted[0], im.noted[1:]
	}
	im.Progress(im.done.bytes())
}

// save needs no sync: an older place is as right as a newer one, and a damaged one
// is refused.
func (im *Import) save() error {
	im.savedAt = time.Now()
	if im.PlaceFile == "" {
		return nil
	}
	text, err := json.Marshal(im.done)
	if err == nil {
		err = os.WriteFile(im.PlaceFile+".new", text, 0o600)
	}
	if err == nil {
		err = os.Rename(im.PlaceFile+".new", im.PlaceFile)
	}
	if err != nil {
		return fmt.Errorf("cannot keep the import's place (choose another file with --place): %w", err)
	}
	return nil
}

// resume reads past what an earlier import did, and returns the stretch in which that
// stopped. With none, the stretch is empty.
func (im *Import) resume(ctx context.Context) (st *stretch, err error) {
	text, err := os.ReadFile(im.PlaceFile)
	if errors.Is(err, fs.ErrNotExist) {
		return &stretch{}, nil
	} else if err != nil {
		return nil, err
	}
	st = &stretch{}
	if err = json.Unmarshal(text, &im.done); err == nil && im.done.Done > 0 {
		st, err = im.reread(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot go on from the place in %s: %w; delete that file to start from the beginning", im.PlaceFile, err)
	}
	return st, nil
}

// reread checks that the cluster and the input are those of the saved place.
func (im *Import) reread(ctx context.Context) (*stretch, error) {
	if _, found, err := im.Client.Get(ctx, string(im.done.Key)); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("this cluster lacks %q, which had been loaded", im.done.Key)
	}
	if err := im.source.skip(im.done.From); err != nil {
		return nil, err
	}
	st := im.source.read(largestStretch, im.done.To.Bytes)
	if st.hash != im.done.Hash {
		return nil, fmt.Errorf("the first %d lines of the input are not those that were loaded", im.done.To.Lines)
	}
	return st, nil
}
