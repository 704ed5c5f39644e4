package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/clock"
)

// Few keys make clients meet. The last register is written seldom, so that caches keep it.
var registers = []string{"a:1", "a:2", "b:1", "b:2", "calm"}

const counter, hash = "count", "hash"

type habit int

const (
	mixed   habit = iota // reads and writes, alone, in pipelines and in transactions
	polling              // the same few reads, often enough for a cache

	// These are for shares.
	roaming
	browsing
	flushing
)

// An app is one goroutine of an application. It waits for each answer.
type app struct {
	id      int
	name    string
	library library
	habit   habit
	random  *rand.Rand
	record  *record

	writes     int
	answeredAt atomic.Int64 // when the last command that took effect was sent
}

func (a *app) run(ctx context.Context) {
	rest := map[habit]time.Duration{
		mixed: 150 * time.Millisecond, polling: 20 * time.Millisecond,
		roaming: 300 * time.Millisecond, browsing: 100 * time.Millisecond, flushing: time.Second,
	}[a.habit]
	for clock.Sleep(ctx, upTo(a.random, rest)) {
		switch draw := a.random.IntN(8); {
		case a.habit == polling:
			a.send([]string{"GET", pick(a.random, "calm", "calm", "a:1")})
		case a.habit == roaming:
			a.roam()
		case a.habit == browsing:
			a.browse()
		case a.habit == flushing:
			a.flush()
			time.Sleep(2 * time.Second) // The keys grow cold.
		case draw == 0 && a.library.pipelines():
			a.transact(a.commands(3))
		case draw <= 2 && a.library.pipelines():
			a.send(a.commands(pick(a.random, 4, 4, 4, 20))...)
		default:
			a.send(a.commands(1)...)
		}
	}
}

func (a *app) commands(most int) (commands [][]string) {
	for range 1 + a.random.IntN(most) {
		if a.random.IntN(2) == 0 {
			commands = append(commands, a.write())
		} else {
			commands = append(commands, a.read())
		}
	}
	return commands
}

func (a *app) read() []string {
	key, other := pick(a.random, registers...), pick(a.random, registers...)
	return pick(a.random, []string{"GET", key}, []string{"GET", key}, []string{"MGET", key, other}, []string{"GET", counter}, []string{"HGET", hash, key})
}

// write returns a command that no other is like, so that the log shows how often it ran.
func (a *app) write() []string {
	a.writes++
	unique := strconv.Itoa(100*a.writes + a.id)
	busy := registers[:len(registers)-1]
	key, other := pick(a.random, busy...), pick(a.random, busy...)
	if a.random.IntN(40) == 0 {
		key = "calm"
	}
	return pick(a.random,
		[]string{"SET", key, unique}, []string{"SET", key, unique, "GET"}, []string{"SET", key, unique, "NX"},
		[]string{"MSET", key, unique, other, unique}, []string{"DEL", key, fmt.Sprint("absent:", unique)},
		[]string{"INCRBY", counter, unique}, []string{"HSET", hash, key, unique},
	)
}

func (a *app) send(commands ...[]string) {
	sentAt := a.record.now()
	a.note(sentAt, commands, a.library.send(commands))
}

// transact records a transaction as the log spells it.
func (a *app) transact(steps [][]string) {
	whole := []string{"EXEC"}
	for _, step := range steps {
		whole = append(append(whole, strconv.Itoa(len(step))), step...)
	}
	sentAt := a.record.now()
	a.note(sentAt, [][]string{whole}, []string{a.library.transact(steps)})
}

func (a *app) note(sentAt int64, commands [][]string, replies []string) {
	ops := make([]history.Op, len(commands))
	for i, args := range commands {
		ops[i] = history.Op{Client: a.id, Node: a.name, Args: args, Call: sentAt, Return: a.record.now(), Reply: replies[i], Outcome: history.OutcomeOf(replies[i])}
		if ops[i].Outcome == history.Done {
			a.answeredAt.Store(sentAt)
		}
	}
	a.record.addPipeline(ops)
}
