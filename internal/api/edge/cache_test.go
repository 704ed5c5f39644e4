package edge

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
)

func startCaching(t *testing.T, o Options) *harness {
	o.Cache = client.NewCache(64 << 20)
	h := start(t, o)
	h.cluster.Lends.Store(true)
	return h
}

// awaitHits repeats some reads until the cache answers them all.
func (h *harness) awaitHits(a *application, script string, replies ...string) {
	h.t.Helper()
	h.eventually(script+" came from the cache", func() bool {
		for range 4 {
			before := h.upstreams.cacheStats()
			a.say(script).expect(replies...)
			if after := h.upstreams.cacheStats(); after.Hits > before.Hits && after.Misses == before.Misses {
				return true
			}
		}
		return false
	})
}

func TestLoneTaggedAndPipelinedReadsAreCached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		h.dial().say("SET a 1").expect("+OK")
		h.awaitHits(h.dial(), "GET a", "$1", "1")
		h.awaitHits(h.dial(), "TAGGED t GET a", "*2", "$1", "t", "$1", "1")
		h.awaitHits(h.dial(), "GET b; GET c; MGET d a; GET e", "$-1", "$-1", "*2", "$-1", "$1", "1", "$-1")
	})
}

// While the first read waits at its node, another client writes the second's key and then the first's.
func TestAHitWaitsForTheMissAheadOfIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		reader, writer := h.dial(), h.dial()
		writer.say("AUTH writer password; SET b old").expect("+OK", "+OK")
		h.awaitHits(reader, "GET b", "$3", "old")
		written := make(chan struct{})
		release := sync.OnceFunc(func() { close(written) })
		defer release()
		h.hook(func(args []string, run func() string) string {
			if args[0] == "GET" && args[1] == "a" {
				<-written
			}
			return run()
		})
		reader.say("GET a; GET b")
		h.eventually("the reads have arrived", func() bool { return h.count(func(c *conn) bool { return c.pending > 0 }) > 0 })
		writer.say("SET b new").expect("+OK")
		writer.say("SET a later").expect("+OK")
		release()
		reader.expect("$5", "later", "$3", "new")
	})
}

func TestACachedReadSeesTheWriteAheadOfItAndKeepsItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		a := h.dial()
		h.awaitHits(a, "GET k", "$-1")
		a.say("SET k 1; GET k").expect("+OK", "$1", "1")
		h.awaitHits(a, "GET k", "$1", "1")
		a.say("GET k; CLIENT GETNAME; GET k; NOLOOP").expect("$1", "1", "$-1", "$1", "1", "-ERR")
	})
}

func TestAStepOfATransactionIsNoHit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		a := h.dial()
		h.hook(func(args []string, run func() string) string {
			if args[0] == "MULTI" {
				return "+OK\r\n"
			}
			return run()
		})
		a.say("MULTI").expect("+OK")
		h.awaitHits(h.dial(), "GET k", "$-1")
		h.hook(func(args []string, run func() string) string {
			if args[0] == "GET" {
				return "+QUEUED\r\n"
			}
			return run()
		})
		a.say("GET k").expect("+QUEUED")
	})
}

func TestAUserGetsNoHitOnAnothersKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		alice, bob := h.dial(), h.dial()
		alice.say("AUTH alice password; SET secret 1").expect("+OK", "+OK")
		bob.say("AUTH bob password").expect("+OK")
		h.awaitHits(bob, "GET {secret}public", "$-1")
		h.awaitHits(alice, "GET secret", "$1", "1")
		h.hook(func(args []string, run func() string) string {
			if args[0] == "GET" {
				return "-NOPERM\r\n"
			}
			return run()
		})
		bob.say("GET secret").expect("-NOPERM")
		alice.say("AUTH bob password; GET secret").expect("+OK", "-NOPERM")
	})
}

func TestHitsForAClientThatDoesNotReadAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 16 << 20
		h := startCaching(t, Options{MaxBuffered: limit})
		a := h.dial()
		a.send(1, "SET", "{k}large", strings.Repeat("v", kv.MaxValueSize)).expect("+OK")
		h.awaitHits(a, strings.Repeat("GET k;", 50)+"GET {k}large", append(strings.Fields(strings.Repeat("$-1 ", 50)), "$1048576", "v")...)
		sent := 500 * len("*2\r\n$3\r\nGET\r\n$8\r\n{k}large\r\n")
		h.dial().send(500, "GET", "{k}large")
		h.eventually("all have been taken", func() bool {
			return h.count(func(c *conn) bool { return c.received == sent }) > 0
		})
		if used := h.memory.used.Load(); used > 2*limit {
			t.Errorf("%d bytes are in use", used)
		}
	})
}

func (a *application) info(command string) string {
	header, err := a.say(command).in.ReadString('\n')
	check(a.t, err)
	size, err := strconv.Atoi(strings.TrimSpace(header[1:]))
	check(a.t, err)
	text := make([]byte, size+2)
	_, err = io.ReadFull(a.in, text)
	check(a.t, err)
	return string(text[:size])
}

func TestInfoCountsEachKeyOnceAndSaysWhyNothingIsCached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		h.cluster.Lends.Store(false)
		a, keys := h.dial(), 0
		read := func() {
			a.say(strings.Repeat("GET a;", 9) + "MGET b " + strconv.Itoa(keys))
			a.expect(strings.Fields(strings.Repeat("$-1 ", 9) + "*2 $-1 $-1")...)
			keys += 11
		}
		h.eventually("INFO gave the node's reason", func() bool {
			read()
			return strings.Contains(a.info("INFO"), "\r\nperch_cache_idle:this cluster does not lend\r\n")
		})
		h.cluster.Lends.Store(true)
		h.eventually("there were hits", func() bool { read(); return h.upstreams.cacheStats().Hits > 100 })
		hits := int(h.upstreams.cacheStats().Hits)
		want := "\r\n\r\n# Edge\r\nperch_cache_hits:" + strconv.Itoa(hits) + "\r\nperch_cache_misses:" + strconv.Itoa(keys-hits) + "\r\n"
		if got := a.info("INFO"); !strings.Contains(got, want) || !strings.HasPrefix(got, "# Perch\r\n") {
			t.Errorf("INFO lacks %q:\n%s", want, got)
		}
		if got := a.info("INFO server"); strings.Contains(got, "# Edge") {
			t.Errorf("INFO server has the edge's section:\n%s", got)
		}
	})
}

func TestAPipelineOfNewKeysIsSpreadOverNodesThatHaveOutgrownTheirMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := startCaching(t, Options{})
		var reads [2]atomic.Int64
		for i, node := range h.cluster.Nodes {
			node.Overflows.Store(1)
			node.SetHook(func(args []string, run func() string) string {
				if args[0] == "GET" {
					reads[i].Add(1)
				}
				return run()
			})
		}
		a, key := h.dial(), 0
		h.eventually("each node had a part of one pipeline", func() bool {
			const length = 12
			var script []string
			for range length {
				key++
				script = append(script, "GET "+strconv.Itoa(key))
			}
			a.say(strings.Join(script, ";")).expect(slices.Repeat([]string{"$-1"}, length)...)
			first, second := reads[0].Swap(0), reads[1].Swap(0)
			return min(first, second) > 2 && first+second == length
		})
	})
}
