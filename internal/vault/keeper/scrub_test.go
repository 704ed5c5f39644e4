package keeper

import (
	"slices"
	"strings"
	"testing"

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
