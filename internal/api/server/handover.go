package server

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// This file lets package sentinel move clients to another node, so that none of them resends a write that has run (R22).
// Its calls wait for no connection's lock, which a client that does not read can keep. pipeline.go is each connection's side.

// A Client is what is known of the other end of a connection.
type Client struct {
	Port   Port
	Opened time.Time

	// Region is set if the connection's name has a part such as "region=use", between commas.
	Region string

	// Wrote is set once it has started a write that a stock client would resend, or a WATCH.
	Wrote bool

	Resender profile.Resender // may be zero

	// HearsSentinel is set once it has subscribed at the sentinel port.
	HearsSentinel bool
}

func (c *conn) setName(name string) {
	c.name = name
	c.badge.name.set(name)
	c.library.NoteName(name)
	c.region.Store(nil)
	for part := range strings.SplitSeq(name, ",") {
		if region, ok := strings.CutPrefix(part, "region="); ok {
			c.region.Store(&region)
		}
	}
}

func (c *conn) client() Client {
	client := Client{Port: c.port, Opened: c.opened, Wrote: c.wrote.Load()}
	client.Resender, client.HearsSentinel = profile.Resender(c.resender.Load()), c.hearsSentinel.Load()
	if region := c.region.Load(); region != nil {
		client.Region = *region
	}
	return client
}

func (s *Server) connections(selected func(Client) bool) (conns []*conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if selected(c.client()) {
			conns = append(conns, c)
		}
	}
	return conns
}

// CountClients returns how many connections are selected.
func (s *Server) CountClients(selected func(Client) bool) int { return len(s.connections(selected)) }

// Resenders returns the libraries of the connections that are selected.
func (s *Server) Resenders(selected func(Client) bool) (all profile.Resender) {
	for _, c := range s.connections(selected) {
		all |= c.client().Resender
	}
	return all
}

func onClientPort(c Client) bool { return c.Port == ClientPort }

// A Hold brings connections to the end of their pipelines, and keeps their next writes from starting.
//
// Stock clients send neither TAGGED nor ONCE, so such writes are never held. Nor is a read,
// unless it is behind a held write on its connection.
type Hold struct {
	server *Server
	id     uint64
	fate   func(Client) drain.Fate

	sealed  atomic.Bool // clients may be sent away at any moment
	closing atomic.Bool
}

// HoldWrites starts a hold on the client port's connections, present and future. It takes the place of any earlier one.
func (s *Server) HoldWrites(fate func(Client) drain.Fate) *Hold {
	h := &Hold{server: s, id: s.holds.Add(1), fate: fate}
	s.hold.Store(h)
	for _, c := range h.connections() {
		c.progress.Store(unseen)
		go c.lookNow()
	}
	return h
}

func (h *Hold) fateOf(c Client) drain.Fate {
	if h == nil || c.Port != ClientPort {
		return drain.Spared
	}
	return h.fate(c)
}

func (h *Hold) connections() []*conn {
	return h.server.connections(func(c Client) bool { return h.fateOf(c) != drain.Spared })
}

// How far a held connection has come.
const (
	unseen  int32 = iota
	open          // see drain.Drain.IsOpen
	drained       // its pipeline has arrived
	quiet         // and has been answered
)

func (h *Hold) hasReached(goal int32) bool {
	for _, c := range h.connections() {
		progress := c.progress.Load()
		hasNothingAtStake := progress == unseen && !c.wrote.Load()
		if progress < goal && !hasNothingAtStake {
			return false
		}
	}
	return true
}

// Drained reports whether the pipelines and transactions that had begun have all arrived.
func (h *Hold) Drained() bool { return h.hasReached(drained) }

// Seal lets no new pipeline start, and reports whether the others have all been answered.
// It ends the connections that get a farewell, since that must arrive before the news of a master.
func (h *Hold) Seal() (answered bool) {
	if !h.sealed.Swap(true) {
		for _, c := range h.connections() {
			go c.lookNow()
		}
	}
	return h.hasReached(quiet)
}

// Close ends the connections whose fate that is, present and future.
func (h *Hold) Close() {
	h.sealed.Store(true)
	h.closing.Store(true)
	for _, c := range h.connections() {
		if h.fateOf(c.client()) == drain.Closed {
			c.barred.Store(true)
			go c.leave(true)
		}
	}
}

// Abandon is Evict for the connections that are held.
func (h *Hold) Abandon() { evict(h.connections()) }

// Release ends the hold.
func (h *Hold) Release() { h.server.hold.CompareAndSwap(h, nil) }

// Evict is for a node whose clients have been sent elsewhere without a hold. No connection that is open now starts another
// write that a stock client would resend. One that has written is closed, and any other when it tries to write.
func (s *Server) Evict() { evict(s.connections(onClientPort)) }

func evict(conns []*conn) {
	for _, c := range conns {
		c.barred.Store(true)
		if c.wrote.Load() {
			go c.leave(true)
		}
	}
}

// GiveUpWrites answers UNKNOWN to the writes that a stock client would resend, and that arrived at least so long ago.
// The slow reads of their pipelines fail too, since a client that times out resends the whole pipeline.
func (s *Server) GiveUpWrites(after time.Duration) {
	for _, c := range s.connections(func(c Client) bool { return c.Wrote }) {
		if c.mu.TryLock() {
			c.giveUpWrites(after)
			c.mu.Unlock()
		}
	}
}

// DismissStrays closes each connection that has been a stray in so many calls in a row. It waits
// for the end of a pipeline or a transaction, and answers all of it. So a pipeline with no reply has had no effect.
func (s *Server) DismissStrays(isStray func(Client) bool, calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if !isStray(c.client()) {
			c.strikes = 0
			continue
		}
		c.strikes++
		if c.strikes == calls {
			go c.leave(false)
		}
	}
}
