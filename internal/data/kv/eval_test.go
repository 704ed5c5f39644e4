package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
)

// The scripts of these tests have tabs for spaces, since spaces part the words of a command.
func lua(source string) string { return strings.ReplaceAll(source, " ", "\t") }

func shaOf(source string) string {
	sha := script.SHA([]byte(source))
	return string(sha[:])
}

// relay calls the command that its arguments spell.
const relay = "return\tredis.call(unpack(ARGV))"

func oneLine(reply []byte) string {
	return strings.TrimSpace(strings.ReplaceAll(string(reply), "\r\n", " "))
}

// evalAt runs a command as an origin would encode it at some time, for some user.
func (n *node) evalAt(millis, doubt int64, user *access.User, line string) string {
	command, err := Encode(words(line), 0, wire.Time{Wall: time.Duration(millis) * time.Millisecond})
	if err != nil {
		n.t.Fatal(err)
	}
	return oneLine(n.apply(Owner(0).Meter(ForScripts(command, user, time.Duration(doubt)*time.Millisecond))))
}

func expectStart(t *testing.T, got, want string) {
	t.Helper()
	if !strings.HasPrefix(got, want) {
		t.Errorf("got %.200q, want %q…", got, want)
	}
}

func TestAScriptKeepsItsWritesAfterItsOwnError(t *testing.T) {
	newNode(t).script(`
		EVAL redis.call('SET','a','x')redis.call('INCR','a') 1 a => -ERR value is not an integer or out of range script: on @user_script:1.
		GET a => $1 x
		EVAL redis.call('SET','a','y')error('z') 1 a => -ERR user_script:1: z ...
		GET a => $1 y
		XLEN perch:log => :2`)
}

func TestAScriptThatIsStoppedHasNoEffect(t *testing.T) {
	reader := &access.User{Read: []string{"bull:"}, Write: []string{"a", "bull:mine"}}
	for ending, want := range map[string]string{
		"while true do end":                    "-ERR the script is too much work",
		"while true do redis.call('PING') end": "-ERR the script is too much work",
		"string.rep('x', 2^30)":                "-ERR the script allocated over",
		"redis.call('GET', 'b')":               "-ERR the script had no effect: it touched the key 'b'",
		"redis.call('GET', 'asynq:x')":         "-ERR the script had no effect: it touched the key 'asynq:x'",
		"redis.call('MGET', 'a', 'b')":         "-ERR the script had no effect: it touched the key 'b'",
		"redis.call('DEL', 'bull:theirs')":     "-NOPERM the script had no effect",
		"redis.call('DEL', 'bull:')":           "-NOPERM the script had no effect",
		"redis.call('TIME')":                   "-ERR the script had no effect: it needs the time",
		"redis.call('PEXPIRE', 'a', 30000)":    "-ERR the script had no effect: it needs the time",
		"redis.call('SET', 'a', 1, 'PXAT', 5)": "-ERR the script had no effect: it needs the time",
	} {
		source := lua("redis.call('MSET', 'a', 1, 'bull:mine2', 1) redis.call('GET', 'bull:theirs') pcall(function() " + ending + " end)")
		for _, before := range []string{"", "EXEC 3 SET c 1 5 "} {
			n := newNode(t)
			expectStart(t, n.evalAt(0, 0, reader, before+"EVAL "+source+" 2 a bull:mine"), want)
			n.script("EXISTS a bull:mine2 c => :0\nXLEN perch:log => :0")
		}
	}
}

func TestAnEndlessReadIsNotToldToTryAgain(t *testing.T) {
	expectStart(t, newNode(t).evalAt(1, 0, nil, "EVAL_RO "+lua("while true do end")+" 0"), "-ERR the script is too much work")
}

