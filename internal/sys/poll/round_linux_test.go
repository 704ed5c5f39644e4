package poll

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/queue"
)

// A member is a Grouped guest that notes its calls in a transcript.
type member struct {
	name       string
	misses     int
	transcript *[]string
	onReceive  func() bool
	onAnswer   func() bool
}

func (m *member) note(call string) { *m.transcript = append(*m.transcript, call+m.name) }

func (*member) Expect()                    {}
func (m *member) Misses() int              { return m.misses }
func (m *member) Prefetch(group []Grouped) { m.note(fmt.Sprint("prefetch", len(group))) }
func (m *member) Send()                    { m.note("send") }

func (m *member) Receive() bool {
	m.note("receive")
	return m.onReceive == nil || m.onReceive()
}

func (m *member) Answer() bool {
	m.note("answer")
	return m.onAnswer == nil || m.onAnswer()
}

// Each guest that has received must either answer, or give its socket back to the owner. Otherwise its input would wait for ever.
func TestAGroupLeavesNoInputUnanswered(t *testing.T) {
	decline := func() bool { return false }
	age := func(r *round) { r.start = r.start.Add(-2 * time.Hour) }
	getStuck := func(r *round) func() bool {
		return func() bool {
			age(r)
			return r.rescue()
		}
	}
	for _, c := range []struct {
		name    string
		prepare func(r *round, b *member)
		want    string
	}{
		{
			"all are quick", func(*round, *member) {},
			"receiveA receiveB receiveC prefetch3A answerA answerB answerC sendA sendB sendC",
		},
		{
			"one has many keys", func(_ *round, b *member) { b.misses = groupSize },
			"receiveA receiveB prefetch2A answerA answerB receiveC prefetch1C answerC sendA sendB sendC",
		},
		{
			"one declines to receive", func(_ *round, b *member) { b.onReceive = decline },
			"receiveA receiveB receiveC prefetch2A answerA answerC sendA sendC ownerB",
		},
		{
			"one declines to answer", func(_ *round, b *member) { b.onAnswer = decline },
			"receiveA receiveB receiveC prefetch3A answerA answerB answerC sendA sendC ownerB",
		},
		{
			"the round's time ends", func(r *round, b *member) { b.onAnswer = func() bool { age(r); return true } },
			"receiveA receiveB receiveC prefetch3A answerA answerB sendC sendA sendB ownerC",
		},
		{
			"one is stuck as it receives", func(r *round, b *member) { b.onReceive = getStuck(r) },
			"receiveA receiveB sendA prefetch1B sendB ownerA ownerB ownerC",
		},
		{
			"one is stuck as it answers", func(r *round, b *member) { b.onAnswer = getStuck(r) },
			"receiveA receiveB receiveC prefetch3A answerA answerB sendC sendA sendB ownerC",
		},
	} {
		var transcript []string
		var members []*member
		r := new(round)
		for i, name := range []string{"A", "B", "C"} {
			members = append(members, &member{name: name, transcript: &transcript})
			s := &socket{in: waiter{bell: queue.NewBell()}}
			s.setGuest(members[i])
			s.turn.Lock()
			r.room[i] = s
		}
		sockets := r.room
		c.prepare(r, members[1])
		r.serve(r.room[:len(members)], time.Hour)
		for i, m := range members {
			if sockets[i].guest == nil {
				m.note("owner")
			}
		}
		if got := strings.Join(transcript, " "); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", c.name, got, c.want)
		}
	}
}
