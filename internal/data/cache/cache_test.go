package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A family is a cache and the rings of two parents, on a clock that moves only when it is told to.
type family struct {
	*Cache
	t     *testing.T
	clock *fakeClock
	heads [2]sublease.Position
}

type fakeClock struct {
	time   time.Duration
	onRead func() // once
}

func (c *fakeClock) now() time.Duration {
	before := c.time
	if do := c.onRead; do != nil {
		c.onRead = nil
		do()
	}
	return before
}

func newFamily(t *testing.T, limit int64) *family {
	clock := &fakeClock{time: time.Hour}
	return joinMemory(t, NewMemory(limit, clock.now), clock)
}

func joinMemory(t *testing.T, m *Memory, clock *fakeClock) *family {
	f := &family{Cache: New(m, 2), t: t, clock: clock, heads: [2]sublease.Position{{Ring: 1}, {Ring: 2}}}
	f.salt = 1 // so that runs repeat
	f.renew(0)
	f.renew(1)
	return f
}

// renew grants a sub-lease, and takes some keys back.
func (f *family) renew(parent int, written ...string) {
	g := sublease.Grant{Length: sublease.Length}
	for _, key := range written {
		g.Tags = append(g.Tags, sublease.TagOf([]byte(key)))
	}
	f.heads[parent].Count += uint64(len(written))
	g.Next = f.heads[parent]
	asked, _ := f.Ask(parent)
	f.Granted(parent, asked, &g)
}

func words(line string) [][]byte { return bytes.Fields([]byte(line)) }

// wire takes a reply with spaces for its line ends.
func wire(reply string) []byte { return []byte(strings.ReplaceAll(reply+" ", " ", "\r\n")) }

func bulk(text string) string { return fmt.Sprintf("$%d %s", len(text), text) }

func (f *family) lend(parent int, line, reply string) {
	f.Fill(parent, f.heads[parent], words(line), wire(reply))
}

const miss = "a miss"

func (f *family) read(line string) string {
	args := words(line)
	reply, isHit := f.Answer(nil, resp.V2, args)
	if strings.HasPrefix(line, "GET ") && len(args) == 2 && !bytes.Equal(f.Get(args[1]), reply) {
		f.t.Fatalf("Get and Answer disagree on %s", line)
	}
	if f.Has(args) != isHit {
		f.t.Fatalf("Has and Answer disagree on %s", line)
	}
	var b Batch
	for _, each := range [][][]byte{words("MGET not cached"), args, nil, args} {
		b.Add(each)
	}
	if f.AnswerAll(&b, resp.V2); b.Reply(0) != nil || b.Reply(2) != nil || !bytes.Equal(b.Reply(3), reply) {
		f.t.Fatalf("AnswerAll and Answer disagree on %s", line)
	}
	if !isHit {
		return miss
	}
	return strings.TrimSpace(strings.ReplaceAll(string(reply), "\r\n", " "))
}

func (f *family) expect(line, want string) {
	f.t.Helper()
	if got := f.read(line); got != want {
		f.t.Fatalf("%.50s got %.50s, want %.50s", line, got, want)
	}
}

func TestGetAndMGetShareTheirValues(t *testing.T) {
	f := newFamily(t, MinSize)
	f.lend(0, "MGET a hash", "*2 $1 1 $-1")
	f.lend(1, "get absent", "$-1")
	f.expect("GET a", "$1 1")
	f.expect("Get absent", "$-1")
	f.expect("mget absent hash a", "*3 $-1 $-1 $1 1")
	f.expect("MGET a unknown", miss)
	f.expect("GET a surplus", miss)

	f.expect("GET hash", miss)
	f.lend(0, "GET hash", "-WRONGTYPE")
	f.expect("GET hash", miss)
	f.expect("MGET hash", "*1 $-1")
}

