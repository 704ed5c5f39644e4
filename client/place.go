package client

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A place says which of a region's nodes a command prefers. It is the hash of its first key.
//
// A node keeps in memory the keys that it is asked for. If all clients ask the same node for a key, the
// region keeps it once, and the nodes' memories add up. So each node gets a score for each place, from
// its name alone, and the usable node with the highest score gets the command (rendezvous hashing). When
// a node goes, only its own keys move, and they spread evenly over the others.
//
// Where nodes have shares, those that store the key come first, since any other would have to fetch it from them.
//
// No answer rests on this, since any node can answer for any key.
type place struct {
	hash     uint64
	bin      share.Bin
	isSpread bool // only some nodes store the key
}

// anywhere is the place of a command without keys. The nodes take those in turn.
var anywhere place

// placeOf goes by the key's {tag} if it has one, as Redis Cluster does.
// The seed is zero unless the region has shares.
func placeOf(key []byte, seed share.Seed) (p place) {
	if seed != 0 && share.IsSpread(key) {
		p.bin, p.isSpread = seed.Bin(key), true
	}
	if _, rest, opens := bytes.Cut(key, []byte("{")); opens {
		if tag, _, closes := bytes.Cut(rest, []byte("}")); closes && len(tag) > 0 {
			key = tag
		}
	}
	p.hash = xxh3.Hash(key) | 1
	return p
}

// score is the last step of SplitMix64. Clients of different releases must agree on it.
func (p place) score(node *nodeInfo) uint64 {
	x := p.hash ^ node.nameHash
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	if x ^= x >> 31; p.isSpread {
		return p.weigh(x, node.share)
	}
	return x
}

// weigh puts the keepers of the place's bin above all other nodes. Among those, a node wins in inverse proportion to
// the size of its share. So a whole node beside three thirds gets a quarter of the keys, as each of them does.
func (p place) weigh(score uint64, of share.Share) uint64 {
	if !of.Has(p.bin) {
		return score >> 1
	}
	first, end := of.Bounds()
	uniform := (float64(score>>12) + 0.5) / (1 << 52)
	return ^math.Float64bits(-math.Log(uniform) * float64(end-first)) // The bits of positive numbers sort as they do.
}

// seed returns zero unless some node of the client's region has a share.
func (c *Client) seed() share.Seed {
	if !c.routes.Load().hasShares {
		return 0
	}
	return share.Seed(c.binSeed.Load())
}

// choose returns a usable connection, or nil. Those that lead to the same node take turns.
func (p place) choose(conns []*conn, turn uint64, usable func(*conn) bool) *conn {
	var room [16]*conn
	best := room[:0]
	var highest uint64
	for _, cn := range conns {
		var score uint64
		if p != anywhere {
			score = p.score(cn.node.Load())
		}
		if score < highest || !usable(cn) {
			continue
		}
		if score > highest {
			highest = score
			best = best[:0]
		}
		best = append(best, cn)
	}
	if len(best) == 0 {
		return nil
	}
	return best[turn%uint64(len(best))]
}

// prefixWords may stand before a command's name. Each has one argument.
var prefixWords = [...]string{"ONCE", "TICK", "SEQ", "FLOOR", "NOLOOP"}

func (c *Command) place(seed share.Seed) place {
	if _, key := c.nameAndKey(); key != nil {
		return placeOf(key, seed)
	}
	return anywhere
}

// nameAndKey finds the command's first key, which is nil if it has none.
func (c *Command) nameAndKey() (name, key []byte) {
	name, rest := cutWord(c.body)
	for _, prefix := range prefixWords {
		if resp.Is(name, prefix) {
			_, rest = cutWord(rest)
			name, rest = cutWord(rest)
		}
	}
	index, isCounted := firstKeyOf(name)
	var before []byte
	for range index {
		before = key
		key, rest = cutWord(rest)
	}
	if isCounted && string(before) == "0" {
		return name, nil
	}
	return name, key
}

// firstKeyOf returns which argument is a command's first key, or zero. If its keys are counted, their number comes before.
func firstKeyOf(name []byte) (index int, isCounted bool) {
	var room [resp.MaxName]byte
	switch string(resp.AppendUpper(room[:0], name)) {
	case "PING", "ECHO", "INFO", "SELECT", "COMMAND", "CONFIG", "SCRIPT", "PUBSUB", "PUBLISH", "SPUBLISH",
		"SCAN", "KEYS", "FLUSHALL", "FLUSHDB", "XADD", "XRANGE", "XREAD", "XLEN", "XGROUP", "XINFO", "FENCE", "FENCEBY", "FENCEWATCH", "MSETFENCED", "EXECFENCED":
		return 0, false
	case "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO", "BLMPOP", "BZMPOP":
		return 3, true
	case "SINTERCARD", "ZINTER", "ZUNION", "ZDIFF", "ZINTERCARD", "LMPOP", "ZMPOP":
		return 2, true
	case "MEMORY":
		return 2, false
	}
	return 1, false
}
