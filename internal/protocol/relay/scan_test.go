package relay

import (
	"testing"
	"time"
)

func TestAScanBetweenTwoWritesOutlivesItsNode(t *testing.T) {
	w := pipelining(t)
	w.set()
	scan := w.sendSpecial(Command{Kind: Read, Wire: []byte("GET"), Slow: true})
	w.set()
	w.relay.Lost()
	w.run(time.Second)
	w.expect(scan, ":")
}
