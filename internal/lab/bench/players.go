package bench

import (
	"math/rand/v2"
	"time"
)

// In the players workload each client is a game server, and reads only for the players in its own seats.
// A player has eight entitlements, a ban and a match, which are read in steady's shares.
const (
	seats = 2000
	stay  = 10 * time.Minute

	// keysPerServer is how many keys a second a game server reads, unless Options.Clients says otherwise.
	keysPerServer = 25_000
)

// playerIn returns a number for whoever has a seat. Each seat changes hands once in every stay, at its own moment.
func playerIn(seat uint64, at instant) uint64 {
	seat = mix(seat)
	return mix(seat + (uint64(at)+seat%uint64(stay))/uint64(stay))
}

// nextPlayerRead appends the keys of a game server's next read to dst.
func (w *workload) nextPlayerRead(dst []key, server uint64, at instant, rng *rand.Rand) []key {
	player := playerIn(mix(server)+rng.Uint64N(seats), at)
	f, count := drawRequest(rng)
	if f != entitlements {
		return append(dst, f.key(player%w.keys[f].size))
	}
	first := f.key(player % (w.keys[f].size / mgetKeys) * mgetKeys)
	if count == 1 {
		return append(dst, first+key(rng.Uint64N(mgetKeys)))
	}
	for i := range key(count) {
		dst = append(dst, first+i)
	}
	return dst
}
