package history

import "testing"

func TestScriptsAreJudgedByWhatTheyMean(t *testing.T) {
	sale := []string{"EVALSHA", SHA(SaleScript), "2", "stock", "sold"}
	look := []string{"EVAL_RO", StepsScript, "1", "stock", "2", "GET", "stock", "2", "GET", "sold"}
	record := func(secondSale, seen string) []Op {
		return []Op{
			{Args: []string{"SET", "stock", "1"}, Call: 1, Return: 2, Outcome: Done, Reply: replyOK},
			{Args: sale, Call: 3, Return: 6, Outcome: Done, Reply: integer(1)},
			{Args: sale, Call: 3, Return: 6, Outcome: OutcomeOf(secondSale), Reply: secondSale},
			{Args: look, Call: 4, Return: 5, Outcome: Done, Reply: seen},
		}
	}
	after, half := array([]string{number(0), number(1)}), array([]string{number(0), absent})
	for name, c := range map[string]struct {
		ops  []Op
		want Verdict
	}{
		"sold out":      {record(integer(0), after), Linearizable},
		"no script":     {record("-NOSCRIPT No matching script.\r\n", after), Linearizable},
		"oversold":      {record(integer(2), after), Violation},
		"half of a run": {record(integer(0), half), Violation},
	} {
		if result := Check(c.ops, Options{}); result.Verdict != c.want {
			t.Errorf("%s: %v", name, result)
		}
	}
}
