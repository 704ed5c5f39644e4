package datagram

import (
	"testing"
	"time"
)

func (e *end) isOverdue() bool { return e.clock() >= e.OverdueAt() }

func TestABlockedPathIsOverdueAfterARoundTrip(t *testing.T) {
	for name, block := range map[string]func(*world){
		"outward":       func(w *world) { w.a.blocked = true },
		"backward":      func(w *world) { w.b.blocked = true },
		"large packets": func(w *world) { w.a.maxSize = 1000 },
	} {
		scenario(t, name, func(w *world) {
			w.a.stream(log, feedRate, 2*ms)
			w.run(time.Second)
			block(w)
			w.atMost("the time until it is overdue", w.until(time.Minute, w.a.isOverdue), 2*w.a.delay+70*ms)
			if w.until(time.Second, func() bool { return !w.a.isOverdue() }) != Never {
				t.Error("it did not stay so")
			}
		})
	}
}

// Its owner would send everything twice.
func TestAFullOrRoughLinkIsNotOverdue(t *testing.T) {
	for name, spoil := range map[string]func(*conditions){
		"rough":         rough,
		"a short queue": func(c *conditions) { c.rate, c.queue = feedRate/2, 10*ms },
		"a long queue":  func(c *conditions) { c.rate, c.queue = feedRate/2, time.Second },
	} {
		scenario(t, name, func(w *world) {
			spoil(&w.a.conditions)
			w.a.stream(log, feedRate, 2*ms)
			if after := w.until(8*time.Second, w.a.isOverdue); after != Never {
				t.Errorf("%s: it was overdue after %v", name, after)
			}
		})
	}
}
