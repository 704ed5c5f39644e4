package kv

import (
	"bytes"
	"fmt"
	"testing"
)

func TestAStepOfAScanStartsAgainOnlyOnce(t *testing.T) {
	n := newMendedNode(t)
	for i := range MaxWrittenKeys + 10 {
		n.expectAt(1000, fmt.Sprintf("SET k%05d v PX 100", i), "+OK")
	}
	n.expectAt(1000, "SET lasting v", "+OK")
	var cursors Cursors
	found := 0
	for cursor, steps := "0", 0; steps == 0 || cursor != "0"; steps++ {
		scan, err := ParseScan(words("SCAN " + cursor))
		if err != nil {
			t.Fatal(err)
		}
		scan.EndKeysBy(n.Machine, wallAt(2000))
		reply := scan.Run(t.Context(), n.state, &cursors)
		if scan.IsRefused() {
			n.applySlot(scan.TakeEnding(0))
			reply = scan.Run(t.Context(), n.state, &cursors)
		}
		if ending := scan.TakeEnding(0); ending != nil {
			n.applySlot(ending)
		}
		if scan.IsRefused() || bytes.Contains(reply, []byte("k0")) {
			t.Fatalf("step %d has no reply at its second try, or a wrong one: %.80q", steps, reply)
		}
		found += bytes.Count(reply, []byte("lasting"))
		cursor = string(bytes.Fields(reply)[2])
	}
	if found != 1 {
		t.Errorf("the scan showed the key that is left %d times", found)
	}
}

func TestAScanHidesNoKeyThatAWriteOnItsWayKeeps(t *testing.T) {
	n := newMendedNode(t)
	n.expectAt(1000, "SET k v PX 100", "+OK")
	scan, _ := ParseScan(words("KEYS *"))
	scan.EndKeysBy(n.Machine, wallAt(1100))
	reply := scan.Run(t.Context(), n.state, new(Cursors))
	n.expectAt(1099, "PERSIST k", ":1")
	if n.applySlot(scan.TakeEnding(0)); scan.IsRefused() {
		reply = scan.Run(t.Context(), n.state, new(Cursors))
	}
	expectStart(t, oneLine(reply), "*1 $1 k")
}
