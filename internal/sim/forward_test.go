package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// splitKeys has only the responder answer for "far:", and only the asker for "near:".
func (w *World) splitKeys() (asker, responder, third *Node) {
	leader, others := w.cast()
	leader.Pin("far:", leader.String()).Must()
	leader.Pin("near:", others[0].String()).Must()
	w.Run(200 * ms)
	return others[0], leader, others[1]
}

// delayNext holds up the next message that matches, and lets later ones pass it.
func (w *World) delayNext(matches match, by time.Duration) {
	delayed := false
	w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		if delayed || !matches(m) {
			return false, 0
		}
		delayed = true
		return false, by
	})
}

// mustTake fails the run unless the given share of some reads was answered within a time, and all in the end.
func (w *World) mustTake(reads []*Request, share float64, limit time.Duration) {
	var waits []time.Duration
	for _, r := range reads {
		if !r.OK() {
			w.Failf("too slow: %v", r)
		}
		waits = append(waits, time.Duration(r.Return-r.Call))
	}
	slices.Sort(waits)
	if wait := waits[int(share*float64(len(waits)-1))]; wait > limit {
		w.Failf("too slow: %.0f%% of reads took up to %v, and the limit is %v", 100*share, wait, limit)
	}
}

func TestR20ForwardedReadsTravelTogether(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		asker, responder, _ := w.splitKeys()
		c := asker.Connect()
		var reads []*Request
		for range 500 {
			reads = append(reads, c.Send("GET "+pick(w, "far:", "near:", "anywhere:")+w.unique())...)
			w.Run(ms)
		}
		w.Run(100 * ms)
		w.mustTake(reads, 1, w.RoundTrip(asker, responder)+5*ms)

		last := c.Send("GET far:k")[0]
		for range 100 {
			w.Run(ms)
			last = c.Send("GET anywhere:k")[0]
		}
		if last.Wait().Path != Local {
			w.Failf("too slow: long after the last read that had to leave, %v was %v", last, last.Path)
		}
	})
}

func TestR20FollowerThatOvertakesIsAskedAgain(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		asker, responder, _ := w.splitKeys()
		c := asker.Connect()
		w.delayNext(is[*wire.Query], 800*ms)
		c.Send("GET far:second")
		w.Run(ms)
		follower := c.Send("GET far:first")[0]
		w.Run(50 * ms)
		responder.set("far:first", "new")
		responder.set("far:second", "new")
		follower.Wait()
	})
}

// The first read is refused, late, and ends up at another responder or in the log. The one
// behind it was answered at once.
func TestR20FollowerOfARefusedReadIsAskedAgain(t *testing.T) {
	for name, hasSecondResponder := range map[string]bool{"elsewhere": true, "logged": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				asker, responder, third := w.splitKeys()
				c := asker.Connect()
				c.Send("GET far:a", "GET far:b")[1].Wait()
				if hasSecondResponder {
					asker.Link(third).Delay[wire.ControlLane] = 10 * ms
					responder.Pin("far:", responder.String(), third.String()).Must()
					w.Run(3 * time.Second)
				}
				w.delayNext(is[*wire.Answer], 800*ms)
				refused := false
				alter(asker, func(a *wire.Answer) {
					if !refused {
						refused = true
						a.Replies = slices.Clone(a.Replies)
						a.Replies[0].Verdict = wire.ReadRefused
					}
				})
				reads := c.Send("GET far:second", "GET far:first")
				w.Run(50 * ms)
				responder.set("far:first", "new")
				responder.set("far:second", "new")
				reads[1].Wait()
			})
		})
	}
}

// A read that only the asker can answer shows a change which came after the follower behind it was answered.
func TestR20FollowerOfALocalReadOfANewValueIsAskedAgain(t *testing.T) {
	for name, change := range map[string]func(asker, responder *Node){
		"write": func(asker, responder *Node) {
			responder.set("far:k", "new")
			asker.set("near:k", "new")
		},
		"held": func(asker, responder *Node) {
			responder.set("far:k", "new")
			w := asker.world
			w.Run(700*ms - w.Now()%time.Second)
			w.After(200*ms, alter(asker, func(a *wire.Append) { a.Chosen = 0 }))
			w.After(200*ms, withhold(asker, is[*wire.Report]))
			asker.Send("SET near:k new")
		},
		"flush": func(asker, _ *Node) { asker.Send("FLUSHALL").Wait() },
	} {
		t.Run(name, func(t *testing.T) {
			options := even(3, 0, lenient)
			options.NoClockBound = true
			scenario(t, options, func(w *World) {
				asker, responder, _ := w.splitKeys()
				responder.set("far:k", "old")
				asker.set("near:k", "old")
				w.Run(time.Second - w.Now()%time.Second)
				w.delayNext(is[*wire.Answer], 795*ms)
				reads := asker.Pipeline("GET far:other", "GET near:k", "GET far:k")
				w.Run(50 * ms)
				change(asker, responder)
				reads[2].Wait()
			})
		})
	}
}

// The first read is held at the responder, and then shows a write that came after one to the second's key.
func TestR20ResponderKeepsAConnectionInOrder(t *testing.T) {
	options := even(3, 0, lenient)
	options.NoClockBound = true
	scenario(t, options, func(w *World) {
		asker, responder, third := w.splitKeys()
		responder.Pin("both:", responder.String(), third.String()).Must()
		asker.Link(third).Delay[wire.ControlLane] = 10 * ms
		w.Run(3 * time.Second)
		feed := starve(third)
		responder.Send("SET both:second new")
		w.Run(5 * ms)
		reads := asker.Pipeline("GET both:second", "GET far:first")
		w.Run(50 * ms)
		responder.set("far:first", "new")
		third.get("both:second")
		feed()
		reads[1].Wait()
	})
}

var threeInEachRegion = Options{Geography: "kestrel", Readers: 10}

func TestANodeThatWakesRefusesNoRead(t *testing.T) {
	playSeeds(t, 1, threeInEachRegion, func(w *World) {
		w.Run(2 * time.Second)
		sleeper := w.Node("apn-2")
		sleeper.Pause()
		w.Run(3 * time.Second)
		var reads []*Request
		for range 20 {
			pipeline := make([]string, 1000)
			for i := range pipeline {
				pipeline[i] = "GET " + w.unique()
				reads = append(reads, sleeper.send("GET", w.unique()))
			}
			reads = append(reads, sleeper.Pipeline(pipeline...)...)
		}
		sleeper.Wake()
		w.Run(10 * ms)
		w.mustTake(reads, 1, 10*ms)
	})
}

func TestForwardedReadsNeedNeitherLoop(t *testing.T) {
	scenario(t, even(3, 0, longLeases), func(w *World) {
		asker, responder, _ := w.splitKeys()
		asker.Stall()
		responder.Stall()
		reads := append(asker.Pipeline("GET far:a", "GET far:b"), asker.Send("GET far:c"))
		w.Run(50 * ms)
		w.mustTake(reads, 1, w.RoundTrip(asker, responder)+5*ms)
		asker.Wake()
		responder.Wake()
	})
}

func TestLargeValuesAreForwardedToo(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		asker, responder, _ := w.splitKeys()
		responder.set("far:large", strings.Repeat("v", 200<<10))
		w.Run(200 * ms)
		reads := asker.Pipeline("GET far:small", "GET far:large", "GET far:small", "GET far:large")
		reads[3].Wait()
		w.mustTake(reads, 1, time.Second)
		if logged := asker.Status().Counters.ReadsLogged; logged > 0 {
			w.Failf("too slow: %d reads went through the log", logged)
		}
	})
}
