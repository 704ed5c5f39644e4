package kv

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/examples/mirror/model"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var effectSeeds = flag.Uint64("effects.seeds", 36, "how many logs TestEffectsAloneKeepAMirror runs")

// listSteps have few and short elements, so that those which one step adds are often removed or searched for by the next.
var listSteps = []string{
	"RPUSH l N V N", "LPUSH l V N", "RPUSH l N N N N", "LPOP l", "RPOP l", "LREM l N V", "LREM l -1 N", "LREM l -2 N", "LSET l N V", "LSET l -1 V",
	"LINSERT l BEFORE N V", "LINSERT l AFTER V N", "LTRIM l N -1", "LTRIM l 0 -2", "LMOVE l l LEFT LEFT", "LMOVE l l RIGHT LEFT", "LMOVE l l LEFT RIGHT",
	"PEXPIRE l T", "PERSIST l", "RENAME l l", "COPY l l REPLACE",
}

// movingSteps pass large collections from key to key.
var movingSteps = []string{
	"SADD s + M", "SADD s + M", "SREM s + M", "RENAME s s", "RENAME s K", "RENAME K s", "RENAME K K", "RENAMENX s K", "DEL s", "SADD K M", "SREM K + M",
	"RPUSH l + M", "RENAME l l", "RENAME l s", "LPOP l", "PEXPIRE s T", "PERSIST K", "HSET h + M V", "HDEL h + M", "RENAME h h", "ZADD z + I M", "RENAME z z",
}

// longStringSteps change a part of a string that is too long to be sent whole.
var longStringSteps = slices.Repeat([]string{"SETRANGE K 1100 V", "APPEND K V"}, 4)

// eachStepScript runs the steps in ARGV, each after the number of its words.
const eachStepScript = "local i = 1 while i <= #ARGV do redis.pcall(unpack(ARGV, i+1, i+ARGV[i])) i = i+ARGV[i]+1 end"

// One machine runs a random log on all keys, and is read after every command. Another runs it with shares, and may not read
// a spread key. Followers of some prefixes take that one's stream, and build their keys from nothing but its effects (R39).
func TestEffectsAloneKeepAMirror(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range *effectSeeds {
		d := newDifferential(t, seed)
		d.steps = [][]string{
			slices.Concat(randomSteps, longStringSteps), slices.Concat(randomSteps, collectionSteps, collectionSteps), collectionSteps, listSteps, movingSteps, movingSteps,
		}[seed%6]
		d.Retention.StreamBytes = math.MaxInt64
		listsAll := seed%6 != 5
		if !listsAll {
			d.listNoItems()
		}
		states := map[uint64]shown{}
		d.afterEach = func() {
			if _, isKnown := states[d.Position()]; !isKnown {
				states[d.Position()] = readAll(d.Machine, midSlot{d.state, d.Machine}, d.keysInUse())
			}
		}
		for switchAt := d.random.IntN(150); d.commands < 400; d.step() {
			if d.commands >= switchAt && !d.first.window.IsOn() {
				d.spread(3000)
			}
			if d.chance(5) {
				d.runStepsInAScript()
			}
		}
		d.endSlot()
		for _, prefix := range []string{"", "k", "k2", "h1", "s", "s0", "z1", "l", "l0", "bull:"} {
			f := follower{t: t, name: fmt.Sprintf("seed %d, prefix %q", seed, prefix), prefix: prefix, keys: model.Keys{}, mayReload: !listsAll, seen: seen}
			f.follow(d.first.state.State, d.Position(), states)
		}
	}
	t.Log(seen)
	for _, what := range strings.Fields("SET SETRANGE DEL FLUSHALL PEXPIREAT PERSIST HSET HDEL SADD SREM ZADD ZREM LPUSH RPUSH LTRIM LSET LINSERT LREM RENAME RELOAD stand-in closed") {
		if seen[what] == 0 {
			t.Errorf("no effect had %s", what)
		}
	}
}

// listNoItems has every large collection count as too large for the effects of a RENAME.
func (d *differential) listNoItems() {
	for _, m := range []*Machine{d.Machine, d.first.Machine, d.origin.Machine} {
		m.scripts.listingWork = 0
	}
}

func (w *logWriter) keysInUse() []string {
	return append(strings.Fields("ban:42 k2 k3 k4 k5 k6 bull:0 bull:1 bull:2 h0 h1 s0 s1 z0 z1 l0 l1"), w.twin)
}

