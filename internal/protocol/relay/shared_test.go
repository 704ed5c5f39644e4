package relay

import (
	"testing"
	"time"
)

// Each caller of a shared connection has a time-out of its own, however many others wait.
func TestABacklogOfSingleCommandsIsNoLongPipeline(t *testing.T) {
	w := pipelining(t)
	w.pace = 150 * ms
	for range 200 {
		read := w.sendSpecial(Command{Kind: Read, Wire: []byte("GET 1")})
		w.After(Timeout+ms, func() {
			if read.reply == "" {
				t.Fatal("a command has outlasted its time")
			}
		})
		w.run(5 * ms)
	}
	w.run(time.Minute)
}
