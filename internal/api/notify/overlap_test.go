package notify

import (
	"fmt"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

type pushCounts [Refusal + 1]int

func (c *pushCounts) Push(p Push) { c[p.Type]++ }

func newRoomyHub() *Hub { return NewHub(kv.NewMachine(kvtest.NewState()), 128<<20, func(*Hub) {}) }

// listenTo subscribes to so many names, which differ by a number.
func listenTo(t *testing.T, h *Hub, user *access.User, kind Kind, format string, count int) *pushCounts {
	t.Helper()
	var names [][]byte
	for i := range count {
		names = append(names, fmt.Appendf(nil, format, i))
	}
	got := new(pushCounts)
	if err := h.Listen(got, user, 1).Add(kind, names); err != nil {
		t.Fatal(err)
	}
	return got
}

// burst dispatches one command with so many messages.
func (h *Hub) burst(channel string, count int) {
	n := notice.Notice{Position: h.position + 1}
	for range count {
		n.Messages = n.Messages.With(channel, notice.Message{})
	}
	h.log.Notices().Add(n)
	h.Dispatch()
}

func TestOverlappingPatternsDoNotHoldUpOthers(t *testing.T) {
	const channel, messages = "__keyspace@0__:x", 200
	stranger := &access.User{Name: "stranger", Read: []string{"own:"}}
	for format, user := range map[string]*access.User{"__key*[x%d]": nil, "__keys*[x%d]": stranger, "?[z%d]": nil} {
		h := newRoomyHub()
		heavy := listenTo(t, h, user, Pattern, format, 30000)
		light := listenTo(t, h, nil, Pattern, "__key*[x%d]", freeOverlaps)
		h.burst(channel, messages)
		isBounded := heavy[Cut] == 1 && heavy[Message] <= 2*maxOverlaps
		if user == stranger { // Its patterns are not even tried.
			isBounded = *heavy == pushCounts{}
		}
		if !isBounded {
			t.Errorf("%s: the heavy listener got %d messages and %d cuts", format, heavy[Message], heavy[Cut])
		}
		if light[Cut] != 0 || light[Message] != freeOverlaps*messages {
			t.Errorf("%s: the light listener got %d messages and %d cuts", format, light[Message], light[Cut])
		}
		for l := range h.listeners {
			l.Close()
		}
		if len(h.topics.patterns) != 0 {
			t.Errorf("%s: the index still has patterns", format)
		}
	}
}

func TestOverlappingPatternsStayWhileTheHubKeepsUp(t *testing.T) {
	const patterns, messages = 1000, 1100
	h := newRoomyHub()
	got := listenTo(t, h, nil, Pattern, "a[x%d]", patterns)
	for range messages {
		h.burst("ax", 1)
	}
	if got[Cut] != 0 || got[Message] != patterns*messages {
		t.Errorf("got %d messages and %d cuts", got[Message], got[Cut])
	}
}
