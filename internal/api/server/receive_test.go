package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// rest gives a connection's receiver time to lend its socket.
func (c *client) rest() *client {
	c.sync()
	time.Sleep(20 * time.Millisecond)
	return c
}

func TestAReadOfTheDiskHoldsUpNoOtherConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		slow, quick := n.dial(), n.dial()
		slow.send("SET cold 1").expect("+OK")
		resume := n.stopDisk(func() { slow.rest().send("GET a; GET cold; GET b") })
		quick.send("GET a").expect("$-1")
		resume()
		slow.expect("$-1", "1", "$-1")
	})
}

func TestAClientThatDoesNotReadHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, size := range []int{ownRoom / 2, 4 * ownRoom} {
			n := startNode(t, Options{})
			deaf, quick := n.dial(), n.dial()
			value := strings.Repeat("v", size)
			deaf.send("SET a " + value).expect("+OK")
			deaf.rest()
			reads := 32 << 20 / size
			for range reads {
				deaf.send("GET a")
				quick.send("GET b").expect("$-1")
			}
			for range reads {
				deaf.expect(value)
			}
		}
	})
}
