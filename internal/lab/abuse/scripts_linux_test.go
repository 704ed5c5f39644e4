package abuse

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const (
	endlessScript = "while true do end"
	greedyScript  = "local s = ('x'):rep(1e6) local t = {} for i = 1, 99 do t[i] = s end return t"
)

func init() {
	offences = append(offences,
		offence{name: "endless-scripts", commit: repeatScript("EVAL", endlessScript), told: "script is too much work"},
		offence{name: "endless-read-scripts", commit: repeatScript("EVAL_RO", endlessScript), told: "script is too much work"},
		offence{name: "greedy-scripts", commit: repeatScript("EVAL", greedyScript), told: "script allocated over"},
		offence{name: "greedy-read-scripts", commit: repeatScript("EVAL_RO", greedyScript), told: "script allocated over"},
		offence{name: "held-read-scripts", commit: holdEndlessScripts, told: "script is too much work"},
		offence{name: "surprising-scripts", commit: hideEndlessRuns, told: "script is too much work"},
		offence{name: "new-scripts", commit: sendNewSources(1)},
		offence{name: "new-large-scripts", commit: sendNewSources(6000)},
	)
}

func repeatScript(name, source string) func(*offender) {
	return func(o *offender) {
		o.flood(8, 50, func() []byte { return command("TAGGED", "t", name, source, "1", "offender:x") })
	}
}

// holdEndlessScripts keeps a write in flight, so that the reads run on the protocol's loop.
func holdEndlessScripts(o *offender) {
	o.flood(8, 50, func() []byte {
		if rand.IntN(2) == 0 {
			return command("TAGGED", "t", "INCR", "offender:x")
		}
		return command("TAGGED", "t", "EVAL_RO", endlessScript, "1", "offender:x")
	})
}

// hideEndlessRuns has a script that is cheap for long enough to be taken for cheap.
func hideEndlessRuns(o *offender) {
	o.flood(2, 2000, func() []byte {
		turns := "1"
		if rand.IntN(100) == 0 {
			turns = "1e12"
		}
		return command("EVAL", "for i = 1, ARGV[1] do end", "0", turns)
	})
}

func sendNewSources(statements int) func(*offender) {
	return func(o *offender) {
		body := "local a = 1 if not a then " + strings.Repeat("a=a+a*a ", statements) + "end return "
		o.flood(8, 20, func() []byte { return command("EVAL", fmt.Sprint(body, rand.Uint32()), "0") })
	}
}
