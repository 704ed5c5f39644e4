package compat

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/history"
)

var roundsFlag = flag.Int("rounds", 1, "how often the fault test goes through its faults")

// The accounts start absent, so their total is zero.
var accounts = []string{"coins:a", "coins:b", "coins:c", "coins:d", "coins:e", "coins:f"}

// A roamer is a client that moves to the next node whenever something fails.
type roamer struct {
	t         *testing.T
	addresses []string
	turn      int
	conn      *conn
}

// try returns nil unless every command succeeds.
func (r *roamer) try(lines ...string) []reply {
	var commands [][]string
	for _, line := range lines {
		commands = append(commands, strings.Fields(line))
	}
	if r.conn == nil {
		r.turn++
		r.conn, _ = dial(r.t, "tcp", r.addresses[r.turn%len(r.addresses)])
	}
	if r.conn != nil {
		replies, err := r.conn.pipeline(time.Second, commands...)
		if err == nil && !slices.ContainsFunc(replies, reply.failed) {
			return replies
		}
	}
	r.close()
	time.Sleep(5 * time.Millisecond)
	return nil
}

// insist sends a command until it succeeds.
func insist(t *testing.T, addresses []string, line string) {
	r := &roamer{t: t, addresses: addresses}
	defer r.close()
	for r.try(line) == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *roamer) close() {
	if r.conn != nil {
		_ = r.conn.Close()
		r.conn = nil
	}
}

// A bank is the test's clients, and counts what succeeded.
type bank struct {
	t                                   *testing.T
	transfers, watched, stopped, audits atomic.Int64

	consumer history.Consumer
	expired  int
}

func twoAccounts() (from, to string) {
	order := rand.Perm(len(accounts))
	return accounts[order[0]], accounts[order[1]]
}

func balance(r reply) int {
	n, _ := strconv.Atoi(r.text) // an absent account has zero
	return n
}

func (b *bank) transfer(r *roamer) {
	from, to := twoAccounts()
	n := 1 + rand.IntN(100)
	if r.try("MULTI", fmt.Sprint("INCRBY ", from, " ", -n), fmt.Sprint("INCRBY ", to, " ", n), fmt.Sprint("SADD items:", n%5, " ", n), "EXEC") != nil {
		b.transfers.Add(1)
	}
	time.Sleep(20 * time.Millisecond) // or no watched transfer would get through
}

// watchedTransfer overwrites balances, and so would lose other transfers but for WATCH.
func (b *bank) watchedTransfer(r *roamer) {
	from, to := twoAccounts()
	old := r.try("WATCH "+from+" "+to, "GET "+from, "GET "+to)
	if old == nil {
		return
	}
	switch replies := r.try("MULTI", fmt.Sprint("SET ", from, " ", balance(old[1])-7), fmt.Sprint("SET ", to, " ", balance(old[2])+7), "EXEC"); {
	case replies == nil:
	case replies[3].head == "*-1":
		b.stopped.Add(1)
	default:
		b.watched.Add(1)
	}
}

func (b *bank) audit(r *roamer) {
	lines := []string{"MULTI"}
	for _, account := range accounts {
		lines = append(lines, "GET "+account)
	}
	replies := r.try(append(lines, "EXEC")...)
	if replies == nil {
		return
	}
	total, balances := 0, replies[len(replies)-1]
	for _, e := range balances.elements {
		total += balance(e)
	}
	if b.audits.Add(1); total != 0 || len(balances.elements) != len(accounts) {
		b.t.Errorf("the balances %q do not add up to zero", balances.texts())
	}
	time.Sleep(time.Millisecond)
}

func (b *bank) play(r *roamer) {
	var lines []string
	for range 8 {
		n := rand.IntN(1000)
		choices := []string{
			"SET ban:%d x PX 300", "SET ban:%d y PX 3600000", "SET ban:%d z", "GETEX ban:%d PERSIST", "PEXPIRE player:%d 500",
			"HINCRBY player:%d level 1", "HDEL player:%d level", "SMOVE items:0 items:1 %d", "XADD perch:log * event %d",
		}
		lines = append(lines, fmt.Sprintf(choices[n%len(choices)], rand.IntN(50)))
	}
	r.try(lines...)
}

