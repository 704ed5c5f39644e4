package dedup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sort"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const shortReply = 24

var replyOK = []byte("+OK\r\n")

// A host uses a store as the state machine does, and is its disk.
type host struct {
	*Store
	rule   once.Rule
	limits Limits
	room   Room

	slot, horizon wire.Slot
	ticks         []wire.Slot // from tick 1 on
	records       []savedRecord
}

type savedRecord struct {
	slot  wire.Slot
	bytes []byte
}

func newHost(lifetime once.Tick, limits Limits, room Room) *host {
	h := &host{rule: once.Rule{Lifetime: lifetime}, limits: limits, room: room}
	h.restart()
	h.advance()
	return h
}

func (h *host) firstRecordFrom(slot wire.Slot) int {
	return sort.Search(len(h.records), func(i int) bool { return h.records[i].slot >= slot })
}

func (h *host) scan(from wire.Slot, visit func(wire.Slot, []byte) bool) {
	for _, r := range h.records[h.firstRecordFrom(from):] {
		if !visit(r.slot, r.bytes) {
			return
		}
	}
}

func (h *host) tickAt(slot wire.Slot) once.Tick {
	return once.Tick(sort.Search(len(h.ticks), func(i int) bool { return h.ticks[i] > slot }))
}

func (h *host) restart() {
	h.Store = nil
	h.Store = Load(Past{Saved: h.scan, Horizon: h.horizon, TickAt: h.tickAt, Tick: h.tickAt(h.slot), Limits: h.limits}, h.room)
}

func (h *host) endBatch() {
	if slot, record := h.TakeRecord(); len(record) > 0 {
		h.records = append(h.records, savedRecord{slot, bytes.Clone(record)})
	}
}

func (h *host) advance() {
	h.endBatch()
	h.slot++
	h.ticks = append(h.ticks, h.slot)
	now := h.tickAt(h.slot)
	oldest := h.rule.Oldest(now)
	h.Advance(now, oldest, h.limits)
	if oldest > 0 {
		h.horizon = h.ticks[oldest-1]
		h.ForgetTokens(h.horizon)
		kept := h.firstRecordFrom(h.horizon)
		clear(h.records[:kept])
		h.records = h.records[kept:]
	}
}

// run returns what became of a write whose reply would be as given, and for a repeat the first reply.
func (h *host) run(w *Write, reply []byte) (outcome string, kept []byte) {
	h.slot++
	switch first, status := h.Find(w); {
	case status == Known:
		return "repeat", first
	case status == BelowFloor:
		return "below the floor", nil
	case !h.HasRoom(w):
		return "no room", nil
	case !h.CanKeep(w, len(reply)):
		reply = nil
	}
	h.Add(h.slot, w, reply)
	return "ran", reply
}

func tokenWrite(n int) Write {
	var token [8]byte
	binary.LittleEndian.PutUint64(token[:], uint64(n))
	return Write{Owner: 1, Token: FingerprintOf(1, token[:]), ShortReply: shortReply}
}

// randomWrite has numbers that rise with the step.
func randomWrite(random *rand.Rand, step int) (w Write, name string) {
	w = Write{Owner: Owner(1 + random.IntN(2)), ShortReply: shortReply}
	if random.IntN(2) == 0 {
		token := fmt.Append(nil, random.IntN(400))
		w.Token = FingerprintOf(w.Owner, token)
		return w, fmt.Sprint(w.Owner, " token ", string(token))
	}
	w.Session = fmt.Append(nil, random.IntN(1+random.IntN(8)))
	w.Number = uint64(step/10 + random.IntN(30))
	w.Floor = w.Number - min(w.Number, uint64(random.IntN(60)))
	return w, fmt.Sprint(w.Owner, " session ", string(w.Session), " ", w.Number)
}

// One store never restarts. The other often does, and has room for few tokens.
func TestNoWriteRunsTwiceAndARestartChangesNothing(t *testing.T) {
	tool.SkipIfShort(t)
	type use struct {
		tick  once.Tick
		reply []byte
	}
	const lifetime = 3
	seen := map[string]bool{}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		limits := Limits{Memory: 10_000 << random.IntN(8), Users: uint32(seed % 4)}
		steady := newHost(lifetime, limits, Room{})
		restarted := newHost(lifetime, limits, Room{Memory: int64(seed%2) * 8000})
		uses := map[string]use{}
		for step := range 3000 {
			w, name := randomWrite(random, step)
			reply := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(16)))
			want, wantReply := steady.run(&w, reply)
			got, gotReply := restarted.run(&w, reply)
			if got != want || !bytes.Equal(gotReply, wantReply) || steady.Charged() != restarted.Charged() {
				t.Fatalf("seed %d, %s: %s with %d charged, want %s with %d", seed, name, got, restarted.Charged(), want, steady.Charged())
			}
			first, used := uses[name]
			isYoung := used && steady.tick < first.tick+lifetime
			switch seen[want] = true; {
			case want == "below the floor":
			case (want == "repeat") != isYoung, isYoung && !bytes.Equal(wantReply, first.reply):
				t.Fatalf("seed %d, %s: %s at tick %d; it last ran at %d", seed, name, want, steady.tick, first.tick)
			case want == "ran":
				uses[name] = use{steady.tick, wantReply}
			}
			switch dice := random.IntN(100); {
			case dice == 0:
				steady.advance()
				restarted.advance()
			case dice < 4:
				restarted.endBatch()
				restarted.restart()
			case dice < 30:
				restarted.endBatch()
			}
		}
		for range lifetime {
			steady.advance()
		}
		if steady.Sweep(); steady.Memory() != 0 || steady.Charged() != 0 {
			t.Fatalf("seed %d: %d bytes are left, and a charge of %d", seed, steady.Memory(), steady.Charged())
		}
	}
	if len(seen) != 4 {
		t.Errorf("only these happened: %v", seen)
	}
}

