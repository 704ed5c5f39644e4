package relay

import (
	"strings"
	"testing"
)

// Each node is late with a PING now and then, and a write takes longer than the gaps between.
func TestAShortLineSettlesAmongNodesThatAreAllSlow(t *testing.T) {
	w := pipelining(t)
	w.replyDelay = 400 * ms
	write := w.send(Write, "SET")
	for write.reply == "" {
		if w.run(100 * ms); w.line != nil {
			w.relay.Silent(true)
		}
	}
	w.expect(write, "+OK")
}

func TestALargeWriteIsNotSentAgainForOneLatePing(t *testing.T) {
	w := pipelining(t)
	busy := w.line
	w.sendSpecial(Command{Kind: Write, Wire: []byte("SET " + strings.Repeat("0", 500_000))})
	if w.relay.Silent(true); w.line != busy {
		t.Error("it has moved at once")
	}
}
