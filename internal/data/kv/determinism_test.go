package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Nothing that is a node's own may reach the result of a log entry. One machine runs a random log.
// A second runs it too, but restarts often, has a cold cache, and wants only some replies.
// The replies, the work and the saved state must agree.
//
// Comparing the work finds a charge that differs even where no command is near its limit.
func TestOneLogHasOneResult(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(140) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			first := newLogWriter(t, random)
			if seed >= 100 {
				first.steps = slices.Concat(randomSteps, collectionSteps, collectionSteps)
			}
			for len(first.log) < 500 {
				first.step()
			}
			second := newLogReplayer(t, random, first.log)
			for second.settled < len(first.log) {
				second.step()
			}
			second.save()
			compareNotices(t, first.Notices().Take(nil), second.Notices().Take(nil))
			want, got := savedLines(first.state), savedLines(second.state)
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("the second machine saved %s, and the first %s", got[i], want[i])
				}
			}
			if len(got) != len(want) {
				t.Fatalf("the second machine saved %d records, and the first %d", len(got), len(want))
			}
		})
	}
}

func TestEveryWriteIsInTheRandomLogs(t *testing.T) {
	drawn := slices.Concat(randomSteps, randomLoners, collectionSteps)
	for _, command := range Commands {
		hasName := func(line string) bool { return strings.Fields(line)[0] == command.Name }
		if command.Kind == Write && !slices.ContainsFunc(drawn, hasName) {
			t.Errorf("add %s to randomSteps", command.Name)
		}
	}
}

// A key that once had a deadline is in the filter of a node that has run since, and not in that
// of one that has restarted.
func TestARestartDoesNotChangeWhatATransactionCosts(t *testing.T) {
	var work [2]int
	for i := range work {
		n := newNode(t)
		n.script("SET k v PX 1000 => +OK\nPERSIST k => :1")
		if i == 1 {
			n.restart()
		}
		op := n.order(Owner(0).Meter(encode(t, "EXEC 5 SET k v PX 1000 3 SET k v")))
		op.Run(true)
		work[i] = op.Work()
	}
	if work[0] != work[1] {
		t.Errorf("it costs %d, and after a restart %d", work[0], work[1])
	}
}

// In these, K stands for a key, V for a value, T for a lifetime, A for a deadline, and N for a small number.
// G is a key of a group, S the source of a script, and H its SHA.
var (
	randomSteps = []string{
		"SET K V", "SET K V", "SET K V", "SET K V PX T", "SET K V PX T", "SET K V KEEPTTL", "SET K V NX GET", "SET K V IFEQ V", "SET K V XX PXAT A",
		"PSETEX K T V", "SETEX K T V", "SETNX K V", "GETSET K V", "GETDEL K", "GETEX K PX T", "GETEX K PERSIST",
		"MSET K V K V K V", "MSETNX K V K V", "APPEND K V", "SETRANGE K 30 V", "DELIFEQ K V",
		"INCR K", "DECR K", "INCRBY K N", "DECRBY K N", "INCRBYFLOAT K 1.5",
		"DEL K", "DEL K K K", "UNLINK K K", "RENAME K K", "RENAMENX K K",
		"EXPIRE K N", "EXPIREAT K A", "PEXPIRE K T", "PEXPIREAT K A", "PEXPIREAT K A GT", "PERSIST K",
		"HSET K V V V V", "HMSET K V V", "HDEL K V", "HINCRBY K V 2", "HINCRBYFLOAT K V 0.5", "HSETNX K V V",
		"SADD K V V", "SREM K V", "SMOVE K K V", "XADD perch:log * a V", "PUBLISH K V", "SPUBLISH K V",
		"GET K", "MGET K K", "EXISTS K K", "TYPE K", "PTTL K", "HGETALL K", "HMGET K V V", "SUNION K K", "SSCAN K 0 MATCH *1*",
		"EVAL S 2 K K V", "EVAL S 2 K K V", "EVALSHA H 2 K K V", "EVALSHA H 2 K K V", "EVALSHA H 2 G K V", "EVAL S 2 G G V",
		"EVAL_RO S 2 K K V", "EVALSHA_RO H 2 G K V", "SCRIPT LOAD S", "SCRIPT EXISTS H H", "SCRIPT FLUSH", "APPEND G V", "GET G",
	}

	// These cannot be steps of a transaction.
	randomLoners = []string{
		"FLUSHALL", "FLUSHDB", "FENCE 1", "FENCE 1 N", "FENCEBY 1 N 2", "FENCE 1 N",
		"MSETFENCED 1 N K V", "MSETFENCED 1 N K V", "MSETFENCED 1 N K V K V",
		"EXECFENCED 1 N 2 DEL K 3 SADD K V", "EXECFENCED 2 0 3 RENAME K K 3 PEXPIRE K T",
		"FENCEWATCH 2 0 K mark 12345678", "EXECFENCED 2 0 6 EVAL S 2 K K V",
		"XGROUP CREATE perch:log N $", "XGROUP SETID perch:log N 0", "XGROUP DESTROY perch:log N",
		"CONFIG SET notify-keyspace-events KEAn", "CONFIG SET notify-keyspace-events Egx",
	}
)

