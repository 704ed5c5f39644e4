// Package pipelines makes seeded pipelines that tempt a stock client to time out, and judges what became of them.
//
// A test prepares a Plan, has a real client send its Commands through its Proxy as one pipeline, and calls Judge.
// That goes by answers and effects, and never by the time that they took.
package pipelines

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// A Plan is one pipeline, and what happens around it.
type Plan struct {
	Commands [][]string

	prefix    string // of its keys
	random    *rand.Rand
	timeOut   time.Duration
	scale     int
	jobs      int // in its list at first
	jobSize   int
	pageSize  int
	lateJobAt time.Duration // when one is pushed for the pops that wait; zero if never

	pauses   int // between its packets
	readRate int // bytes a second; zero for any
	summary  []string
}

// New returns a plan for a client that gives up after timeOut. scale is the most commands of one kind.
func New(seed uint64, timeOut time.Duration, scale int) *Plan {
	return draw(seed, timeOut, scale, usualParts)
}

// NewOfAllKinds is New with every kind of command.
func NewOfAllKinds(seed uint64, timeOut time.Duration, scale int) *Plan {
	return draw(seed, timeOut, scale, slices.Concat(usualParts, otherParts))
}

var (
	usualParts = []func(*Plan){
		(*Plan).addWrites, (*Plan).addPages, (*Plan).addPops, (*Plan).addWait, (*Plan).addWait, (*Plan).addScans, (*Plan).addScripts, (*Plan).addBlockingPops,
	}
	otherParts = []func(*Plan){(*Plan).addTransactions, (*Plan).addMixture, (*Plan).addMixture, (*Plan).addMixture, (*Plan).addReads}
)

func draw(seed uint64, timeOut time.Duration, scale int, parts []func(*Plan)) *Plan {
	r := rand.New(rand.NewPCG(seed, 0))
	p := &Plan{prefix: fmt.Sprintf("p%d:", seed), random: r, timeOut: timeOut, scale: scale}
	p.jobSize, p.pageSize = oneOf(r, 8, 1<<10, 16<<10), oneOf(r, 600, 100<<10, 500<<10)
	p.pauses, p.readRate = oneOf(r, 0, 3, 40), oneOf(r, 0, 0, 20<<20)
	count := 1 + r.IntN(3)
	first := oneOf(r, 0, 0, r.IntN(count+1))
	for i := range count + 1 {
		if i == first {
			p.add(1, "incr", p.key("first"))
		} else {
			oneOf(r, parts...)(p)
		}
	}
	return p
}

func oneOf[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

func (p *Plan) String() string {
	return fmt.Sprintf("%s (jobs of %d B, pages of %d B, a job at %v, %d pauses, %d B/s)",
		strings.Join(p.summary, "; "), p.jobSize, p.pageSize, p.lateJobAt, p.pauses, p.readRate)
}

func (p *Plan) key(name string) string { return p.prefix + name }

func (p *Plan) add(times int, command ...string) {
	p.summary = append(p.summary, fmt.Sprintf("%d × %.60s", times, strings.Join(command, " ")))
	p.Commands = append(p.Commands, slices.Repeat([][]string{command}, times)...)
}

// addRounds adds some commands in turn, again and again.
func (p *Plan) addRounds(times int, round ...[]string) {
	p.summary = append(p.summary, fmt.Sprintf("%d × %.120s", times, fmt.Sprint(round)))
	p.Commands = append(p.Commands, slices.Repeat(round, times)...)
}

// some returns a few, or any number up to a limit.
func (p *Plan) some(limit int) int {
	return 1 + p.random.IntN(oneOf(p.random, 3, min(100, limit), limit))
}

// moment is often the client's time-out itself, or one at which the edge changes its mind.
func (p *Plan) moment() time.Duration {
	const ms = time.Millisecond
	r := p.random
	near := p.timeOut - oneOf(r, 0, 0, 0, 250*ms, 500*ms, 900*ms, 2000*ms) + oneOf(r, 0, 0, ms, -ms, time.Duration(-r.IntN(100))*ms)
	return oneOf(r, near, near, time.Duration(1+r.Int64N(2*p.timeOut.Milliseconds()))*ms)
}

func (p *Plan) addWrites() { p.add(p.some(p.scale), "incr", p.key("many")) }

func (p *Plan) addPages() {
	p.add(p.some(min(p.scale, p.scale<<12/p.pageSize+1)), "get", p.key("page"))
}

func (p *Plan) addScans() { p.add(p.some(150), "keys", p.key("none*")) }

func (p *Plan) addScripts() {
	p.add(p.some(p.scale/4), "eval", "redis.call('incr', KEYS[1]) return string.rep('x', ARGV[1])", "1", p.key("scripts"), oneOf(p.random, "1", "4000"))
}

func (p *Plan) addPops() {
	count := p.some(min(p.scale/4, p.scale<<8/p.jobSize+1))
	p.jobs += count
	p.add(count, "lpop", p.key("jobs"))
}

// addBlockingPops adds some that find their elements at once, but run one after another.
func (p *Plan) addBlockingPops() {
	count := p.some(100)
	p.jobs += count
	p.add(count, "blpop", p.key("jobs"), "1")
}

func (p *Plan) addWait() {
	wait := p.moment()
	switch p.random.IntN(3) {
	case 0:
		p.add(1, "blpop", p.key("none"), fmt.Sprint(wait.Seconds()))
	case 1:
		p.add(1, "xread", "block", strconv.FormatInt(wait.Milliseconds(), 10), "streams", kv.StreamKey, "999999999999")
	default:
		p.lateJobAt = wait
		p.add(1, "blpop", p.key("late"), fmt.Sprint(2*p.timeOut.Seconds()+1))
	}
}

func (p *Plan) addReads() { p.add(p.some(p.scale), "get", p.key("small")) }

func (p *Plan) addTransactions() {
	round := [][]string{{"multi"}, {"incr", p.key(transactions)}, {"exec"}}
	if p.random.IntN(2) == 0 {
		round = slices.Insert(round, 0, []string{"watch", p.key("small")})
	}
	p.addRounds(p.some(p.scale/16), round...)
}

// addMixture alternates between kinds of commands, which then cannot travel together.
func (p *Plan) addMixture() {
	menu := [][]string{
		{"incr", p.key("many")}, {"get", p.key("many")}, {"get", p.key("small")}, {"dbsize"}, {"scan", "0", "match", p.key("none*")},
		{"xlen", kv.StreamKey}, {"xrange", kv.StreamKey, "+", "+"}, {"publish", p.key("news"), "x"}, {"pubsub", "numsub", p.key("news")},
		{"eval_ro", "return redis.call('get', KEYS[1])", "1", p.key("small")}, {"time"}, {"ping"}, {"client", "getname"},
	}
	var round [][]string
	for range 1 + p.random.IntN(3) {
		round = append(round, oneOf(p.random, menu...))
	}
	p.addRounds(p.some(400), round...)
}
