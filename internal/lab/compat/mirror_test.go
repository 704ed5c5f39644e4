package compat

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/examples/mirror/model"
	"github.com/perchdb/perch/internal/lab/harness"
)

// transferScript moves one of an item between two players, and counts that outside their prefix.
const transferScript = `
if tonumber(redis.call('HGET', KEYS[1], ARGV[1]) or 0) == 0 then return 0 end
if redis.call('HINCRBY', KEYS[1], ARGV[1], -1) == 0 then redis.call('HDEL', KEYS[1], ARGV[1]) end
redis.call('HINCRBY', KEYS[2], ARGV[1], 1)
return redis.call('INCR', KEYS[3])`

const mirroredPlayers = 20

// inventories are each player's items and their numbers.
type inventories map[string]map[string]string

// replay takes a command of perch:log, and knows nothing of effects.
func (all inventories) replay(command []string) {
	add := func(player, item string, n int) {
		old, _ := strconv.Atoi(all[player][item])
		items := map[string]string{item: fmt.Sprint(old + n)}
		for name, count := range all[player] {
			if name != item {
				items[name] = count
			}
		}
		if old+n == 0 {
			delete(items, item)
		}
		all[player] = items
	}
	switch {
	case command[0] == "HINCRBY":
		add(command[1], command[2], 1)
	case command[0] == "EVAL" && all[command[3]][command[6]] != "":
		add(command[3], command[6], -1)
		add(command[4], command[6], 1)
	}
}

// A mirrorLine is one that examples/mirror prints.
type mirrorLine struct {
	Position int
	Keys     model.Keys
}

func (l mirrorLine) check(t *testing.T, want inventories) {
	t.Helper()
	for player, value := range l.Keys {
		var items map[string]string
		if value != nil {
			items = value.Items
		}
		if !strings.HasPrefix(player, "ent:") || !maps.Equal(items, want[player]) {
			t.Fatalf("at position %d the mirror has %v for %s, and the log %v", l.Position, items, player, want[player])
		}
	}
}

// A mirrorRun is the example, started again and again on one folder.
type mirrorRun struct {
	t       *testing.T
	args    []string
	process *exec.Cmd
	reading sync.WaitGroup

	mu    sync.Mutex
	lines []mirrorLine
}

func (m *mirrorRun) start() {
	m.process = exec.CommandContext(m.t.Context(), m.args[0], m.args[1:]...)
	m.process.Stderr, m.process.WaitDelay = m.t.Output(), time.Second
	output, err := m.process.StdoutPipe()
	check(m.t, err)
	check(m.t, m.process.Start())
	m.reading.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var line mirrorLine
			if json.Unmarshal(lines.Bytes(), &line) == nil { // A kill may cut the last one short.
				m.mu.Lock()
				m.lines = append(m.lines, line)
				m.mu.Unlock()
			}
		}
	})
}

func (m *mirrorRun) kill() {
	check(m.t, m.process.Process.Kill())
	m.reading.Wait()
	_ = m.process.Wait()
}

func (m *mirrorRun) printed() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.lines)
}

func (m *mirrorRun) awaitProgress() {
	before := m.printed()
	m.t.Helper()
	await(m.t, "the mirror goes on", func() bool { return m.printed() > before+20 })
}

func transferAt(ctx context.Context, address string, seed uint64) {
	db := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
	defer db.Close()
	random := rand.New(rand.NewPCG(seed, 0))
	player := func() string { return fmt.Sprint("ent:", random.IntN(mirroredPlayers)) }
	for ctx.Err() == nil {
		item := fmt.Sprint("item", random.IntN(4))
		var err error
		if random.IntN(10) == 0 {
			err = db.HIncrBy(ctx, player(), item, 1).Err()
		} else {
			err = db.Eval(ctx, transferScript, []string{player(), player(), "secret:trades"}, item).Err()
		}
		if err != nil {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// historyOf returns the inventories at each position, from the log's commands.
func historyOf(t *testing.T, db *redis.Client) (history []inventories) {
	var entries []redis.XMessage
	await(t, "the log is read", func() bool {
		entries = db.XRange(t.Context(), "perch:log", "-", "+").Val()
		return len(entries) > 0
	})
	history = append(history, inventories{})
	for _, e := range entries {
		next := maps.Clone(history[len(history)-1])
		next.replay(model.Split(e.Values["command"].(string))[0])
		history = append(history, next)
	}
	return history
}

func TestTheMirrorHoldsOnlyStatesThatTheLogHad(t *testing.T) {
	t.Parallel()
	c, nodes := startCluster(t, 10, "use", "usw", "euw")
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for i := range 2 * len(nodes) {
		writers.Go(func() { transferAt(ctx, nodes[i%len(nodes)], uint64(i)) })
	}
	db := redis.NewClient(&redis.Options{Addr: nodes[0], ReadTimeout: patience})
	defer db.Close()
	await(t, "there is something to export", func() bool { return db.XLen(ctx, "perch:log").Val() > 100 })

	program := []string{filepath.Join(harness.Programs(), "mirror"), "-dir", t.TempDir()}
	m := &mirrorRun{t: t, args: append(slices.Clip(program), "-nodes", strings.Join(nodes, ","), "-config", c.ConfigPath(), "-perch", harness.Perch())}
	m.start()
	defer m.kill()
	for _, n := range c.Config().Nodes {
		m.awaitProgress()
		check(t, c.Kill(n.Name))
		m.awaitProgress()
		m.kill()
		check(t, c.Restart(n.Name))
		m.start()
		check(t, c.WaitSound(ctx))
	}

	// This is too large for its effects, so the mirror needs a new export.
	for range 12 {
		await(t, "a list grows", func() bool { return db.RPush(ctx, "spare", strings.Repeat("e", 1<<20)).Err() == nil })
	}
	await(t, "the list is renamed", func() bool {
		db.Rename(ctx, "spare", "ent:huge")
		return db.Exists(ctx, "ent:huge").Val() == 1
	})
	renamedBy := int(db.XLen(ctx, "perch:log").Val())
	await(t, "the mirror gets past that", func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.lines[len(m.lines)-1].Position > renamedBy
	})
	await(t, "its group follows", func() bool {
		groups := db.XInfoGroups(ctx, "perch:log:ent:").Val()
		return len(groups) == 1 && groups[0].EntriesRead > int64(renamedBy)
	})
	stopWriters()
	writers.Wait()

	m.mu.Lock()
	lines := slices.Clone(m.lines)
	m.mu.Unlock()
	history := historyOf(t, db)
	for i, line := range lines {
		if line.check(t, history[line.Position]); i > 0 && line.Position <= lines[i-1].Position {
			t.Fatalf("position %d follows %d", line.Position, lines[i-1].Position)
		}
	}
	var players []string
	for i := range mirroredPlayers {
		players = append(players, fmt.Sprint("ent:", i))
	}
	for i := range 20 {
		position := lines[i*(len(lines)-1)/19].Position - i%2
		var line mirrorLine
		check(t, json.Unmarshal([]byte(run(t, program[0], slices.Concat(program[1:], []string{"-at", fmt.Sprint(position)}, players)...)), &line))
		if line.check(t, history[position]); len(line.Keys) != len(players) {
			t.Fatalf("position %d has %d players", position, len(line.Keys))
		}
	}
	t.Logf("%d states were compared, in a log of %d entries", len(lines), len(history)-1)
}
