package sim

import (
	"io"
	"testing"
)

func TestOperatorSeeds(t *testing.T) {
	t.Parallel()
	const usual = 200
	sweepSeeds(t, effort(20, usual, 600), usual, Operations,
		"finished by a repeat", "refused to go on from another attempt", "formed by a restore", "an init won against a restore",
		"perch member add succeeded", "perch member promote succeeded", "perch member remove succeeded", "a removed name was refused",
		"refused beside a leftover node",
	)
}

func TestAnOperatorSeedReplaysExactly(t *testing.T) {
	takesLong(t)
	readsDigests(t)
	playAll(t, 1, 6, func(seed uint64, _ io.Writer) Result {
		if Operations(seed, nil, false).Digest != Operations(seed, io.Discard, false).Digest {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		return Result{}
	})
}
