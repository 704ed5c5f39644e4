package history

import (
	"slices"
	"strings"
	"testing"
)

func done(call, ret int64, command, reply string) Op {
	return Op{Node: "use-1", Args: strings.Fields(command), Call: call, Return: ret, Reply: reply, Outcome: OutcomeOf(reply)}
}

func unknown(call int64, command string) Op { return done(call, call+1, command, "-UNKNOWN\r\n") }
func refused(call int64, command string) Op { return done(call, call+1, command, "-TRYAGAIN\r\n") }

func behind(index int, op Op) Op {
	op.After = index + 1
	return op
}

func at(node string, op Op) Op {
	op.Node = node
	return op
}

// logOf numbers commands from 1.
func logOf(commands ...string) []Entry {
	log := []Entry{}
	for i, command := range commands {
		token, args := splitOnce(strings.Fields(command))
		log = append(log, Entry{Position: uint64(i + 1), Args: args, Token: token})
	}
	return log
}

func TestRejects(t *testing.T) {
	setA, setB := done(0, 1, "SET k a", replyOK), done(2, 3, "SET k b", replyOK)
	for name, c := range map[string]struct {
		ops    []Op
		log    []Entry
		kind   Kind
		blamed []int
	}{
		"stale value": {kind: WrongAnswer, blamed: []int{0, 2, 3}, ops: []Op{
			setA, done(1, 2, "GET k", bulk("a")), setB, done(4, 5, "GET k", bulk("a")), done(6, 7, "GET k", bulk("b"))}},
		"stale absence": {kind: WrongAnswer, blamed: []int{0, 1}, ops: []Op{setA, done(2, 3, "GET k", absent)}},
		"stale presence": {kind: WrongAnswer, ops: []Op{
			setA, done(2, 3, "DEL k", integer(1)), done(4, 5, "EXISTS k", integer(1))}},
		"new then old in two regions": {kind: WrongAnswer, blamed: []int{0, 1, 2, 3}, ops: []Op{
			setA, done(2, 20, "SET k b", replyOK), done(4, 5, "GET k", bulk("b")), at("apn-1", done(6, 7, "GET k", bulk("a")))}},
		"lost write, by its reads": {kind: WrongAnswer, ops: []Op{
			done(0, 1, "INCR n", integer(1)), done(2, 3, "INCR n", integer(2)), done(4, 5, "INCR n", integer(2))}},
		"lost write, by the log": {kind: LostWrite, blamed: []int{0}, ops: []Op{setA, setB}, log: logOf("SET k b")},
		"retry applied twice": {kind: WrongAnswer, ops: []Op{
			unknown(0, "ONCE t INCR n"), done(2, 3, "ONCE t INCR n", integer(2))}},
		"retry applied twice, by the log": {kind: BrokenLog, log: logOf("ONCE t SET k a", "ONCE t SET k a"), ops: []Op{
			unknown(0, "ONCE t SET k a"), done(2, 3, "ONCE t SET k a", replyOK)}},
		"repeat with another reply": {kind: WrongAnswer, ops: []Op{
			done(0, 1, "ONCE t SET k a NX", replyOK), done(2, 3, "ONCE t SET k a NX", absent)}},
		"two winners of a compare-and-set": {kind: WrongAnswer, blamed: []int{0, 1, 2}, ops: []Op{
			setA, done(2, 9, "SET k b IFEQ a", replyOK), done(2, 9, "SET k c IFEQ a", replyOK)}},
		"torn MSET": {kind: WrongAnswer, ops: []Op{
			done(0, 9, "MSET x a y a", replyOK), done(1, 2, "MGET x y", "*2\r\n"+bulk("a")+absent)}},
		"torn MSET, by single reads": {kind: WrongAnswer, ops: []Op{
			done(0, 9, "MSET x a y a", replyOK), done(1, 2, "GET x", bulk("a")), done(3, 4, "GET y", absent)}},
		"pipelined writes out of order": {kind: WrongAnswer, ops: []Op{
			done(0, 9, "SET x a", replyOK), behind(0, refused(0, "SET z a")), behind(1, done(0, 9, "SET y a", replyOK)),
			done(1, 2, "GET y", bulk("a")), done(3, 4, "GET x", absent)}},
		"unknown write lands after the next on its connection": {kind: WrongAnswer, ops: []Op{
			unknown(0, "SET k a"), behind(0, done(0, 3, "SET k b", replyOK)), done(4, 5, "GET k", bulk("a"))}},
		"read overtakes its pipeline": {kind: WrongAnswer, ops: []Op{setA, behind(0, done(0, 1, "GET k", absent))}},
		"refused write seen":          {kind: WrongAnswer, ops: []Op{refused(0, "SET k a"), done(2, 3, "GET k", bulk("a"))}},
		"refused write logged":        {kind: BrokenLog, ops: []Op{refused(0, "SET k a")}, log: logOf("SET k a")},
		"entry with another result":   {kind: BrokenLog, ops: []Op{setA}, log: []Entry{{Position: 1, Args: setA.Args, Result: "$-1\r\n"}}},
		"write that nobody sent":      {kind: BrokenLog, ops: []Op{setA}, log: logOf("SET k a", "DEL k")},
		"token on another command":    {kind: BrokenLog, ops: []Op{unknown(0, "ONCE t SET k a")}, log: logOf("ONCE t SET k b")},
		"log against real time":       {kind: BrokenLog, ops: []Op{setA, setB}, log: logOf("SET k b", "SET k a")},
		"log against a pipeline": {kind: BrokenLog, log: logOf("SET y a", "SET x a"), ops: []Op{
			done(0, 9, "SET x a", replyOK), behind(0, done(0, 9, "SET y a", replyOK))}},
		"replay gives another winner": {kind: BrokenLog, log: logOf("SET k b NX", "SET k a NX"), ops: []Op{
			done(0, 9, "SET k a NX", replyOK), done(0, 9, "SET k b NX", absent)}},
		"read against the log's order": {kind: WrongAnswer, log: logOf("SET k a", "SET k b"), ops: []Op{
			done(0, 3, "SET k a", replyOK), setB, done(4, 5, "GET k", bulk("a"))}},
		"unlogged write seen": {kind: WrongAnswer, log: logOf(), ops: []Op{unknown(0, "SET k a"), done(2, 3, "GET k", bulk("a"))}},
	} {
		t.Run(name, func(t *testing.T) {
			got := Check(c.ops, Options{Log: c.log})
			if got.Verdict != Violation || got.Kind != c.kind || c.blamed != nil && !slices.Equal(got.Ops, c.blamed) {
				t.Fatalf("got kind %d, %v\nwant kind %d blaming %v", got.Kind, got, c.kind, c.blamed)
			}
		})
	}
}

