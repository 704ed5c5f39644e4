package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestWritesThatAPopHasHeldUpAreRefusedOnlyIfTheirClientTimesOut(t *testing.T) {
	t.Parallel()
	for library, second := range map[string]string{"go-redis": "-TRYAGAIN...", "ioredis": "[jobs b]"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{})
				c := n.dial()
				c.send("CLIENT SETINFO LIB-NAME "+library+"; RPUSH jobs a b").expect("+OK", ":2")
				n.manual.Store(true)
				c.send("BLPOP jobs 0; BLPOP jobs 0")
				attempt := n.nextCall()
				n.manual.Store(false)
				time.Sleep(promised)
				n.carryOut(attempt)
				c.expect("[jobs a]", second)
				c.send("BLPOP none 3; SET a 1").expect("*-1", "+OK")
			})
		})
	}
}
