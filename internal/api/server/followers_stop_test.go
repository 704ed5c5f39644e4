package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadOfAPrefixDelaysNoStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		_, err := c.Write(packet("XREAD STREAMS perch:log:ban: 0"))
		check(t, err)
		if reply := <-c.replies; reply != "*-1" {
			t.Errorf("the read got %s", reply)
		}
		check(t, c.Close())
		synctest.Wait()

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		check(t, n.Shutdown(ctx))
	})
}
