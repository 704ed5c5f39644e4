package sim

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"testing"
)

func TestOperatorSeeds(t *testing.T) {
	const usual = 200
	count := cmp.Or(*seedsFlag, effort(20, usual, 600))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result { return Operations(seed, trace, *messagesFlag) })
	probes := map[string]int{}
	for _, result := range results {
		for name, hits := range result.Probes {
			probes[name] += hits
		}
	}
	for _, name := range slices.Sorted(maps.Keys(probes)) {
		t.Logf("%9d %s", probes[name], name)
	}
	for _, name := range []string{
		"finished by a repeat", "refused to go on from another attempt", "formed by a restore", "an init won against a restore",
		"perch member add succeeded", "perch member promote succeeded", "perch member remove succeeded", "a removed name was used again",
	} {
		if len(results) >= usual && probes[name] == 0 {
			t.Errorf("no seed reached %q: teach the operators to reach it", name)
		}
	}
}

func TestAnOperatorSeedReplaysExactly(t *testing.T) {
	playAll(t, 1, 6, func(seed uint64, _ io.Writer) Result {
		if Operations(seed, nil, false).Digest != Operations(seed, io.Discard, false).Digest {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		return Result{}
	})
}
