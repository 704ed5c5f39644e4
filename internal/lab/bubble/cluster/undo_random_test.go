package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
)

// This test's judge shares nothing with the undo. It knows what each write is about from how it was made up.

// A keyState has the value of each unit of a key, such as "hash a", "string" or "ttl". It is empty for an absent key.
type keyState map[string]string

const ttlUnit, allUnits = "ttl", "*"

func typeOf(state keyState) string {
	for unit := range state {
		if unit != ttlUnit {
			return strings.Fields(unit)[0]
		}
	}
	return ""
}

// dumpScript is read-only, so it protects nothing.
const dumpScript = `
local key, units = KEYS[1], {}
local kind = redis.call('TYPE', key).ok
local function add(unit, value) units[#units + 1] = unit; units[#units + 1] = value end
if kind == 'string' then add(kind, redis.call('GET', key)) end
if kind == 'list' then add(kind, table.concat(redis.call('LRANGE', key, 0, -1), ' ')) end
if kind == 'set' then for _, member in ipairs(redis.call('SMEMBERS', key)) do add('set ' .. member, 'in') end end
local pairs = kind == 'hash' and redis.call('HGETALL', key) or kind == 'zset' and redis.call('ZRANGE', key, 0, -1, 'WITHSCORES') or {}
for i = 1, #pairs, 2 do add(kind .. ' ' .. pairs[i], pairs[i + 1]) end
local deadline = redis.call('PEXPIRETIME', key)
if deadline > 0 then add('ttl', string.format('%d', deadline)) end
return units`

// A unitWriter makes up writes to a few of its keys at a time.
type unitWriter struct {
	*Cluster
	app       *redis.Client
	r         *rand.Rand
	keys      []string
	soon, far int64 // deadlines

	// kept has, for each key, the units that later writes were about, as those left them. isWhole says that they were about all.
	kept    map[string]keyState
	isWhole map[string]bool
	mayEnd  map[string]bool // a later write has left it with a deadline that passes
}

// write returns the states of some keys just after a command.
func (s *unitWriter) write(line string, keys ...string) map[string]keyState {
	ctx, states := s.t.Context(), map[string]keyState{}
	var dumps []*redis.Cmd
	_, err := s.app.TxPipelined(ctx, func(p redis.Pipeliner) error {
		for command := range strings.SplitSeq(line, ";") {
			var words []any
			for word := range strings.FieldsSeq(command) {
				words = append(words, word)
			}
			if words != nil {
				p.Do(ctx, words...)
			}
		}
		for _, key := range keys {
			dumps = append(dumps, p.EvalRO(ctx, dumpScript, []string{key}))
		}
		return nil
	})
	for i, dump := range dumps {
		units, failure := dump.StringSlice()
		if failure != nil {
			s.t.Errorf("%s: %v", line, errors.Join(err, failure))
		}
		states[keys[i]] = keyState{}
		for pair := range slices.Chunk(units, 2) {
			states[keys[i]][pair[0]] = pair[1]
		}
	}
	return states
}

// makeUp returns a command, its keys, and the unit of those that it is about.
func (s *unitWriter) makeUp() (line string, keys []string, unit string) {
	forms := [][2]string{
		{"HSET K M V", "hash M"}, {"HSETNX K M V", "hash M"}, {"HINCRBY K M 0", "hash M"}, {"HDEL K M", "hash M"}, {"HSET K M 9; HDEL K M", "hash M"},
		{"SADD K M", "set M"}, {"SADD K M", "set M"}, {"SADD K M", "set M"}, {"SREM K M", "set M"}, {"SMOVE K O M", "set M"},
		{"ZADD K V M", "zset M"}, {"ZADD K NX V M", "zset M"}, {"ZADD K GT CH V M", "zset M"}, {"ZINCRBY K 0 M", "zset M"}, {"ZREM K M", "zset M"},
		{"SET K V", allUnits}, {"SET K V NX", allUnits}, {"SET K V PXAT T", allUnits}, {"SET K V KEEPTTL", allUnits}, {"INCR K", allUnits}, {"GETEX K PERSIST", allUnits},
		{"RPUSH K V", allUnits}, {"LPOP K", allUnits}, {"RPUSH K V; LPOP K", allUnits}, {"LMOVE K O LEFT RIGHT", allUnits}, {"SPOP K", allUnits}, {"ZPOPMIN K", allUnits},
		{"DEL K", allUnits}, {"DEL K; SADD K M", allUnits}, {"EXPIRE K 0; HSET K M V", allUnits}, {"RENAME K O", allUnits}, {"COPY K O REPLACE", allUnits},
		{"EVAL return(redis.pcall('SADD',KEYS[1],ARGV[1])) 1 K M", allUnits},
		{"PEXPIREAT K T", ttlUnit}, {"PEXPIREAT K T", ttlUnit}, {"PEXPIREAT K T NX", ttlUnit}, {"PERSIST K", ttlUnit},
	}
	at := s.r.IntN(len(s.keys))
	form := forms[s.r.IntN(len(forms))]
	if s.r.IntN(2) == 0 { // A key mostly keeps to one type.
		form = forms[5*(at%3)+s.r.IntN(5)]
	}
	keys = []string{s.keys[at]}
	if strings.Contains(form[0], " O") {
		keys = append(keys, s.keys[(at+3)%len(s.keys)])
	}
	deadline := []int64{s.soon, s.far, s.far + 1}[s.r.IntN(3)]
	if time.Now().UnixMilli() > s.soon-2000 {
		deadline = max(deadline, s.far)
	}
	words := map[string]string{
		"K": keys[0], "O": keys[len(keys)-1], "M": string(rune('a' + s.r.IntN(3))), "V": strconv.Itoa(s.r.IntN(2)), "T": strconv.FormatInt(deadline, 10),
	}
	fill := func(form string) string {
		fields := strings.Fields(strings.ReplaceAll(form, ";", " ;"))
		for i, field := range fields {
			if word, found := words[field]; found {
				fields[i] = word
			}
		}
		return strings.Join(fields, " ")
	}
	return fill(form[0]), keys, fill(form[1])
}

