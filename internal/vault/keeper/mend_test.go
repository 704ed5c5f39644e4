package keeper

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

func (w *world) status(name wire.NodeID) Status { return w.nodes[name].keeper.Status() }

func (w *world) expectNoGap() {
	w.Helper()
	all := w.catalogs()
	if len(all) != 1 || all[0].End(all[0].Fulls[0]).Last != w.slot {
		w.Fatalf("want one timeline with no gap, got %v", all)
	}
}

// restartWithoutVolume gives a node a new process, which finds an empty folder in place of the vault. It returns that folder.
func (w *world) restartWithoutVolume(name wire.NodeID) string {
	n, own := w.nodes[name], w.TempDir()
	plan, err := NewPlan(&n.keeper.schedule)
	w.check(err)
	k := New(n, *plan, filepath.Dir(n.keeper.location.record), slog.New(slog.DiscardHandler))
	k.vault, err = vault.Open(own)
	w.check(err)
	n.keeper = k
	return own
}

func (w *world) expectEmpty(dir string) {
	w.Helper()
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		w.Fatalf("the mount point has %v", files)
	}
}

func TestANodeWithoutTheVolumeWritesNothingAndSaysSo(t *testing.T) {
	w := newWorld(t)
	own := w.restartWithoutVolume("c")
	w.check(os.Remove(w.nodes["c"].keeper.location.record)) // It is a new machine.
	w.rounds(emptyRounds+10, everyone...)
	w.expectEmpty(own)
	if s := w.status("c"); !strings.Contains(s.Failure, "not at others") || w.nodes["c"].kept != 0 {
		t.Fatalf("it has %+v, and keeps the log after slot %d", s, w.nodes["c"].kept)
	}
}

func TestAClusterThatRestartsWithoutItsVolumeSaysSo(t *testing.T) {
	w := newWorld(t)
	for _, name := range everyone {
		w.restartWithoutVolume(name)
	}
	if w.rounds(3, everyone...); !strings.Contains(w.status("b").Failure, "is empty") {
		t.Fatalf("got %+v", w.status("b"))
	}
	w.rounds(emptyRounds+5, everyone...)
	if s := w.status("a"); s.FullTime.IsZero() || !strings.Contains(s.Flaw, "found empty") || w.status("c").Failure == "" {
		t.Fatalf("one node should begin again, and all should warn: got %+v and %+v", s, w.status("c"))
	}
}

func TestAVolumeThatIsMountedAgainHasNoGap(t *testing.T) {
	for name, away := range map[string]int{"soon": 10, "after backups have begun in its place": emptyRounds + 10} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.check(os.Rename(w.dir, w.dir+"-away"))
			w.check(os.Mkdir(w.dir, 0o700))
			w.rounds(away, everyone...)
			if s := w.status("b"); s.Failure+s.Flaw == "" {
				t.Errorf("no warning: %+v", s)
			}
			w.check(os.RemoveAll(w.dir))
			w.check(os.Rename(w.dir+"-away", w.dir))
			w.rounds(3, everyone...)
			w.expectNoGap()
		})
	}
}

func TestAVolumeThatIsRolledBackIsFilledAtOnce(t *testing.T) {
	w := newWorld(t)
	w.check(os.CopyFS(w.dir+"-old", os.DirFS(w.dir)))
	w.rounds(5, everyone...)
	w.check(os.RemoveAll(w.dir))
	w.check(os.Rename(w.dir+"-old", w.dir))
	w.rounds(1, everyone...)
	if w.expectNoGap(); w.status("b").Flaw == "" {
		t.Error("no warning")
	}
}

