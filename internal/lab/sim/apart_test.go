package sim

import "testing"

// apartAndInBatches plays a scenario that is about slots twice: with a slot for each command, and as nodes really run.
func apartAndInBatches(t *testing.T, play func(t *testing.T, arrange func(*World))) {
	t.Parallel()
	t.Run("apart", func(t *testing.T) { play(t, (*World).KeepCommandsApart) })
	t.Run("batches", func(t *testing.T) { play(t, func(*World) {}) })
}