func TestAScriptCallsOnlyWhatDependsOnItsKeys(t *testing.T) {
	n := newNode(t)
	for _, command := range []string{
		"DBSIZE", "SCAN 0", "KEYS *", "FLUSHALL", "XLEN perch:log", "XADD perch:log * a b", "FENCE 1",
		"WATCH a", "MULTI", "INFO", "SCRIPT FLUSH", "EVAL x 0",
	} {
		n.script("EVAL " + relay + " 2 a perch:log " + command + " => -ERR This Redis command is not allowed from script...")
	}
	n.script("EVAL_RO " + relay + " 1 a SET a 1 => -ERR Write commands are not allowed from read-only scripts...")
}

func TestAScriptsTimeIsItsEntrys(t *testing.T) {
	n := newNode(t)
	expectStart(t, n.evalAt(5_000_123, 0, nil, "EVAL "+relay+" 0 TIME"), "*2 $4 5000 $6 123000")

	// True time may be 100 ms earlier. No key ends early for that.
	n.evalAt(5000, 100, nil, "EVAL "+relay+" 1 a SET a 1 PX 10")
	n.evalAt(5000, 100, nil, "EVAL "+relay+" 1 b SET b 1 PXAT 4950")
	n.evalAt(5000, 100, nil, "EVAL "+relay+" 1 c SET c 1 PXAT 4900")
	n.script("PEXPIRETIME a => :5010\nPEXPIRETIME b => :4950\nEXISTS c => :0")
}

func TestAScriptThatNeedsTheTimeCanBeSentAgainOnceTheClocksAgree(t *testing.T) {
	n := newNode(t)
	lock := lua(`return redis.call("SET", KEYS[1], 1, 'px', 100)`)
	n.do("SCRIPT LOAD " + lock)
	n.do("SCRIPT LOAD " + relay)
	for line, refused := range map[string]bool{
		"EVAL " + lock + " 1 a":                         true,
		"EVALSHA " + shaOf(lock) + " 1 a":               true,
		"EVALSHA " + shaOf("unknown") + " 0":            true,
		"EXEC 2 GET a 4 EVAL " + relay + " 0 TIME":      true,
		"EVALSHA " + shaOf(relay) + " 1 a INCR a":       false,
		"EXEC 2 GET a 3 EVAL local\ttime,px=1,'next' 0": false,
	} {
		command, _ := Resolve(words(line))
		if _, err := n.Date(command, words(line), calendar.Dating{}, wire.Time{Mono: 1}); (err != nil) != refused {
			t.Errorf("%s: %v", line, err)
		}
		if _, err := n.Date(command, words(line), calendar.Dating{SureUntil: time.Hour}, wire.Time{Mono: 1}); err != nil {
			t.Errorf("%s, with the clocks in agreement: %v", line, err)
		}
	}

	hidden := "ONCE t EVAL return\tredis.call('TI'..'ME') 0"
	expectStart(t, n.evalAt(0, 0, nil, hidden), "-ERR the script had no effect: it needs the time")
	expectStart(t, n.evalAt(5000, 0, nil, hidden), "*2 $1 5 ")
}

func TestTheTimeOfScriptsDoesNotGoBack(t *testing.T) {
	n := newNode(t)
	const line = "EVAL " + relay + " 0 TIME"
	n.evalAt(500_100, 0, nil, line)
	n.evalAt(0, 0, nil, line)
	n.evalAt(900_000, 0, nil, "EVAL_RO "+relay+" 0 TIME")
	n.restart()
	expectStart(t, n.evalAt(500_000, 0, nil, line), "*2 $3 500 $6 100000")
	reader := n.NewReader(n.state, func() wire.Time { return wire.Time{Wall: 500 * time.Second} })
	reply, _ := readLocally(reader, "EVAL_RO "+relay+" 0 TIME")
	expectStart(t, reply, "*2 $3 500 $6 100000")

	// The clocks were wrong, and have been set back.
	expectStart(t, n.evalAt(100_000, 0, nil, line), "*2 $3 100 ")
	expectStart(t, n.evalAt(101_000, 0, nil, line), "*2 $3 101 ")
}

