package putback

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
)

// A scriptedLog has an Escrow, and notes each element that it takes back.
type scriptedLog struct {
	*Queue
	answer func(push [][]byte) string // if it is not empty, the push has no effect

	mu       sync.Mutex
	returned []string
	text     bytes.Buffer
}

func playQueue(t *testing.T, play func(*scriptedLog)) {
	synctest.Test(t, func(t *testing.T) {
		l := &scriptedLog{answer: func([][]byte) string { return "" }}
		l.Queue = NewQueue(l, slog.New(slog.NewTextHandler(l, nil)))
		play(l)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.Close(ctx)
	})
}

func (l *scriptedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *scriptedLog) logged() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (*scriptedLog) Tick() once.Tick                       { return 0 }
func (*scriptedLog) MayWrite([]byte) bool                  { return true }
func (*scriptedLog) Send(context.Context, [][]byte) []byte { return []byte("+OK\r\n") }

func (l *scriptedLog) Pipeline(_ context.Context, commands [][][]byte, heed func([]byte) bool) {
	for _, command := range commands {
		time.Sleep(time.Millisecond)
		reply := "-" + NotHeld
		if string(command[4]) == ReturnWord {
			reply = l.answer(command[6:])
		}
		if reply == "" {
			l.mu.Lock()
			for _, element := range command[8:] {
				l.returned = append(l.returned, string(element))
			}
			l.mu.Unlock()
			reply = ":1"
		}
		if !heed([]byte(reply + "\r\n")) {
			return
		}
	}
}

func (l *scriptedLog) pop(key string) *Claim {
	pop, _ := Parse(words("LPOP", key))
	return l.OpenOwn(pop)
}

func (l *scriptedLog) lose(key, element string) {
	c := l.pop(key)
	c.Learn(resp.AppendBulk(nil, element))
	c.Abandon()
}

func (l *scriptedLog) after(wait time.Duration) string {
	time.Sleep(wait)
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Join(l.returned, " ")
}

func TestAClaimEitherDeliversOrPutsBack(t *testing.T) {
	for steps, want := range map[string]string{"LA": "a", "AL": "a", "LAA": "a", "AALA": "a", "?ALL": "a", "LDA": "", "NA": "", "AN": "", "?A": "", "PA": ""} {
		playQueue(t, func(l *scriptedLog) {
			c, reply := l.pop("q"), []byte("$1\r\na\r\n")
			do := map[rune]func(){
				'L': func() { c.Learn(reply) }, 'N': func() { c.Learn([]byte("*-1\r\n")) }, 'P': func() { c.Pass(reply) },
				'A': c.Abandon, 'D': c.Deliver, '?': c.Doubt,
			}
			for _, step := range steps {
				do[step]()
			}
			if got := l.after(2 * time.Second); got != want || !l.IsIdle() || l.Counts().GivenUp > 0 {
				t.Errorf("%s put back %q, and left %+v", steps, got, l.Counts())
			}
		})
	}
}

func TestAReplyWithOnlyAKeyIsOwedNothing(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		pop, _ := Parse(words("BLPOP", "q", "0"))
		c := l.OpenOwn(pop)
		c.Learn([]byte("$1\r\nq\r\n"))
		c.Abandon()
		if got := l.after(time.Second); got != "" || !l.IsIdle() {
			t.Errorf("put back %q, and left %+v", got, l.Counts())
		}
	})
}

func TestAnOlderPopWaitsForTheOutcomeOfANewerOne(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		var strays Strays
		older, newer := l.pop("q"), l.pop("q")
		older.Learn([]byte("$1\r\na\r\n"))
		strays.Add(older)
		strays.Add(newer)
		strays.Abandon()
		time.Sleep(time.Second)
		newer.Learn([]byte("$1\r\nb\r\n"))
		if got := l.after(time.Second); got != "b a" {
			t.Errorf("the pushes were %q", got)
		}
	})
}

func TestAKeyThatTakesNoPushHoldsUpNoOther(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		l.answer = func(push [][]byte) string { return map[string]string{"stuck": "-TRYAGAIN"}[string(push[1])] }
		l.lose("q", "a")
		l.lose("stuck", "b")
		l.lose("stuck", "c")
		if got := l.after(2 * time.Second); got != "a" || l.Counts() != (Counts{Owed: 2, PutBack: 1}) {
			t.Errorf("got %q and %+v", got, l.Counts())
		}
		if l.after(Lifetime); l.Counts() != (Counts{PutBack: 1, GivenUp: 2}) || !strings.Contains(l.logged(), "level=ERROR") {
			t.Errorf("a day later the counts are %+v, and the log has %q", l.Counts(), l.logged())
		}
	})
}

func TestAReturnThatIsTooMuchWorkIsSplit(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		l.answer = func(push [][]byte) string {
			if len(push) > 2+10 || slices.ContainsFunc(push, func(word []byte) bool { return string(word) == "bad" }) {
				return "-ERR too much work"
			}
			return ""
		}
		l.lose("q", "bad")
		for i := range 99 {
			l.lose("q", fmt.Sprint(i))
		}
		if l.after(time.Second); l.Counts() != (Counts{PutBack: 99, GivenUp: 1}) || !strings.Contains(l.logged(), "too much work") {
			t.Errorf("the counts are %+v, and the log has %q", l.Counts(), l.logged())
		}
	})
}

func TestAQueueIsFullUntilItHasPaid(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		until := time.Now().Add(time.Second)
		l.answer = func([][]byte) string { return map[bool]string{true: "-TRYAGAIN"}[time.Now().Before(until)] }
		for range fullBytes >> 20 {
			l.lose("q", strings.Repeat("x", 1<<20))
		}
		wasFull := l.IsFull()
		if time.Sleep(3 * time.Second); !wasFull || l.IsFull() {
			t.Errorf("it was full: %t, and is: %t", wasFull, l.IsFull())
		}
	})
}

func TestLargeStraysRegainTheirOrder(t *testing.T) {
	playQueue(t, func(l *scriptedLog) {
		var strays Strays
		for _, name := range "abcd" {
			c := l.pop("q")
			c.Learn(resp.AppendBulk(nil, string(name)+strings.Repeat("-", 1<<20)))
			strays.Add(c)
			time.Sleep(time.Second)
		}
		strays.Abandon()
		if got := strings.ReplaceAll(l.after(time.Second), "-", ""); got != "d c b a" {
			t.Errorf("the pushes were %q", got)
		}
	})
}
