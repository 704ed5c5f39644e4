package history

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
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
	if runsScript(e.Args) {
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
	case args[0] == "RENAME" && reply == replyOK:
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
	readers := map[string]string{"+string\r\n": "GET", "+hash\r\n": "HGETALL", "+set\r\n": "SMEMBERS"}
	for _, key := range keys {
		read := readers[ask("TYPE", key)]
		want, err := c.Store.Do([]string{read, key})
		if got := ask(read, key); err != nil || got != want {
			return fmt.Errorf("%s %s: the log gives %q, but the store %q", read, key, want, got)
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
