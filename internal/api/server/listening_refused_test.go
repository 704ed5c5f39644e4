package server

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

func (n *node) stopVigil() {
	n.vigil.mu.Lock()
	defer n.vigil.mu.Unlock()
	n.vigil.stop()
}

// nextCallWith passes over the calls that lack a word.
func (n *node) nextCallWith(word string) call {
	for {
		if c := n.nextCall(); bytes.Contains(c.command, []byte(word)) {
			return c
		}
	}
}

func TestATrackedCommandThatFailsHasItsKeysInvalidated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for code, failure := range map[string]error{"-TRYAGAIN...": machine.ErrTryAgain, "-UNKNOWN...": machine.ErrUnknown} {
			n := startNode(t, Options{})
			c := n.tracker("")
			n.stopVigil() // It would invalidate all keys while the backend is manual.
			n.manual.Store(true)
			c.send("EVAL return(redis.call('INCR',KEYS[1])) 1 lock")
			n.nextCallWith("lock").done(nil, failure)
			c.expect(code, ">[invalidate [lock]]")
		}
	})
}
