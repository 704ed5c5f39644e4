package history

import "testing"

// together sends op in one write with the operation at index.
func together(index int, op Op) Op {
	op.Together = true
	return behind(index, op)
}

func TestNoWriteTakesEffectBehindARefusal(t *testing.T) {
	set := done(0, 9, "SET y a", replyOK)
	repeat := done(0, 9, "ONCE t SET y a", replyOK)
	get := done(0, 9, "GET x", absent)
	refusedSet := refused(0, "SET x a")
	for name, c := range map[string]struct {
		ops  []Op
		log  []Entry
		want Kind // 0 for a pass
	}{
		"acknowledged":           {ops: []Op{refusedSet, together(0, set)}, want: BrokenPipeline},
		"beyond a read":          {ops: []Op{refusedSet, together(0, get), together(1, set)}, want: BrokenPipeline},
		"behind a first read":    {ops: []Op{refused(0, "GET x"), together(0, set)}, want: BrokenPipeline},
		"under a new token":      {ops: []Op{refusedSet, together(0, repeat)}, want: BrokenPipeline},
		"unknown, and logged":    {ops: []Op{refusedSet, together(0, unknown(0, "SET y a"))}, log: logOf("SET y a"), want: BrokenLog},
		"unknown, and lost":      {ops: []Op{refusedSet, together(0, unknown(0, "SET y a"))}, log: logOf()},
		"sent later":             {ops: []Op{refusedSet, behind(0, set)}},
		"ahead of the refusal":   {ops: []Op{set, together(0, refusedSet)}},
		"behind a later read":    {ops: []Op{get, together(0, refused(0, "GET x")), together(1, set)}, want: BrokenPipeline},
		"behind NOLEASE":         {ops: []Op{done(0, 1, "GET x", "-NOLEASE\r\n"), together(0, set)}},
		"another attempt's luck": {ops: []Op{repeat, refusedSet, together(1, repeat)}},
	} {
		got := Check(c.ops, Options{Log: c.log})
		if got.Kind != c.want || got.Verdict == Unfinished {
			t.Errorf("%s: got kind %d, want %d: %v", name, got.Kind, c.want, got)
		}
	}
}
