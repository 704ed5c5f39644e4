package takeover

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// A writer sets new keys at one node, at a steady rate, and never waits for a reply.
type writer struct {
	*node

	mu           sync.Mutex
	sentAt       []time.Time // by the write's number
	acknowledged []write     // in the order of their replies
}

type write struct {
	key          string
	sentAt, okAt time.Time
}

func (w *writer) key(number int) string { return fmt.Sprint("item:", w.name, number) }

func valueOf(key string) string { return fmt.Sprintf("%100s", key) }

// run dials again if the node hangs up, which it may do on a busy machine.
func (w *writer) run(ctx context.Context, t *testing.T, rate float64) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", w.address)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		var sender sync.WaitGroup
		sender.Go(func() { w.send(conn, rate) })
		w.receive(t, bufio.NewReader(conn))
		stop()
		_ = conn.Close()
		sender.Wait()
	}
}

func (w *writer) send(conn net.Conn, rate float64) {
	const longestBurst = 50 * time.Millisecond // writes that a paused node would not take are not made up
	var owed float64
	for last := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		now := time.Now()
		owed += rate * min(now.Sub(last), longestBurst).Seconds()
		last = now
		var batch []byte
		w.mu.Lock()
		for ; owed >= 1; owed-- {
			number := len(w.sentAt)
			w.sentAt = append(w.sentAt, now)
			batch = appendCommand(batch, "TAGGED", strconv.Itoa(number), "SET", w.key(number), valueOf(w.key(number)))
		}
		w.mu.Unlock()
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}

func appendCommand(b []byte, words ...string) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(words))
	for _, word := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(word), word)
	}
	return b
}

// receive reads replies of four lines: the array's length, the tag's length, the tag, and the result.
func (w *writer) receive(t *testing.T, lines *bufio.Reader) {
	for {
		var reply [4]string
		for i := range reply {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			reply[i] = strings.TrimSpace(line)
		}
		number, err := strconv.Atoi(reply[2])
		switch {
		case err == nil && reply[3] == "+OK":
			w.mu.Lock()
			w.acknowledged = append(w.acknowledged, write{w.key(number), w.sentAt[number], time.Now()})
			w.mu.Unlock()
		case err != nil || !isRefusal(strings.TrimPrefix(reply[3], "-")):
			t.Errorf("%s answered a write with %q", w.name, reply)
			return
		}
	}
}

// isRefusal reports whether an error is one that a fault, or a busy machine, may cause.
func isRefusal(text string) bool {
	code, _, _ := strings.Cut(text, " ")
	return slices.Contains([]string{"TRYAGAIN", "UNKNOWN", "NOLEASE", "LOADING"}, code)
}

func (w *writer) writes() []write {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.acknowledged
}

// resumed returns how long after a time the first write that was sent since then was acknowledged.
func (w *writer) resumed(since time.Time) (time.Duration, bool) {
	for _, write := range w.writes() {
		if write.sentAt.After(since) {
			return write.okAt.Sub(since), true
		}
	}
	return 0, false
}

// readLatest keeps asking a node for the last key that some writer has had acknowledged.
// The node may refuse, or not answer, but it may not be without the key.
func readLatest(ctx context.Context, t *testing.T, n *node, writers []*writer) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		writes := writers[rand.N(len(writers))].writes()
		if len(writes) == 0 {
			continue
		}
		key := writes[len(writes)-1].key
		value, err := n.client.Get(ctx, key).Result()
		if errors.Is(err, redis.Nil) || (err == nil && value != valueOf(key)) {
			t.Errorf("%s has %q for %s, which was acknowledged before the read began", n.name, value, key)
			return
		}
	}
}

// mustHave demands that a node has all of some writes.
func (n *node) mustHave(t *testing.T, writes []write) {
	for some := range slices.Chunk(writes, 1000) {
		var keys []string
		for _, write := range some {
			keys = append(keys, write.key)
		}
		var values []any
		await(t, "an answer from "+n.name, func() bool {
			values = n.client.MGet(t.Context(), keys...).Val()
			return len(values) > 0
		})
		for i, key := range keys {
			if values[i] != valueOf(key) {
				t.Fatalf("%s has %q for %s, which was acknowledged", n.name, values[i], key)
			}
		}
	}
}
