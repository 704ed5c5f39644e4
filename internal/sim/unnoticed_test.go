package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/history"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestTheExcuseForClocksIsNarrow(t *testing.T) {
	const call = 10 * time.Second
	slow, fast := &Node{}, &Node{}
	whole := dispute{from: call - time.Second, to: call + time.Second}
	asVoter := whole
	asVoter.voting = true
	for name, c := range map[string]struct {
		read, reply string
		disputes    map[[2]*Node][]dispute
		want        string // each part, and how much earlier it may have begun
	}{
		"stamped key":   {"GET hot", "$1\r\na\r\n", nil, "[GET hot] 30ms; "},
		"unstamped key": {"GET cold", "$1\r\na\r\n", nil, ""},
		"transaction":   {"EXEC 2 GET hot 3 MGET cold hot", "*2\r\n$-1\r\n*2\r\n$-1\r\n$-1\r\n", nil, "[GET hot] 30ms; [MGET cold] 0s; [MGET hot] 30ms; "},
		"exists":        {"EXISTS hot cold", ":2\r\n", nil, "[EXISTS hot] 30ms; [EXISTS cold] 0s; "},

		"reader had proof":      {"GET hot", "$-1\r\n", map[[2]*Node][]dispute{{slow, fast}: {whole}}, ""},
		"one voter had proof":   {"GET hot", "$-1\r\n", map[[2]*Node][]dispute{{slow, fast}: {asVoter}}, "[GET hot] 30ms; "},
		"both voters had proof": {"GET hot", "$-1\r\n", map[[2]*Node][]dispute{{slow, fast}: {asVoter}, {fast, slow}: {asVoter}}, ""},
	} {
		record := newClockRecord(&World{probes: map[string]int{}})
		record.stamped[gate.Hash([]byte("hot"))] = time.Second
		record.disputes = c.disputes
		record.spans = []*credit{
			{node: slow, to: never, wallError: -40 * ms, bound: 50 * ms},
			{node: fast, to: never, wallError: 40 * ms, bound: 50 * ms},
		}
		request := &Request{node: slow, Path: Local, Answered: true}
		request.Op = history.Op{Args: strings.Fields(c.read), Reply: c.reply, Call: int64(call), Return: int64(call), Outcome: history.Done}
		op, alone := record.excuse(request)
		var got string
		for _, part := range alone {
			got += fmt.Sprintf("%v %v; ", part.Args, call-time.Duration(part.Call))
		}
		if got != c.want || (op.Outcome == history.Done) != (c.want == "") {
			t.Errorf("%s: the read counts as %v, with the parts %q", name, op.Outcome, got)
		}
	}
}

func TestEveryExcusedReadIsChecked(t *testing.T) {
	knownbug.Shows(t, "simulator-excuses-clocks", "is not checked", func(t *testing.T) {
		if read := (history.Op{Args: []string{"EXISTS", "a", "b"}, Reply: ":1\r\n"}); len(splitRead(read)) == 0 {
			t.Errorf("%v is not checked", read.Args)
		}
	})
}
