package redisconn

import (
	"strings"
	"testing"
	"time"
)

func TestBlockingPops(t *testing.T) {
	const misuse = "misuse"
	stages := [...]string{"attempt", "wait", "end", "untried", "refuse"}
	for _, transcript := range []string{
		"first => attempt; element => end; null => misuse",
		"first => attempt; null => wait; called => attempt; null => wait; due; woken => end",
		"first => attempt; due; null => end",
		"first => attempt; null => wait; gone => refuse",
		"first => attempt; null => wait; due; gone => end",
		"first => attempt; woken => misuse",
		"behind => wait; called => attempt; element => end",
		"behind => wait; due; woken => attempt; null => end",
		"behind => wait; woken => refuse",
		"behind => wait; due; gone => untried",
		"behind => wait; null => misuse",
	} {
		now := time.Unix(0, 0)
		pop := Pop{Deadline: now.Add(time.Second)}
		events := map[string]func() Stage{
			"first":   func() Stage { return pop.Begin(false) },
			"behind":  func() Stage { return pop.Begin(true) },
			"element": func() Stage { return pop.Attempted(now, false) },
			"null":    func() Stage { return pop.Attempted(now, true) },
			"called":  func() Stage { return pop.Woken(now, true, true) },
			"woken":   func() Stage { return pop.Woken(now, false, true) },
			"gone":    func() Stage { return pop.Woken(now, true, false) },
		}
		play := func(event string) (got string) {
			defer func() {
				if recover() != nil {
					got = misuse
				}
			}()
			return stages[events[event]()]
		}
		for line := range strings.SplitSeq(transcript, "; ") {
			if event, want, _ := strings.Cut(line, " => "); event == "due" {
				now = pop.Deadline
			} else if got := play(event); got != want {
				t.Errorf("%s gave %s in %s", event, got, transcript)
			}
		}
	}
}
