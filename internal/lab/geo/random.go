package geo

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	randomPrefix = "random-"

	// Light in a fibre takes this long to the other side of the Earth, and back.
	antipodes = 200 * time.Millisecond

	// Cables are this many times as long as the great circle.
	minStretch = 1.15
	maxStretch = 1.65

	// One way takes between this share of the round trip and the rest of it.
	minShare = 0.42
)

// Random draws five regions anywhere on Earth. Each link has a detour of its own, so the way
// by a third region may be quicker. Its two ways are unequal, and have up to 5 ms of jitter.
func Random(seed uint64) *Geography {
	dice := rand.New(rand.NewPCG(seed, 0))
	between := func(low, high float64) float64 { return low + dice.Float64()*(high-low) }
	g := newGeography([]string{"a", "b", "c", "d", "e"})
	g.Name = fmt.Sprint(randomPrefix, seed)
	g.Jitter = 5 * time.Millisecond
	var places []place
	for i, region := range g.Regions {
		places = append(places, place{latitude: math.Asin(between(-1, 1)), longitude: between(0, 2*math.Pi)})
		for j, other := range g.Regions[:i] {
			direct := float64(antipodes) * places[i].angleTo(places[j]) / math.Pi
			roundTrip := direct * between(minStretch, maxStretch)
			there := roundTrip * between(minShare, 1-minShare)
			g.ways[way{region, other}] = time.Duration(there).Round(time.Millisecond) + time.Millisecond
			g.ways[way{other, region}] = time.Duration(roundTrip-there).Round(time.Millisecond) + time.Millisecond
		}
	}
	return g
}

// A place is on a sphere, in radians.
type place struct{ latitude, longitude float64 }

func (p place) angleTo(q place) float64 {
	along := math.Sin(p.latitude) * math.Sin(q.latitude)
	across := math.Cos(p.latitude) * math.Cos(q.latitude) * math.Cos(p.longitude-q.longitude)
	return math.Acos(along + across)
}
