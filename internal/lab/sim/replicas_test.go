package sim

import (
	"io"
	"testing"
)

// These are for R37.

func splitting(options Options) Options {
	options = newest(options)
	options.SplitsVoters = true
	options.Voters = []int{3, 3, 3, 3, 3, 5, 3, 4}[options.Seed%8]
	options.Readers = min(options.Readers, 1)
	return options
}

func TestReplicaSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 30
	sweepSeeds(t, effort(4, usual, 60), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		return chaos(splitting(drawOptions(seed)), trace, messages)
	}, "a fact was used", "snapshot installed", "disk damaged", "rebuilt with another share")
}

func TestReplicaRecoverySeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 6
	sweepSeeds(t, effort(1, usual, 12), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		options := splitting(recoveryOptions(seed, trace, messages))
		options.Voters = max(options.Voters, 3)
		return recoveryChaos(options)
	}, "perch recover succeeded")
}
