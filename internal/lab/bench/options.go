// Package bench puts an open-loop load on a cluster, checks every answer, and
// reports latencies by region. Run measures a cluster as it is, and RunTrials
// measures what a fault costs. docs/benchmarking.md defines the figures.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// Options describe a load.
type Options struct {
	Cluster *config.Cluster
	// Geography gives the floors of write latency. It may be nil.
	Geography *geo.Geography
	// Traffic reads the counters of an emulated network. It may be nil.
	Traffic func() (wan.Traffic, error)
	// Kind is the kind of client; Tagged by default.
	Kind string
	// Client is the pattern for each region's client. Its Addrs and Region are ignored.
	// The stock kinds use only its login, TLS, Timeout and ConnsPerNode.
	Client client.Options

	// Clients is how many there are in all regions together. By default each pacer has one, and in the players workload
	// there is one for each 25,000 keys read a second. Of the stock kinds, those of one pacer share their connections.
	Clients int
	// Cache is the size of each tagged client's cache. It is off so that the figures are the server's own. Set
	// it to measure what an application gets: journal/cache.md has runs.
	Cache int64
	// ByEdge sends each region's requests to its edge, whose address is in Edges.
	ByEdge bool
	Edges  map[string]string

	// Direct, if set, is where the stock kinds send their requests. Loading and INFO still go
	// to Cluster. It lets them drive a server that lacks Perch's own commands.
	Direct string

	Workload string
	Seed     uint64
	Keys     uint64
	// RegionalPrefix spells each region's own prefix in the regional workload, with
	// REGION for its name. RegionalReads is the share of its reads that go there.
	RegionalPrefix string
	RegionalReads  float64
	// MixedPipelines adds a client to each region in the regional workload. So many times a second it pipelines a
	// write to a key that all regions read, and then one to its region's prefix. It gains no speed, and is off because
	// it makes the workload harder. Set it to measure a narrow write behind a wide one, as in journal/runs/reads-runs.md.
	MixedPipelines float64
	// HotRegions gives the hot workload a second ranking, under a prefix that only these regions read. It gains no
	// speed, and is off because it makes the workload harder. Set it to measure two busy ranges on one connection, as
	// in journal/runs/reads-runs.md.
	HotRegions []string
	// SkipLoad uses the keys that an earlier run loaded. For 200 million keys, that saves 9 min 34 s
	// (journal/runs/full-load.md). It is off because a new cluster has no keys. Set it for further runs on one cluster.
	SkipLoad bool
	// LoadQueue is how long loading may make writes wait: see bulk.NewLoader.
	LoadQueue time.Duration
	// Reads, in keys a second, and Writes are for all regions together, also
	// if only some are driven.
	Reads, Writes float64
	// Skew names the region that brings 60% of the reads. If it is empty, all bring the same, as in the standard
	// workloads. It gains no speed. Set it to see whether one busy region keeps up, as in journal/runs/full-load.md.
	Skew string
	// Regions are those to drive; all if it is empty. Other generators may then be driving the others, so it needs
	// SkipLoad, and each can check less. Set it to put a generator in each region of a real cluster, as in
	// journal/runs/full-load.md. Its gain was not measured.
	Regions []string

	WarmUp, Duration time.Duration
	// MaxLateness is the p99 of the generator's own delay above which a run is void.
	MaxLateness time.Duration

	// OwnsProcess says that no server runs in this process. The load may then raise its
	// priority, and keep some of its processors, in order to be punctual.
	OwnsProcess bool

	// Progress receives progress bars. It may be nil.
	Progress io.Writer
}

const skewedShare = 0.6

