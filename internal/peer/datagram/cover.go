package datagram

import "time"

// A Cover says how the first block of a write is protected against loss. The simulator goes by it,
// since it cannot afford to run a Path for each link.
type Cover struct {
	Bytes       int // of the write, that the block takes
	Data, Spare int // packets. Any Data of them are enough.

	// Wait is how long after the data the spare packets may leave. A small chunk's leave one by one, that far apart.
	Wait     time.Duration
	OneByOne bool
}

// CoverFor returns the cover of so many bytes, on a link that has lately lost the given share of its packets.
func CoverFor(bytes int, priority Priority, loss float64, isBacklog bool) Cover {
	data := min((bytes+maxChunk-1)/maxChunk, maxDataShards)
	c := Cover{Bytes: min(bytes, data*maxChunk), Data: data, Spare: parityFor(data, max(loss, minLoss)), Wait: parityBy}
	switch {
	case bytes <= smallChunk:
		c.Wait = repeatBy
		c.OneByOne = true
		if priority != Urgent {
			c.Spare = repeatsFor(loss)
		}
	case isBacklog:
		c.Wait = backlogParityBy
	}
	return c
}
