package bulk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/perchdb/perch/client"
)

var errOtherLog = errors.New("the cluster was restored or recovered by force during the import, and may have lost some of its keys")

// Sizes say how an import cuts its input. The simulator makes them tiny.
type Sizes struct {
	Batch                        int // bytes
	FirstStretch, LargestStretch int // bytes

	// An import notes its place every so many lines, and saves the last place that
	// is acknowledged at this interval.
	PlaceSpacing int64
	SaveInterval time.Duration
}

var usualSizes = Sizes{
	Batch: batchBytes, FirstStretch: firstStretch, LargestStretch: largestStretch,
	PlaceSpacing: 1024, SaveInterval: time.Second,
}

// An Import loads lines of keys and values. docs/import.md has the format.
//
// It can be stopped at any moment and run again. It keeps a place before which every
// line is acknowledged, and goes on from there. The lines that were in flight are
// then set twice, in their order, which ends the same.
//
// The first copies of those lines may still be waiting at a paused node, and the run that sent
// them may even be alive. So a run writes under a fence, which it advances twice:
//
//   - before its first write, so that no write of an earlier run comes after any of its own;
//   - after its last, which proves that no other run has begun meanwhile, and stops one
//     that has read the fence and is about to.
//
// A place holds only while the fence is where its run left it. Any other run may have set
// a key back to an early line, and been stopped before it came to the last. Nor does a place
// hold in another log: a restore or a forced recovery may have kept the fence, and lost the lines.
type Import struct {
	Link   Link
	Input  io.Reader // which should have passed a Check
	Layout Layout
	Queue  time.Duration // see NewLoader

	// Lane chooses the fence. Imports in different lanes do not stop each other.
	Lane int

	// PlaceFile keeps the place until the import is complete. With none, a second
	// run starts from the beginning.
	PlaceFile string

	// Progress is told now and then how many bytes of the input are done.
	Progress func(bytes int64)

	// These are for the simulator, and otherwise left unset.
	Sizes Sizes
	Files Files

	// Restarted is set by Run if it found a place that no longer holds.
	Restarted bool

	source  source
	logID   string // from before the first write
	fence   fence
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
	SHA256   []byte // of the input through the stretch, to tell another input from the same one
	Key      []byte // of the last line done, to tell another cluster from the same one

	sets int64 // that lead to it
}

// A savedPlace is the content of the place file.
type savedPlace struct {
	place
	LogID string
	Lane  int
	Fence int64 // the number under which its run wrote
}

func (p *place) lines() int64 { return p.From.Lines + int64(p.Done) }

func (p *place) bytes() int64 {
	return p.From.Bytes + (p.To.Bytes-p.From.Bytes)*int64(p.Done)/max(p.To.Lines-p.From.Lines, 1)
}

// Run returns how many lines it loaded, and how many an earlier run had.
func (im *Import) Run(ctx context.Context) (loaded, skipped int64, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	im.Sizes = cmp.Or(im.Sizes, usualSizes)
	im.Files = cmp.Or[Files](im.Files, osFiles{})
	first, err := im.begin(ctx)
	if err != nil {
		return 0, 0, err
	}
	skipped = im.done.lines()
	err = im.load(ctx, first)
	im.advance()
	if err == nil {
		err = im.finish(ctx)
	} else if !errors.Is(err, ErrSuperseded) { // the place file is the other run's by now
		err = errors.Join(err, im.save())
	}
	return im.done.lines() - skipped, skipped, err
}

// begin returns the stretch to start in. It advances the fence last, so that a run that
// is refused for its input leaves the place good.
func (im *Import) begin(ctx context.Context) (*stretch, error) {
	im.source = source{records: im.Layout.open(im.Input), hash: sha256.New()}
	im.fence = fence{link: im.Link, lane: im.Lane}
	var err error
	if im.logID, err = im.Link.LogID(ctx); err != nil {
		return nil, err
	}
	if err := im.fence.read(ctx); err != nil {
		return nil, err
	}
	first, err := im.resume(ctx)
	if err != nil {
		return nil, err
	}
	if err := im.fence.advance(ctx); err != nil {
		return nil, err
	}
	im.loader = newLoader(im.Link, im.Queue, im.Sizes.Batch)
	im.loader.fence = &im.fence
	return first, im.save()
}

