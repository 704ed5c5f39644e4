package history

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The model runs no Lua. It knows what these two scripts mean, whether they are sent whole or by their SHA.
const (
	// StepsScript runs the steps of a transaction, which are its arguments. They may name keys that it does not declare.
	StepsScript = `local replies, i = {}, 1
		while ARGV[i] do
			local last = i + ARGV[i]
			replies[#replies + 1] = redis.call(unpack(ARGV, i + 1, last))
			i = last + 1
		end
		return replies`

	// SaleScript moves one from its first key to its second, and replies with how many that has then, or 0 if the first has none.
	SaleScript = `if tonumber(redis.call('GET', KEYS[1]) or 0) <= 0 then return 0 end
		redis.call('INCRBY', KEYS[1], -1)
		return redis.call('INCRBY', KEYS[2], 1)`
)

// SHA returns the name by which EVALSHA knows a script.
func SHA(source string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(source))) }

var (
	stepsNames = []string{StepsScript, SHA(StepsScript)}
	saleNames  = []string{SaleScript, SHA(SaleScript)}
)

func isEval(name string) bool {
	return slices.Contains([]string{"EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO"}, name)
}

func parseEval(name string, operands []string) *command {
	if len(operands) < 2 {
		return nil
	}
	count, err := strconv.Atoi(operands[1])
	if err != nil || count < 0 || count > len(operands)-2 {
		return nil
	}
	keys, args := operands[2:2+count], operands[2+count:]
	switch {
	case slices.Contains(saleNames, operands[0]) && count == 2:
		return composite(verbChange, keys, func(s Store) string { return s.sell(keys[0], keys[1]) })
	case !slices.Contains(stepsNames, operands[0]):
		return nil
	}
	c := parseTransaction(args)
	if c != nil && !strings.HasSuffix(name, "_RO") {
		c.verb = verbChange // It has an entry in the log, whatever its steps.
	}
	return c
}

func (s Store) sell(stock, sold string) string {
	if left, _ := parseInteger(unbulk(s[stock])); left <= 0 {
		return integer(0)
	}
	s.run(&command{verb: verbIncr, keys: []string{stock}, delta: -1})
	return s.run(&command{verb: verbIncr, keys: []string{sold}, delta: 1})
}

// runsScript reports whether an entry is a script, or a transaction with one.
func runsScript(args []string) bool {
	if args[0] != "EXEC" {
		return isEval(args[0])
	}
	steps, _ := stepsOf(args[1:])
	return slices.ContainsFunc(steps, runsScript)
}

// stepsOfEffects splits Entry.Effects.
func stepsOfEffects(effects string) (steps [][]string) {
	for effects != "" {
		var command string
		command, effects = CutReply(effects)
		var words []string
		for _, rest, _ := strings.Cut(command, "\r\n"); rest != ""; {
			var word string
			word, rest, _ = cutBulk(rest)
			words = append(words, unbulk(word))
		}
		steps = append(steps, words)
	}
	return steps
}
