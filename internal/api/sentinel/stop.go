package sentinel

import (
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// withdrawTime outlasts a move whose clients never drain.
	withdrawTime = 11 * time.Second

	// Readers get at least minNotice to act on the news, since some may just have been told to come here.
	minNotice = settleSlack + 200*time.Millisecond

	// lingerTime outlasts the 5 s by which Lettuce delays its reaction to an event.
	lingerTime = 6500 * time.Millisecond
)

// Withdraw sends all clients elsewhere before the node stops, and serves the readers that are slow
// to go. If there are no Sentinel clients, it returns at once.
func (s *Sentinel) Withdraw() {
	defer s.close()
	if !s.beginStopping() {
		return
	}
	s.log.Info("stopping: sending Sentinel's clients to other nodes")
	s.waitWhile(withdrawTime, s.isMoving)
	if s.mayBeMaster() {
		s.closeWriters()
	}

	// Only now, because node-redis holds back its reads from such news until a sentinel names a master.
	s.change(func() { s.withdrawn = true })
	told := time.Now()
	s.waitWhile(lingerTime, func() bool {
		d := s.directory.Load()
		readers := s.server.CountClients(func(c server.Client) bool { return c.Port == server.ReplicaPort })
		return d != nil && d.alternative && (readers > 0 || time.Since(told) < minNotice)
	})
}

// Dismiss is Withdraw for a node that is no longer a member, and so can change nothing in the log.
func (s *Sentinel) Dismiss() {
	defer s.close()
	if s.beginStopping() {
		s.change(func() { s.withdrawn = true })
		s.closeWriters()
	}
}

// closeWriters answers and closes every connection that has written, while the client port is still open. If this
// node is a master after all, its successor takes it for dead once that port closes, and does not wait.
func (s *Sentinel) closeWriters() {
	hold := s.server.HoldWrites(func(server.Client) drain.Fate { return drain.Closed })
	s.waitWhile(withdrawTime, func() bool { return !hold.Drained() || !hold.Seal() })
	hold.Close()
}

// beginStopping reports whether the node may have Sentinel clients.
func (s *Sentinel) beginStopping() (hasClients bool) {
	s.change(func() {
		hasClients = s.isListed() && s.keeper.IsActive()
		s.stopping = true
		s.withdrawn = !hasClients
	})
	return hasClients
}

// isMoving is false for a node that cannot reach the log. Its clients will be sent elsewhere as if it had failed.
func (s *Sentinel) isMoving() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	reading := s.keeper.Reading()
	mayYetMove := s.record.Now() >= reading.Until
	return (s.keeper.IsMoving() || mayYetMove) && reading.UnsureFor < master.Validity
}

func (s *Sentinel) mayBeMaster() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record.Now() >= s.keeper.Reading().Until || s.keeper.MayHaveSeat()
}

// change publishes the result of an edit at once.
func (s *Sentinel) change(edit func()) {
	s.mu.Lock()
	edit()
	s.mu.Unlock()
	s.look(time.Now())
}

func (s *Sentinel) waitWhile(limit time.Duration, holds func() bool) {
	for began := time.Now(); time.Since(began) < limit && holds(); {
		if !clock.Sleep(s.life, lookInterval) {
			return
		}
	}
}
