package keeper

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

func TestAnObjectThatCannotBeReadIsMended(t *testing.T) {
	w := newWorld(t)
	w.rounds(3, everyone...)
	victim := w.catalogs()[0].Head()
	w.failReads(func(name string) bool { return name == victim.Name() }, everyone...)
	w.rounds(listRounds+2, everyone...)
	if c, s := w.catalogs()[0], w.status("b"); len(c.Flaws) != 0 || !strings.Contains(s.Failure, "cannot check") {
		t.Fatalf("one failure should bring only a warning: got %+v and %s", s, c)
	}
	w.rounds(5*listRounds, everyone...)
	c := w.catalogs()[0]
	if len(c.Flaws) != 1 || c.Flaws[0].Name != victim.Name() || c.Fulls[len(c.Fulls)-1].Last <= victim.Last {
		t.Fatalf("it is not mended: %s", c)
	}
	w.expectNoGap()
	w.expect("b", 2)
}

func TestNothingIsCondemnedWhileNoObjectCanBeRead(t *testing.T) {
	w := newWorld(t)
	w.failReads(func(name string) bool { return !strings.HasSuffix(name, ".json") }, everyone...)
	w.rounds(6*listRounds, everyone...)
	if c, s := w.catalogs()[0], w.status("b"); len(c.Flaws) != 0 || !strings.Contains(s.Failure, "cannot check") {
		t.Fatalf("got %+v and %s", s, c)
	}
}

func TestACondemnedObjectThatIsSoundIsListedAgain(t *testing.T) {
	w := newWorld(t)
	full := w.catalogs()[0].Fulls[0]
	w.check(w.nodes["b"].keeper.vault.Condemn(t.Context(), full, vault.Damaged))
	w.rounds(3*listRounds, everyone...)
	if c := w.catalogs()[0]; len(c.Flaws) != 0 || !slices.Contains(c.Fulls, full) {
		t.Fatalf("got %s", c)
	}
}

func TestLaterDamageToALargeObjectIsFound(t *testing.T) {
	w := newWorld(t)
	w.fullSize = rereadBytes + 1<<20
	w.hours(1)
	w.fullSize = 0
	w.rounds(3*listRounds, everyone...)
	victim := w.catalogs()[0].Fulls[1]
	path := filepath.Join(w.dir, victim.Name())
	content, err := os.ReadFile(path)
	w.check(err)
	if len(content) <= rereadBytes || w.nodes["b"].keeper.lastScrub.seen[victim.Name()].readIn == 0 {
		t.Fatalf("the object has %d bytes, or has not been read back yet", len(content))
	}
	content[len(content)/2] ^= 1
	w.check(os.WriteFile(path, content, 0o600))
	w.check(os.Chtimes(path, victim.Modified, victim.Modified))
	w.rounds(6*listRounds, everyone...)
	if c := w.catalogs()[0]; len(c.Flaws) != 1 || c.Flaws[0].Name != victim.Name() || c.Fulls[len(c.Fulls)-1].Last <= victim.Last {
		t.Fatalf("it is not mended: %s", c)
	}
}

func TestLargeObjectsAreRereadInTurnAndWithinTheirBudget(t *testing.T) {
	const size, day, days = 1 << 40, 24 * time.Hour, 8
	var c vault.Catalog
	for i := range 8 {
		c.Fulls = append(c.Fulls, vault.Object{IsFull: true, Last: wire.Slot(i + 1), Receipt: vault.Receipt{Size: size}})
	}
	reads, total := map[wire.Slot]int{}, 0
	last := scrub{began: time.Unix(0, 0)}
	for range days * 24 {
		next := scrub{number: last.number + 1, seen: map[string]sighting{}, began: last.began.Add(time.Hour)}
		for _, o := range next.choose(c, last, day) {
			next.seen[o.Name()] = sighting{readIn: next.number}
			reads[o.Last]++
			total++
		}
		last = next
	}
	if len(reads) != len(c.Fulls) || reads[8] < days || total > 1+days*largeRereads {
		t.Errorf("in %d days the full backups were read %v times", days, reads)
	}
}
