package bench

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
)

// The workloads. docs/benchmarking.md describes them.
const (
	Steady   = "steady"
	Hot      = "hot"
	Regional = "regional"
	Cold     = "cold"
	Players  = "players"
	Sessions = "sessions"
)

// Workloads lists them all.
var Workloads = []string{Steady, Hot, Cold, Sessions, Players, Regional}

const (
	mgetKeys = 8

	// Shares of the keys read in steady; matches have the rest.
	entitlementShare = 0.6
	banShare         = 0.3
	// mgetShare is a share of the requests for entitlements.
	mgetShare           = 0.2
	entitlementRequests = entitlementShare / (1 + mgetShare*(mgetKeys-1))
	steadyRequests      = entitlementRequests + 1 - entitlementShare // for each key read

	regionMark         = "REGION" // in a pattern for prefixes
	regionalWriteShare = 0.5
	nearbyShare        = 0.5 // of every region's writes, and of the reads of those that read the nearby keys
	readBackShare      = 0.1 // of the writes

	// In cold, this share of the writes to entitlements have XX. With the matches, 40% of all writes are conditional.
	conditionalShare = 1.0 / 3
)

// A workload chooses the keys of requests. Regions are numbered in the order of
// the cluster file.
type workload struct {
	name string
	keys keyspace

	regionalReads float64 // a share of the keys read
	readsNearby   []bool  // by region; nil unless the hot workload has two rankings

	// In the regional workload, the readers of the last region's prefix move
	// to the first region. Its writers stay.
	movesFrom, movesTo int
	moved              atomic.Bool
}

func newWorkload(o *Options, regions []string) *workload {
	var prefixes []string
	if o.Workload == Regional {
		for _, region := range regions {
			prefixes = append(prefixes, strings.ReplaceAll(o.RegionalPrefix, regionMark, region))
		}
	}
	w := &workload{name: o.Workload, regionalReads: o.RegionalReads, movesFrom: len(regions) - 1}
	if len(o.HotRegions) > 0 {
		for _, region := range regions {
			w.readsNearby = append(w.readsNearby, slices.Contains(o.HotRegions, region))
		}
	}
	exponent := steepExponent
	if o.Workload == Cold {
		exponent = flatExponent
	}
	var withTTL uint64
	if o.Workload == Sessions {
		withTTL = sessionKeys(o.Writes)
	}
	w.keys = newKeyspace(o.Keys, withTTL, prefixes, w.hasNearby(), exponent)
	return w
}

func (w *workload) hasNearby() bool { return w.readsNearby != nil }

// hotFamilyRead chooses the ranking of a region's next read in the hot workload.
func (w *workload) hotFamilyRead(region int, rng *rand.Rand) family {
	if !w.hasNearby() || !w.readsNearby[region] {
		return entitlements
	}
	if rng.Float64() < nearbyShare {
		return nearby
	}
	return entitlements
}

// requestsPerKey is the number of read requests for each key read.
func (w *workload) requestsPerKey() float64 {
	switch w.name {
	case Hot:
		return 1
	case Regional:
		return w.regionalReads + (1-w.regionalReads)*steadyRequests
	case Sessions:
		return sessionReadShare + (1-sessionReadShare)*steadyRequests
	}
	return steadyRequests
}

// nextRead appends the keys of a region's next read to dst.
func (w *workload) nextRead(dst []key, region int, rng *rand.Rand) []key {
	if w.name == Hot {
		return append(dst, w.keys.popular(w.hotFamilyRead(region, rng), rng))
	}
	if w.name == Regional && rng.Float64()*w.requestsPerKey() < w.regionalReads {
		if f, ok := w.prefixReadIn(region, rng); ok {
			return append(dst, w.keys.popular(f, rng))
		}
	}
	if w.name == Sessions && rng.Float64()*w.requestsPerKey() < sessionReadShare {
		return append(dst, w.keys.anyWritable(sessions, rng))
	}
	f, n := drawRequest(rng)
	for range n {
		k := w.keys.popular(f, rng)
		if w.name == Cold && w.moved.Load() {
			k = w.keys.opposite(k)
		}
		dst = append(dst, k)
	}
	return dst
}

// drawRequest chooses the family of a read in steady, and its number of keys.
func drawRequest(rng *rand.Rand) (_ family, keys int) {
	switch u := rng.Float64() * steadyRequests; {
	case u < entitlementRequests*mgetShare:
		return entitlements, mgetKeys
	case u < entitlementRequests:
		return entitlements, 1
	case u < entitlementRequests+banShare:
		return bans, 1
	}
	return matches, 1
}

// movesHalfway reports whether the workload changes in the middle of a run.
func (w *workload) movesHalfway() bool { return w.name == Regional || w.name == Cold }

// requiresKey reports whether a change is to be made only if its key exists. An entitlement always does.
func (w *workload) requiresKey(ch *change) bool {
	const all = 1 << 64
	draw := float64(mix(uint64(ch.version))) / all
	if ch.key.family() == sessions {
		return draw < renewalShare
	}
	return w.name == Cold && ch.key.family() == entitlements && draw < conditionalShare
}

// prefixReadIn chooses a regional family that region reads, if it has any left.
func (w *workload) prefixReadIn(region int, rng *rand.Rand) (family, bool) {
	switch moved := w.moved.Load(); {
	case moved && region == w.movesTo && rng.IntN(2) == 0:
		region = w.movesFrom
	case moved && region == w.movesFrom:
		return 0, false
	}
	return firstRegional + family(region), true
}

// writeClasses returns the classes that nextWrite may return.
func (w *workload) writeClasses() []class {
	if w.name == Regional {
		return []class{globalWrites, regionalWrites, movedWrites}
	}
	if w.hasNearby() {
		return []class{globalWrites, regionalWrites}
	}
	return []class{globalWrites}
}

// nextWrite returns the key of a region's next write, and the class to time it in.
func (w *workload) nextWrite(region int, rng *rand.Rand) (key, class) {
	if w.hasNearby() && rng.Float64() < nearbyShare {
		return w.keys.popular(nearby, rng), regionalWrites
	}
	if w.name == Hot {
		return w.keys.popular(entitlements, rng), globalWrites
	}
	if w.name == Regional && rng.Float64() < regionalWriteShare {
		k := w.keys.anyWritable(firstRegional+family(region), rng)
		if region == w.movesFrom && w.moved.Load() {
			return k, movedWrites
		}
		return k, regionalWrites
	}
	if w.name == Sessions && rng.Float64() < sessionWriteShare {
		return w.keys.anyWritable(sessions, rng), globalWrites
	}
	// Every key that is ever written is as likely as any other.
	f := bans
	nEntitlements, nMatches := w.keys[entitlements].size, w.keys[matches].size
	switch n := rng.Uint64N(nEntitlements + nMatches + w.keys[bans].size/banStride); {
	case n < nEntitlements:
		f = entitlements
	case n < nEntitlements+nMatches:
		f = matches
	}
	return w.keys.anyWritable(f, rng), globalWrites
}
