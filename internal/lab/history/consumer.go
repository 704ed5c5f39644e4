package history

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A Consumer rebuilds the data from the log alone, as an application might. The zero
// value is at the log's start.
type Consumer struct {
	Position  uint64
	Store     Store
	Deadlines map[string]int64 // in milliseconds
}

// Apply takes the next entry. It fails on one that is out of turn, or that ends a key
// before its time.
func (c *Consumer) Apply(e Entry) error {
	if e.Position != c.Position+1 || len(e.Args) == 0 {
		return fmt.Errorf("after position %d comes %v", c.Position, e)
	}
	c.Position++
	if c.Store == nil || e.Args[0] == "FLUSHALL" {
		c.Store, c.Deadlines = Store{}, map[string]int64{}
	}
	steps := [][]string{e.Args}
	switch e.Args[0] {
	case "FLUSHALL", "XADD":
		return nil
	case "EXEC":
		steps, _ = stepsOf(e.Args[1:])
	case "EXPIRED":
		for _, key := range e.Args[1:] {
			if deadline, ok := c.Deadlines[key]; !ok || deadline > e.Time {
				return fmt.Errorf("%q is not due at %d (its deadline is %d): %v", key, e.Time, deadline, e)
			}
		}
	}
	if runsScript(e.Args) || e.Effects != "" || e.Args[0] == "SPOP" {
		steps = stepsOfEffects(e.Effects)
	}
	for _, args := range steps {
		if err := c.step(args, e.Time); err != nil {
			return fmt.Errorf("position %d: %w", e.Position, err)
		}
	}
	return nil
}

func (c *Consumer) step(args []string, now int64) error {
	cmd, err := parse(args)
	if err != nil {
		return err
	}
	accepted := cmd.accepts(c.Store.values(cmd.keys)[0])
	reply := c.Store.run(cmd)
	switch key := args[1]; {
	case cmd.verb == verbSet && accepted:
		for _, key := range cmd.keys {
			delete(c.Deadlines, key)
		}
		if cmd.lifetime > 0 {
			c.Deadlines[key] = now + cmd.lifetime
		}
	case args[0] == "PEXPIRE":
		lifetime, _ := strconv.ParseInt(args[2], 10, 64)
		c.Deadlines[key] = now + lifetime
	case args[0] == "GETEX":
		delete(c.Deadlines, key)
	case strings.HasSuffix(args[0], "STORE"), args[0] == "SET" && reply == replyOK:
		delete(c.Deadlines, key)
	case args[0] == "RENAME" && reply == replyOK, args[0] == "COPY" && reply == integer(1):
		deadline, ok := c.Deadlines[key]
		delete(c.Deadlines, args[2])
		if ok {
			c.Deadlines[args[2]] = deadline
		}
	}
	for _, key := range cmd.keys {
		if c.Store[key] == absent {
			delete(c.Store, key)
			delete(c.Deadlines, key)
		}
	}
	return nil
}

// Compare checks that a store has exactly the consumer's data. keys is all that it has,
// in order, and ask returns its raw RESP2 reply to a read.
func (c *Consumer) Compare(keys []string, ask func(args ...string) string) error {
	if own := slices.Sorted(maps.Keys(c.Store)); !slices.Equal(own, keys) {
		return fmt.Errorf("the log gives the keys %q, but the store has %q", own, keys)
	}
	for _, key := range keys {
		if got := valueOf(key, ask); got != c.Store[key] {
			return fmt.Errorf("%s: the log gives %q, but the store %q", key, c.Store[key], got)
		}
		deadline, ok := c.Deadlines[key]
		if !ok {
			deadline = -1
		}
		if got := ask("PEXPIRETIME", key); got != integer(deadline) {
			return fmt.Errorf("the log gives %s the deadline %d, but the store %q", key, deadline, got)
		}
	}
	return nil
}

// valueOf reads all of a key, and returns it as a Store keeps it.
func valueOf(key string, ask func(args ...string) string) string {
	var pairs [][]string
	switch ask("TYPE", key) {
	case "+list\r\n":
		return ask("LRANGE", key, "0", "-1")
	case "+hash\r\n":
		pairs = slices.Collect(slices.Chunk(textsIn(ask("HGETALL", key)), 2))
	case "+zset\r\n":
		pairs = slices.Collect(slices.Chunk(textsIn(ask("ZRANGE", key, "0", "-1", "WITHSCORES")), 2))
	case "+set\r\n":
		for _, member := range textsIn(ask("SMEMBERS", key)) {
			pairs = append(pairs, []string{member, ""})
		}
	default:
		return ask("GET", key)
	}
	slices.SortFunc(pairs, slices.Compare)
	return bulks(slices.Concat(pairs...)...)
}