// Check reports what is wrong with the options, apart from those that name
// parts of the cluster. So it can be called before a cluster is started.
func (o *Options) Check() error {
	switch {
	case !slices.Contains(Workloads, o.Workload):
		return fmt.Errorf("no workload is called %q: choose among %s", o.Workload, strings.Join(Workloads, ", "))
	case o.Workload == Regional && (!strings.Contains(o.RegionalPrefix, regionMark) || o.RegionalReads < 0 || o.RegionalReads > 1):
		return fmt.Errorf("--regional-prefix must contain %s, and --regional-reads be between 0 and 1", regionMark)
	case !slices.Contains([]string{Tagged, InOrder, Pool, Shared}, o.kind()):
		return fmt.Errorf("no client is called %q: choose %s, %s, %s or %s", o.Kind, Tagged, InOrder, Pool, Shared)
	case o.MixedPipelines != 0 && o.Workload != Regional:
		return errors.New("--mixed-pipelines needs --workload regional")
	case len(o.HotRegions) > 0 && o.Workload != Hot:
		return errors.New("--hot-regions needs --workload hot")
	case o.Client.ConnsPerNode < 0, o.Clients < 0:
		return errors.New("--connections and --clients must not be negative")
	case o.Keys < minKeys || o.Keys > maxKeys:
		return fmt.Errorf("--keys must be between %d and %d", minKeys, maxKeys)
	case min(o.Reads, o.Writes, o.MixedPipelines) < 0 || min(o.WarmUp, o.Duration) < 0:
		return errors.New("rates and durations must not be negative")
	case len(o.Regions) > 0 && !o.SkipLoad:
		return errors.New("--regions needs --skip-load, or one generator's loading would undo another's writes: run once with --load-only first")
	}
	return nil
}

func (o *Options) kind() string { return cmp.Or(o.Kind, Tagged) }

// ClientName is the kind of client, as --client spells it.
func (o *Options) ClientName() string {
	if o.ByEdge {
		return Edge + ":" + o.kind()
	}
	return o.kind()
}

// regions returns the cluster's regions in the order of its file.
func (o *Options) regions() ([]string, error) {
	var regions []string
	for _, n := range o.Cluster.Nodes {
		if !slices.Contains(regions, n.Region) {
			regions = append(regions, n.Region)
		}
	}
	for _, name := range slices.Concat([]string{o.Skew}, o.Regions, o.HotRegions) {
		if name != "" && !slices.Contains(regions, name) {
			return nil, fmt.Errorf("the cluster has no region %q: choose among %v", name, regions)
		}
	}
	for _, region := range regions {
		if o.ByEdge && o.drives(region) && o.Edges[region] == "" {
			return nil, fmt.Errorf("%s has no edge: give its address, as in --edges %[1]s=127.0.0.1:6701", region)
		}
	}
	if len(regions) < 2 && (o.Workload == Regional || o.Skew != "") {
		return nil, errors.New("the regional workload and --skew need a cluster of several regions")
	}
	return regions, nil
}

func (o *Options) drives(region string) bool {
	return len(o.Regions) == 0 || slices.Contains(o.Regions, region)
}

func (o *Options) readShare(region string, regions int) float64 {
	switch o.Skew {
	case "":
		return 1 / float64(regions)
	case region:
		return skewedShare
	}
	return (1 - skewedShare) / float64(regions-1)
}

func (o *Options) provenance() provenance {
	switch {
	case len(o.Regions) > 0:
		return shared
	case o.SkipLoad:
		return inherited
	}
	return fresh
}

// addrs returns the client addresses in a region, or in all if it is empty.
func (o *Options) addrs(region string) (addrs []string) {
	for _, n := range o.Cluster.Nodes {
		if region == "" || n.Region == region {
			addrs = append(addrs, n.Client)
		}
	}
	return addrs
}

// patientClient returns options for clients that serve the measuring and are
// not themselves measured.
func (o *Options) patientClient(addrs ...string) client.Options {
	return client.Options{Addrs: addrs, Username: o.Client.Username, Password: o.Client.Password, SendPassword: o.Client.SendPassword,
		TLS: o.Client.TLS, Timeout: time.Minute, DisableHedging: true, DisableDiscovery: true}
}
