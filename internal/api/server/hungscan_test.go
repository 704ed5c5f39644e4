package server

import (
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

// A hangingState stops each scan until it is resumed.
type hangingState struct {
	State
	isHung *atomic.Bool
	resume chan struct{}
}

func (s hangingState) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	select {
	case <-s.resume:
	default:
		s.isHung.Store(true)
		<-s.resume
	}
	s.State.Scan(space, from, to, visit)
}

func TestScansAtAHungDiskAreGivenUp(t *testing.T) {
	for _, command := range []string{"KEYS *", "SCAN 0", "XRANGE perch:log - +", "XREAD STREAMS perch:log:a 0"} {
		t.Run(command, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var isHung atomic.Bool
				n := startNode(t, Options{DiskIsHung: isHung.Load})
				resume := make(chan struct{})
				n.Server.mu.Lock()
				n.options.State = hangingState{n.state, &isHung, resume}
				n.Server.mu.Unlock()
				c := n.dial()
				c.send("SET a 1").expect("+OK")
				func() {
					defer close(resume)
					for range 2 { // The second begins during the hang.
						c.send(command+"; GET a").expect("-NOLEASE "+errDiskHangs.Error(), "1")
					}
				}()
				isHung.Store(false)
				c.send("KEYS *").expect("[a]")
			})
		})
	}
}
