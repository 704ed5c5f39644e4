package history

import "strings"

// applyRefusals holds pipelines to the rule that lets a client send one again: no write
// takes effect behind a command that was sent together with it and got TRYAGAIN or
// LOADING. Stock clients resend on those.
//
// An acknowledged write there is a violation. One of unknown outcome becomes Refused, so
// that it is a violation if the log or a read shows it.
func applyRefusals(ops []Op) Result {
	attempts := map[string]int{} // by token
	for _, op := range ops {
		token, _ := splitOnce(op.Args)
		attempts[token]++
	}
	refusals := make([]int, len(ops)) // 1 + the index of the refusal at or ahead of each operation
	for i := range ops {
		op := &ops[i]
		token, args := splitOnce(op.Args)
		if op.Together && op.After > 0 && op.After <= i {
			refusals[i] = refusals[op.After-1]
		}
		switch {
		case refusals[i] == 0:
			if invitesResend(op.Reply) {
				refusals[i] = i + 1
			}
		case !isWrite(args):
		case op.Outcome == Unknown:
			op.Outcome = Refused
		case op.Outcome != Done:
		case token == "" || attempts[token] == 1: // otherwise the reply may be another attempt's
			return violation(BrokenPipeline, ops, []int{refusals[i] - 1, i}, "a write took effect behind a refusal in its pipeline:")
		}
	}
	return Result{}
}

func isWrite(args []string) bool {
	c, err := parse(args)
	return err == nil && c.writes()
}

func invitesResend(reply string) bool {
	return strings.HasPrefix(reply, "-TRYAGAIN") || strings.HasPrefix(reply, "-LOADING")
}
