package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/gate"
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

// Under timed grants a read of an unstamped key may miss a write in flight, but none that was acknowledged, of whatever kind.
func TestNoClockExcusesAMissedAcknowledgement(t *testing.T) {
	const call, null, old = 10 * time.Second, "$-1\r\n", "$2\r\nv1\r\n"
	for name, c := range map[string]struct {
		writes []string
		reply  string // as before the last of them
	}{
		"SET":          {[]string{"SET k v1", "SET k v2"}, old},
		"DEL":          {[]string{"SET k v1", "DEL k"}, old},
		"a second DEL": {[]string{"DEL k", "SET k v1", "DEL k"}, old},
		"MSET":         {[]string{"SET k v1", "MSET j v2 k v3"}, old},
		"INCR":         {[]string{"INCR k", "INCR k"}, "$1\r\n1\r\n"},
		"a null":       {[]string{"SET k v1"}, null},
	} {
		for lastReturns, want := range map[time.Duration]time.Duration{call - ms: 0, call + ms: 30 * ms} {
			slow, fast := &Node{}, &Node{}
			record := newClockRecord(&World{probes: map[string]int{}})
			record.hasTimedGrants = true
			record.spans = []*credit{
				{node: slow, to: never, wallError: -40 * ms, bound: 50 * ms},
				{node: fast, to: never, wallError: 40 * ms, bound: 50 * ms},
			}
			var log []history.Entry
			var writes []*Request
			store := history.Store{}
			for i, write := range c.writes {
				op := history.Op{Args: strings.Fields(write), Return: int64(lastReturns) - int64(len(c.writes)-1-i)*int64(time.Second)}
				op.Reply, _ = store.Do(op.Args)
				writes = append(writes, &Request{Op: op})
				log = append(log, history.Entry{Position: uint64(i + 1), Args: op.Args, Result: op.Reply})
			}
			record.noteLog(log, writes)
			read := &Request{node: slow, Path: Local, Op: history.Op{Args: []string{"GET", "k"}, Reply: c.reply, Call: int64(call), Return: int64(call)}}
			if _, alone := record.excuse(read); call-time.Duration(alone[0].Call) != want {
				t.Errorf("%s, acknowledged at %v: a read at %v that misses it counts as begun at %v", name, lastReturns, call, time.Duration(alone[0].Call))
			}
		}
	}
}

// The cache had one key from a node whose clock is slow, and the other from one whose clock is not.
func TestEachKeyOfACachedReadHasOnlyItsOwnParentsExcuse(t *testing.T) {
	const call = 10 * time.Second
	slow, fast := &Node{}, &Node{}
	record := newClockRecord(&World{probes: map[string]int{}})
	record.stamped[gate.Hash([]byte("a"))], record.stamped[gate.Hash([]byte("b"))] = time.Second, time.Second
	record.spans = []*credit{
		{node: slow, to: never, wallError: -40 * ms, bound: 50 * ms},
		{node: fast, to: never, wallError: 40 * ms, bound: 50 * ms},
	}
	request := &Request{node: slow, parents: []*Node{slow, fast}, Path: Local, Answered: true}
	request.Op = history.Op{Args: []string{"MGET", "a", "b"}, Reply: "*2\r\n$-1\r\n$-1\r\n", Call: int64(call), Return: int64(call), Outcome: history.Done}
	var got string
	_, alone := record.excuse(request)
	for _, part := range alone {
		got += fmt.Sprintf("%v %v; ", part.Args, call-time.Duration(part.Call))
	}
	if want := "[MGET a] 30ms; [MGET b] 0s; "; got != want {
		t.Errorf("the parts are %q, and not %q", got, want)
	}
}

// An EXISTS of two keys finds one. The stamped key may be stale by 30 ms, and the other not at all.
func TestEveryExcusedReadIsChecked(t *testing.T) {
	const call = 10 * time.Second
	const long, lately, unset = time.Second, 10 * ms, -time.Second // how long before the read a key was set
	for name, c := range map[string]struct {
		hot, cold time.Duration
		isRight   bool
	}{
		"only the stamped key is there": {long, unset, true},
		"only the other is there":       {unset, long, true},
		"the stamped key is new":        {lately, long, true},
		"the other is new":              {long, lately, false},
		"both are there":                {long, long, false},
		"neither is there":              {unset, unset, false},
	} {
		slow, fast := &Node{}, &Node{}
		record := newClockRecord(&World{probes: map[string]int{}})
		record.stamped[gate.Hash([]byte("hot"))] = time.Second
		record.spans = []*credit{
			{node: slow, to: never, wallError: -40 * ms, bound: 50 * ms},
			{node: fast, to: never, wallError: 40 * ms, bound: 50 * ms},
		}
		set := func(key string, ago time.Duration) history.Op {
			return history.Op{Args: []string{"SET", key, "v"}, Reply: "+OK\r\n", Call: int64(call - ago - ms), Return: int64(call - ago)}
		}
		request := &Request{node: slow, Path: Local, Answered: true}
		request.Op = history.Op{Args: []string{"EXISTS", "hot", "cold"}, Reply: ":1\r\n", Call: int64(call), Return: int64(call)}
		record.excuse(request)
		err := record.checkTallies([]history.Op{set("hot", c.hot), set("cold", c.cold)}, history.Options{})
		if (err == nil) != c.isRight {
			t.Errorf("%s: the check says %v", name, err)
		}
	}
}

// Each reader's clock is close to the voters', and only their comparison shows the two apart.
func TestReadersThatAVoterHasSetApartAreNotExcused(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Readers: 2, MaxClockOffset: 50 * ms}, func(w *World) {
		w.clockRecord = newClockRecord(w)
		for _, n := range w.Nodes() {
			n.SetWallError(0)
		}
		fast, slow := w.Node("use-2"), w.Node("usw-2")
		fast.SetWallError(45 * ms)
		slow.SetWallError(-45 * ms)
		churn(w, "k", 3*time.Second)
		w.Await("both give up their bounds", 5*time.Second, func() bool { return !fast.bounded() && !slow.bounded() })
		churn(w, "k", time.Second)
		mustNotBeExcused(slow)
	})
}

// The reader is close to a majority. No one exchange proves it too far from the other voter.
func TestNodesThatASteadyLinkShowsApartAreNotExcused(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 1, RoundTrip: 80 * ms, MaxClockOffset: 50 * ms}, func(w *World) {
		w.clockRecord = newClockRecord(w)
		for _, n := range w.Nodes() {
			n.SetWallError(0)
		}
		fast, slow := w.Nodes()[1], w.Nodes()[3]
		fast.SetWallError(40 * ms)
		slow.SetWallError(-40 * ms)
		w.Run(4 * time.Second)
		mustNotBeExcused(slow)
	})
}

// mustNotBeExcused fails if a read that a node answers now may be stale.
func mustNotBeExcused(n *Node) {
	w := n.world
	read := &Request{node: n, Path: Local}
	read.Call = int64(w.Now())
	read.Return = read.Call
	w.Run(disputeGap) // As at the end of a run, the record knows how each dispute went on.
	if excess := w.clockRecord.excess(read); excess > 0 {
		w.Failf("wrong answer: a read that is stale by %v would be excused", excess)
	}
}
