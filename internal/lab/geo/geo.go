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

	roundTrips map[pair]time.Duration
}

// IsRough reports whether any packets are lost or passed.
func (g *Geography) IsRough() bool { return g.Loss+g.BurstLoss+g.Late > 0 }

// pair is two regions in sorted order.
type pair [2]string

func pairOf(a, b string) pair { return pair{min(a, b), max(a, b)} }

// RoundTrip returns the round trip between two regions, without jitter. Within
// a region it is zero.
func (g *Geography) RoundTrip(a, b string) time.Duration {
	return g.roundTrips[pairOf(a, b)]
}

// Load returns the geography "kestrel", "rough", "wide", "far" or "local", or else reads
// one from the file of that name.
func Load(nameOrFile string) (*Geography, error) {
	text, err := builtin.ReadFile("builtin/" + nameOrFile + ".toml")
	if err != nil {
		text, err = os.ReadFile(nameOrFile)
	}
	if err != nil {
		return nil, fmt.Errorf("a geography is kestrel, rough, wide, far, local or a TOML file: %w", err)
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
}

func parse(text []byte) (*Geography, error) {
	var f file
	err := config.DecodeStrict(text, &f, "the fields are regions, jitter_ms, loss, burst_loss, late, late_ms, default_round_trip_ms and [round_trip_ms]")
	if err != nil {
		return nil, err
	}
	if err := checkRegions(f.Regions); err != nil {
		return nil, err
	}
	g := &Geography{Regions: f.Regions, roundTrips: map[pair]time.Duration{}}
	if err := g.roughen(&f); err != nil {
		return nil, err
	}
	for _, a := range slices.Sorted(maps.Keys(f.RoundTrips)) {
		for _, b := range slices.Sorted(maps.Keys(f.RoundTrips[a])) {
			if err := g.set(a, b, f.RoundTrips[a][b]); err != nil {
				return nil, err
			}
		}
	}
	return g, g.fill(f.Default)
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

func (g *Geography) set(a, b string, ms float64) (err error) {
	field := fmt.Sprintf("round_trip_ms.%s.%s", a, b)
	if a == b || !slices.Contains(g.Regions, a) || !slices.Contains(g.Regions, b) {
		return fmt.Errorf("%s: name two different regions out of %s", field, strings.Join(g.Regions, ", "))
	}
	if _, twice := g.roundTrips[pairOf(a, b)]; twice {
		return fmt.Errorf("%s is given in both directions: keep one", field)
	}
	g.roundTrips[pairOf(a, b)], err = duration(field, ms)
	return err
}

// fill gives the default, if there is one, to every pair without a round trip.
func (g *Geography) fill(defaultMS *float64) error {
	for i, b := range g.Regions {
		for _, a := range g.Regions[:i] {
			if _, ok := g.roundTrips[pairOf(a, b)]; ok {
				continue
			}
			if defaultMS == nil {
				return fmt.Errorf("round_trip_ms.%s.%s is missing: add it, or set default_round_trip_ms", a, b)
			}
			if err := g.set(a, b, *defaultMS); err != nil {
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