// randomScripts store what they can see: keys, keys of a group, the time and chance.
var randomScripts = []string{
	"redis.call('SET', KEYS[1], redis.call('TIME')[2] .. math.random(1000), 'PX', 30) return redis.call('GET', KEYS[2])",
	"redis.call('APPEND', KEYS[1], ARGV[1]) redis.call('SET', KEYS[1], 1) return redis.call('INCR', KEYS[2])",
	"redis.call('DEL', KEYS[1]) local key = 'bull:' .. #ARGV[1] % 3 redis.call('SET', key, (redis.call('GET', key) or '') .. 1)",
	"local t = {} for _, key in pairs(KEYS) do t[key] = redis.pcall('GET', key) end return redis.sha1hex(cjson.encode(t))",
	"return redis.call('MGET', 'bull:0', 'bull:1', 'bull:2')",
	"redis.call('SET', KEYS[1], redis.call('PUBLISH', KEYS[2], math.random(1000))) redis.call('SPUBLISH', 'c', ARGV[1])",
}

// briefTokens lets tokens and watches be forgotten several times in one log.
var briefTokens = once.Rule{Interval: 10 * time.Millisecond, Lifetime: 6, Backdate: 2}

// A loggedResult is an entry, and what came of it on the first machine.
type loggedResult struct {
	command []byte
	reply   []byte
	work    int
}

// chargedWork leaves out compiling, which depends on the node and counts against no allowance.
func chargedWork(parsed staged) int {
	if o := opOf(parsed); o != nil && o.opScripts != nil {
		return parsed.Work() - o.compiling
	}
	return parsed.Work()
}

// A logWriter makes up a log as clients and a leader would, and runs it in order.
type logWriter struct {
	*node
	random         *rand.Rand
	steps, scripts []string // to draw from
	log            []loggedResult

	twin     string
	millis   int64
	due      [][]byte // chores that are on their way, and may arrive twice
	watching [3]*WatchList
	lists    uint64

	send func(command []byte) (reply []byte) // if set, it takes the place of append, and all commands have today's forms
}

func newLogWriter(t *testing.T, random *rand.Rand) *logWriter {
	w := &logWriter{node: newNode(t), random: random, steps: randomSteps, scripts: randomScripts, millis: 1_000_000}
	w.twin = twinOfBan42(t)
	w.Once = briefTokens
	collectNotices(w.Machine)
	w.Retention.StreamBytes = 1 << 20
	memory := 2000 + random.Int64N(30_000)
	w.Retention.TokenMemory = func() int64 { return memory/2 + random.Int64N(memory) }
	return w
}

func (w *logWriter) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

func (w *logWriter) now() wire.Time {
	now := time.Duration(w.millis) * time.Millisecond
	return wire.Time{Mono: now, Wall: now}
}

func (w *logWriter) append(command []byte) []byte {
	if w.send != nil {
		return w.send(command)
	}
	op := w.order(command)
	reply := op.Run(true)
	w.log = append(w.log, loggedResult{command, reply, chargedWork(op)})
	w.state.Apply(w.endBatch(op.Settle(nil)))
	return reply
}

func (w *logWriter) step() {
	w.millis += w.random.Int64N(4)
	if w.chance(6) {
		w.due = append(w.due, w.Chores(w.now())...)
	}
	if len(w.due) > 0 && w.chance(3) {
		w.append(w.due[0])
		if !w.chance(5) {
			w.due = w.due[1:]
		}
		return
	}
	owner := Owner(w.random.IntN(3))
	conn := w.random.IntN(len(w.watching))
	switch n := w.random.IntN(100); {
	case n < 8:
		w.watch(owner, conn)
	case n < 9 && w.watching[conn] != nil:
		w.append(owner.Meter(w.watching[conn].Lose()))
		w.watching[conn] = nil
	case n < 18:
		w.append(w.meter(owner, w.encode(owner, conn, w.draw(randomLoners...))))
	case n < 48:
		w.transact(owner, conn)
	default:
		w.append(w.meter(owner, w.encode(owner, conn, w.draw(w.steps...))))
	}
}