func TestTheStreamHasAScriptAndItsEffects(t *testing.T) {
	n := newNode(t)
	source := lua("redis.call('GET', 'a') redis.call('SET', 'a', 1, 'NX') redis.call('SET', 'a', 2, 'NX') redis.call('sadd', 'bull:x', 'm')")
	n.script("EXEC 2 INCR c 5 EVAL " + source + " 2 a bull:q 2 GET c => *3 :1 _ $1 1")
	want := resp.AppendCommand(nil, "INCR", "c")
	want = resp.AppendCommand(want, "SET", "a", "1", "NX")
	want = resp.AppendCommand(want, "sadd", "bull:x", "m")
	entries := Entries(n.state)
	if len(entries) != 1 || entries[0].Args[0] != "EXEC" || entries[0].Effects != string(want) {
		t.Errorf("got %+v", entries)
	}
	if got := n.do("XRANGE perch:log - +"); !strings.Contains(got, oneLine(resp.AppendBulk([]byte("$7 effects "), want))) {
		t.Errorf("got %s", got)
	}
}

func TestNoScriptSpendsTheToken(t *testing.T) {
	newNode(t).script(`
		ONCE t EVALSHA ` + shaOf(relay) + ` 1 a INCR a => -NOSCRIPT No matching script.
		SCRIPT LOAD ` + relay + ` => $40 ` + shaOf(relay) + `
		ONCE t EVALSHA ` + shaOf(relay) + ` 1 a INCR a => -NOSCRIPT...
		ONCE u EVALSHA ` + strings.ToUpper(shaOf(relay)) + ` 1 a INCR a => :1
		ONCE u EVALSHA ` + shaOf(relay) + ` 1 a INCR a => :1
		XLEN perch:log => :1`)
}

// readLocally returns the reply of a Reader, and whether it may be given.
func readLocally(reader *Reader, line string) (reply string, answered bool) {
	args := words(line)
	command := Lookup(args[0])
	var hashes []uint64
	for _, key := range command.Keys.Of(args) {
		hashes = append(hashes, gate.Hash(key))
	}
	return oneLine(reader.Read(nil, resp.V3, command, args, hashes)), !reader.Cramped()
}

func TestOnlyTheLogAnswersForAScriptThatANodeLacks(t *testing.T) {
	n := newNode(t)
	reader := n.NewReader(n.state, nil)
	lines := []string{"EVALSHA_RO " + shaOf(relay) + " 1 a GET a", "EVAL_RO " + relay + " 1 a GET a"}
	for _, known := range []bool{false, true} {
		for _, line := range lines {
			_, answered := readLocally(reader, line)
			forwarded := n.parse(encode(t, line)).Run(true)
			if answered != known || (forwarded != nil) != known {
				t.Errorf("%s: answered locally: %v, and to a peer: %q", line, answered, forwarded)
			}
		}
		n.script(lines[1] + " => _")
	}
}

// A restlessState gives another value at each look.
type restlessState struct {
	*tally
	looks int
}

func (s *restlessState) Get(dst, _ []byte, _ uint64, _ int) ([]byte, bool) {
	s.looks++
	return fmt.Append(append(dst, typeString), s.looks), true
}

func TestALocalScriptSeesOneValueOfItsOnlyKey(t *testing.T) {
	n := newNode(t)
	line := "EVAL_RO " + lua("return {redis.call('GET', 'a'), redis.call('GET', 'a')}") + " 1 a"
	n.do(line)
	reply, _ := readLocally(n.NewReader(&restlessState{}, nil), line)
	expectStart(t, reply, "*2 $1 1 $1 1")
}

