package server

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/data/putback"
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
	ReadTimes, WriteTimes diagnosis.Latencies

	FailedLogins uint64

	Pops putback.Counts // of this node's clients

	// The pops that the log holds for any node, edge or Go client, and those that it has given up because nobody settled them.
	PopsHeld    int64
	PopsExpired uint64

	Waits [diagnosis.Causes]diagnosis.Totals // of the read commands that waited

	SlowCommands uint64
	Misses       uint64 // read commands whose reply was null

	BytesReceived, BytesSent uint64

	Connections int // open now
	Accepted    uint64
	Rejected    uint64 // connections over the limit
	Buffered    int64  // bytes, now

	Edges Edges
}

// Stats adds up the connections' counters.
func (s *Server) Stats() Stats {
	edges, pops := s.edges.read(time.Now()), s.putBacks.Counts()
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.closed
	stats.Edges, stats.Pops = edges, pops
	stats.PopsHeld, stats.PopsExpired = s.options.Machine.HeldPops()
	stats.Accepted = uint64(s.accepted)
	stats.SlowCommands = s.slowLog.Count()
	for cause := range s.waits {
		stats.Waits[cause] = diagnosis.Totals{Calls: s.waits[cause].reads.Load(), Time: time.Duration(s.waits[cause].time.Load())}
	}
	for c := range s.conns {
		c.counters.addTo(&stats)
	}
	stats.Connections, stats.Buffered = len(s.conns), s.bufferedBytes()
	stats.ReadTimes, stats.WriteTimes = s.readTimes.Read(), s.writeTimes.Read()
	stats.ReadTimes.Counts[0] += stats.ReadsLocal
	return stats
}

// Usage adds up the connections' commands. It costs several times as much as Stats.
func (s *Server) Usage() diagnosis.Usage {
	s.mu.Lock()
	usage, conns := maps.Clone(s.closedUsage), slices.Collect(maps.Keys(s.conns))
	s.mu.Unlock()
	for _, c := range conns {
		c.tallies.AddTo(usage)
	}
	return usage
}

// counters belong to one connection, so that reads share no cache line.
type counters struct {
	local, held, forwarded, refused      atomic.Uint64
	writes, writesRefused, writesUnknown atomic.Uint64
	failedLogins                         atomic.Uint64
	misses, received, sent               atomic.Uint64
}

func (c *counters) addTo(s *Stats) {
	s.ReadsLocal += c.local.Load()
	s.ReadsHeld += c.held.Load()
	s.ReadsForwarded += c.forwarded.Load()
	s.ReadsRefused += c.refused.Load()
	s.FailedLogins += c.failedLogins.Load()
	s.Misses += c.misses.Load()
	s.BytesReceived += c.received.Load()
	s.BytesSent += c.sent.Load()
	s.Writes += c.writes.Load()
	s.WritesRefused += c.writesRefused.Load()
	s.WritesUnknown += c.writesUnknown.Load()
}
