package kv

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// watchFence returns the watch's number in lane 0.
func (n *node) watchFence(prefix string, names ...Name) string {
	var list []byte
	for _, name := range names {
		list = AppendName(list, name)
	}
	command, err := Encode(append(words("FENCEWATCH 0 0"), []byte(prefix), []byte("mark"), list), 0, wire.Time{})
	if err != nil {
		n.t.Fatal(err)
	}
	return strings.Trim(string(n.apply(command)), ":\r\n")
}

func (n *node) isWatching(number string) bool {
	return !strings.HasPrefix(n.do("EXECFENCED 0 "+number+" 3 EVAL return 0"), "-FENCED")
}

// namesAfter asks XINFO NAMES.
func (n *node) namesAfter(prefix string, position uint64) (names []Name) {
	q, err := n.query(words(fmt.Sprintf("XINFO NAMES perch:log:%s %d mark", prefix, position)), []byte{formBarrier})
	if err != nil {
		n.t.Fatal(err)
	}
	rest := n.pages(q, nil)[len("*5\r\n"):]
	for range 4 {
		_, rest = resp.CutReply(rest)
	}
	_, list, _ := strings.Cut(string(rest), "\r\n")
	EachName([]byte(list), func(name Name) { names = append(names, name) })
	return names
}

// An undo goes on after a watch has ended only because the stream then shows why. So the two must agree.
func TestAWriteNamesTheSameToAWatchAndInTheStream(t *testing.T) {
	k := NamesOf([]byte("k"))
	known := map[string]Name{
		"every": EveryKey, "whole": k.Whole(), "deadline": k.Deadline(), "ending": k.Ending(), "some": k.SomeMember(),
		"a": k.Member([]byte("a")), "b": k.Member([]byte("b")), "1": k.Member([]byte("1")), "foreign": NamesOf([]byte("other")).Whole(),
	}
	for write, want := range map[string]string{
		"SADD k a": "a some", "SREM k b 1": "1 b some", "HSET k a 1 b 1": "a b some", "HINCRBY k a 1": "a some", "HSETNX k b 1": "b some",
		"ZADD k NX CH 1 a 1 b": "a b some", "ZINCRBY k 1 a": "a some", "SMOVE other k a": "a some", "SPOP k": "whole", "RENAME other k": "whole",
		"PERSIST k": "deadline", "EXPIRE k 5": "deadline", "EXPIRE k 0": "whole", "EXPIREAT k 5": "whole", "PEXPIREAT k 5000": "whole", "PEXPIREAT k 5001": "deadline",
		"EVAL return 1 k": "whole", "EXEC 2 GET k 3 SADD k a": "a some", "FLUSHALL": "every", "SET other 1": "", "SET k mark": "", "SCARD k": "",
	} {
		n := newNode(t)
		n.script("SADD k a => :1")
		watches := map[string]string{}
		for label, name := range known {
			watches[label] = n.watchFence("k", name)
		}
		n.restart()
		n.apply(n.dated(5000, 0, write))
		n.restart()
		told := n.namesAfter("k", 1)
		for label, name := range known {
			if isNamed := slices.Contains(strings.Fields(want), label); slices.Contains(told, name) != isNamed || n.isWatching(watches[label]) == isNamed {
				t.Errorf("%s: the stream or a watch is wrong about %q", write, label)
			}
		}
	}
}

func TestFenceWatchesEndWithTheirRunAndStayBounded(t *testing.T) {
	n := newNode(t)
	first := n.watchFence("", 1)
	n.script("EXECFENCED 1 " + first + " 2 DEL k => -FENCED...\nMSETFENCED 0 " + first + " k 1 => -FENCED...\nFENCE 0 " + first + " => -FENCED...")
	var last string
	for i := range maxUsersNames / leastWatchCost {
		if !n.isWatching(first) {
			t.Fatalf("%d more watches have ended the first", i)
		}
		last = n.watchFence("", 1, 1, 2)
	}
	if n.isWatching(first) || !n.isWatching(last) {
		t.Error("the oldest watch has not made room")
	}
	n.script("FENCE 0 0 => :1")
	if n.isWatching(last) || n.records(recordFenceWatch) > 0 || len(n.fenceWatches.byName) > 0 {
		t.Error("a watch has outlived its lane's number")
	}
	n.script("FENCEWATCH 0 0 p mark 12345678 => -FENCED...\nFENCEWATCH 0 1 p mark 1234567 => -ERR FENCEWATCH takes...")

	left := strings.TrimPrefix(n.do("FENCEWATCH 0 1 p mark 12345678"), ":")
	n.stream.last += maxFenceWatchAge
	if n.script("SET k 1 => +OK"); n.isWatching(left) {
		t.Error("a killed run's watch stays for ever")
	}
}

func TestFencedScriptsWaitForTheirLevel(t *testing.T) {
	for _, line := range []string{"EXECFENCED 0 0 3 EVAL return 0", "FENCEWATCH 0 0 p mark 12345678"} {
		args := words(line)
		if err := newNodeAt(t, version.FenceWatches-1).CheckLevel(Lookup(args[0]), args); err == nil {
			t.Errorf("%s may enter the log of older nodes", line)
		}
	}
	newNode(t).script("EXECFENCED 0 0 2 DEL k 3 EVAL return 0 => -ERR each step...")
}

// gappedState lacks one record of the stream, as when a trim overtakes a reading.
type gappedState struct {
	machine.State
	position uint64
}

func (s gappedState) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	s.State.Scan(space, from, to, func(key, value []byte) bool { return numberOf(key) == s.position || visit(key, value) })
}

func TestNamesStopAtAGapInTheStream(t *testing.T) {
	n := newNode(t)
	for i := range 4 {
		n.script("SET k " + strconv.Itoa(i) + " => +OK")
	}
	q := namesQuery{interest{[]byte{}, []byte("mark")}, 1}
	if reply := q.appendReply(nil, gappedState{n.state, 3}, Bounds{First: 1, Last: 4}); !strings.Contains(string(reply), "\r\n:2\r\n") {
		t.Errorf("it has read on: %q", reply)
	}
}

func TestAWriteAsksEachFenceWatchOnceForEachKey(t *testing.T) {
	n, k := newNodeAt(t, version.FenceWatches), NamesOf([]byte("k"))
	const watches = 100
	var spared string
	for range watches {
		spared = n.watchFence("other", k.Member([]byte("a")), k.Member([]byte("b")))
	}
	second := n.watchFence("l", NamesOf([]byte("l")).Member([]byte("a")), k.Member([]byte("a")))
	n.send("SADD k" + strings.Repeat(" a b", 1000))
	if asked := n.fenceWatches.questions; asked != watches+1 || !n.isWatching(spared) || !n.isWatching(second) {
		t.Errorf("%d watches were asked %d times, or have ended", watches+1, asked)
	}
	if n.send("EXEC 3 SADD k a 3 SADD l a"); n.isWatching(second) {
		t.Error("a watch that one key has spared was not asked about the next")
	}
}