// consume takes the next few entries, and reports whether there are none for now.
func (b *bank) consume(r *roamer) (idle bool) {
	replies := r.try(fmt.Sprint("XREAD COUNT 500 BLOCK 200 STREAMS ", kv.StreamKey, " ", b.consumer.Position))
	if replies == nil || len(replies[0].elements) == 0 {
		return replies != nil
	}
	for _, item := range replies[0].elements[0].elements[1].elements {
		fields := item.elements[1].texts()
		command, _ := readReply(bufio.NewReader(strings.NewReader(fields[slices.Index(fields, "command")+1])))
		entry := history.Entry{Args: command.texts()}
		entry.Position, _ = strconv.ParseUint(strings.TrimSuffix(item.elements[0].text, "-0"), 10, 64)
		entry.Time, _ = strconv.ParseInt(fields[slices.Index(fields, "time")+1], 10, 64)
		if err := b.consumer.Apply(entry); err != nil {
			b.t.Error(err)
			return true
		}
		if entry.Args[0] == "EXPIRED" {
			b.expired += len(entry.Args) - 1
		}
	}
	if rand.IntN(4) == 0 {
		r.close() // resuming elsewhere must make no difference
	}
	return false
}

// expiring reports whether a key is due before the test could end.
func (b *bank) expiring() bool {
	for _, deadline := range b.consumer.Deadlines {
		if time.Until(time.UnixMilli(deadline)) < 10*time.Minute {
			return true
		}
	}
	return false
}

func injectFaults(t *testing.T, c simulation, addresses []string) {
	heal := func(string) error { return c.Heal() }
	anyNode := func() string { return c.File.Nodes[rand.IntN(len(addresses))].Name }
	for i, fault := range []struct {
		target    string
		do, amend func(string) error
	}{
		{"leader", c.Kill, c.Restart}, {"leader", c.Pause, c.Resume}, {anyNode(), c.Cut, heal},
		{anyNode(), c.Kill, c.Restart}, {"leader", c.Cut, heal}, {"all", c.Kill, c.Restart},
	} {
		time.Sleep(500 * time.Millisecond)
		check(t, fault.do(fault.target))
		if i == 3 { // so that a node comes back to one
			insist(t, addresses, "FLUSHALL")
		}
		time.Sleep(1200 * time.Millisecond)
		check(t, fault.amend(fault.target))
		c.AwaitHealth()
	}
	time.Sleep(500 * time.Millisecond)
}

func TestTransfersAndAConsumerUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, addresses := simulate(t, 0, 0, 10, "use", "usw", "euw")
		b := &bank{t: t}
		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		consume := func(r *roamer) { b.consume(r) }
		for i, act := range []func(*roamer){b.transfer, b.transfer, b.watchedTransfer, b.watchedTransfer, b.audit, b.audit, b.audit, b.play, b.play, consume} {
			clients.Go(func() {
				r := &roamer{t: t, addresses: addresses, turn: i}
				for ctx.Err() == nil {
					act(r)
				}
				r.close()
			})
		}
		for range *roundsFlag {
			injectFaults(t, c, addresses)
		}
		stop()
		clients.Wait()

		// A node's writes take effect in order, so after these none is left in flight.
		for _, address := range addresses {
			insist(t, []string{address}, "SET done yes")
		}
		r := &roamer{t: t, addresses: addresses}
		defer r.close()
		for end := time.Now().Add(patience); !t.Failed() && (!b.consume(r) || b.expiring()); {
			if time.Now().After(end) {
				t.Fatalf("keys have outlived their deadlines: %v", b.consumer.Deadlines)
			}
		}
		for _, address := range addresses {
			s := connect(t, "tcp", address)
			check(t, b.consumer.Compare(s.do("KEYS", "*").texts(), func(args ...string) string { return s.do(args...).String() }))
		}
		t.Logf("%d transfers, %d more under WATCH and %d stopped by it, %d audits; the consumer read %d entries, saw %d keys expire and has %d",
			b.transfers.Load(), b.watched.Load(), b.stopped.Load(), b.audits.Load(), b.consumer.Position, b.expired, len(b.consumer.Store))
		if min(b.transfers.Load(), b.watched.Load(), b.stopped.Load(), b.audits.Load(), int64(b.expired)) == 0 {
			t.Error("the test has not tried everything")
		}
	})
}