func (w *logWriter) runStepsInAScript() {
	var keys, steps [][]byte
	for range 1 + w.random.IntN(6) {
		step := w.draw(w.steps...)
		if command := Lookup(step[0]); command.isCallable() {
			keys = append(keys, command.Keys.Of(step)...)
			steps = append(append(steps, fmt.Append(nil, len(step))), step...)
		}
	}
	args := slices.Concat([][]byte{[]byte("EVAL"), []byte(eachStepScript), fmt.Append(nil, len(keys))}, keys, steps)
	w.append(w.meter(0, w.encode(0, 0, args)))
}

// shown is what reads show of some keys. A key that is closed, but still in the state, has a nil value.
type shown map[string]*model.Value

func readAll(m *Machine, state machine.State, keys []string) shown {
	reader := m.NewReader(state, func() wire.Time { return wire.Time{} })
	values := shown{}
	for _, key := range keys {
		if _, found := state.Get(nil, []byte(key), gate.Hash([]byte(key)), 1); !found {
			continue
		}
		ask := func(name string, options ...string) string {
			args := slices.Concat(words(name), [][]byte{[]byte(key)}, words(strings.Join(options, " "))[:len(options)])
			return string(reader.Read(nil, resp.V2, Lookup(args[0]), args, []uint64{gate.Hash(args[1])}))
		}
		v := &model.Value{Type: strings.TrimSpace(ask("TYPE")[1:]), Items: map[string]string{}}
		deadline, _ := strconv.ParseInt(strings.TrimSpace(ask("PEXPIRETIME")[1:]), 10, 64)
		v.Deadline = max(deadline, 0)
		var pairs []string
		switch v.Type {
		case "none":
			v = nil
		case "string":
			v.Text = model.Split("*1\r\n" + ask("GET"))[0][0]
		case "list":
			v.Elements = model.Split(ask("LRANGE", "0", "-1"))[0]
		case "hash":
			pairs = model.Split(ask("HGETALL"))[0]
		case "zset":
			pairs = model.Split(ask("ZRANGE", "0", "-1", "WITHSCORES"))[0]
		case "set":
			for _, member := range model.Split(ask("SMEMBERS"))[0] {
				v.Items[member] = ""
			}
		}
		for pair := range slices.Chunk(pairs, 2) {
			v.Items[pair[0]] = pair[1]
		}
		values[key] = v
	}
	return values
}

// prefixEntries reads all of a prefix as a client would, and returns the fields of each entry.
func prefixEntries(t testing.TB, state *kvtest.State, prefix string, last uint64) map[uint64]map[string]string {
	entries := map[uint64]map[string]string{}
	for after := uint64(0); ; {
		q, err := ParseQuery([][]byte{[]byte("XREAD"), []byte("STREAMS"), []byte(prefixStream + prefix), fmt.Append(nil, after)})
		if err == nil {
			_, err = q.Bound(fmt.Appendf(nil, "*4\r\n:1\r\n:%d\r\n:0\r\n:0\r\n", last))
		}
		found := false
		if err == nil {
			found, err = q.Sift(state, 0, func(from uint64) uint64 { return from })
		}
		if err != nil {
			t.Fatal(err)
		}
		if !found {
			return entries
		}
		reply := (&node{state: state}).pages(q, nil)
		_, rest := resp.CutReply(reply[len("%1\r\n"):])
		for _, rest, _ = bytes.Cut(rest, []byte("\r\n")); len(rest) > 0; {
			var entry []byte
			entry, rest = resp.CutReply(rest)
			parts := model.Split("*1" + string(entry[len("*2"):])) // the id, and the fields
			after, _ = strconv.ParseUint(strings.TrimSuffix(parts[0][0], "-0"), 10, 64)
			entries[after] = map[string]string{}
			for pair := range slices.Chunk(parts[1], 2) {
				entries[after][pair[0]] = pair[1]
			}
		}
	}
}

type follower struct {
	t            testing.TB
	name, prefix string
	keys         model.Keys
	mayReload    bool
	seen         map[string]int
}