func TestAWriteDropsEveryAnswerAboutItsKey(t *testing.T) {
	f := newFamily(t, MinSize)
	for i := range 100 {
		f.lend(i%2, fmt.Sprint("SISMEMBER s ", i), ":1")
	}
	f.lend(0, "HMGET h ab c", "*2 $1 1 $1 2")
	f.expect("sismember s 7", ":1")
	f.expect("HMGET h a bc", miss)
	f.renew(0, "s")
	f.expect("SISMEMBER s 8", miss)
	f.lend(0, "SISMEMBER s 0", ":0")
	f.expect("SISMEMBER s 0", ":0")
	f.expect("SISMEMBER s 8", miss)
	f.expect("HMGET h ab c", "*2 $1 1 $1 2")
}

// Only the first key has an anchor, so a write to another would leave the answer.
func TestOnlyMGetIsCachedWithSeveralKeys(t *testing.T) {
	for _, command := range kv.Commands {
		for count := 1; count < 6; count++ {
			args := words(command.Name + strings.Repeat(" 1", count))
			keys := questionOf(args).keys
			if keys == nil || command.Check(args) != nil {
				continue
			}
			if !command.IsLendable() || len(keys) != len(command.Keys.Of(args)) {
				t.Errorf("%s is cached by %d of its keys", args, len(keys))
			}
		}
	}
}

func TestOnlyTheEntriesOfAParentThatStopsAreLost(t *testing.T) {
	f := newFamily(t, MinSize)
	f.lend(0, "GET a", "$1 1")
	f.lend(0, "STRLEN a", ":1")
	f.lend(1, "GET b", "$1 2")
	expectOnlyB := func() {
		t.Helper()
		f.expect("GET b", "$1 2")
		for _, line := range []string{"GET a", "STRLEN a", "MGET b a"} {
			f.expect(line, miss)
		}
	}
	f.clock.time += sublease.Length
	f.renew(1)
	expectOnlyB()
	f.renew(0)
	f.expect("MGET b a", "*2 $1 2 $1 1")

	f.heads[0] = sublease.Position{Ring: 3}
	f.renew(0)
	expectOnlyB()
	f.lend(1, "MGET b a", "*2 $1 2 $1 3")
	f.expect("GET a", "$1 3")
}

func TestAReplyThatItsTagHasOvertakenIsNotKept(t *testing.T) {
	f := newFamily(t, MinSize)
	loan := f.heads[0]
	f.renew(0, "a")
	f.Fill(0, loan, words("GET a"), wire("$1 1"))
	f.expect("GET a", miss)
}

// The read is paused just after it has read the clock. Meanwhile a is written, unknown to the cache, and then b.
func TestTheClockIsReadAfterTheEntries(t *testing.T) {
	for _, isBatched := range []bool{false, true} {
		f := newFamily(t, MinSize)
		f.lend(0, "GET a", "$3 old")
		f.lend(1, "GET b", "$3 old")
		f.clock.onRead = func() {
			f.clock.time += time.Second
			f.renew(1, "b")
			f.lend(1, "GET b", "$3 new")
		}
		var got []byte
		if isBatched {
			var b Batch
			b.Add(words("MGET a b"))
			f.AnswerAll(&b, resp.V2)
			got = b.Reply(0)
		} else {
			got, _ = f.Answer(nil, resp.V2, words("MGET a b"))
		}
		if !bytes.Equal(got, wire("*2 $3 old $3 old")) {
			t.Errorf("got %q", got)
		}
	}
}

func TestUsersInOneMemoryAreKeptApart(t *testing.T) {
	alice := newFamily(t, MinSize)
	bob := joinMemory(t, alice.memory, alice.clock)
	alice.lend(0, "GET a", "$1 1")
	alice.lend(0, "HGET h f", "$1 1")
	bob.expect("GET a", miss)
	bob.expect("HGET h f", miss)
	bob.renew(0, "a")
	alice.expect("GET a", "$1 1")
}

