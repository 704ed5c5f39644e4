package notify

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

var (
	greedy = &access.User{Name: "greedy", Write: []string{"greedy:"}}
	modest = &access.User{Name: "modest", Read: []string{"greedy:", "modest:"}}
)

// spreadPatterns gives each of many connections as many patterns as one may have for free. No sieve can rule them out.
func spreadPatterns(t *testing.T, h *Hub, start string, connections int) (all []*pushCounts) {
	for i := range connections {
		all = append(all, listenTo(t, h, greedy, Pattern, fmt.Sprint(start, "[", i, ",%d]"), freeOverlaps))
	}
	return all
}

func TestPatternsOnManyConnectionsAreBoundedToo(t *testing.T) {
	const connections, messages = 7500, 200
	h := newRoomyHub()
	spread := spreadPatterns(t, h, "greedy:?", connections)
	other := listenTo(t, h, modest, Pattern, "greedy:*[x%d]", 1)
	h.burst("greedy:x", messages)
	pushes := 0
	for _, got := range spread {
		pushes += got[Message]
	}
	if pushes > 2*maxOverlaps {
		t.Errorf("patterns that match nothing took %d pushes", pushes)
	}
	if other[Cut] != 0 || other[Message] != messages {
		t.Errorf("the other user got %d messages and %d cuts", other[Message], other[Cut])
	}
}

func TestAUserWhoListensAloneKeepsItsPatterns(t *testing.T) {
	h := newRoomyHub()
	spread := spreadPatterns(t, h, "greedy:?", 7500)
	h.burst("greedy:x", 50)
	for _, got := range spread {
		if got[Cut] != 0 {
			t.Fatal("a connection was cut")
		}
	}
}

func TestAMessageTriesNoPatternOfAUserWhoMayNotHearIt(t *testing.T) {
	h := newRoomyHub()
	spreadPatterns(t, h, "__key*", 7500)
	steps := 0
	h.topics.route(notice.Message{Channel: []byte("__keyspace@0__:modest:x")}, func(*Listener, Push) { steps++ })
	if steps != 0 {
		t.Errorf("it took %d steps", steps)
	}
}

func TestAnEventsChannelShowsOnlyTheUsersKeys(t *testing.T) {
	h := newRoomyHub()
	got := listenTo(t, h, greedy, Channel, "__keyevent@%d__:set", 1)
	n := notice.Notice{Position: 1}
	for _, key := range []string{"modest:x", "greedy:x"} {
		n.Messages = n.Messages.With("__keyevent@0__:set", notice.Message{Payload: []byte(key)})
	}
	h.log.Notices().Add(n)
	h.Dispatch()
	if got[Message] != 1 {
		t.Errorf("it got %d events", got[Message])
	}
}

func TestNumpatCountsNoPatternOverAnotherUsersChannels(t *testing.T) {
	h := newRoomyHub()
	listenTo(t, h, modest, Pattern, "modest:%d*", 20000)
	listenTo(t, h, modest, Pattern, "__keyspace@0__:modest:%d*", 1)
	for _, own := range []string{"greedy:%d*", "__keyspace@0__:greedy:%d*", "__keyspace@0__:*%d", "__key*%d"} {
		listenTo(t, h, greedy, Pattern, own, 1)
	}
	q, _, _ := ParsePubSub(bytes.Fields([]byte("PUBSUB NUMPAT")))
	q.AskAs(greedy)
	if got := q.Reply([]Tally{h.Answer(q)}); string(got) != ":4\r\n" {
		t.Errorf("got %.100q", got)
	}
}

func TestNobodyWaitsForASubscriberThatStoppedReadingLongAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		courier := NewCourier(64 << 10)
		stuck := &pacedClient{delay: time.Hour}
		stuck.session = courier.Open(stuck, 1, "")
		for !stuck.dropped.Load() {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			stuck.session.Push(Push{Body: NewBody([]byte("busy"), make([]byte, 1<<10))})
			if held := time.Since(start); held > 20*time.Millisecond {
				t.Errorf("all messages were held for %v", held)
			}
		}
		time.Sleep(time.Hour)
	})
}
