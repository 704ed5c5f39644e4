package relay

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A fakeRead is a read in a cache that is never stale.
type fakeRead struct {
	*sent
	outlook Outlook
	misses  bool // in its turn
	size    int

	isFetched, isHit bool
}

func (f *fakeRead) Foresee() Outlook { return f.outlook }
func (f *fakeRead) Forgo()           {}

func (f *fakeRead) Fetch() {
	w := f.world
	f.isFetched = true
	w.After(ms+w.delay(), func() { w.relay.Fetched(&f.Command, f.size) })
}

func (f *fakeRead) Recall() []byte {
	if f.misses {
		return nil
	}
	f.isHit = true
	return fmt.Append(nil, ":", f.world.log[len(f.world.log)-1])
}

func (w *world) sendCached(f *fakeRead) *fakeRead {
	f.sent = &sent{kind: Read, number: len(w.commands) + 1, world: w}
	f.name = fmt.Sprint("GET ", f.number)
	f.Command = Command{Kind: Read, Wire: []byte(f.name), Caller: f.sent, Taggable: true, Cached: f}
	w.commands = append(w.commands, f.sent)
	w.relay.Add(&f.Command)
	return f
}

func (w *world) sendAnyCached() *fakeRead {
	outlooks := []Outlook{Uncached, Cached, Cached, Cached, Fetchable, Fetchable}
	return w.sendCached(&fakeRead{outlook: outlooks[w.IntN(len(outlooks))], misses: w.IntN(10) == 0})
}

func TestCachedReadsKeepTheirPlacesAmongWrites(t *testing.T) {
	hits := 0
	for seed := range uint64(1500) {
		w := newWorld(t, seed)
		w.faulty = true
		var reads []*fakeRead
		for range 60 {
			if w.multi == nil && w.IntN(3) > 0 {
				reads = append(reads, w.sendAnyCached())
			} else {
				w.act()
			}
			w.run(time.Duration(w.IntN([]int{2, 50, 3000}[seed%3])) * ms)
			w.harm()
		}
		w.faulty = false
		w.run(10 * time.Minute)
		w.judge()
		for _, f := range reads {
			if f.isHit {
				hits++
			}
		}
	}
	if hits < 1000 {
		t.Errorf("only %d reads were hits", hits)
	}
}

func TestNoReadOfAPipelineShowsLessThanTheOneBefore(t *testing.T) {
	for seed := range uint64(500) {
		w := newWorld(t, seed)
		w.faulty = seed%2 == 0
		for range 200 {
			w.log = append(w.log, len(w.log)) // Another client writes.
			if w.IntN(3) == 0 {
				w.sendAnyCached()
			}
			w.run(ms)
		}
		w.faulty = false
		w.run(time.Minute)
		before := 0
		for _, s := range w.commands {
			if strings.HasPrefix(s.reply, "-NOLEASE") {
				continue
			}
			shown, err := strconv.Atoi(strings.TrimPrefix(s.reply, ":"))
			if err != nil || shown < before {
				w.failf("%s got %q, after write %d was shown", s.name, s.reply, before)
			}
			before = shown
		}
	}
}

// pipeline returns how many of its reads were fetched, and how many the cache answered.
func (w *world) pipeline(length int, like fakeRead) (fetched, hits int) {
	var reads []*fakeRead
	for range length {
		reads = append(reads, w.sendCached(new(like)))
	}
	for !w.relay.Idle() {
		w.run(10 * ms)
	}
	for _, f := range reads {
		if f.isFetched {
			fetched++
		}
		if f.isHit {
			hits++
		}
	}
	return fetched, hits
}

func TestAPipelinesMissesAreFetchedSideBySide(t *testing.T) {
	w := newWorld(t, 1)
	for range firstFetches {
		w.sendCached(&fakeRead{outlook: Fetchable})
		w.sendCached(&fakeRead{outlook: Cached})
	}
	if w.run(5 * ms); !w.relay.Idle() || w.line != nil {
		t.Errorf("%d reads are left after one round trip, or a line was opened", len(w.relay.queue))
	}
}

func TestFetchingStopsWhileItBringsNothing(t *testing.T) {
	w := newWorld(t, 1)
	wasted := 0
	for end := w.now.Add(time.Minute); w.now.Before(end); {
		fetched, _ := w.pipeline(10, fakeRead{outlook: Fetchable, misses: true})
		wasted += fetched
	}
	if wasted > len(w.commands)/20 {
		t.Errorf("%d of %d reads were fetched in vain", wasted, len(w.commands))
	}
	w.run(longestPause)
	if _, hits := w.pipeline(10, fakeRead{outlook: Fetchable}); hits != 9 {
		t.Errorf("afterwards, %d reads were hits", hits)
	}
}

func TestLargeRepliesAreFetchedOneAtATime(t *testing.T) {
	w := newWorld(t, 1)
	for _, want := range []int{firstFetches, 1, 1} {
		if fetched, _ := w.pipeline(100, fakeRead{outlook: Fetchable, size: 1 << 20}); fetched != want {
			t.Errorf("%d reads were fetched at once, want %d", fetched, want)
		}
	}
}
