// Package geo describes how far regions are from each other. The development
// cluster, the simulator and the load generator use it; the server never does,
// since it measures its own round trips.
package geo

import (
	"embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

//go:embed builtin/*.toml
var builtin embed.FS

// A Geography is a set of regions and the round trips between them. Its file
// names each pair once, in either order:
//
//	regions = ["use", "usw", "euw"]
//	jitter_ms = 2                 # optional
//	default_round_trip_ms = 140   # optional: for pairs not named below
//	loss = 0.001                  # optional: the share of packets lost at random
//	burst_loss = 0.01             # optional: and in outages of 2 ms on average
//	late = 0.002                  # optional: the share that others pass,
//	late_ms = 30                  #           and by how much each is late
//
//	[round_trip_ms]
//	use = { usw = 65, euw = 80 }
//
//	[one_way_ms]                  # optional: where that is not half the round trip
//	use = { usw = 40 }            #           so usw to use takes 25
type Geography struct {
	Name    string
	Regions []string

	// Jitter is the most that chance adds to a trip between regions, each way.
	Jitter time.Duration

	// These are shares of the packets between regions, each way.
	Loss      float64 // lost at random
	BurstLoss float64 // lost in short outages
	Late      float64 // held for LateBy, while others pass
	LateBy    time.Duration

	ways map[way]time.Duration
}

func newGeography(regions []string) *Geography {
	return &Geography{Regions: regions, ways: map[way]time.Duration{}}
}

// IsRough reports whether any packets are lost or passed.
func (g *Geography) IsRough() bool { return g.Loss+g.BurstLoss+g.Late > 0 }

type way struct{ from, to string }

// OneWay returns the time from one region to another, without jitter.
func (g *Geography) OneWay(from, to string) time.Duration { return g.ways[way{from, to}] }

// RoundTrip returns the round trip between two regions, without jitter. Within
// a region it is zero.
func (g *Geography) RoundTrip(a, b string) time.Duration {
	return g.OneWay(a, b) + g.OneWay(b, a)
}

// Load returns the geography "kestrel", "rough", "wide", "far" or "local", or the one that
// "random-" and a number draws, or else reads one from the file of that name.
func Load(nameOrFile string) (*Geography, error) {
	if number, ok := strings.CutPrefix(nameOrFile, randomPrefix); ok {
		if seed, err := strconv.ParseUint(number, 10, 64); err == nil {
			return Random(seed), nil
		}
	}
	text, err := builtin.ReadFile("builtin/" + nameOrFile + ".toml")
	if err != nil {
		text, err = os.ReadFile(nameOrFile)
	}
	if err != nil {
		return nil, fmt.Errorf("a geography is kestrel, rough, wide, far, local, random-NUMBER or a TOML file: %w", err)
	}
	g, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("geography %s: %w", nameOrFile, err)
	}
	g.Name = strings.TrimSuffix(filepath.Base(nameOrFile), ".toml")
	return g, nil
}

type file struct {
	Regions    []string                      `toml:"regions"`
	Jitter     float64                       `toml:"jitter_ms"`
	Loss       float64                       `toml:"loss"`
	BurstLoss  float64                       `toml:"burst_loss"`
	Late       float64                       `toml:"late"`
	LateBy     float64                       `toml:"late_ms"`
	Default    *float64                      `toml:"default_round_trip_ms"`
	RoundTrips map[string]map[string]float64 `toml:"round_trip_ms"`
	OneWays    map[string]map[string]float64 `toml:"one_way_ms"`
}

func parse(text []byte) (*Geography, error) {
	var f file
	err := config.DecodeStrict(text, &f, "the fields are regions, jitter_ms, loss, burst_loss, late, late_ms, default_round_trip_ms, [round_trip_ms] and [one_way_ms]")
	if err != nil {
		return nil, err
	}
	if err := checkRegions(f.Regions); err != nil {
		return nil, err
	}
	g := newGeography(f.Regions)
	if err := g.roughen(&f); err != nil {
		return nil, err
	}
	if err := g.readTable("round_trip_ms", f.RoundTrips, g.setRoundTrip); err != nil {
		return nil, err
	}
	if err := g.fill(f.Default); err != nil {
		return nil, err
	}
	return g, g.readTable("one_way_ms", f.OneWays, g.setOneWay)
}