func (w *logWriter) watch(owner Owner, conn int) {
	if w.watching[conn] == nil {
		w.lists++
		w.watching[conn] = NewWatchList(w.lists)
	}
	list := w.watching[conn]
	args := w.draw("WATCH K K", "WATCH K K", "WATCH K G")
	command, _ := Encode(args, uint64(conn+1), w.now())
	if w.isRevised() && !w.chance(4) {
		command = w.DateWatch(command, 0)
	}
	list.Expect()
	list.Confirm(args[1:], w.append(w.meter(owner, list.From(w.source(owner), list.Watch(owner, command)))))
}

// source has no label below version.LostWatches.
func (w *logWriter) source(owner Owner) WatchSource {
	return WatchSource{Label: w.Label(owner, home), Date: w.now().Wall, Process: wire.Incarnation(w.lists % 2)}
}

func (w *logWriter) transact(owner Owner, conn int) {
	var transaction Transaction
	for range w.random.IntN(8) {
		step := w.draw(w.steps...)
		if err := transaction.Add(Lookup(step[0]), step); err != nil {
			w.t.Fatal(err)
		}
	}
	if transaction.Len()%3 == 1 {
		w.KeepTime(&transaction)
	}
	_, args := transaction.Command(false)
	command := w.encode(owner, conn, args)
	if list := w.watching[conn]; list != nil {
		command = list.Guard(command)
		w.watching[conn] = nil
	}
	if source := w.source(owner); source.Label != 0 && w.chance(4) {
		command = Inherit(command, source, Try(w.random.IntN(3)), nil)
	}
	w.append(w.meter(owner, command))
}

// encode gives some commands a token, which is often one that has been used.
func (w *logWriter) encode(owner Owner, conn int, args [][]byte) []byte {
	if w.chance(3) {
		prefix := fmt.Sprint("ONCE t", w.random.IntN(25))
		if w.chance(2) {
			prefix += fmt.Sprint(" TICK ", max(0, int(w.Tick())+1-w.random.IntN(8)))
		}
		args = append(words(prefix), args...)
	}
	date := w.now()
	date.Wall -= time.Duration(conn) * 10 * time.Millisecond // Some come from far away.
	var doubt time.Duration
	if w.Level() >= version.Timed && w.chance(4) {
		date, doubt = wire.Time{}, w.Doubt(wire.Time{}, calendar.Dating{}, wallAt(w.millis+20))
	}
	command, err := Encode(args, uint64(w.random.IntN(2)*(conn+1)), date)
	if err != nil {
		w.t.Fatal(err)
	}
	SetKnownTick(command, w.Tick())
	command = ForScripts(owner.Claim(command), nil, doubt)
	_, args, _ = CutOnce(args)
	if resolved, _ := Resolve(args); resolved.Kind == Write {
		command = ForListeners(command, resolved, args, uint64(conn), func(m notice.Message) int { return len(m.Payload) })
	}
	return command
}

// meter gives some commands so small an allowance that they may run out, and
// some the forms of earlier releases.
func (w *logWriter) meter(owner Owner, command []byte) []byte {
	if w.send == nil && w.chance(10) {
		return command
	}
	command = owner.Meter(command)
	if w.send == nil && w.chance(10) {
		command[0] = formMeteredLax
	}
	if w.chance(3) {
		binary.BigEndian.PutUint16(command[5:], uint16(w.random.IntN(24)))
	}
	return command
}

