package bench

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/perchdb/perch/internal/sys/progress"
)

// A Report is the result of Run.
type Report struct {
	Verdict
	Keys    uint64         `json:"keys"`
	Seconds float64        `json:"seconds"`
	Regions []RegionReport `json:"regions"`
	// Leader is the leader at the end.
	Leader        string `json:"leader"`
	LeaderChanges int64  `json:"leader_changes"`
	// Collections counts the generator's garbage collections while timing.
	Collections int64 `json:"generator_collections"`
	// Wire is set if the network is emulated.
	Wire *Wire `json:"wire,omitempty"`
	// Move is set for the regional workload.
	Move *Move `json:"move,omitempty"`
}

// A RegionReport holds the figures of one driven region.
type RegionReport struct {
	Region          string  `json:"region"`
	ReadsPerSecond  float64 `json:"reads_per_second"` // keys answered
	WritesPerSecond float64 `json:"writes_per_second"`

	Reads       Latency `json:"reads"` // the next three together
	Uncontended Latency `json:"uncontended_reads"`
	Contended   Latency `json:"contended_reads"`
	ReadBacks   Latency `json:"read_backs"`
	Ping        Latency `json:"ping"`

	Writes         Latency `json:"writes"` // the next three together
	GlobalWrites   Latency `json:"global_writes"`
	RegionalWrites Latency `json:"regional_writes"`
	MovedWrites    Latency `json:"moved_writes"`
	MixedWrites    Latency `json:"mixed_pipeline_writes"` // another client's, and not among Writes
	WriteStall     Millis  `json:"write_stall_ms"`
	// The floors are for the leader at the end.
	WriteFloor    Millis `json:"write_floor_ms"`
	RegionalFloor Millis `json:"regional_write_floor_ms"`

	// These are from INFO. The first four count keys.
	Local       int64 `json:"reads_local"`
	Held        int64 `json:"reads_held"`
	Forwarded   int64 `json:"reads_forwarded"`
	Refused     int64 `json:"reads_refused"`
	LeaseLapses int64 `json:"lease_lapses"`

	Cache CacheCounts `json:"cache"`

	Errors map[string]int64 `json:"errors,omitempty"`
}

// A Move tells how the cluster followed the readers of a prefix.
type Move struct {
	Prefix     string `json:"prefix"`
	To         string `json:"to"`
	LocalAfter Millis `json:"local_after_ms"`
}

// Run applies a load for opts.Duration and reports on it.
func Run(ctx context.Context, opts *Options) (*Report, error) {
	l, err := startLoad(ctx, opts)
	if err != nil {
		return nil, err
	}
	r := &Report{Keys: opts.Keys}
	var movedAt instant
	wireSince := meterWire(opts.Traffic)
	cachesSince := l.meterCaches()
	w, err := l.timed(func() error {
		defer func(before int64) { r.Collections = collections() - before }(collections())
		if !l.workload.movesHalfway() {
			return progress.Sleep(l.ctx, opts.Progress, "measuring", opts.Duration)
		}
		if err := progress.Sleep(l.ctx, opts.Progress, "before move", opts.Duration/2); err != nil {
			return err
		}
		movedAt = now()
		l.workload.moved.Store(true)
		return progress.Sleep(l.ctx, opts.Progress, "after move", opts.Duration/2)
	})
	if err != nil {
		l.stop()
		return nil, err
	}
	r.Wire = wireSince()
	caches := cachesSince()
	r.Verdict = l.finish(l.lateness(w))
	r.Seconds = time.Duration(w.to - w.from).Seconds()
	r.Leader, _ = l.monitor.leadership()
	r.LeaderChanges = l.monitor.ballots(w.from, w.to)
	for _, i := range l.driven {
		region := l.regionReport(r, w, i)
		region.Cache = caches[i]
		r.Regions = append(r.Regions, region)
	}
	if wl := l.workload; opts.Workload == Regional {
		r.Move = &Move{Prefix: wl.keys[firstRegional+family(wl.movesFrom)].prefix, To: l.regions[wl.movesTo]}
		r.Move.LocalAfter = l.monitor.localAgain(r.Move.To, movedAt)
	}
	return r, nil
}

func collections() int64 {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	return stats.NumGC
}

func (l *load) regionReport(run *Report, w *window, i int) RegionReport {
	t, region := w.regions[i], l.regions[i]
	info := l.monitor.increase(region, w.from, w.to)
	r := RegionReport{
		Region:         region,
		ReadsPerSecond: float64(t.keysRead) / run.Seconds,
		Reads:          t.latency(uncontendedReads, contendedReads, readBacks),
		Uncontended:    t.latency(uncontendedReads),
		Contended:      t.latency(contendedReads),
		ReadBacks:      t.latency(readBacks),
		Ping:           t.latency(pings),
		Writes:         t.latency(globalWrites, regionalWrites, movedWrites),
		GlobalWrites:   t.latency(globalWrites),
		RegionalWrites: t.latency(regionalWrites),
		MovedWrites:    t.latency(movedWrites),
		MixedWrites:    t.latency(mixedWrites),
		WriteStall:     t.timeline().stall(0, never),
		WriteFloor:     unmeasured,
		RegionalFloor:  unmeasured,
		Local:          info[readsLocal],
		Held:           info[readsHeld],
		Forwarded:      info[readsForwarded],
		Refused:        info[readsRefused],
		LeaseLapses:    info[leaseLapses],
		Errors:         t.errors,
	}
	r.WritesPerSecond = float64(r.Writes.Count-r.Writes.Failed) / run.Seconds
	if leader, err := l.opts.Cluster.Node(run.Leader); err == nil {
		layout := newLayout(l.opts, nil)
		r.WriteFloor, r.RegionalFloor = layout.floor(region, leader.Region, true), layout.floor(region, leader.Region, false)
	}
	if l.workload.hasNearby() {
		r.RegionalFloor = unmeasured // these writes wait for several regions
	}
	return r
}
