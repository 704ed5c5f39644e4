package notify

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A pacedClient takes a while to begin each delivery.
type pacedClient struct {
	client
	delay   time.Duration
	mu      sync.Mutex
	session *Session
	dropped atomic.Bool
}

func (c *pacedClient) Deliver() {
	time.Sleep(c.delay)
	c.mu.Lock()
	defer c.mu.Unlock()
	for more := true; more; {
		more = c.session.Drain()
	}
}

func (c *pacedClient) Drop(string) { c.dropped.Store(true) }

func TestABurstDropsOnlyTheClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		courier := NewCourier(64 << 10)
		clients := make([]pacedClient, 100)
		for i := range clients {
			clients[i].delay = 20 * time.Millisecond
			clients[i].session = courier.Open(&clients[i], int64(i), "")
		}
		clients[0].delay = time.Hour
		for range 1000 {
			body := NewBody([]byte("bans"), []byte("42"))
			for i := range clients {
				clients[i].session.Push(Push{Body: body})
			}
		}
		time.Sleep(time.Hour)
		for i := range clients {
			if dropped := clients[i].dropped.Load(); dropped != (i == 0) {
				t.Fatalf("client %d was dropped: %v", i, dropped)
			}
		}
	})
}

func TestTheKeysOfClosedListenersAreSweptAway(t *testing.T) {
	s, c := newSession()
	s.run("CLIENT TRACKING ON")
	for i := range sweepInterval {
		l := c.hub.Listen(s, nil, 1)
		_ = l.Add(Key, [][]byte{fmt.Append(nil, i)})
		l.Close()
	}
	if keys := c.hub.TrackedKeys(); keys != 0 {
		t.Error(keys, "keys are left")
	}
}