func (w *logWriter) draw(lines ...string) [][]byte {
	line, repeated, repeats := strings.Cut(lines[w.random.IntN(len(lines))], " + ")
	if repeats {
		line += strings.Repeat(" "+repeated, 1+w.random.IntN(150))
	}
	args := words(line)
	for i, arg := range args {
		switch string(arg) {
		case "K":
			args[i] = w.drawKey()
		case "V":
			args[i] = w.drawValue()
		case "T":
			args[i] = fmt.Append(nil, 1+w.random.IntN(60))
		case "A":
			args[i] = fmt.Append(nil, (w.millis/20+w.random.Int64N(4))*20)
		case "G":
			args[i] = fmt.Append(nil, "bull:", w.random.IntN(3))
		case "S":
			args[i] = []byte(w.scripts[w.random.IntN(len(w.scripts))])
		case "H":
			args[i] = []byte(shaOf(w.scripts[w.random.IntN(len(w.scripts))]))
		case "N":
			args[i] = fmt.Append(nil, w.random.IntN(3))
		default:
			args[i] = drawForCollections(w.random, arg)
		}
	}
	return args
}

// drawKey has two keys with one hash among its seven.
func (w *logWriter) drawKey() []byte {
	switch n := w.random.IntN(7); n {
	case 0:
		return []byte("ban:42")
	case 1:
		return []byte(w.twin)
	default:
		return fmt.Append(nil, "k", n)
	}
}

func (w *logWriter) drawValue() []byte {
	switch {
	case w.chance(30):
		return bytes.Repeat([]byte("x"), largeRecord+500)
	case w.chance(10):
		return bytes.Repeat([]byte("y"), w.random.IntN(600))
	}
	return []byte(strconv.Itoa(w.random.IntN(5)))
}

// A coldState says at random that keys are only on disk.
type coldState struct {
	*kvtest.State
	random *rand.Rand
}

func (c coldState) InMemory([][]byte, []uint64) bool { return c.random.IntN(2) == 0 }

// A logReplayer runs a log with all the freedom that a replica has.
type logReplayer struct {
	*Machine
	t      *testing.T
	random *rand.Rand
	state  *kvtest.State
	log    []loggedResult

	saved, settled int
	unsaved        []machine.Mutation
	open           []*replayedOp // those after settled that are parsed
}

type replayedOp struct {
	staged
	wantsReply bool
}

func newLogReplayer(t *testing.T, random *rand.Rand, log []loggedResult) *logReplayer {
	state := kvtest.NewState()
	r := &logReplayer{Machine: NewMachine(coldState{state, random}), t: t, random: random, state: state, log: log}
	r.Once = briefTokens
	collectNotices(r.Machine)
	return r
}

func (r *logReplayer) step() {
	switch n := r.random.IntN(200); {
	case n == 0:
		r.state.Forget()
		r.Reload()
		r.open = nil
		r.unsaved = nil
		r.settled = r.saved
	case n < 12:
		r.save()
	case n < 16:
		r.Chores(wire.Time{Mono: time.Hour, Wall: time.Hour})
	case n < 60:
		r.parseNext()
	case len(r.open) > 0:
		r.tryToRun(r.open[0])
	}
}

func (r *logReplayer) save() {
	r.state.Apply(r.unsaved)
	r.unsaved = nil
	r.saved = r.settled
}

func (r *logReplayer) parseNext() {
	next := r.settled + len(r.open)
	if next == len(r.log) || len(r.open) == 40 {
		return
	}
	r.Quote(bytes.Clone(r.log[next].command)).Estimate(machine.Thorough) // which may rehearse it
	op := r.parse(r.log[next].command)
	r.open = append(r.open, &replayedOp{staged: op, wantsReply: r.random.IntN(2) == 0})
}

func (r *logReplayer) tryToRun(op *replayedOp) {
	want := r.log[r.settled]
	r.open = r.open[1:]
	r.settled++
	var got machine.Result
	got, r.unsaved = single{staged: op.staged, machine: r.Machine}.Apply(wire.Slot(r.settled), op.wantsReply, r.unsaved)
	if op.wantsReply && !bytes.Equal(got.Reply, want.reply) {
		r.t.Fatalf("slot %d, %.200q, replied %.200q, and at first %.200q", r.settled, want.command, got.Reply, want.reply)
	}
	if (op.wantsReply || op.Footprint().Writes) && chargedWork(op.staged) != want.work {
		r.t.Fatalf("slot %d, %.300q, cost %d, and at first %d", r.settled, want.command, chargedWork(op.staged), want.work)
	}
}

func savedLines(state *kvtest.State) (lines []string) {
	for _, space := range []machine.Space{machine.Data, machine.Records} {
		state.Scan(space, nil, nil, func(key, value []byte) bool {
			lines = append(lines, fmt.Sprintf("%d %q = %.60q, with checksum %x", space, key, value, crc32.ChecksumIEEE(value)))
			return true
		})
	}
	return lines
}