func TestEntriesOfAnySizeStayRightAndWithinTheLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := newFamily(t, MinSize)
	lent := map[string]string{}
	hits := 0
	for step := range 100_000 {
		key := strconv.Itoa(random.IntN(1 + random.IntN(8000)))
		lines := []string{"GET " + key, "HGET " + key + " f"}
		line := lines[random.IntN(2)]
		switch got := f.read(line); {
		case got == miss:
			size := random.IntN(200)
			if random.IntN(1000) == 0 {
				size = random.IntN(2 * segmentSize)
			}
			lent[line] = bulk(strconv.Itoa(step) + strings.Repeat("x", size))
			f.lend(step%2, line, lent[line])
		case got != lent[line]:
			t.Fatalf("step %d: %s got %.20s, want %.20s", step, line, got, lent[line])
		case random.IntN(10) == 0:
			f.renew(0, key)
			delete(lent, lines[0])
			delete(lent, lines[1])
		default:
			hits++
		}
		if used := f.memory.Used(); used > MinSize {
			t.Fatalf("step %d: %d bytes are in use", step, used)
		}
	}
	if hits < 20_000 || f.memory.oldest < 100 {
		t.Errorf("there were %d hits, and %d segments were retired", hits, f.memory.oldest)
	}
}

func TestAValueLargerThanASegmentIsKept(t *testing.T) {
	f := newFamily(t, 64*MinSize)
	large := bulk(strings.Repeat("x", kv.MaxValueSize))
	for i := range 80 {
		f.lend(0, fmt.Sprint("GET large", i), large)
		f.lend(0, fmt.Sprint("GET small", i), "$1 1")
		f.expect("GET large0", large)
	}
	f.expect("GET large1", miss)
	f.expect("GET small79", "$1 1")
}

func TestAScanLeavesTheHotKeys(t *testing.T) {
	f := newFamily(t, MinSize)
	const hot = 200
	misses := 0
	for i := range 100_000 {
		f.lend(0, fmt.Sprint("GET cold", i), bulk(strings.Repeat("x", 64)))
		if line := fmt.Sprint("GET hot", i%hot); f.read(line) == miss {
			misses++
			f.lend(0, line, "$1 1")
		}
	}
	if misses > 2*hot {
		t.Errorf("%d hot keys missed %d times", hot, misses)
	}
}

func TestRewrittenKeysDoNotFillTheMemory(t *testing.T) {
	f := newFamily(t, 1<<30)
	f.lend(0, "GET unread", "$1 1")
	for i := range 100_000 {
		key := strconv.Itoa(i % 100)
		f.renew(0, key)
		f.lend(0, "GET "+key, bulk(strings.Repeat("x", 64)))
	}
	f.expect("GET unread", "$1 1")
	if used := f.memory.Used(); used > MinSize {
		t.Errorf("100 keys take %d bytes", used)
	}
}

func TestNoReadFindsAnEntryThatWasDroppedBeforeItBegan(t *testing.T) {
	f := newFamily(t, MinSize)
	var floors [4000]atomic.Int64
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for i := 0; !done.Load(); i = (i + 1) % len(floors) {
				floor := floors[i].Load()
				fields := strings.Fields(string(f.Get([]byte(strconv.Itoa(i)))))
				if len(fields) == 0 {
					continue
				}
				if got, _ := strconv.ParseInt(fields[1], 10, 64); got < floor || int(got)%len(floors) != i {
					t.Errorf("key %d had %d, after %d was written", i, got, floor)
					return
				}
			}
		})
	}
	for version := range 40_000 {
		i := version % len(floors)
		f.renew(0, strconv.Itoa(i))
		floors[i].Store(int64(version))
		f.lend(0, fmt.Sprint("GET ", i), bulk(fmt.Sprintf("%0200d", version)))
	}
	done.Store(true)
	readers.Wait()
}

// This is for the race detector. The bytes after the newest entry are being written.
func TestAReadKeepsWithinItsEntries(t *testing.T) {
	f := newFamily(t, MinSize)
	f.lend(0, "MGET a b", "*2 $1 1 $1 2")
	f.expect("MGET a b", "*2 $1 1 $1 2") // A first read writes to the index, which would order the two.
	var filler sync.WaitGroup
	filler.Go(func() { f.lend(0, "GET next", bulk(strings.Repeat("v", 200))) })
	reply, _ := f.Peek(nil, resp.V2, words("MGET a b"))
	filler.Wait()
	if !bytes.Equal(reply, wire("*2 $1 1 $1 2")) {
		t.Errorf("got %q", reply)
	}
}
