package kv

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// numbered repeats some words for each number in [from, to), which takes the place of every #.
func numbered(pattern string, from, to int) string {
	var text strings.Builder
	for i := from; i < to; i++ {
		text.WriteString(strings.ReplaceAll(pattern, "#", fmt.Sprint(i)))
	}
	return text.String()
}

// send runs a command as this release logs it, and returns its reply on one line.
func (n *node) send(line string) string {
	reply := n.apply(Owner(0).Meter(encode(n.t, line)))
	return strings.TrimSpace(strings.ReplaceAll(string(reply), "\r\n", " "))
}

// expect takes pairs of a command and the start of its reply.
func (n *node) expect(pairs ...string) {
	n.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if got := n.send(pairs[i]); !strings.HasPrefix(got+" ", pairs[i+1]+" ") {
			n.t.Errorf("%.80s: got %.200q, want %q", pairs[i], got, pairs[i+1])
		}
	}
}

// savedPages leaves out the counter of generations.
func (n *node) savedPages() (count int) {
	n.state.Scan(machine.Data, pageName{1, 0}.appendKey(nil), []byte(PagesEnd), func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

// A filler spells the commands of one type of collection, on the key k.
type filler struct{ add, item, count, remove, name string }

var fillers = map[string]filler{
	"hash": {"HSET k", " member:# #", "HLEN k", "HDEL k", " member:#"},
	"set":  {"SADD k", " member:#", "SCARD k", "SREM k", " member:#"},
	"zset": {"ZADD k", " # member:#", "ZCARD k", "ZREM k", " member:#"},
	"list": {"RPUSH k", " member:#", "LLEN k", "EXEC", " 4 LREM k 1 member:#"},
}

func (n *node) fill(f filler, count int) {
	for from := 0; from < count; from += 5000 {
		n.send(f.add + numbered(f.item, from, min(from+5000, count)))
	}
	n.expect(f.count, fmt.Sprint(":", count))
}

func (n *node) freeOrphans() {
	for range 50 {
		n.chores(0)
	}
}

func TestEveryEndOfALargeCollectionFreesItsPages(t *testing.T) {
	for name, f := range fillers {
		for _, ending := range []string{
			"DEL k", "SET k v", "MSET j v k v", "SET k v XX", "RENAME other k", "COPY other k REPLACE", "SUNIONSTORE k none", "FLUSHALL",
			"PEXPIREAT k 5", "EXEC 3 RENAME k j 3 SET j v", f.remove + numbered(f.name, 0, 2000), f.remove + numbered(f.name, 3, 2000),
		} {
			n := newNode(t)
			n.fill(f, 2000)
			if size, _ := strconv.Atoi(n.send("MEMORY USAGE k")[1:]); size < 2000*12 || size > 2000*60 {
				t.Errorf("the %s is said to take %d bytes", name, size)
			}
			n.expect("SET other v", "+OK", "TYPE k", "+"+name)
			n.send(ending)
			n.restart()
			for _, chore := range n.Chores(wire.Time{Wall: time.Second}) {
				n.apply(chore)
			}
			if n.freeOrphans(); n.savedPages()+n.records(recordSuspect)+n.records(recordGeneration) > 0 {
				t.Errorf("%s, %.30s: %d pages are left, or a record", name, ending, n.savedPages())
			}
		}
	}
}

func TestAKeyThatIsMadeAgainHasNoneOfItsOldMembers(t *testing.T) {
	for _, f := range fillers {
		n := newNode(t)
		n.fill(f, 2000)
		n.expect("SET k v", "+OK", "DEL k", ":1")
		stale := n.Chores(wire.Time{})
		n.restart()
		n.send(f.add + numbered(f.item, 5000, 5500))
		for _, chore := range stale {
			n.apply(chore)
		}
		n.expect(f.count, ":500")
		n.send(f.remove + numbered(f.name, 5000, 5500))
		if n.expect("EXISTS k", ":0"); n.savedPages() > 0 {
			t.Errorf("%d pages are left", n.savedPages())
		}
	}
}

func TestAChoreFreesNoLivingPage(t *testing.T) {
	n := newNode(t)
	n.fill(fillers["set"], 2000)
	pages := n.savedPages()
	n.expect("RENAME k j", "+OK", "PEXPIREAT j 99", ":1", "PERSIST j", ":1")
	n.freeOrphans()
	n.apply(append(appendNumber(nil, formFree, 0), appendNumber(nil, 0, 1)[1:]...))
	if n.expect("SMEMBERS j", "~2000"); n.savedPages() != pages || n.records(recordSuspect) > 0 {
		t.Errorf("%d of %d pages are left, and %d suspects", n.savedPages(), pages, n.records(recordSuspect))
	}
}

func (n *node) workOf(command []byte) int {
	n.slot++
	result, changes := n.Parse(command).Apply(n.slot, true, nil)
	n.state.Apply(changes)
	if result.Reply[0] == '-' {
		n.t.Fatalf("%.80q: %s", command, result.Reply)
	}
	return result.Work
}

func TestACommandsCostFollowsWhatItTouches(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string][]string{
		"hash": {"HGET k member:7", "HSET k new 1", "HDEL k member:8", "HLEN k", "HSCAN k 2000000000", "HRANDFIELD k 3", "EXPIRE k 9", "RENAME k j", "DEL j"},
		"set":  {"SISMEMBER k member:7", "SPOP k", "SMOVE k few member:9", "SINTER k few", "SDIFF few k", "SINTERCARD 2 k k LIMIT 5", "UNLINK k"},
		"zset": {
			"ZREVRANK k member:7", "ZINCRBY k 20000 member:9", "ZCOUNT k 5 49000", "ZRANGE k 0 inf BYSCORE LIMIT 40000 10", "ZPOPMIN k",
			"ZREMRANGEBYRANK k 5 -5",
		},
		"list": {"LINDEX k 25000", "LSET k 25000 x", "LRANGE k 30000 30010", "LMOVE k k LEFT RIGHT", "RPOP k 10", "LTRIM k 100 110"},
	} {
		n := newNode(t)
		n.fill(fillers[name], 50_000)
		for _, line := range lines {
			command := Owner(0).Meter(encode(t, line))
			estimate := n.Quote(command).Estimate(machine.Thorough).Work
			if work := n.workOf(command); work > 32<<10 || work > estimate || estimate > 256<<10 {
				t.Errorf("%s cost %d, and its estimate was %d", line, work, estimate)
			}
		}
		for n.savedPages() > 0 {
			if work := n.workOf(withoutTicks(n.Chores(wire.Time{}))[0]); work > maxFreeingWork*9/8 {
				t.Errorf("a chore cost %d", work)
			}
		}
	}
}

func TestAScanReturnsEachLastingMemberWhateverChanges(t *testing.T) {
	n := newNode(t)
	n.fill(fillers["set"], 1000)
	seen := map[string]int{}
	for cursor, step := "0", 0; ; step++ {
		reply := strings.Fields(n.send("SSCAN k " + cursor))
		for i := 5; i < len(reply); i += 2 {
			seen[reply[i]]++
		}
		if cursor = reply[2]; cursor == "0" {
			break
		}
		n.send([]string{"SADD k", "SREM k"}[step%2] + numbered(" passing:#", 0, 500))
		n.send("SREM k " + reply[5])
		n.send("SUNIONSTORE k k") // which gives it new pages
	}
	for member := range strings.FieldsSeq(numbered(" member:#", 0, 1000)) {
		if seen[member] != 1 {
			t.Errorf("%s was returned %d times", member, seen[member])
		}
	}
}

func TestDrawsAreFair(t *testing.T) {
	for _, size := range []int{20, 600} {
		n := newNode(t)
		n.fill(fillers["set"], size)
		drawn := map[string]int{}
		for range 400 {
			for word := range strings.FieldsSeq(n.send(fmt.Sprint("SRANDMEMBER k ", size/2))) {
				drawn[word]++
			}
		}
		popped := n.send(fmt.Sprint("SPOP k ", size-1)) + " " + n.send("SPOP k") + " "
		for member := range strings.FieldsSeq(numbered(" member:#", 0, size)) {
			if drawn[member] < 150 || drawn[member] > 250 || strings.Count(popped, member+" ") != 1 {
				t.Errorf("%s was in %d halves of 400, or was not popped once", member, drawn[member])
			}
		}
		n.expect("EXISTS k", ":0")
	}
}

func TestACommandThatIsTooMuchWorkLeavesEveryPageAlone(t *testing.T) {
	n := newNode(t)
	wide := " " + strings.Repeat("x", MaxValueSize)
	for range 20 {
		n.send("RPUSH k" + wide)
	}
	before := n.state.Clone()
	n.expect(
		"LRANGE k 0 -1", "-ERR reply is over",
		"SRANDMEMBER none -9999999999", "*0",
		"EXEC 2 LPOP k 3 COPY k j", "-ERR the command is too much work,",
		"EXEC 2 LPOP k 3 LPOP k 19", "-ERR reply is over",
	)
	if !n.state.SavesTheSameAs(before) {
		t.Error("the state has changed")
	}
	n.expect("LPOP k 19", "-ERR reply is over", "LLEN k", ":20", "SADD s a", ":1", "SRANDMEMBER s -9999999999", "-ERR the command is too much work,")
}

func TestAMissingPageIsAnErrorAndNoAbsence(t *testing.T) {
	n := newNode(t)
	n.fill(fillers["list"], 2000)
	key := pageName{1, 1}.appendKey(nil)
	n.state.Put(n.slot, key, gate.Hash(key), nil)
	const damaged = "-ERR a part of the collection is missing"
	n.expect("LINDEX k 0", damaged, "LPUSH k x", damaged, "LLEN k", ":2000", "DEL k", ":1")
}

func TestNoClientCanNameAPage(t *testing.T) {
	page := string(counterPage.appendKey(nil))
	for _, line := range []string{"GET P", "MSET a 1 P 2", "WATCH P", "EVAL return 1 P", "ZUNIONSTORE P 1 a", "LMPOP 2 a P LEFT"} {
		if _, err := Encode(words(strings.Replace(line, " P", " "+page, 1)), 0, wire.Time{}); err != errPageKey {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestEntriesOfEarlierReleasesKeepTheirResults(t *testing.T) {
	n := newNode(t)
	n.script("HSET k" + numbered(" member:# #", 0, 40_000) + ` => :40000
		SET j v IFNE w => -ERR syntax error
		HSCAN k 0 NOVALUES => -ERR syntax error`)
	if n.expect("HGET k member:7", "$1 7"); n.savedPages() > 0 {
		t.Error("an earlier release's hash has pages")
	}
	if n.expect("HSET k new 1", ":1", "HLEN k", ":40001", "HGET k member:7", "$1 7"); n.savedPages() == 0 {
		t.Error("the hash is still one record after a write")
	}
}

func TestConditionsOfInequality(t *testing.T) {
	newNode(t).expect(
		"SET k a IFNE a", "+OK", "SET k b IFNE a", "_", "SET k b IFNE x GET", "$1 a", "SET k c IFNE x NX", "-ERR syntax error",
		"DELEX k IFEQ a", ":0", "DELEX k IFNE b", ":0", "DELEX k IF b", "-ERR Invalid condition.", "DELEX k IFEQ", "-ERR wrong number",
		"DELEX k IFNE a", ":1", "DELEX k IFNE a", ":0", "SET k a", "+OK", "DELEX k IFEQ a", ":1",
		"SADD k a", ":1", "SET k b IFNE a", "-WRONGTYPE", "DELEX k IFNE a", "-ERR Key should be", "DELEX k", ":1",
	)
}

func TestEveryCommandOnCollectionsHasAReach(t *testing.T) {
	for _, command := range Commands {
		if command.IsTransaction() {
			continue // Its steps have them.
		}
		args := words(command.Name + " a b c d e")
		if _, listed := reaches[command.Name]; command.run != nil && listed != tariffOf(&command, args).onCollections {
			t.Errorf("%s needs either a tariff or a reach", command.Name)
		}
	}
}

// collectionSteps are for random logs. h, s, z and l stand for keys that are mostly of one type, and + for many of the words after it.
var collectionSteps = []string{
	"HSET h + M V", "HDEL h + M", "HINCRBY h M 2", "HRANDFIELD h I WITHVALUES", "HSCAN h 9 NOVALUES", "HGETALL h",
	"SADD s + M", "SREM s + M", "SPOP s", "SPOP s I", "SMOVE s s M", "SRANDMEMBER s I", "SINTERCARD 2 s s", "SDIFF s s", "SSCAN s 0",
	"SINTERSTORE s s s", "SUNIONSTORE s s s", "SDIFFSTORE s s s",
	"ZADD z + I M", "ZADD z GT CH + I M", "ZINCRBY z I M", "ZREM z + M", "ZREMRANGEBYRANK z I I", "ZREMRANGEBYSCORE z I I", "ZREMRANGEBYLEX z [m2 +",
	"ZPOPMIN z", "ZPOPMAX z I", "ZMPOP 2 z z MIN COUNT I", "BZPOPMIN z z 0", "BZPOPMAX z 1", "BZMPOP 0 1 z MAX",
	"ZRANGESTORE z z I I", "ZINTERSTORE z 2 z s", "ZUNIONSTORE z 2 z z WEIGHTS 0.1 I", "ZDIFFSTORE z 2 z s",
	"ZSCORE z M", "ZMSCORE z M M", "ZCARD z", "ZRANK z M", "ZREVRANK z M WITHSCORE", "ZCOUNT z I I", "ZLEXCOUNT z - (m5", "ZRANGE z I I WITHSCORES",
	"ZREVRANGE z I I", "ZRANGEBYSCORE z I I LIMIT N I", "ZREVRANGEBYSCORE z I I", "ZRANGEBYLEX z - +", "ZREVRANGEBYLEX z [m5 -",
	"ZRANDMEMBER z I", "ZSCAN z 0", "ZINTER 2 z z", "ZUNION 2 z s AGGREGATE MAX", "ZDIFF 2 z z", "ZINTERCARD 2 z s",
	"LPUSH l + M", "RPUSH l + M", "LPUSHX l V", "RPUSHX l V", "LPOP l", "RPOP l I", "LMPOP 2 l l LEFT COUNT I", "LMOVE l l LEFT RIGHT", "RPOPLPUSH l l",
	"BLPOP l l 0", "BRPOP l 1", "BLMPOP 0 1 l RIGHT", "BLMOVE l l RIGHT RIGHT 0", "BRPOPLPUSH l l 0", "LSET l I V", "LINSERT l AFTER M V",
	"LREM l I M", "LTRIM l I I", "LLEN l", "LINDEX l I", "LRANGE l I I", "LPOS l M RANK I COUNT N",
	"DELEX K IFNE V", "SET K V IFNE V", "COPY z z REPLACE", "COPY h K", "RENAME l l", "RENAME s K", "DEL h s z l", "SET s V", "PEXPIRE s T", "PEXPIRE l T",
}

// drawForCollections returns the word that a letter of collectionSteps stands for, or else the letter.
func drawForCollections(random *rand.Rand, word []byte) []byte {
	switch string(word) {
	case "h", "s", "z", "l":
		return fmt.Append(word, random.IntN(2))
	case "M":
		return fmt.Appendf(nil, "m%-100d", random.IntN(100))
	case "I":
		return fmt.Append(nil, random.IntN(80)-20)
	}
	return word
}

// FuzzCollectionCommands gives any words to any command, on small and large collections. A write must cost no more
// than its estimate, and a read must reply in RESP2 as its reply in RESP3 is translated.
func FuzzCollectionCommands(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, step := range collectionSteps {
		var line []string
		for _, word := range words(strings.Replace(step, " + ", " ", 1)) {
			line = append(line, strings.TrimSpace(string(drawForCollections(random, word))))
		}
		f.Add(strings.Join(line, " "))
	}
	filled := newNode(f)
	for i, size := range []int{5, 900} {
		filled.send(fmt.Sprint("HSET h", i, numbered(" m# #", 0, size)))
		filled.send(fmt.Sprint("SADD s", i, numbered(" m#", 0, size)))
		filled.send(fmt.Sprint("ZADD z", i, numbered(" # m#", 0, size)))
		filled.send(fmt.Sprint("RPUSH l", i, numbered(" m#", 0, size)))
	}
	f.Fuzz(func(t *testing.T, line string) {
		args := words(line)
		command, err := Resolve(args)
		if err != nil || command.run == nil || !tariffOf(command, args).onCollections || command.IsTransaction() {
			return
		}
		state := filled.state.Clone()
		n := &node{Machine: NewMachine(state), t: t, state: state, slot: filled.slot}
		quote := n.Quote(encode(t, line))
		quote.Estimate(machine.Thorough)
		reply := n.apply(quote.Commit(maxWork))
		if whole, rest := resp.CutReply(reply); len(whole) == 0 || len(rest) > 0 || strings.Contains(string(reply), "send it again") {
			t.Fatalf("it replied %.200q", reply)
		}
		if command.Kind != Read || command.IsRandom() {
			return
		}
		hashes := make([]uint64, len(command.Keys.Of(args)))
		local := n.NewReader(state, nil).Read(nil, resp.V2, command, args, hashes)
		if logged := command.Shapes(args).At(0).Append(nil, resp.V2, reply); string(local) != string(logged) {
			t.Fatalf("it replied %.200q locally, and %.200q through the log", local, logged)
		}
	})
}

// A forgetfulState has in memory only the keys that have been read since it was made.
type forgetfulState struct {
	*kvtest.State
	known map[string]bool
}

func (s forgetfulState) InMemory(keys [][]byte, _ []uint64) bool { return s.known[string(keys[0])] }

func (s forgetfulState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	s.known[string(key)] = true
	return s.State.Get(dst, key, hash, limit)
}

func TestLoadersBringInEveryPageThatAWriteReads(t *testing.T) {
	n := newNode(t)
	n.fill(fillers["zset"], 5000)
	for _, line := range []string{"ZADD k 4000 member:7", "EXEC 3 SET j v 3 ZPOPMAX k 300", "ZREM k" + numbered(" member:#", 0, 200), "COPY k j"} {
		for _, isRequested := range []bool{false, true} {
			state := forgetfulState{n.state.Clone(), map[string]bool{"k": true, "j": true}}
			m := NewMachine(state)
			op := m.Parse(Owner(0).Meter(encode(t, line)))
			load := op.AppendLoads(nil)[0]
			if isRequested {
				load = m.Parse(m.RequestLoad(load)).AppendLoads(nil)[0]
			}
			if load.Walk(false) || len(state.known) > 2 {
				t.Errorf("%.30s: a walk in memory read the disk, or missed nothing", line)
			}
			load.Walk(true)
			loaded := len(state.known)
			if op.Apply(n.slot+1, true, nil); len(state.known) > loaded {
				t.Errorf("%.30s: %d keys were loaded, and it read %d", line, loaded, len(state.known))
			}
		}
	}
}

func TestStoresInFlightToOneKeyDoNotRaiseEachOthersEstimates(t *testing.T) {
	n := newNode(t)
	n.fill(fillers["set"], 20)
	for i := range 1000 {
		quote := n.Quote(encode(t, "SUNIONSTORE j k"))
		if work := quote.Estimate(machine.Thorough).Work; work > 128<<10 {
			t.Fatalf("with %d in flight, the estimate is %d", i, work)
		}
		quote.Commit(i + 1)
	}
}
