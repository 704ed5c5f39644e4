package edge

import (
	"io"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestStrangersGiveWayToAClientWithAPassword(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{MaxConnections: 3, RequirePassword: true})
		logIn := func() *application {
			a := h.dial()
			a.say("AUTH game secret").expect("+OK")
			return a
		}
		first := logIn()
		for _, stranger := range []*application{h.dial(), h.dial()} {
			logIn()
			if _, err := stranger.in.ReadByte(); err != io.EOF {
				t.Fatalf("the oldest stranger is not closed: %v", err)
			}
		}
		h.dial().expect("-ERR max number of clients")
		first.say("PING").expect("+PONG")
	})
}

func TestASilentClientKeepsItsPlaceIfNoPasswordIsNeeded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{MaxConnections: 1})
		silent := h.dial()
		h.eventually("it is admitted", func() bool { return h.lastClient() == 1 })
		h.dial().expect("-ERR max number of clients")
		silent.say("PING").expect("+PONG")
	})
}
