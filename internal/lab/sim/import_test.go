package sim

import (
	"cmp"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/replica"
)

func TestImportSeeds(t *testing.T) {
	t.Parallel()
	const usual = 200
	count := cmp.Or(*seedsFlag, effort(15, usual, 600))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result { return ImportChaos(seed, trace, *messagesFlag) })
	for _, name := range []string{
		"an import's write was fenced", "an import was superseded", "an import gave up",
		"an import went on from its place", "an import found its place out of date",
	} {
		hits := 0
		for _, result := range results {
			hits += result.Probes[name]
		}
		t.Logf("%9d %s", hits, name)
		if len(results) >= usual && hits == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestAnImportSeedReplaysExactly(t *testing.T) {
	takesLong(t)
	readsDigests(t)
	playAll(t, 1, 4, func(seed uint64, _ io.Writer) Result {
		if first, again := ImportChaos(seed, nil, false), ImportChaos(seed, nil, false); first.Digest != again.Digest {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		return Result{}
	})
}

// The second run reads the fence while the first is loading, and advances it only after that has
// reported success. It is killed as soon as it has set the key back.
func TestAnImportThatDozedThroughAnotherWritesNothing(t *testing.T) {
	result := Play(Options{Seed: 1, Voters: 3, RoundTrip: 20 * time.Millisecond}, func(w *World) {
		im := &importer{
			nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{},
			input: "k\tfirst\nk\tsecond\nk\tlast\n", keys: []string{"k"}, last: map[string]string{"k": "last"},
			sizes: bulk.Sizes{Batch: 1, FirstStretch: 1, LargestStretch: 1, PlaceSpacing: 1},
		}
		im.start()
		w.Await("the first run writes", time.Second, func() bool { return len(w.requests) > 0 })
		im.start()
		second := im.runs[1]
		second.Filter = func(_ *Node, verb string, isAnswer bool) (drop bool, delay time.Duration) {
			if verb == "MSETFENCED" && isAnswer {
				second.Interrupt()
			}
			if verb == "FENCEBY" && second.heardAt > 0 && !isAnswer {
				delay = 900 * time.Millisecond
			}
			return false, delay
		}
		w.Run(5 * time.Second)
		if im.runs[0].Err != nil || !second.Ended {
			w.Failf("the first run ended with %v, and the second has ended: %v", im.runs[0].Err, second.Ended)
		}
		im.audit()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// The first run saves a place beyond a key's last line. The second has no place file, sets the
// key back, and is killed. The third must not trust the place.
func TestAnImportDistrustsAPlaceThatAnotherRunHasPassed(t *testing.T) {
	result := Play(Options{Seed: 1, Voters: 3, RoundTrip: 20 * time.Millisecond}, func(w *World) {
		im := &importer{
			nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{},
			input: "k\tfirst\nk\tlast\n" + strings.Repeat("j\tv\n", 9), keys: []string{"k"}, last: map[string]string{"k": "last"},
			sizes: bulk.Sizes{Batch: 1, FirstStretch: 1, LargestStretch: 1, PlaceSpacing: 1},
		}
		run := func(placed float64, writes int) error {
			im.placed = placed
			im.start()
			r := im.runs[len(im.runs)-1]
			r.Filter = func(_ *Node, verb string, isAnswer bool) (drop bool, delay time.Duration) {
				if verb == "MSETFENCED" && isAnswer {
					writes--
				}
				if writes == 0 {
					r.Interrupt()
				}
				return false, 0
			}
			return r.Command.Wait(recoverWithin)
		}
		if first, second, third := run(1, 7), run(0, 1), run(1, 100); first == nil || second == nil || third != nil {
			w.Failf("the runs ended with %v, %v and %v", first, second, third)
		}
		w.Run(time.Second)
		im.audit()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// A forced recovery loses the first run's advance of the fence. That run's write arrives while the
// second run is about to finish.
func TestAnImportFromBeforeALossyRecoveryCannotWriteIntoTheNext(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		absent, survivors := w.cast()
		im := &importer{
			nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{},
			keys: []string{"k"}, last: map[string]string{"k": "right"},
			sizes: bulk.Sizes{Batch: 1, FirstStretch: 1, LargestStretch: 1, PlaceSpacing: 1},
		}
		w.acceptLosses()
		old := survivors[0].CopyDisk()
		survivors[1].Crash()
		w.Run(2 * time.Second)

		arrival := w.now + 30*time.Second
		im.input = "k\twrong\n"
		im.start()
		first := im.runs[0]
		first.node = survivors[0]
		first.Filter = func(_ *Node, verb string, _ bool) (drop bool, delay time.Duration) {
			if verb == "MSETFENCED" {
				first.Interrupt()
				delay = arrival - w.now
			}
			return false, delay
		}
		w.Await("the first run has sent its write", 5*time.Second, func() bool { return first.Ended })
		absent.Crash()
		survivors[0].restartOn(old)
		survivors[1].Start()
		w.Run(3 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(survivors...)

		im.input = "k\tright\n"
		im.start()
		second := im.runs[1]
		second.node = survivors[0]
		hasWritten := false
		second.Filter = func(_ *Node, verb string, _ bool) (drop bool, delay time.Duration) {
			hasWritten = hasWritten || verb == "MSETFENCED"
			if verb == "FENCEBY" && hasWritten {
				delay = max(0, arrival+time.Second-w.now)
			}
			return false, delay
		}
		if err := second.Command.Wait(time.Minute); err != nil || !hasWritten {
			w.Failf("no progress: the second run ended with %v", err)
		}
		absent.SwapDisk(&Disk{})
		absent.Start()
		w.awaitServing(w.Nodes()...)
		im.audit()
		w.ledger.newest = w.AwaitLeader().disk.checkpoint() // The lost log may have been longer.
	})
}

// The first run is killed just after it has set a key from a late line. The operator takes that line out, and runs
// the command again. If that run went on from a place before the line, it would skip what is now the key's last.
func TestAnImportDistrustsAPlaceBeforeLinesThatHaveChanged(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		kept := "k\tright\n" + strings.Repeat("j\tv\n", 3)
		im := &importer{
			nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{}, placed: 1,
			input: kept + "k\twrong\n", keys: []string{"k"}, last: map[string]string{"k": "right"},
			sizes: bulk.Sizes{Batch: 1, FirstStretch: 1, LargestStretch: 1, PlaceSpacing: 1},
		}
		im.start()
		first := im.runs[0]
		writes := 0
		first.Filter = func(_ *Node, verb string, isAnswer bool) (drop bool, delay time.Duration) {
			if verb == "MSETFENCED" && !isAnswer {
				writes++
			}
			if writes == strings.Count(im.input, "\n") {
				first.Interrupt()
			}
			return false, 0
		}
		_ = first.Command.Wait(recoverWithin) // It is killed.
		w.Run(time.Second)
		if w.AwaitLeader().get("k").Reply != "$5\r\nwrong\r\n" {
			w.Failf("the script has missed its case")
		}

		run := func() error {
			im.start()
			return im.runs[len(im.runs)-1].Command.Wait(recoverWithin)
		}
		im.input = kept
		if run() != nil {
			delete(im.files, "place") // as the error advises
			if err := run(); err != nil {
				w.Failf("no progress: the last run ended with %v", err)
			}
		}
		w.Run(time.Second)
		im.audit()
	})
}

// The first run's writes are lost, and it is killed while it waits for them. The keys exist, so only the place can tell.
func TestAnImportSavesNoPlaceBeyondAWriteThatIsLost(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		im := &importer{
			nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{}, placed: 1,
			input: "j\tnew\nk\tnew\n", keys: []string{"j", "k"}, last: map[string]string{"j": "new", "k": "new"},
			sizes: bulk.Sizes{Batch: 1, FirstStretch: 150, LargestStretch: 150, PlaceSpacing: 1},
		}
		leader, _ := w.cast()
		for _, key := range im.keys {
			leader.set(key, "old")
		}
		im.start()
		im.runs[0].Filter = func(_ *Node, verb string, _ bool) (drop bool, delay time.Duration) {
			return verb == "MSETFENCED", 0
		}
		w.Run(time.Second)
		im.runs[0].Interrupt()
		im.start()
		im.runs[1].Must()
		w.Run(time.Second)
		im.audit()
	})
}

// The write of a key's first line is late. Its run either waits for it, or is killed and followed by another.
func TestAnImportIsNotUndoneByALateWrite(t *testing.T) {
	for _, fate := range []string{"waits", "killed"} {
		t.Run(fate, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				im := &importer{
					nemesis: &nemesis{World: w, stopped: true}, files: memoryFiles{},
					input: "k\tfirst\nk\tlast\n", keys: []string{"k"}, last: map[string]string{"k": "last"},
					sizes: bulk.Sizes{Batch: 1, FirstStretch: 1, LargestStretch: 1, PlaceSpacing: 1},
				}
				w.cast()
				im.start()
				isHeld := false
				im.runs[0].Filter = func(_ *Node, verb string, _ bool) (drop bool, delay time.Duration) {
					if isHeld || !strings.HasPrefix(verb, "MSET") {
						return false, 0
					}
					isHeld = true
					return false, 3 * time.Second
				}
				w.Await("the first write is sent", time.Second, func() bool { return isHeld })
				if fate == "killed" {
					im.runs[0].Interrupt()
					im.start()
				}
				im.runs[len(im.runs)-1].Must()
				w.Run(4 * time.Second)
				im.audit()
			})
		})
	}
}