// follow compares the copy with the state at each position of the log, whether or not the prefix has an entry there.
func (f *follower) follow(state *kvtest.State, last uint64, states map[uint64]shown) {
	entries := prefixEntries(f.t, state, f.prefix, last)
	for position := uint64(1); position <= last; position++ {
		fields, want := entries[position], states[position]
		failf := func(format string, args ...any) {
			f.t.Fatalf("%s, position %d: %s\nthe entry is %.1500q", f.name, position, fmt.Sprintf(format, args...), fields)
		}
		effects := model.Split(fields["effects"])
		if err := f.checkSecrets(fields, effects, want); err != nil {
			failf("%v", err)
		}
		for _, effect := range effects {
			f.seen[effect[0]]++
			if err := f.apply(effect, want); err != nil {
				failf("%v", err)
			}
		}
		if want == nil { // A command has ended its overdue keys, and its own entry follows.
			if fields != nil && fields["keys"] != "*0\r\n" && !strings.Contains(fields["command"], "EXPIRED") {
				failf("nothing was read here")
			}
			continue
		}
		if err := f.compare(want, fields["closed"]); err != nil {
			failf("%v", err)
		}
	}
}

func (f *follower) apply(effect []string, want shown) error {
	err := f.keys.Apply(effect)
	if errors.Is(err, model.ErrReload) && f.mayReload {
		v := *cmp.Or(want[effect[1]], &model.Value{Deadline: 1}) // It may be closed.
		v.Items, v.Elements = maps.Clone(v.Items), slices.Clone(v.Elements)
		f.keys[effect[1]] = &v
		return nil
	}
	if v := f.keys[effect[min(1, len(effect)-1)]]; err == nil && v != nil && v.Type != "string" && len(v.Items)+len(v.Elements) == 0 {
		return fmt.Errorf("%.100q leaves its key empty, and a Redis would drop its deadline", effect)
	}
	return err
}

func (f *follower) compare(want shown, closedField string) error {
	for key := range f.keys {
		if _, isThere := want[key]; !isThere {
			return fmt.Errorf("the copy has %q, which is gone", key)
		}
	}
	for key, wanted := range want {
		got := f.keys[key]
		if !strings.HasPrefix(key, f.prefix) || wanted == nil && got != nil && closedField == "" {
			continue
		}
		if got == nil {
			return fmt.Errorf("the copy lacks %q", key)
		}
		if closed, err := strconv.ParseInt(closedField, 10, 64); err == nil {
			got = f.keys.Get(key, closed)
		}
		if got == nil && wanted == nil {
			f.seen["closed"]++
		} else if got == nil || wanted == nil || !isSameValue(got, wanted) {
			return fmt.Errorf("%q is %.300v, and the copy has %.300v", key, wanted, got)
		}
	}
	return nil
}

func isSameValue(a, b *model.Value) bool {
	return a.Type == b.Type && a.Text == b.Text && a.Deadline == b.Deadline && maps.Equal(a.Items, b.Items) && slices.Equal(a.Elements, b.Elements)
}

// checkSecrets comes before an entry is applied. It may name only keys with the prefix. What it adds must be there
// afterwards, and what it removes must have been there before.
func (f *follower) checkSecrets(fields map[string]string, effects [][]string, after shown) error {
	named := slices.Concat(model.Split(fields["keys"])...)
	for _, command := range model.Split(fields["command"]) {
		if args := toWords(command); command[0] == reapCommand.Name {
			named = append(named, command[1:]...)
		} else if c := Lookup(args[0]); c == nil || c.IsEval() {
			return errors.New("it shows a script or a transaction")
		} else {
			for _, key := range c.Keys.Of(args) {
				named = append(named, string(key))
			}
		}
	}
	before := maps.Clone(f.keys)
	for _, effect := range effects {
		if effect[0] == "FLUSHALL" {
			continue
		}
		if named = append(named, effect[1]); effect[0] == "RENAME" {
			named = append(named, effect[2])
			before[effect[2]] = f.keys[effect[1]]
		}
		// A command that is shown names no other key. And some of these logs give a lifetime without a date, which no origin does.
		if v, isThere := after[effect[1]]; fields["command"] == "" && (v != nil || !isThere) {
			if err := f.checkWords(effect, before[effect[1]], after[effect[1]]); err != nil {
				return err
			}
		}
	}
	if i := slices.IndexFunc(named, func(key string) bool { return !strings.HasPrefix(key, f.prefix) }); i >= 0 {
		return fmt.Errorf("it names %q", named[i])
	}
	return nil
}

