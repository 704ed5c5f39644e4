package history

import (
	"fmt"
	"maps"
	"slices"
)

// complete returns a record and its log in which each command names its keys, and each
// entry was sent by somebody. The indexes of the operations stay as they were.
//
//   - A FLUSHALL gets every key that anything may have stored.
//   - An EXPIRED, which the cluster orders by itself, gets operations: see addExpiries.
//     Whether it was due by the log's own time is for a Consumer to say.
//   - An XADD's reply is checked against its position, and then counts as OK.
func complete(ops []Op, log []Entry, earliestEnd func(int64) int64) ([]Op, []Entry, Result) {
	ops, log = addExpiries(slices.Clone(ops), slices.Clone(log), earliestEnd)
	var stored []string
	spell := func(args []string) []string {
		if _, command := splitOnce(args); len(command) != 1 || command[0] != "FLUSHALL" {
			return args
		}
		if stored == nil {
			stored = storedKeys(ops)
		}
		return slices.Concat(args, stored)
	}
	appended := map[string]string{} // by id
	for i := range log {
		e := &log[i]
		switch e.Args = spell(e.Args); {
		case len(e.Args) == 0:
		case e.Args[0] == "XADD":
			id := bulk(fmt.Sprint(e.Position, "-0"))
			appended[id] = identity(e.Token, e.Args)
			if e.Result == id {
				e.Result = replyOK
			}
		}
	}
	for i := range ops {
		op := &ops[i]
		op.Args = spell(op.Args)
		if token, args := splitOnce(op.Args); len(args) > 0 && args[0] == "XADD" && op.Outcome == Done {
			if log != nil && appended[op.Reply] != identity(token, args) {
				return nil, nil, violation(BrokenLog, ops, []int{i}, "the log does not have this entry under its id:")
			}
			op.Reply = replyOK
		}
	}
	return ops, log, Result{}
}

func storedKeys(ops []Op) []string {
	keys := map[string]bool{"": true} // so that there is one
	for _, op := range ops {
		_, args := splitOnce(op.Args)
		if c, err := parse(args); err == nil && c.writes() {
			for i, key := range c.keys {
				if c.values == nil || c.values[i] != absent {
					keys[key] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}