func TestTokensWithOneHashAreToldApart(t *testing.T) {
	var kept tokens
	first, second := FingerprintOf(1, []byte("a")), FingerprintOf(1, []byte("b"))
	kept.index(indexHash(&second), 0)
	kept.push(&first, replyOK, 1, 1)
	if reply, found := kept.find(&second); found {
		t.Errorf("an unused token has the reply %q", reply)
	}
}

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The quota bounds a node's memory only if no way of writing takes much more than it is charged.
func TestMemoryStaysNearWhatIsCharged(t *testing.T) {
	tool.SkipIfShort(t)
	numbered := func(session, number, floor int) Write {
		return Write{Owner: 1, Session: fmt.Appendf(nil, "%18d", session), Number: uint64(number), Floor: uint64(floor), ShortReply: shortReply}
	}
	for name, write := range map[string]func(n int) Write{
		"tokens":                 tokenWrite,
		"a floor that stays":     func(n int) Write { return numbered(0, n, 0) },
		"a session a write":      func(n int) Write { return numbered(n, 1, 1) },
		"sessions of four":       func(n int) Write { return numbered(n/4, n%4, 0) },
		"bursts that then leave": func(n int) Write { return numbered(n/100, n%100, n%100/99*99) },
	} {
		const perTick, allowance = 40_000, 256 << 10
		before := liveHeap()
		h := newHost(3, Limits{Memory: 1 << 30}, Room{})
		for n := range 7 * perTick {
			h.run(new(write(n)), replyOK)
			h.TakeRecord()
			if n%perTick != perTick-1 {
				continue
			}
			if taken := liveHeap() - before; taken > h.Charged()*5/4+allowance {
				t.Errorf("%s: at tick %d, %d bytes are taken and %d charged", name, h.tick, taken, h.Charged())
			}
			h.advance()
		}
	}
}

// targetTokens is 275,000 writes a second for 160 s.
const targetTokens = 44_000_000

// fill adds tokens in batches of 100, with as many ticks as the target load has.
func (h *host) fill(from, to int) {
	for n := from; n < to; n++ {
		w := tokenWrite(n)
		h.run(&w, replyOK)
		if n%100 == 0 {
			h.endBatch()
		}
		if n%(targetTokens/30) == 0 {
			h.advance()
		}
	}
}

// It takes 4 GB. Run it with -benchtime 1x.
func BenchmarkTargetLoad(b *testing.B) {
	h := newHost(once.Standard.Lifetime, Limits{Memory: 4 << 30}, Room{})
	done := 0
	for _, phase := range []string{"growing", "expiring", "level"} {
		b.Run(phase, func(b *testing.B) {
			for b.Loop() {
				h.fill(done, done+targetTokens)
				done += targetTokens
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*targetTokens), "ns/token")
			b.ReportMetric(float64(h.Memory())/float64(h.tokens.added-h.tokens.dropped), "bytes/token")
		})
	}
	b.Run("restart", func(b *testing.B) {
		h.endBatch()
		for b.Loop() {
			h.restart()
		}
	})
}

func TestManyTokensAreKnownAfterARestart(t *testing.T) {
	const count = 3 * shardDraws
	h := newHost(once.Standard.Lifetime, Limits{Memory: 1 << 30}, Room{})
	h.fill(0, count)
	h.endBatch()
	h.restart()
	for n := range count {
		if outcome, reply := h.run(new(tokenWrite(n)), nil); !bytes.Equal(reply, replyOK) {
			t.Fatalf("token %d: %s, with the reply %q", n, outcome, reply)
		}
	}
}

// A client can search for tokens whose fingerprints share some bits.
func TestFingerprintsMadeAlikeDoNotCrowdTheIndex(t *testing.T) {
	for differAt := range fingerprintSize - 1 {
		var kept tokens
		for n := range uint16(1000) {
			var token Fingerprint
			binary.LittleEndian.PutUint16(token[differAt:], n)
			kept.add(&token, replyOK, 1, 1)
		}
		for _, shard := range kept.shards {
			if shard.used > 25 {
				t.Fatalf("one shard has %d of 1000 fingerprints that differ at byte %d", shard.used, differAt)
			}
		}
	}
}