func (f *follower) checkWords(effect []string, before, after *model.Value) error {
	has := func(v *model.Value, name string) bool {
		if v == nil {
			return false
		}
		_, found := v.Items[name]
		return found || slices.Contains(v.Elements, name)
	}
	args := effect[2:]
	for i, word := range args {
		isKnown := true
		switch effect[0] {
		case "HSET":
			isKnown = i%2 == 1 || has(after, word) && after.Items[word] == args[i+1]
		case "ZADD":
			isKnown = i%2 == 0 || has(after, word) && after.Items[word] == args[i-1]
		case "SADD":
			isKnown = has(after, word)
		case "HDEL", "SREM", "ZREM":
			isKnown = has(before, word)
		case "LPUSH", "RPUSH", "LSET", "LINSERT", "LREM":
			if strings.HasPrefix(word, "perch:passing:") {
				f.seen["stand-in"]++
			} else {
				isKnown = i == 0 && !strings.HasSuffix(effect[0], "PUSH") || has(before, word) || has(after, word)
			}
		}
		if !isKnown {
			return fmt.Errorf("%s shows %.40q, which no read of its key could", effect[0], word)
		}
	}
	return nil
}

func toWords(command []string) (args [][]byte) {
	for _, word := range command {
		args = append(args, []byte(word))
	}
	return args
}

// effectsOf runs a command as its origin would send it, and returns its effects on a prefix.
func (n *node) effectsOf(line, prefix string) (effects [][]string) {
	n.send(line)
	return model.Split(prefixEntries(n.t, n.state, prefix, n.Position())[n.Position()]["effects"])
}

func TestEffectsStateResults(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	long := strings.Repeat("x", maxRepeatedText)
	for _, c := range []struct{ command, effects string }{
		{"SET p:a 5", "[[SET p:a 5]]"},
		{"INCRBY p:a 2", "[[SET p:a 7]]"},
		{"PEXPIREAT p:a 9000", "[[PEXPIREAT p:a 9000]]"},
		{"INCR p:a", "[[SET p:a 8 PXAT 9000]]"},
		{"PERSIST p:a", "[[PERSIST p:a]]"},
		{"MSET p:a " + long + " secret 1", "[[SET p:a " + long + "]]"},
		{"APPEND p:a y", "[[SETRANGE p:a 1024 y]]"},
		{"RENAME secret p:a", "[[SET p:a 1]]"},
		{"RENAME p:a secret", "[[DEL p:a]]"},
		{"HINCRBY p:h f 3", "[[HSET p:h f 3]]"},
		{"EXEC 4 HINCRBY p:h f 3 4 HSET p:h passing 1 4 HDEL p:h passing unseen", "[[HSET p:h f 6]]"},
		{"ZADD scores 1 low 2 high", "[]"},
		{"EXEC 4 ZUNIONSTORE p:z 1 scores 2 ZPOPMIN p:z", "[[DEL p:z] [ZADD p:z 2 high]]"},
		{"RPUSH p:l a b", "[[RPUSH p:l a b]]"},
		{"LPOP p:l", "[[LTRIM p:l 1 1]]"},
		{"EXEC 3 RPUSH p:l hidden 3 RPOPLPUSH p:l other", "[[RPUSH p:l perch:passing:16:0] [LTRIM p:l 0 0]]"},
		{"FLUSHALL", "[[FLUSHALL]]"},
	} {
		if got := fmt.Sprint(n.effectsOf(c.command, "p:")); got != c.effects {
			t.Errorf("%.60s: got %.200s, want %.200s", c.command, got, c.effects)
		}
	}
}

func TestEffectsOnLargeCollections(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	states := map[uint64]shown{}
	send := func(line string) {
		n.send(line)
		states[n.Position()] = readAll(n.Machine, n.state, strings.Fields("spare p:a p:b"))
	}
	for _, line := range []string{
		"ZADD spare" + numbered(" # m#", 0, 9000), "RENAME spare p:a", "ZREMRANGEBYRANK p:a 10 900", "ZREMRANGEBYSCORE p:a 2000 8000",
		"COPY p:a p:b", "ZPOPMAX p:b 1500", "ZRANGESTORE p:b p:a 5 1500", "DEL p:b",
		"RPUSH spare" + numbered(" m#", 0, 9000), "EXECFENCED 1 0 3 RENAME spare p:b 3 PEXPIREAT p:b 9000", "LTRIM p:b 7000 7100",
	} {
		send(line)
	}
	(&follower{t: t, prefix: "p:", keys: model.Keys{}, seen: map[string]int{}}).follow(n.state, n.Position(), states)
	if n.Position() != 11 {
		t.Errorf("only %d writes have run", n.Position())
	}
}

