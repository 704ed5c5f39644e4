package keeper

import (
	"context"
	"testing"
)

type fakeSigner struct{}

func (fakeSigner) Sign([]byte) (signature, chain []byte, err error) {
	return []byte("signature"), []byte("chain"), nil
}

// restartWith ends all shifts, as a restart of each node would.
func (w *world) restartWith(signs bool) {
	for _, n := range w.nodes {
		n.keeper.endShift()
		if n.keeper.vault.Signer = nil; signs {
			n.keeper.SignWith(fakeSigner{})
		}
	}
	w.rounds(3, everyone...)
}

func TestAFullBackupFollowsObjectsThatAreNotSigned(t *testing.T) {
	w := newWorld(t)
	for i, step := range []struct {
		signs bool
		fulls int
	}{
		{false, 1},
		{true, 2}, // after an upgrade
		{true, 2},
		{false, 2}, // An earlier release stores some log.
		{true, 3},
	} {
		if w.restartWith(step.signs); len(w.catalogs()[0].Fulls) != step.fulls {
			t.Fatalf("step %d: there are %d full backups", i, len(w.catalogs()[0].Fulls))
		}
	}
}

func TestTheNeedForASignedFullBackupOutlivesAShift(t *testing.T) {
	w := newWorld(t)
	w.restartWith(true)
	w.restartWith(false)

	// One round stores signed log, and the full backup that it begins is given up.
	w.failFulls(context.Canceled)
	for _, n := range w.nodes {
		n.keeper.endShift()
		n.keeper.SignWith(fakeSigner{})
	}
	w.rounds(1, w.onDuty())
	w.failFulls(nil)
	if w.restartWith(true); len(w.catalogs()[0].Fulls) != 3 {
		t.Fatalf("there are %d full backups", len(w.catalogs()[0].Fulls))
	}
	if w.restartWith(true); len(w.catalogs()[0].Fulls) != 3 {
		t.Errorf("the need has outlived its backup too: there are %d", len(w.catalogs()[0].Fulls))
	}
}