// roughen takes what a file says of single packets.
func (g *Geography) roughen(f *file) error {
	var errs [5]error
	g.Jitter, errs[0] = duration("jitter_ms", f.Jitter)
	g.Loss, errs[1] = share("loss", f.Loss)
	g.BurstLoss, errs[2] = share("burst_loss", f.BurstLoss)
	g.Late, errs[3] = share("late", f.Late)
	g.LateBy, errs[4] = duration("late_ms", f.LateBy)
	if (f.Late == 0) != (f.LateBy == 0) {
		return errors.New("late and late_ms go together: give both, or neither")
	}
	return errors.Join(errs[:]...)
}

func share(field string, value float64) (float64, error) {
	if value >= 0 && value < 1 { // false for NaN too
		return value, nil
	}
	return 0, fmt.Errorf("%s is %v: give a share from 0 to below 1, such as 0.001 for 0.1%%", field, value)
}

func checkRegions(regions []string) error {
	if len(regions) == 0 {
		return errors.New(`there is no region: add regions = ["...", ...]`)
	}
	for i, r := range regions {
		if err := config.CheckName("region", r); err != nil {
			return err
		}
		if slices.Contains(regions[:i], r) {
			return fmt.Errorf("region %s is listed twice: list it once", r)
		}
	}
	return nil
}

// readTable checks each entry of a table that names pairs of regions, and passes it on.
func (g *Geography) readTable(name string, table map[string]map[string]float64, set func(way, time.Duration) error) error {
	for _, a := range slices.Sorted(maps.Keys(table)) {
		for _, b := range slices.Sorted(maps.Keys(table[a])) {
			field := fmt.Sprintf("%s.%s.%s", name, a, b)
			if a == b || !slices.Contains(g.Regions, a) || !slices.Contains(g.Regions, b) {
				return fmt.Errorf("%s: name two different regions out of %s", field, strings.Join(g.Regions, ", "))
			}
			if _, twice := table[b][a]; twice {
				return fmt.Errorf("%s is given in both directions: keep one", field)
			}
			d, err := duration(field, table[a][b])
			if err != nil {
				return err
			}
			if err := set(way{a, b}, d); err != nil {
				return fmt.Errorf("%s: %w", field, err)
			}
		}
	}
	return nil
}

func (g *Geography) setRoundTrip(w way, roundTrip time.Duration) error {
	return g.split(w, roundTrip/2, roundTrip)
}

func (g *Geography) setOneWay(w way, there time.Duration) error {
	return g.split(w, there, g.RoundTrip(w.from, w.to))
}

func (g *Geography) split(w way, there, roundTrip time.Duration) error {
	if there > roundTrip {
		return fmt.Errorf("%v is longer than the round trip of %v", there, roundTrip)
	}
	g.ways[w] = there
	g.ways[way{w.to, w.from}] = roundTrip - there
	return nil
}

// fill gives the default, if there is one, to every pair without a round trip.
func (g *Geography) fill(defaultMS *float64) error {
	for i, b := range g.Regions {
		for _, a := range g.Regions[:i] {
			if _, ok := g.ways[way{a, b}]; ok {
				continue
			}
			if defaultMS == nil {
				return fmt.Errorf("round_trip_ms.%s.%s is missing: add it, or set default_round_trip_ms", a, b)
			}
			table := map[string]map[string]float64{a: {b: *defaultMS}}
			if err := g.readTable("round_trip_ms", table, g.setRoundTrip); err != nil {
				return err
			}
		}
	}
	return nil
}

func duration(field string, ms float64) (time.Duration, error) {
	if ms >= 0 && ms <= 60_000 { // false for NaN too
		return time.Duration(ms * float64(time.Millisecond)), nil
	}
	return 0, fmt.Errorf("%s is %v: give milliseconds from 0 to 60000", field, ms)
}
