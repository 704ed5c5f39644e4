package history

import "strings"

// applyRefusals holds pipelines to the rule that lets a client send one again: no write
// takes effect behind a refused write that was sent together with it, nor behind a first
// command that got TRYAGAIN or LOADING. Stock clients resend on those.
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
		c, err := parse(args)
		writes := err == nil && c.writes()
		follows := op.Together && op.After > 0 && op.After <= i
		if follows {
			refusals[i] = refusals[op.After-1]
		}
		switch {
		case refusals[i] == 0:
			if invitesResend(op.Reply) && (writes || !follows) {
				refusals[i] = i + 1
			}
		case !writes:
		case op.Outcome == Unknown:
			op.Outcome = Refused
		case op.Outcome != Done:
		case token == "" || attempts[token] == 1: // otherwise the reply may be another attempt's
			return violation(BrokenPipeline, ops, []int{refusals[i] - 1, i}, "a write took effect behind a refusal in its pipeline:")
		}
	}
	return Result{}
}

func invitesResend(reply string) bool {
	return strings.HasPrefix(reply, "-TRYAGAIN") || strings.HasPrefix(reply, "-LOADING")
}
