package admin

import (
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func metricsHandler(n Node) http.Handler { return handlerOf(collector{n}) }

func handlerOf(own prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		own,
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector reads the node's own counters at each scrape, so that no hot path
// pays for metrics.
type collector struct{ node Node }

// Describe says nothing, which leaves the collector free to vary with the peers.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	view, s := c.node.View(), scrape(out)
	s.protocol(view)
	s.peers(view)
	s.shares(view)
	s.files(view.Files)
	s.scheduledBackups(view.ScheduledBackups)
	s.setAside(view)
	usage := c.node.Usage()
	s.usage(usage)
	s.stream(usage)
}

type scrape chan<- prometheus.Metric

func (s scrape) protocol(v View) {
	r := v.Replica
	s.gauge("build_info", "Always 1.", 1, "version", version.Name())
	s.gauge("feature_level", "The cluster's feature level.", float64(r.Level))
	s.gauge("build_feature_level", "The newest feature level that this node's build has.", float64(r.Build.Newest))
	s.gauge("ready", "Whether it plays its full part, as /readyz?drained=ok says.", bit(v.waiting() == ""))
	s.gauge("drained", "Whether an operator has drained it.", bit(v.Replica.Drained))
	s.gauge("lease_held", "Whether this node holds a lease.", bit(v.Leased))
	s.gauge("is_leader", "Whether this node orders writes.", bit(r.Leader == r.Node))
	voters := roster.VotersOf(r.Members)
	s.gauge("voters", "Voters in the cluster.", float64(len(voters)))
	s.gauge("is_voter", "Whether this node is one of them.", bit(slices.Contains(voters, r.Node)))
	s.gauge("has_leader", "Whether this node knows of a leader that orders writes.", bit(r.Leader != ""))
	s.gauge("bad_clock", "Whether this node's wall clock seems to be outside its bound.", bit(r.Flags.Has(wire.BadClock)))
	s.clock(r.Clock)
	s.horizons(r)
	s.gauge("time_in_doubt", "Whether too few of the voters' clocks are seen to agree for this node to set deadlines, or most have stepped.", bit(r.SureUntil == 0))
	if !v.Expires.IsZero() {
		s.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate expires.", float64(v.Expires.Unix()))
	}
	s.gauge("disks_full", "Whether this node refuses writes that add data, because too few voters have room for them.", bit(r.Room != machine.Ample))
	s.gauge("carried_writes_per_second", "How many writes like the present ones this node could carry, or 0 if it is too idle to tell.", r.Pace.Carries)
	s.gauge("allowed_writes_per_second", "How many writes this node's clients may make, or 0 if there is no limit.", r.Pace.Allowed)
	s.gauge("debt_seconds", "How far this node's applier or disk is behind the log.", r.Pace.Debt.Seconds())
	s.gauge("roster_ranges", "Ranges in the roster.", float64(len(r.Roster)))
	for stage, slot := range map[string]wire.Slot{
		"received": r.Received, "accepted": r.Accepted, "chosen": r.Chosen, "released": r.Released, "saved": r.Saved,
	} {
		s.gauge("log_slot", "The slot through which the log has passed each stage.", float64(slot), "stage", stage)
	}
	s.counter("ballots_total", "Ballots seen.", r.Counters.Ballots)
	s.counter("handovers_total", "Changes of leader within a ballot.", r.Counters.Handovers)
	s.counter("lease_lapses_total", "Times that this node's lease ran out.", r.Counters.LeaseLapses)
	s.counter("stamped_writes_total", "Writes given a stop time.", r.Counters.Stamped)
	s.counter("closings_total", "Slots that this node ordered, as the leader, to end the keys that were due.", r.Counters.Closings)
	s.counter("announced_writes_total", "Batches of writes announced before they were ordered.", r.Counters.Announced)
	s.counter("queries_forwarded_total", "Read commands sent to another responder.", r.Counters.Forwarded)
	s.counter("queries_logged_total", "Read commands sent through the log.", r.Counters.ReadsLogged)
	s.counter("inputs_lacked_total", "Commands that were sent again because their old values were missing or too old.", r.Counters.Resupplied)
}

func (s scrape) horizons(r *replica.Status) {
	s.gauge("lease_timed", "Whether this node's lease rests on horizons alone, so that writes go on if it stops.", bit(r.Horizons.IsTimed))
	s.gauge("horizon_seconds", "How long after a write is ordered the voters' horizons fall, or 0 if there are none.", r.Horizons.Offered.Seconds())
	s.gauge("horizon_lead_seconds", "How far the horizons are ahead of this node's clock.", r.Horizons.Lead.Seconds())
	s.counter("horizon_fallbacks_total", "Times that late horizons made this node ask for a plain lease.", r.Horizons.Fallbacks)
	s.counter("horizon_reads_total", "Reads that waited for the horizons.", r.Counters.Doubts.Reads)
	s.add(prometheus.CounterValue, "horizon_wait_seconds_total", "How long those waited, all together.", r.Counters.Doubts.Waited.Seconds())
	s.counter("horizon_releases_total", "Slots that this node released by the horizons, in place of a receipt.", r.Counters.Lapsed)
}

func (s scrape) peers(v View) {
	for _, p := range v.Replica.Peers {
		peer := []string{"peer", string(p.Node)}
		s.gauge("peer_silent", "Whether the peer has not been heard of late, by any way.", bit(p.Silent), peer...)
		s.gauge("peer_detoured", "Whether messages to the peer go through another node.", bit(p.Via != ""), peer...)
		s.gauge("peer_round_trip_seconds", "The round trip to the peer.", p.RoundTrip.Seconds(), peer...)
		s.gauge("peer_lag_seconds", "How far the peer is behind in the log.", p.Lag.Seconds(), peer...)
		s.gauge("peer_probation", "Whether the peer is refused grants for being slow.", bit(p.Probation), peer...)
		s.gauge("peer_differs", "Whether the peer has chosen another log than this node, or has another result from the same.", bit(p.Differs), peer...)
	}
	for name, t := range v.Traffic {
		peer := []string{"peer", printable(string(name))}
		s.gauge("peer_connected", "Whether every lane to the peer is up.", bit(t.Connected), peer...)
		s.counter("peer_sent_bytes_total", "Bytes sent to the peer.", t.Sent, peer...)
		s.counter("peer_received_bytes_total", "Bytes received from the peer.", t.Received, peer...)
		s.counter("peer_dropped_messages_total", "Messages dropped because the peer was unreachable or slow.", t.Dropped, peer...)
		s.gauge("peer_udp", "Whether messages go to the peer over UDP.", bit(t.UDP), peer...)
		s.gauge("peer_udp_blocked", "Whether they should, but only TCP gets through.", bit(t.Fallback), peer...)
		if t.UDP {
			s.gauge("peer_loss_ratio", "The share of datagrams to the peer that were lately lost, before repair.", t.Loss, peer...)
			s.gauge("peer_capacity_bytes", "What the link to the peer carried in a second when it was full, or 0 if it has not been for a minute.", t.Capacity, peer...)
			s.gauge("peer_large_datagrams", "Whether the path to the peer takes datagrams of 8 KiB, which a heavy log then uses.", bit(t.TakesLarge), peer...)
			s.counter("peer_resent_datagrams_total", "Datagrams that parity could not repair, and that cost a round trip.", t.Resent, peer...)
		}
	}
}

func (s scrape) usage(u Usage) {
	c := u.Server
	for path, n := range map[string]uint64{"local": c.ReadsLocal, "held": c.ReadsHeld, "forwarded": c.ReadsForwarded, "refused": c.ReadsRefused} {
		s.counter("reads_total", "Keys read, by the path that the read took.", n, "path", path)
	}
	for outcome, n := range map[string]uint64{"acknowledged": c.Writes, "refused": c.WritesRefused, "unknown": c.WritesUnknown} {
		s.counter("writes_total", "Write commands, by outcome.", n, "outcome", outcome)
	}
	for outcome, n := range map[string]uint64{"put_back": c.Pops.PutBack, "given_up": c.Pops.GivenUp} {
		s.counter("undelivered_pops_total", "Pops whose clients got no reply, by what became of their elements.", n, "outcome", outcome)
	}
	s.counter("expired_pops_total", "Pops that the log has stopped holding, since their node, edge or Go client never said what became of them.", c.PopsExpired)
	s.histogram("read_seconds", "How long this node took over each key read. One answered at once counts as zero.", c.ReadTimes)
	s.histogram("write_seconds", "How long this node took over each acknowledged write.", c.WriteTimes)
	var commands diagnosis.Usage
	if u.Commands != nil {
		commands = u.Commands()
	}
	for name, totals := range commands.ByCommand() {
		s.totals("command", strings.ToLower(name), totals)
	}
	for name, totals := range commands.ByUser() {
		s.totals("user", name, totals)
	}
	for i, totals := range c.Waits {
		cause := []string{"cause", diagnosis.Cause(i).String()}
		s.counter("read_waits_total", "Read commands that waited, by what they waited for longest.", totals.Calls, cause...)
		s.add(prometheus.CounterValue, "read_wait_seconds_total", "How long they took.", totals.Time.Seconds(), cause...)
	}
	s.counter("slow_commands_total", "Commands that were over the threshold of SLOWLOG.", c.SlowCommands)
	s.gauge("clients", "Open client connections.", float64(c.Connections))
	s.counter("clients_rejected_total", "Client connections over the limit.", c.Rejected)
	s.counter("failed_logins_total", "Wrong passwords at the client port.", c.FailedLogins)
	s.gauge("client_buffer_bytes", "Bytes buffered for clients.", float64(c.Buffered))
	s.counter("log_lines_dropped_total", "Lines for standard error that were lost, because it was blocked or failing.", u.DroppedLogLines)
	s.counter("loop_rounds_total", "Rounds of the protocol's loop.", u.Rounds)
	s.counter("disk_saves_total", "Batches written to the disk.", uint64(u.Saves))
	s.add(prometheus.CounterValue, "disk_save_seconds_total", "Time spent writing and syncing them.", u.SaveTime.Seconds())
	s.gauge("disk_backlog_bytes", "Bytes waiting for the disk.", float64(u.SaveBacklog))
	s.gauge("disk_bytes", "The size of the log and the state on disk.", float64(u.Store.DiskBytes))
	s.gauge("disk_free_bytes", "The free space on the disk.", float64(u.Store.FreeBytes))
	s.gauge("disk_headroom_bytes", "The free space below which the disk counts as full.", float64(u.Store.Headroom))
	s.counter("memory_misses_total", "Keys that were not in memory, and were read from the files.", u.Store.Misses)
	s.counter("memory_unindexed_misses_total", "Those of them whose file had no index in memory, which is many times as slow.", u.Store.UnindexedMisses)
	s.counter("facts_total", "Keys outside this node's share that keepers have given it.", u.Facts.Fetched)
	s.counter("facts_waited_total", "Keepers' answers that had to wait until this node had applied as much of the log.", u.Facts.Waited)
	s.counter("facts_void_total", "Keepers' answers that were too old, or of another log.", u.Facts.Voided)
	s.counter("facts_failed_total", "Keys that no keeper gave in time.", u.Facts.Failed)
	s.counter("requests_moved_total", "Forwarded reads and questions to keepers that went to a further node, since one was late or declined.", u.Link.Moved)
	s.gauge("memory_index_bytes", "Memory that the filters and indexes of the files take.", float64(u.Store.IndexBytes))
	s.counter("disk_scrubs_total", "Times that every block on the disk has been checked since the start.", u.Store.Scrubs)
	s.counter("inputs_compared_total", "Old values in the log that were compared with this node's own.", u.Store.InputsCompared)
	s.counter("inputs_unchecked_total", "Those that it should have read from its disk, and had no time for.", u.Store.InputsUnchecked)
	s.gauge("table_keys", "Keys in memory.", float64(u.Store.Entries))
	s.gauge("table_bytes", "The memory that they take.", float64(u.Store.TableBytes))
	s.gauge("table_complete", "Whether all data is in memory, so that no read goes to the disk.", bit(u.Store.Complete))
}

// totals has one label. Both together would make a series for each command of each user.
func (s scrape) totals(label, value string, t diagnosis.Totals) {
	s.counter(label+"_calls_total", "Commands, by "+label+".", t.Calls, label, value)
	s.counter(label+"_errors_total", "Those that were answered with an error.", t.Errors, label, value)
	s.add(prometheus.CounterValue, label+"_seconds_total", "How long they took. A read answered at once counts as zero.", t.Time.Seconds(), label, value)
}

func (s scrape) gauge(name, help string, value float64, label ...string) {
	s.add(prometheus.GaugeValue, name, help, value, label...)
}

func (s scrape) counter(name, help string, value uint64, label ...string) {
	s.add(prometheus.CounterValue, name, help, float64(value), label...)
}

// histogram keeps two of the server's buckets in each doubling.
func (s scrape) histogram(name, help string, l diagnosis.Latencies) {
	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range l.Counts {
		count += n
		if i%(diagnosis.BucketsPerDoubling/2) == 0 && i < len(diagnosis.LatencyBounds) {
			buckets[diagnosis.LatencyBounds[i].Seconds()] = count
		}
	}
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc("perch_"+name, help, nil, nil), count, l.Sum.Seconds(), buckets)
}

// add takes the names of any labels, and then their values.
func (s scrape) add(kind prometheus.ValueType, name, help string, value float64, label ...string) {
	half := len(label) / 2
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("perch_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