func TestARenameListsOnlySoMuch(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	grow := func(key string, mebibytes int) {
		for range mebibytes {
			n.send("RPUSH " + key + strings.Repeat(" "+strings.Repeat("e", 128), 8<<10))
		}
	}
	grow("a", 6)
	if effects := n.effectsOf("RENAME a p:a", "p:"); effects[0][0] != "DEL" || len(effects) < 48 {
		t.Errorf("6 MiB have the effects %.100s", fmt.Sprint(effects))
	}
	grow("p:a", 4)
	for _, c := range []struct{ command, effects string }{
		{"RENAME p:a p:b", "[[RENAME p:a p:b] [PERSIST p:b] [DEL p:a]]"},
		{"RENAME p:b a", "[[DEL p:b]]"},
		{"RENAME a p:a", "[[RELOAD p:a]]"},
	} {
		if got := fmt.Sprint(n.effectsOf(c.command, "p:")); got != c.effects {
			t.Errorf("%s: got %.200s", c.command, got)
		}
	}
}

func TestSmallCollectionsAreListedOnlySoOften(t *testing.T) {
	for script, want := range map[string]string{
		"for\ti=1,1000\tdo\tredis.call('RENAME',KEYS[1],KEYS[2])redis.call('RENAME',KEYS[2],KEYS[1])end": "RPUSH",
		"for\ti=1,2000\tdo\tredis.call('COPY',KEYS[1],KEYS[2],'REPLACE')end":                             "RELOAD",
	} {
		n := newNodeAt(t, version.BoundedListings)
		n.send("RPUSH p:a" + strings.Repeat(" e", 1900))
		result, changes := n.loopParser.parseSingle(encode(t, "EVAL "+script+" 2 p:a p:b")).Apply(n.slot+1, true, nil)
		size := 0
		for _, c := range changes {
			size += len(c.Value)
		}
		if result.Reply[0] == '-' || size > 2<<20 {
			t.Errorf("%q replies %q, and saves %d KiB", script, result.Reply, size>>10)
		}
		n = newNodeAt(t, version.BoundedListings)
		n.send("RPUSH p:a" + strings.Repeat(" e", 1900))
		effects := n.effectsOf("EVAL "+script+" 2 p:a p:b", "p:")
		if !slices.ContainsFunc(effects, func(effect []string) bool { return effect[0] == want }) {
			t.Errorf("%q has the effects %.200s", script, fmt.Sprint(effects))
		}
	}
}

func TestTheListingOfARenameHasWorkOfItsOwn(t *testing.T) {
	const loops = "for\ti=1,ARGV[1]\tdo\tend\t"
	const rename = "redis.call('RENAME',KEYS[1],KEYS[2])\t"
	n := newNodeAt(t, version.Effects)
	for range 4 {
		n.send("RPUSH a" + strings.Repeat(" "+strings.Repeat("e", 128), 8<<10))
	}
	most := sort.Search(1000, func(thousands int) bool {
		return n.do(fmt.Sprint("EVAL ", loops, " 0 ", 1000*thousands))[0] == '-'
	})
	for _, script := range []string{rename + loops, loops + rename} {
		effects := n.effectsOf(fmt.Sprint("EVAL ", script, " 2 a p:a ", 1000*(most-10)), "p:")
		if len(effects) < 32 || effects[0][0] != "DEL" {
			t.Errorf("%q has the effects %.100s", script, fmt.Sprint(effects))
		}
		n.send("RENAME p:a a")
	}
	n.send("COPY a b")
	n.send("COPY a c")
	if effects := n.effectsOf("EXEC 3 RENAME a p:a 3 RENAME b p:b 3 RENAME c p:c", "p:"); fmt.Sprint(effects[len(effects)-1]) != "[RELOAD p:c]" {
		t.Error("one command has listed 12 MiB")
	}
}

// An export lacks them, so a copy that began during an import would take a part of a collection for all of it.
func TestAnImportsSpareKeysAreInNoPrefix(t *testing.T) {
	n, spare := newNodeAt(t, version.Effects), SpareKeys("", 0)[0]
	n.scripts.listingWork = 0
	if effects := n.effectsOf("SADD "+spare+numbered(" a#", 0, 2000), ""); len(effects) > 0 {
		t.Errorf("a part has the effects %.100s", fmt.Sprint(effects))
	}
	if got := fmt.Sprint(n.effectsOf("RENAME "+spare+" a", "")); got != "[[RELOAD a]]" {
		t.Errorf("the last step has the effects %q", got)
	}
}

