package relay

import (
	"testing"
	"time"
)

// Nodes that are short of processors are often late with a PING, and yet they answer.
func TestABlockedReadOutlastsNodesThatAreOnlySlow(t *testing.T) {
	for _, othersAreWell := range []bool{false, true} {
		w := pipelining(t)
		read := w.block(time.Hour)
		for range 200 {
			w.run(100 * ms)
			if w.line != nil {
				w.relay.Silent(othersAreWell)
			}
		}
		if read.reply != "" {
			t.Errorf("others are well: %t; the read got %q", othersAreWell, read.reply)
		}
	}
}

func TestABlockedReadThatHasSettledLeavesASilentNodeAtOnce(t *testing.T) {
	w := pipelining(t)
	w.block(time.Hour)
	for range 5 {
		w.run(time.Minute)
		frozen := w.line
		if w.relay.Silent(true); w.line == frozen {
			t.Fatal("the read has stayed")
		}
	}
}

func TestABlockedReadOutlastsAPauseOfItsHost(t *testing.T) {
	w := pipelining(t)
	read := w.block(time.Hour)
	w.run(100 * ms)
	for i := range w.events {
		w.events[i].at = w.events[i].at.Add(5 * time.Second)
	}
	w.run(time.Minute)
	if read.reply != "" {
		t.Errorf("it got %q", read.reply)
	}
}