func (s *unitWriter) writeLater() {
	line, keys, unit := s.makeUp()
	for key, state := range s.write(line, keys...) {
		if s.kept[key] == nil {
			s.kept[key] = keyState{}
		}
		if s.isWhole[key] = s.isWhole[key] || unit == allUnits; s.isWhole[key] {
			if unit != allUnits { // A write to one unit may end the key, or make it, but must find the others as they were.
				s.expectKept(key, state, unit)
			}
			s.kept[key] = state
		} else if _, isKept := s.kept[key][ttlUnit]; isKept || unit == ttlUnit {
			s.kept[key][ttlUnit] = state[ttlUnit]
		}
		if unit != allUnits {
			s.kept[key][unit] = state[unit]
		}
		s.mayEnd[key] = s.mayEnd[key] || state[ttlUnit] == strconv.FormatInt(s.soon, 10)
	}
}

func (s *unitWriter) expectKept(key string, state keyState, except string) {
	units := slices.Collect(maps.Keys(s.kept[key]))
	if s.isWhole[key] {
		units = slices.AppendSeq(units, maps.Keys(state))
	}
	for _, unit := range units {
		hasEnded := state[unit] == "" && s.mayEnd[key] && time.Now().UnixMilli() >= s.soon
		isEmptied := unit == ttlUnit && (except != "" || len(state) == 0 && !s.isWhole[key])
		if state[unit] != s.kept[key][unit] && unit != except && !hasEnded && !isEmptied {
			s.t.Errorf("later writes left %s with %q, and it has %q", key, s.kept[key], state)
		}
	}
}

func (s *unitWriter) states() map[string]keyState {
	states := map[string]keyState{}
	for keys := range slices.Chunk(s.keys, 50) {
		maps.Copy(states, s.write("", keys...))
	}
	return states
}

// A fitfulLink pauses its process now and then. After some commands it kills that, and the last is delivered late.
type fitfulLink struct {
	bulk.Link
	pause func() time.Duration
	left  *atomic.Int64
	kill  func()
	late  *sync.WaitGroup
}

func (l fitfulLink) Send(ctx context.Context, command *client.Command, handler client.Handler) {
	time.Sleep(l.pause())
	switch left := l.left.Add(-1); {
	case left > 0:
		l.Link.Send(ctx, command, handler)
	case left == 0:
		l.kill()
		l.late.Go(func() {
			time.Sleep(3 * l.pause())
			l.Link.Send(context.WithoutCancel(ctx), command, handler)
		})
	}
}