func TestAHugeCollectionThatIsRenamedIntoAPrefixHasItsMembers(t *testing.T) {
	knownbug.Shows(t, "a-huge-rename-has-no-members-in-the-feed", "the feed does not have", func(t *testing.T) {
		n, keys := newNodeAt(t, version.Effects), model.Keys{}
		for range 12 {
			n.send("RPUSH spare " + strings.Repeat("e", MaxValueSize))
		}
		for _, effect := range n.effectsOf("RENAME spare p:a", "p:") {
			if err := keys.Apply(effect); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestEffectsBeginWithTheirLevel(t *testing.T) {
	n := newNodeAt(t, version.Timed)
	incr := Owner(0).Meter(encode(t, "INCR a"))
	n.applyBatch(incr, n.LevelCommand(version.Effects), incr)
	entries := prefixEntries(t, n.state, "a", 2)
	if _, hasEffects := entries[1]["effects"]; hasEffects || fmt.Sprint(model.Split(entries[2]["effects"])) != "[[SET a 2]]" {
		t.Errorf("the entries are %v", entries)
	}
}

// BenchmarkEffects shows what the applier pays for them. The level before has none.
func BenchmarkEffects(b *testing.B) {
	value := strings.Repeat("v", 100)
	for name, line := range map[string]string{
		"SET": "SET k# " + value, "SETEX": "SET k# " + value + " PXAT 9000", "INCR": "INCR k#", "HINCRBY": "HINCRBY h# f25 1", "ZADD": "ZINCRBY z# 1 m",
		"EXEC": "EXEC 4 HINCRBY h# f25 1 3 SET k# " + value,
	} {
		for _, level := range []wire.Level{version.Timed, version.Effects} {
			b.Run(fmt.Sprint(name, "/level=", level), func(b *testing.B) {
				n := newNode(b)
				n.applySlot(n.LevelCommand(level))
				var commands [][]byte
				for i := range 250 {
					n.send(fmt.Sprint("HSET h", i, numbered(" f# #", 0, 50)))
					commands = append(commands, Owner(0).Meter(encode(b, strings.ReplaceAll(line, "#", fmt.Sprint(i)))))
				}
				op, start := n.Parse(batchOf(commands...)).(*batchOp), n.stream.size
				var changes []machine.Mutation
				for b.Loop() {
					n.slot++
					again := *op
					changes = changes[:0]
					for result := (machine.Result{More: true}); result.More; {
						result, changes = again.Apply(n.slot, false, changes)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(250*b.N), "ns/write")
				b.ReportMetric(float64(n.stream.size-start)/float64(250*b.N), "B/entry")
			})
		}
	}
}

func TestHugeCollectionsThatAreSwappedOrNewKeepAMirrorRight(t *testing.T) {
	n, states := newNodeAt(t, version.Effects), map[uint64]shown{}
	n.scripts.listingWork = 0
	for _, line := range []string{
		"SADD a" + numbered(" a#", 0, 2000), "SADD b" + numbered(" b#", 0, 2000),
		"EXEC 3 RENAME a c 3 RENAME b a 3 RENAME c b",
		"EXEC 2002 SADD c" + numbered(" c#", 0, 2000) + " 3 RENAME c a",
	} {
		n.send(line)
		states[n.Position()] = readAll(n.Machine, n.state, strings.Fields("a b c"))
	}
	f := follower{t: t, keys: model.Keys{}, mayReload: true, seen: map[string]int{}}
	if f.follow(n.state, n.Position(), states); f.seen["RELOAD"] != 1 {
		t.Errorf("the effects were %v", f.seen)
	}
}

func TestAPushThatPutsBackShowsItsDeadline(t *testing.T) {
	n := newQueueNode(t)
	n.run("RPUSH q job; PEXPIREAT q 2000000")
	n.lose("LPOP q", resp.V2)()
	last := prefixEntries(t, n.state, "q", n.Position())[n.Position()]
	if got := fmt.Sprint(model.Split(last["effects"])); got != "[[LPUSH q job] [PEXPIREAT q 2000000]]" {
		t.Errorf("the effects are %s", got)
	}
}