func TestTheCacheIsBoundedAndKeepsWhatIsWanted(t *testing.T) {
	n := newNode(t)
	as := func(owner Owner, line string) string { return oneLine(n.apply(owner.Meter(encode(t, line)))) }
	filler := func(i int) string { return fmt.Sprint("return\t", i, "--", strings.Repeat("x", 200<<10)) }
	as(1, "SCRIPT LOAD return\t1")
	as(1, "EVAL return\t2 0") // Another user has it too.
	as(2, "EVAL return\t2 0")
	as(1, "EVAL return\t3 0")
	for i := range 200 {
		as(1, "EVAL "+filler(i)+" 0")
		expectStart(t, as(1, "EVALSHA "+shaOf("return\t3")+" 0"), ":3")
		if i%70 == 0 {
			n.restart()
		}
	}
	names := []string{shaOf("return\t1"), shaOf("return\t2"), shaOf(filler(0)), shaOf(filler(199))}
	n.script("SCRIPT EXISTS " + strings.Join(names, " ") + " => *4 :1 :1 :0 :1")
	if bytes := n.scripts.cache.bytes; bytes > maxScriptBytes {
		t.Errorf("the cache has %d bytes", bytes)
	}
	n.script("FLUSHALL => +OK\nSCRIPT EXISTS " + names[0] + " => *1 :1\nSCRIPT FLUSH => +OK")
	n.restart()
	n.script("SCRIPT EXISTS " + strings.Join(names, " ") + " => *4 :0 :0 :0 :0")
}

func TestARestartDoesNotChangeWhichScriptsGo(t *testing.T) {
	var saved [2][]string
	for restarts := range saved {
		n := newNode(t)
		random := rand.New(rand.NewPCG(1, 1))
		for i := range 300 {
			source := fmt.Sprint("return\t", random.IntN(40), "--", strings.Repeat("x", 600<<10))
			line := []string{"SCRIPT LOAD " + source, "EVAL " + source + " 0", "SCRIPT SHOW " + shaOf(source)}[random.IntN(3)]
			op := n.order(Owner(random.IntN(2)).Meter(encode(t, line)))
			opOf(op).entry = nil // It need not run.
			n.state.Apply(op.Settle(nil))
			if restarts == 1 && i%20 == 0 {
				n.restart()
			}
		}
		saved[restarts] = savedLines(n.state)
	}
	if !slices.Equal(saved[0], saved[1]) || len(saved[0]) < 20 {
		t.Errorf("without restarts: %.100q\nwith them: %.100q", saved[0], saved[1])
	}
}

func TestAScriptTouchesOnlySoManyUndeclaredKeys(t *testing.T) {
	eval := "EVAL " + lua("for i = 1, ARGV[1] do redis.call('EXISTS', 'bull:' .. i) end return 1") + " 1 bull:q "
	newNode(t).script(eval + "1200 => :1\n" + eval + "1400 => -ERR the script is too much work...")
}

func TestATransactionCompilesOnlySoMuch(t *testing.T) {
	n := newNode(t)
	step := func(i int) string { return fmt.Sprint(" 3 EVAL return\t", i, "--", strings.Repeat("x", 50_000), " 0") }
	n.script("EXEC" + strings.Repeat(step(1)+step(2), 5) + " => *10 :1 :2 :1...")
	n.script("EXEC" + step(1) + step(2) + step(3) + step(4) + " => -ERR the script is too much work...")
}

func TestAnOutgrownScriptSucceedsInFull(t *testing.T) {
	n := newNode(t)
	line := "ONCE t EVAL " + lua("for i = 1, 400000 do end return redis.call('INCR', 'a')") + " 1 a"
	submit := func(metered []byte) []byte {
		quote := n.Quote(metered)
		quote.Estimate(0)
		defer quote.Close()
		return n.apply(quote.Commit(10_000))
	}
	if reply := submit(Owner(0).Meter(encode(t, line))); !Outgrown(reply) {
		t.Fatalf("got %q", reply)
	}
	clear(n.forecasts.byKey)
	expectStart(t, oneLine(submit(Owner(0).MeterInFull(encode(t, line)))), ":1")

	// By now the node knows what the script needs.
	line = strings.Replace(line, "ONCE t", "ONCE u", 1)
	expectStart(t, oneLine(submit(Owner(0).Meter(encode(t, line)))), ":2")
}

