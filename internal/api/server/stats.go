package server

import (
	"sync/atomic"
	"time"
)

// Stats counts what a server has done since it started.
type Stats struct {
	// Each key read is counted once: as answered at once, answered here after a
	// wait, answered by way of another node or the log, or refused.
	ReadsLocal, ReadsHeld, ReadsForwarded, ReadsRefused uint64

	// Write commands, by whether they were acknowledged, had no effect, or were
	// answered UNKNOWN.
	Writes, WritesRefused, WritesUnknown uint64

	// Of the keys that were read, and of the writes that were acknowledged.
	ReadTimes, WriteTimes Latencies

	FailedLogins uint64

	Connections int    // open now
	Rejected    uint64 // connections over the limit
	Buffered    int64  // bytes, now

	Edges Edges
}

// Stats adds up the connections' counters.
func (s *Server) Stats() Stats {
	edges := s.edges.read(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.closed
	stats.Edges = edges
	for c := range s.conns {
		c.counters.addTo(&stats)
	}
	stats.Connections, stats.Buffered = len(s.conns), s.bufferedBytes()
	stats.ReadTimes, stats.WriteTimes = s.readTimes.read(), s.writeTimes.read()
	stats.ReadTimes.Counts[0] += stats.ReadsLocal
	return stats
}

// counters belong to one connection, so that reads share no cache line.
type counters struct {
	local, held, forwarded, refused      atomic.Uint64
	writes, writesRefused, writesUnknown atomic.Uint64
	failedLogins                         atomic.Uint64
}

func (c *counters) addTo(s *Stats) {
	s.ReadsLocal += c.local.Load()
	s.ReadsHeld += c.held.Load()
	s.ReadsForwarded += c.forwarded.Load()
	s.ReadsRefused += c.refused.Load()
	s.FailedLogins += c.failedLogins.Load()
	s.Writes += c.writes.Load()
	s.WritesRefused += c.writesRefused.Load()
	s.WritesUnknown += c.writesUnknown.Load()
}
