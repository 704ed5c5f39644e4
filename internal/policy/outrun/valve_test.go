package outrun

import (
	"testing"
	"time"
)

const (
	ms     = time.Millisecond
	second = time.Second
	peak   = 10 // writes in a millisecond
)

// A model is a connection to a cluster that takes peak writes in turn, and answers each a trip later.
type model struct {
	Valve
	now       time.Time
	trip      time.Duration
	room      int // the connection is left unread with so many waiting
	isStalled bool
	isDeaf    bool

	unread          int
	queued, started []job

	answered, refused int
	slowest           time.Duration
}

type job struct{ arrived, due time.Time }

func newModel() *model {
	m := &model{now: time.Unix(1, 0), trip: 300 * ms, room: 1 << 20}
	m.HasGreeted = true
	return m
}

func (m *model) TakesReplies() bool { return !m.isDeaf }

// offer sends so many writes each millisecond, and counts afresh.
func (m *model) offer(writes int, lasting time.Duration) *model {
	m.answered, m.refused, m.slowest = 0, 0, 0
	for end := m.now.Add(lasting); m.now.Before(end); m.now = m.now.Add(ms) {
		m.read(writes)
		if !m.isStalled {
			m.carry()
		}
	}
	return m
}

func (m *model) read(writes int) {
	for m.unread += writes; m.unread > 0; m.unread-- {
		if m.waiting >= m.room {
			m.NoteHeld()
			return
		}
		m.NoteCommand()
		if m.Refuses(m.now, m) {
			m.refused++
		} else {
			m.Begin()
			m.queued = append(m.queued, job{arrived: m.now})
		}
	}
	m.NotePause(m.now, true)
}

func (m *model) carry() {
	for range min(peak, len(m.queued)) {
		m.started, m.queued = append(m.started, job{m.queued[0].arrived, m.now.Add(m.trip)}), m.queued[1:]
	}
	for ; len(m.started) > 0 && !m.started[0].due.After(m.now); m.started = m.started[1:] {
		m.End(m.now, m.started[0].arrived, true)
		m.answered++
		m.slowest = max(m.slowest, m.latest)
	}
}

func TestAnOverloadKeepsThePeakAndEnds(t *testing.T) {
	for _, room := range []int{1 << 20, 12_000} {
		for _, offered := range []int{12, 3 * peak} {
			m := newModel()
			m.room = room
			m.offer(offered, 20*second)
			if m.offer(offered, 10*second); m.answered < 99*peak*100 || m.slowest > 700*ms {
				t.Errorf("with room for %d and %d offered, %d were answered, in up to %v", room, offered, m.answered, m.slowest)
			}
			if m.offer(peak/2, second).offer(peak/2, 5*second); m.refused > 0 || m.slowest > 500*ms || m.IsOverloaded(m.now) {
				t.Errorf("afterwards %d were refused, and one took %v", m.refused, m.slowest)
			}
		}
	}
}

func TestAQueueThatIsWorkedOffIsNoOverload(t *testing.T) {
	for name, trouble := range map[string]func(*model) int{
		"a stall": func(m *model) int {
			m.isStalled = true
			defer func() { m.isStalled = false }()
			return m.offer(peak-1, 2500*ms).refused
		},
		"a burst":               func(m *model) int { return m.offer(10*peak, 400*ms).refused },
		"a long pipeline":       func(m *model) int { return m.offer(200_000, ms).refused },
		"one that is not read":  func(m *model) int { m.isDeaf = true; return m.offer(3*peak, 5*second).refused },
		"a second at two times": func(m *model) int { return m.offer(2*peak, second).refused },
	} {
		m := newModel()
		m.room = 64 << 10
		m.offer(peak-1, 3*second)
		if refused := trouble(m) + m.offer(peak/2, 60*second).refused; refused > 0 {
			t.Errorf("%s cost %d writes", name, refused)
		}
	}
}

func TestAnOverloadEndsAlthoughWritesHaveBecomeSlow(t *testing.T) {
	m := newModel().offer(3*peak, 10*second)
	m.trip = 800 * ms
	if m.offer(peak/2, 20*second).offer(peak/2, 5*second); m.refused > 0 {
		t.Errorf("%d were refused at half of the peak", m.refused)
	}
}