func TestAScriptThatIsSeldomCostlyPassesInADeepPipeline(t *testing.T) {
	n := newNode(t)
	source := lua("for i = 1, ARGV[1] do redis.call('INCR', 'a') end return 1")
	n.do("SCRIPT LOAD " + source)
	for i := range 2000 {
		turns := 1
		if i%500 == 499 {
			turns = 500
		}
		quote := n.Quote(encode(t, fmt.Sprint("EVALSHA ", shaOf(source), " 1 a ", turns)))
		if estimate := quote.Estimate(machine.Thorough); i%500 == 400 && estimate.Work > 300<<10 {
			t.Errorf("run %d is estimated at %d, so few would be in flight", i, estimate.Work)
		}
		expectStart(t, oneLine(n.apply(quote.Commit(10_000))), ":1")
		quote.Close()
	}
}

// The bills of TestNoCommandEscapesTheAccount, for scripts that spend their allowance on commands.
func TestNoScriptEscapesTheAccount(t *testing.T) {
	records := hostileRecords()
	for i := range 200 {
		records[fmt.Sprint("bull:", i)] = records["text"]
	}
	state := &tally{records: records}
	for _, body := range []string{
		"redis.call('STRLEN', 'text')", "redis.call('APPEND', 'number', 'x')", "redis.call('SCARD', 'set')",
		"redis.call('SMEMBERS', 'set')", "redis.pcall('SADD', 'set', i)", "redis.call('SETRANGE', 'number', 1e6, 'x')",
		"redis.call('DEL', 'bull:' .. i)", "redis.call('SET', 'bull:x' .. i, 1)", "redis.pcall('NOPE')",
		"redis.pcall('INCRBYFLOAT', 'tiny', 1)", "redis.call('SET', 'number', ARGV[1])", "redis.call('ECHO', ARGV[1])",
	} {
		source := lua("for i = 1, 1e9 do " + body + " end")
		args := append(words("EVAL "+source+" 5 text number set tiny bull:0"), slices.Repeat([]byte("v"), 100_000))
		b, _ := audit(state, args, 1)
		b.estimate = maxWork
		b.mutations-- // The cache keeps its source.
		if b.check(t); !strings.HasPrefix(b.reply, "-ERR the script") || b.changes > 0 {
			t.Errorf("%s: %d changes, and %q", body, b.changes, b.reply)
		}
		t.Logf("%v for %d of work: %s", b.took, b.charged, body)
	}
}

// FuzzEntry gives the machine any bytes as an entry of the log, starting from entries with scripts.
func FuzzEntry(f *testing.F) {
	user := &access.User{Read: []string{""}, Write: []string{"bull:q"}}
	for _, line := range []string{"EVAL " + relay + " 1 bull:q SET bull:q1 1 PX 5", "EXEC 3 SCRIPT LOAD x=1 2 SCRIPT FLUSH 3 EVALSHA 0 0"} {
		f.Add(Owner(1).Meter(ForScripts(encode(f, line), user, time.Second)))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		n := newNode(t)
		n.apply(entry)
		n.restart()
		n.do("XRANGE perch:log - +")
	})
}

func BenchmarkScript(b *testing.B) {
	limiter := lua("local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.call('PEXPIRE', KEYS[1], ARGV[1]) end return {n, redis.call('PTTL', KEYS[1])}")
	var large string
	for i := range 190 {
		large += lua(fmt.Sprintf("local function f%d(a) return redis.call('GET', a .. '%s') end\n", i, strings.Repeat("x", 160)))
	}
	large += limiter
	for name, line := range map[string]string{
		"SET":           "SET k v",
		"EVAL":          "EVAL " + limiter + " 1 k 1000",
		"EVALSHA":       "EVALSHA " + shaOf(limiter) + " 1 k 1000",
		"EVALSHA large": "EVALSHA " + shaOf(large) + " 1 k 1000",
	} {
		b.Run(name, func(b *testing.B) {
			n := newNode(b)
			n.do("SCRIPT LOAD " + limiter)
			n.do("SCRIPT LOAD " + large)
			command, _ := Encode(words(line), 0, wire.Time{Wall: time.Hour})
			command = Owner(0).Meter(command)
			var changes []machine.Mutation
			for b.Loop() {
				op := n.order(command)
				op.Run(true)
				changes = n.endBatch(op.Settle(changes[:0]))
			}
		})
	}
}
