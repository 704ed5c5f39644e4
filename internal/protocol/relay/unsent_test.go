package relay

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheWritesThatANodeMayHaveOutliveTheirClient(t *testing.T) {
	w := pipelining(t)
	sent := w.set()
	unsent := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 99"), IsHeld: true})
	w.relay.RefuseUnsent()
	w.relay.Unhold(&unsent.Command)
	w.run(time.Minute)
	w.expect(sent, "+OK")
	if w.expect(unsent, "-TRYAGAIN"); slices.Contains(w.log, 99) {
		t.Errorf("the log has %v", w.log)
	}
}
