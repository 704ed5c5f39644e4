package notify

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/notice"
)

func TestACrowdOfPatternsIsCountedAndNotCut(t *testing.T) {
	const patterns, messages = 50_000, 500
	for _, format := range []string{"game:*:player:%d", "*:player:%d:*"} {
		h := newRoomyHub()
		got := listenTo(t, h, nil, Pattern, format, patterns)
		n := notice.Notice{Position: h.position + 1}
		for i := range messages {
			channel := fmt.Sprint("game:7:player:", 97*i)
			if format[0] == '*' {
				channel += ":inventory"
			}
			if count := h.Receivers(notice.Message{Channel: []byte(channel)}); count != 1 {
				t.Fatalf("%s has %d receivers", channel, count)
			}
			n.Messages = n.Messages.With(channel, notice.Message{})
		}
		h.log.Notices().Add(n)
		h.Dispatch()
		if got[Cut] != 0 || got[Message] < messages {
			t.Errorf("%s: got %d messages and %d cuts", format, got[Message], got[Cut])
		}
	}
}

// What a sieve rules out costs no budget. So its bound must hold for all the starts of a channel together.
func TestSeveralCrowdsShareTheBoundOnSifting(t *testing.T) {
	const channel, each = "game:7", maxSifted / 2
	var index prefixIndex
	for length := range 3 {
		for i := range each {
			index.add(channel[:length], fmt.Sprint(channel[:length], "*:nobody:", i), nil)
		}
	}
	visits := 0
	if index.visit([]byte(channel), func(string, audience) { visits++ }); visits < each {
		t.Errorf("the hub's bounds on work saw %d patterns of %d", visits, 3*each)
	}
}

func TestASieveRulesOutNoMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(alphabet string) string {
		bytes := make([]byte, random.IntN(7))
		for i := range bytes {
			bytes[i] = alphabet[random.IntN(len(alphabet))]
		}
		return string(bytes)
	}
	s, kept := sieve{places: map[string]int{}}, map[string]bool{}
	for range 3000 {
		pattern := text(`aabb*?[]^-\`)
		if kept[pattern] = !kept[pattern]; kept[pattern] {
			s.add(pattern)
		} else {
			s.remove(pattern)
		}
	}
	for range 300 {
		channel, passed := []byte(text(`aabb*]-\`)), map[string]bool{}
		s.sift(channel, maxSifted, func(pattern string) { passed[pattern] = true })
		for pattern, isKept := range kept {
			if passed[pattern] && !isKept || !passed[pattern] && isKept && kv.Matches([]byte(pattern), channel) {
				t.Fatalf("%q, which is kept: %t, passes for %q: %t", pattern, isKept, channel, passed[pattern])
			}
		}
	}
}
