package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

func TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline(t *testing.T) {
	for _, reads := range [][]string{{"MGET k other"}, {"GET other", "GET k"}} {
		t.Run(reads[0], func(t *testing.T) {
			scenario(t, withoutChores, func(w *World) {
				leader, others := w.castWithExactClocks()
				for wait := time.Duration(0); wait < 20*ms; wait += 2 * ms {
					leader.set("other", "before")
					leader.mustRun([]string{"SET", "first", "1", "PX", "2"})
					due := w.setExpiring(leader)
					w.Run(due - ms - w.Now())
					requests := others[0].Connect().Send(append([]string{"GET first"}, reads...)...)
					w.Run(3*ms + wait)
					leader.Send("SET other after")
					var replies string
					for _, r := range requests[1:] {
						replies += r.Wait().Reply
					}
					isAfter := strings.Contains(replies, "after")
					if isAfter && !strings.Contains(replies, "$-1") {
						w.Failf("wrong answer: k had ended before other was set, and yet %q", replies)
					}
					w.probeIf(isAfter, "a queued read saw the later write")
				}
				if w.probes["a queued read saw the later write"] == 0 {
					w.Failf("the write always came too late")
				}
			})
		})
	}
}

// Each key falls due while its read waits for the one before it, and writes keep the state's clock moving.
func TestReadsThatLapseInAQueueTravelTogether(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		const keys = 100
		leader, others := w.castWithExactClocks()
		var reads []string
		for i := range keys {
			leader.Send(fmt.Sprint("SET k", i, " v PX ", 1000+5*i))
			reads = append(reads, fmt.Sprint("GET k", i))
		}
		w.Run(1002 * ms)
		began := w.Now()
		requests := others[0].Connect().Send(reads...)
		for !requests[keys-1].Answered {
			leader.Send("INCR n")
			w.Run(2 * ms)
		}
		if !all(requests, (*Request).OK) {
			w.Failf("no progress: a read has failed")
		}
		if took := w.Now() - began; took > 300*ms {
			w.Failf("too slow: the reads took %v", took)
		}
	})
}

// The scan takes its time on arrival, as in the server, and reads the saved keys much later.
func TestAScanShowsNoKeyBesideOneFromAfterItsDeadline(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		due := w.setExpiring(leader)
		scan, err := kv.ParseScan(toBytes([]string{"KEYS", "*"}))
		if err != nil {
			w.Failf("%v", err)
		}
		p := others[0].process
		scan.EndKeysBy(p.machine, p.clock())
		w.Run(due + 2*ms - w.Now())
		leader.set("later", "1")
		others[0].get("later")
		if reply := scan.Run(context.Background(), p.store, new(kv.Cursors)); scan.TakeEnding(0) == nil {
			w.Failf("wrong answer: k must be ended first, but the scan has %q", reply)
		}
	})
}

func TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain(t *testing.T) {
	for _, step := range []string{"GET other", "SET other 1"} {
		t.Run(step, func(t *testing.T) {
			scenario(t, withoutChores, func(w *World) {
				leader, others := w.castWithExactClocks()
				slow := others[0]
				w.pinAndWait("other", leader, others[1])
				slow.SetWallError(-100 * ms)
				due := w.setExpiring(leader)
				var list *kv.WatchList
				leader.Watch([]string{"k"}, func(l *kv.WatchList) { list = l })
				w.Run(due + 2*ms - w.Now())
				if r := leader.SendIfUnchanged(list, transaction(step)).Wait(); r.OK() {
					w.Failf("wrong answer: its key was due, and yet %v", r)
				}
				if r := slow.get("k"); r.Reply != "$-1\r\n" {
					w.Failf("wrong answer: its end has stopped a transaction, and yet %v", r)
				}
			})
		})
	}
}