func TestAccepts(t *testing.T) {
	for name, c := range map[string]struct {
		ops []Op
		log []Entry
	}{
		"unknown write lands late, behind a read on its connection": {log: logOf("SET k a"), ops: []Op{
			unknown(0, "SET k a"), behind(0, done(0, 5, "GET k", absent)), done(8, 9, "GET k", bulk("a"))}},
		"unknown write never lands": {log: logOf(), ops: []Op{unknown(0, "SET k a"), done(8, 9, "GET k", absent)}},
		"different keys show out of log order": {log: logOf("SET x a", "SET y a"), ops: []Op{
			done(0, 9, "SET x a", replyOK), done(0, 2, "SET y a", replyOK), done(3, 4, "MGET x y", "*2\r\n"+absent+bulk("a"))}},
		"retry after a refusal": {log: logOf("XADD perch:log * f v", "SET other v", "ONCE t INCR n"), ops: []Op{
			refused(0, "ONCE t INCR n"), done(2, 3, "once t incr n", integer(1))}},
	} {
		for _, log := range [][]Entry{nil, c.log} {
			if got := Check(c.ops, Options{Log: log}); !got.OK() {
				t.Errorf("%s, log %v: %v", name, log, got)
			}
		}
	}
}

func TestModelAnswersAsRedisDoes(t *testing.T) {
	store := Store{}
	for _, step := range [][2]string{
		{"SET k a XX", "$-1"}, {"SET k a IFEQ a", "$-1"}, {"SET k a NX GET", "$-1"}, {"SET k b NX GET", "$1 a"},
		{"SET k b IFEQ a", "+OK"}, {"SET k c XX GET", "$1 b"}, {"DELIFEQ k b", ":0"}, {"INCR k", "-ERR"},
		{"MSET j 1 j 01", "+OK"}, {"INCR j", "-ERR"}, {"EXISTS j j n", ":2"}, {"MGET k n", "*2 $1 c $-1"},
		{"DELIFEQ k c", ":1"}, {"DEL j j k", ":1"}, {"INCRBY n 9223372036854775807", ":9223372036854775807"},
		{"INCR n", "-ERR"}, {"INCRBY m -3", ":-3"}, {"GET m", "$2 -3"},
	} {
		reply, err := store.Do(strings.Fields(step[0]))
		if got := strings.Join(strings.Fields(canonical(reply)), " "); err != nil || got != step[1] {
			t.Fatalf("%s gave %q, %v; want %q", step[0], got, err, step[1])
		}
	}
}

func TestWhatCannotBeJudgedIsNoPass(t *testing.T) {
	if got := Check([]Op{done(0, 1, "PFADD k a", integer(1))}, Options{}); got.Verdict != Unfinished {
		t.Errorf("unknown command: %v", got)
	}
	ops, _ := generate(1, shape{ops: 2000, keys: 4, concurrency: 40})
	if got := Check(ops, Options{Budget: 1}); got.Verdict != Unfinished {
		t.Errorf("no budget: %v", got)
	}
}

func TestMergeLogs(t *testing.T) {
	log := logOf("SET k a", "SET k b", "SET k c")
	otherHash := slices.Clone(log)
	otherHash[2].Hash = "ff"
	for name, c := range map[string]struct {
		logs map[string][]Entry
		want Verdict
	}{
		"overlapping":    {map[string][]Entry{"a": log[1:], "b": log[:2], "c": nil}, Linearizable},
		"forked command": {map[string][]Entry{"a": log, "b": logOf("SET k a", "SET k x")}, Violation},
		"forked hash":    {map[string][]Entry{"a": log, "b": otherHash[2:]}, Violation},
		"gap":            {map[string][]Entry{"a": log, "b": {log[0], log[2]}}, Violation},
		"unread stretch": {map[string][]Entry{"a": log[:1], "b": log[2:]}, Unfinished},
	} {
		merged, got := MergeLogs(c.logs)
		if got.Verdict != c.want || got.OK() && !slices.EqualFunc(merged, log, Entry.Equal) {
			t.Errorf("%s: got %v, %v; want %v", name, merged, got, c.want)
		}
	}
}