func TestAnUndoAmidRandomWritesLosesNoneAndHidesNothing(t *testing.T) {
	eachExportSeed(t, func(t *testing.T, seed uint64) {
		var c *Cluster
		if seed%4 == 1 {
			c = startSplit(t)
		} else {
			c = Start(t, Options{Voters: []string{"a", "b", "c"}[:1+2*(seed%2)]})
		}
		soon := time.Now().Add(40*time.Second + time.Duration(seed%3)*10*time.Second)
		var writers []*unitWriter
		for i := range uint64(12) {
			s := &unitWriter{Cluster: c, app: c.Redis(c.Nodes[int(i)%len(c.Nodes)].Client), r: rand.New(rand.NewPCG(seed, i)), soon: soon.UnixMilli(), far: 2e12}
			s.kept, s.isWhole, s.mayEnd = map[string]keyState{}, map[string]bool{}, map[string]bool{}
			for j := range 30 {
				s.keys = append(s.keys, fmt.Sprintf("p:%d:%d", j, i))
			}
			writers = append(writers, s)
		}
		eachWriter := func(act func(s *unitWriter)) {
			var all sync.WaitGroup
			for _, s := range writers {
				all.Go(func() { act(s) })
			}
			all.Wait()
		}
		states := func() map[string]keyState {
			all := map[string]keyState{}
			for _, s := range writers {
				maps.Copy(all, s.states())
			}
			return all
		}
		deploy := func(s *unitWriter) {
			var lines []string
			for range 120 {
				line, _, _ := s.makeUp()
				lines = append(lines, line)
			}
			s.write(strings.Join(lines, ";"), s.keys[0])
		}
		eachWriter(deploy)
		before, u := states(), movein.Undo{Before: c.export("p:")}
		eachWriter(deploy)
		after := states()
		u.After = c.export("p:")
		time.Sleep(time.Until(soon.Add(-15*time.Second + time.Duration(seed/2%4)*5*time.Second)))

		var writing, late sync.WaitGroup
		var isOver atomic.Bool
		writing.Go(func() {
			eachWriter(func(s *unitWriter) {
				for !isOver.Load() {
					s.writeLater()
					time.Sleep(time.Duration(s.r.IntN(1500)) * time.Millisecond)
				}
			})
		})
		var mu sync.Mutex
		r := rand.New(rand.NewPCG(seed, 99))
		pause := func() time.Duration {
			mu.Lock()
			defer mu.Unlock()
			return time.Duration(r.IntN(2)*r.IntN(500)) * time.Millisecond
		}
		for run := range 4 {
			ctx, kill := context.WithCancel(t.Context())
			left := new(atomic.Int64)
			left.Store(int64(12 + 6*run + int(seed%7)))
			_, _, err := c.tryUndo(ctx, u, func(link bulk.Link) bulk.Link { return fitfulLink{link, pause, left, kill, &late} })
			if kill(); err != nil && left.Load() > 0 && !errors.Is(err, bulk.ErrSuperseded) { // A killed run's fence may come late.
				t.Errorf("run %d: %v", run, err)
			}
		}
		isOver.Store(true)
		writing.Wait()
		late.Wait()
		time.Sleep(max(time.Until(soon), 0) + 2*time.Second)
		_, named := c.undo(u.Before, u.After)

		now, setBack := states(), 0
		for _, s := range writers {
			for _, key := range s.keys {
				s.expectKept(key, now[key], "")
				setBack += s.expectSetBack(key, before[key], after[key], now[key], slices.Contains(named, key))
			}
		}
		if t.Logf("%d units are set back, and %d keys named", setBack, len(named)); setBack < 100 || len(named) < 10 {
			t.Error("that is too few to show anything")
		}
	})
}

// expectSetBack also checks that no key is named without a reason. It counts the units that are set back.
func (s *unitWriter) expectSetBack(key string, before, after, now keyState, isNamed bool) (count int) {
	soon := strconv.FormatInt(s.soon, 10)
	_, isWritten := s.kept[key]
	switch {
	case isNamed && !isWritten && before[ttlUnit] != soon && after[ttlUnit] != soon:
		s.t.Errorf("%s is named, although nobody has written it: %q, %q and %q", key, before, after, now)
		fallthrough
	case isNamed:
		return 0
	case before[ttlUnit] == soon: // It has ended, unless a later write has made or renewed it.
		for unit, value := range after {
			if _, isKept := s.kept[key][unit]; !isKept && !s.isWhole[key] && now[unit] == value && before[unit] != value {
				s.t.Errorf("%s was %q, then %q, and is %q, but not named", key, before, after, now)
			}
		}
		return 0
	}
	for _, unit := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		_, isKept := s.kept[key][unit]
		wentWithItsKey := after[ttlUnit] == soon || unit == ttlUnit && typeOf(before) != typeOf(after)
		switch {
		case isWritten && before[unit] == after[unit]:
		case (isKept || s.isWhole[key]) && before[unit] == "" && wentWithItsKey: // Whatever is there now is a client's.
		case now[unit] != before[unit]:
			s.t.Errorf("%s was %q, then %q, and is %q, but not named", key, before, after, now)
		case before[unit] != after[unit]:
			count++
		}
	}
	return count
}
