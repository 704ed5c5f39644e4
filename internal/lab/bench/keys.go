package bench

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// A family is a set of keys with one prefix and one way of being written.
type family uint8

const (
	entitlements  family = iota // overwritten by SET
	nearby                      // like entitlements, but read only in some regions; often empty
	bans                        // most never exist; the others come and go
	sessions                    // have TTLs, and do not exist at first; often empty
	matches                     // changed only by compare-and-set
	firstRegional               // like matches, one family for each region
)

// A key is a family and a number within it.
type key uint64

const numberBits = 48

func (f family) key(number uint64) key { return key(uint64(f)<<numberBits | number) }
func (k key) family() family           { return family(k >> numberBits) }
func (k key) number() uint64           { return uint64(k) & (1<<numberBits - 1) }

// One ban key in banStride is ever written, and half of those exist at any
// time, so 99% of the reads of bans find nothing.
const banStride = 50

func (k key) writable() bool { return k.family() != bans || k.number()%banStride == banStride-1 }

// preloaded reports whether the key exists once the keys have been loaded.
func (k key) preloaded() bool {
	if k.family() == bans {
		return k.number()%(2*banStride) == banStride-1
	}
	return k.family() != sessions
}

// first returns the version that the loading leaves.
func (k key) first() version {
	if k.preloaded() {
		return loaded
	}
	return absent
}

// A keyspace names the keys of a run. They depend on the number of keys and not
// on the seed, so that one loading serves many runs.
type keyspace []keyFamily // by family

type keyFamily struct {
	prefix string
	size   uint64
	ranks  zipf
}

const (
	keyLength = 20
	minKeys   = 1000
	maxKeys   = 2_000_000_000
)

// newKeyspace divides n stored keys among the families. The regional
// prefixes add a twentieth to that, and the nearby keys a tenth.
func newKeyspace(n, sessionKeys uint64, regional []string, withNearby bool, exponent float64) keyspace {
	var ks keyspace
	add := func(prefix string, size uint64) { ks = append(ks, keyFamily{prefix, size, newZipf(size, exponent)}) }
	add("ent:", n*89/100)
	if withNearby {
		add("ent:near:", n/10)
	} else {
		ks = append(ks, keyFamily{})
	}
	add("ban:", n-n%(2*banStride))
	ks = append(ks, keyFamily{prefix: "session:", size: sessionKeys}) // They are read evenly.
	add("match:", n/10)
	for _, prefix := range regional {
		add(prefix, max(n/20/uint64(len(regional)), 3))
	}
	return ks
}

func (ks keyspace) appendName(dst []byte, k key) []byte {
	prefix := ks[k.family()].prefix
	dst = append(dst, prefix...)
	dst = append(dst, "00000000000000000000"[:max(keyLength-len(prefix), 10)]...)
	for i, n := len(dst)-1, k.number(); n > 0; i, n = i-1, n/10 {
		dst[i] += byte(n % 10)
	}
	return dst
}

// popular draws a key by Zipf's law. The ranks are scattered over the family,
// so that no range of keys is hotter than another.
func (ks keyspace) popular(f family, rng *rand.Rand) key {
	const prime = 2654435761 // above maxKeys, so multiplying by it permutes the numbers
	rank, size := ks[f].ranks.draw(rng), ks[f].size
	if f == bans { // the last digits stay, or the hottest key might be a banned one
		return f.key(rank/banStride*prime%(size/banStride)*banStride + rank%banStride)
	}
	return f.key(rank * prime % size)
}

// opposite returns the key halfway round the family. A ban stays as likely to exist as it was.
func (ks keyspace) opposite(k key) key {
	size := ks[k.family()].size
	half := size / 2 / (2 * banStride) * (2 * banStride)
	return k.family().key((k.number() + half) % size)
}

// anyWritable draws evenly from the keys of a family that are ever written.
func (ks keyspace) anyWritable(f family, rng *rand.Rand) key {
	if f == bans {
		return f.key(rng.Uint64N(ks[f].size/banStride)*banStride + banStride - 1)
	}
	return f.key(rng.Uint64N(ks[f].size))
}

// A version names one write. Its upper half is random for each generator, and
// its lower half counts that generator's writes.
type version uint64

const (
	absent version = iota // no value
	loaded                // the value given when the keys were loaded
)

const (
	minValue = 32
	maxValue = 96
)

// appendValue appends the bytes that version v of key k consists of. They look
// random, yet the first eight give v back, and all depend on k and v. So any
// answer can be traced to its write and verified without storing any value.
func appendValue(dst []byte, k key, v version) []byte {
	state := mix(uint64(k)) ^ uint64(v)
	end := len(dst) + minValue + int(mix(^state)%(maxValue-minValue+1))
	for len(dst) < end {
		dst = binary.LittleEndian.AppendUint64(dst, state)
		state = mix(state + uint64(k)) // without k, one key's value would be some version of every other key
	}
	return dst[:end]
}

// versionOf is the inverse of appendValue. It reports false for bytes that no
// generator writes to k.
func versionOf(k key, value []byte) (version, bool) {
	if len(value) < minValue {
		return 0, false
	}
	var buf [maxValue]byte
	v := version(binary.LittleEndian.Uint64(value) ^ mix(uint64(k)))
	return v, v != absent && bytes.Equal(value, appendValue(buf[:0], k, v))
}

// mix is one step of the SplitMix64 generator.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
