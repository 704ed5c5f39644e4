package server

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

func TestATrackedCommandThatFailsHasItsKeysInvalidated(t *testing.T) {
	for code, failure := range map[string]error{"-TRYAGAIN...": machine.ErrTryAgain, "-UNKNOWN...": machine.ErrUnknown} {
		n := startNode(t, Options{})
		c := n.tracker("")
		n.vigil.stop() // It would invalidate all keys while the backend is manual.
		n.manual.Store(true)
		c.send("EVAL return(redis.call('INCR',KEYS[1])) 1 lock")
		attempt := n.nextCall()
		for !bytes.Contains(attempt.command, []byte("lock")) {
			attempt = n.nextCall()
		}
		attempt.done(nil, failure)
		c.expect(code, ">[invalidate [lock]]")
	}
}
