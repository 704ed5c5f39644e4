package notify

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/data/notice"
)

type bareLog struct{ queue notice.Queue }

func (l *bareLog) Notices() *notice.Queue { return &l.queue }
func (*bareLog) Position() uint64         { return 0 }

func TestAStuckSubscriberOfABusyChannelTakesNobodyWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory = 1 << 20
		var log bareLog
		work := make(chan struct{}, 1000)
		defer close(work)
		hub := NewHub(&log, memory, func(*Hub) { work <- struct{}{} })
		courier := hub.NewCourier(memory)
		subscribe := func(id int64, channel string, delay time.Duration) *pacedClient {
			c := &pacedClient{client: client{hub: hub}, delay: delay}
			c.session = courier.Open(c, id, "")
			c.session.run("SUBSCRIBE " + channel)
			return c
		}
		stuck, reader, quiet := subscribe(1, "busy", time.Hour), subscribe(2, "busy", 0), subscribe(3, "quiet", 0)
		go func() {
			for range work {
				hub.Dispatch()
			}
		}()
		for position := range uint64(200) {
			n := notice.Notice{Position: position + 1}
			n.Messages = n.Messages.With("", notice.Message{Channel: []byte("busy"), Payload: make([]byte, 32<<10)})
			log.queue.Add(n)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Hour)
		if !stuck.dropped.Load() || reader.dropped.Load() || quiet.dropped.Load() {
			t.Errorf("dropped: stuck %v, reader %v, quiet %v", stuck.dropped.Load(), reader.dropped.Load(), quiet.dropped.Load())
		}
	})
}