func (im *Import) finish(ctx context.Context) error {
	if err := im.fence.advance(ctx); err != nil {
		return err
	}
	if err := checkLog(ctx, im.Link, im.logID); err != nil {
		return err
	}
	if im.PlaceFile == "" {
		return nil
	}
	if err := im.Files.Remove(im.PlaceFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// load sends the rest of a stretch and all that follow, each while the next is being read.
func (im *Import) load(ctx context.Context, st *stretch) error {
	var next *stretch
	isRead := make(chan struct{}, 1)
	done := im.done.Done
	for size := im.Sizes.FirstStretch; st.err == nil; size = min(2*size, im.Sizes.LargestStretch) {
		im.Link.Go(func() {
			next = im.source.read(size, math.MaxInt64)
			isRead <- struct{}{}
		})
		if err := im.send(ctx, st, done); err != nil {
			return err
		}
		if err := im.Link.Wait(ctx, isRead); err != nil {
			return err
		}
		st = next
		done = 0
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
	if im.PlaceFile != "" && done == 0 && len(st.pairs) > 0 {
		if err := im.enter(ctx, st); err != nil {
			return err
		}
	}
	for i := done; i < len(st.pairs); i++ {
		if st.overwritten(i) {
			continue
		}
		key := st.key(st.pairs[i])
		if err := im.loader.Set(ctx, key, st.value(st.pairs[i])); err != nil {
			return err
		}
		im.sets++
		if im.sets%im.Sizes.PlaceSpacing != 0 && i < len(st.pairs)-1 {
			continue
		}
		im.noted = append(im.noted, place{From: st.from, To: st.to, Done: i + 1, SHA256: st.hash, Key: bytes.Clone(key), sets: im.sets})
		im.advance()
		if im.Link.Now().Sub(im.savedAt) >= im.Sizes.SaveInterval {
			if err := im.save(); err != nil {
				return err
			}
		}
	}
	return nil
}

// enter moves the place to the start of a stretch, before any of that is sent. So the place's hash covers every
// line that may take effect. Otherwise such a line could leave the input unnoticed, and the next run
// would skip the earlier line that is then its key's last.
func (im *Import) enter(ctx context.Context, st *stretch) error {
	if err := im.loader.Flush(ctx); err != nil {
		return err
	}
	im.advance()
	im.done = place{From: st.from, To: st.to, SHA256: st.hash, Key: im.done.Key}
	if err := im.save(); err != nil {
		return err
	}
	return im.Files.SyncFolderOf(im.PlaceFile)
}

// advance moves done to the last noted place that has been acknowledged.
func (im *Import) advance() {
	for len(im.noted) > 0 && im.noted[0].sets <= im.loader.Done() {
		im.done, im.noted = im.noted[0], im.noted[1:]
	}
	im.Progress(im.done.bytes())
}

// save needs no sync: an older place in the same stretch is as right as a newer one, and a
// damaged one is refused.
func (im *Import) save() error {
	im.savedAt = im.Link.Now()
	if im.PlaceFile == "" {
		return nil
	}
	draft := fmt.Sprint(im.PlaceFile, ".new", im.fence.number) // two runs may be saving at once
	text, err := json.Marshal(savedPlace{im.done, im.logID, im.Lane, im.fence.number})
	if err == nil {
		err = im.Files.WriteFile(draft, text)
	}
	if err == nil {
		err = im.Files.Rename(draft, im.PlaceFile)
	}
	if err != nil {
		return fmt.Errorf("cannot keep the import's place (choose another file with --place): %w", err)
	}
	return nil
}

// resume reads past what an earlier import did, and returns the stretch in which that
// stopped. With none, the stretch is empty.
func (im *Import) resume(ctx context.Context) (*stretch, error) {
	text, err := im.Files.ReadFile(im.PlaceFile)
	if errors.Is(err, fs.ErrNotExist) {
		return &stretch{}, nil
	} else if err != nil {
		return nil, err
	}
	st, err := im.reread(ctx, text)
	if err != nil {
		return nil, fmt.Errorf("cannot go on from the place in %s: %w; delete that file to start from the beginning", im.PlaceFile, err)
	}
	return st, nil
}

// reread checks that the cluster, the fence and the input are those of the saved place.
func (im *Import) reread(ctx context.Context, text []byte) (*stretch, error) {
	var saved savedPlace
	if err := json.Unmarshal(text, &saved); err != nil || saved.lines() == 0 {
		return &stretch{}, err
	}
	if reply, err := do(ctx, im.Link, "GET", string(saved.Key)); err != nil {
		return nil, err
	} else if reply.Kind == client.Null {
		return nil, fmt.Errorf("this cluster lacks %q, which had been loaded", saved.Key)
	}
	if saved.Lane != im.Lane {
		return nil, fmt.Errorf("that import ran with --lane %d", saved.Lane)
	}
	if saved.Fence != im.fence.number || saved.LogID != im.logID || saved.SHA256 == nil { // Earlier releases saved none.
		im.Restarted = true
		return &stretch{}, nil
	}
	if err := im.source.skip(saved.From); err != nil {
		return nil, err
	}
	st := im.source.read(im.Sizes.LargestStretch, saved.To.Lines)
	if !bytes.Equal(st.hash, saved.SHA256) {
		return nil, fmt.Errorf("the first %d lines of the input are not those that were loaded", saved.To.Lines)
	}
	im.done = saved.place
	return st, nil
}