func TestAnObjectThatIsLostOrDamagedBringsAWarningAndAFullBackup(t *testing.T) {
	for harm, do := range map[string]func(path string) error{
		"lost":    os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"cut":     func(path string) error { return os.Truncate(path, 1000) },
		"altered": func(path string) error {
			content, _ := os.ReadFile(path) // If it is missing, this panics.
			content[len(content)-1] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		for _, kind := range []string{"full backup", "segment"} {
			t.Run(harm+" "+kind, func(t *testing.T) {
				w := newWorld(t)
				w.rounds(3, everyone...)
				victim := w.catalogs()[0].Head()
				if kind == "full backup" {
					victim = w.catalogs()[0].Fulls[0]
				}
				w.check(do(filepath.Join(w.dir, victim.Name())))
				w.rounds(2*listRounds+4, everyone...)
				c, s := w.catalogs()[0], w.status("a")
				full := c.Fulls[len(c.Fulls)-1]
				if full.Last <= victim.Last || !s.FullTime.Equal(full.Time) || s.Flaw == "" || len(c.Flaws) != 1 {
					t.Fatalf("got %+v and %s", s, c)
				}
				w.expectNoGap()
			})
		}
	}
}

func TestALateObjectOfALostLogIsSetApart(t *testing.T) {
	w := newWorld(t)
	w.rounds(3, everyone...)
	k, head := w.nodes["b"].keeper, w.catalogs()[0].Head()
	for _, last := range []wire.Slot{head.Last - 1, head.Last + 1000} {
		late := vault.Object{Timeline: head.Timeline, After: last - 1, Last: last, Digest: 99, Time: head.Time}
		w.check(k.vault.WriteSegment(t.Context(), late, []wire.Entry{{Slot: last}}, k.keys))
	}
	w.rounds(listRounds+3, everyone...)
	w.expect("b", 1)
	if c := w.catalogs()[0]; len(c.Flaws) != 2 || c.Reach() != w.slot || !strings.Contains(w.status("a").Flaw, "forced recovery") {
		t.Fatalf("got %+v and %s", w.status("a"), c)
	}
}

// outlastTheLineage has more takeovers in an era than a lineage holds, while the vault is away.
func (w *world) outlastTheLineage(era wire.Era) {
	for round := range uint64(70) {
		w.author = lineage.AuthorOf(wire.Ballot{Era: era, Round: 10 + round})
		w.rounds(1, everyone...)
	}
}

func TestManyTakeoversDuringAnOutageLeaveNoGap(t *testing.T) {
	w := newWorld(t)
	w.check(os.Rename(w.dir, w.dir+"-away"))
	w.outlastTheLineage(wire.FirstNumberedEra + 1)
	w.check(os.Rename(w.dir+"-away", w.dir))
	w.rounds(3, everyone...)
	w.isFull = true
	w.grow(5) // This time, the last run goes on after the last segment.
	w.outlastTheLineage(wire.FirstNumberedEra + 2)
	w.nodes[w.onDuty()].keeper.endShift()
	w.isFull = false
	w.rounds(3, everyone...)
	w.expectNoGap()
	for _, s := range w.catalogs()[0].Segments {
		if s.Digest == 0 {
			t.Fatalf("%s has no digest", s.Name())
		}
	}
}

func TestALogThatCannotBeComparedBeginsATimelineOnlyAfterARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		era               wire.Era
		isLost, isTrimmed bool
		timelines         int
	}{
		"takeovers":              {0, false, true, 1},
		"a recovery":             {wire.FirstNumberedEra + 1, true, true, 2},
		"the log shows the fork": {0, true, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.check(os.Rename(w.dir, w.dir+"-away"))
			if c.isLost {
				w.slot = 5
			}
			w.outlastTheLineage(c.era)
			for _, n := range w.nodes {
				if c.isTrimmed {
					n.trimmed = w.slot
				}
			}
			w.check(os.Rename(w.dir+"-away", w.dir))
			w.rounds(20, everyone...)
			if all := w.catalogs(); len(all) != c.timelines || w.status("a").FullTime.IsZero() {
				t.Fatalf("got %v", all)
			}
		})
	}
}

func TestAGapIsForetoldAndNoWiderThanItMustBe(t *testing.T) {
	w := newWorld(t)
	w.nodes["b"].isShort = true
	if w.status("b").MayLoseLog {
		t.Error("it warns although the backups are up to date")
	}
	w.isFull = true
	if w.rounds(10, everyone...); !w.status("b").MayLoseLog {
		t.Error("it does not warn")
	}
	trimmed := w.slot - 30
	for _, n := range w.nodes {
		n.trimmed = trimmed
	}
	w.isFull = false
	w.rounds(20, everyone...)
	c := w.catalogs()[0]
	if gaps := c.Gaps(c.Fulls[0].Last); len(gaps) != 1 || gaps[0].Last != trimmed || !strings.Contains(w.status("a").Flaw, "gap") {
		t.Errorf("the log is trimmed through slot %d, the gaps are %v, and the status is %+v", trimmed, gaps, w.status("a"))
	}
}

func TestAVoterThatMissedItsTurnFillsTheGap(t *testing.T) {
	w := newWorld(t)
	w.grow(50)
	w.nodes["b"].trimmed = w.slot
	w.rounds(30, "b")
	w.rounds(10, everyone...)
	w.expectNoGap()
}

func TestEveryVoterTriesAFullBackupThatFails(t *testing.T) {
	w := newWorld(t)
	w.failFulls(os.ErrDeadlineExceeded)
	w.nodes["a"].fullErr = nil
	w.hours(1)
	w.rounds(3*retryRounds, everyone...)
	w.expect(w.onDuty(), 2)
}
