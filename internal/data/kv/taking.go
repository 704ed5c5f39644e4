package kv

import (
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
)

// MayTakeData reports whether a write's reply may be the only copy of something that it has removed or replaced.
func (c *Command) MayTakeData(args [][]byte) bool {
	if c.Kind != Write {
		return false
	}
	if c.IsTransaction() {
		var shows, writes bool
		for command, step := range steps(args) {
			shows = shows || command.Kind == Read || command.MayTakeData(step)
			writes = writes || command.Kind == Write
		}
		return shows && writes
	}
	switch c.Name {
	case "SET":
		return slices.ContainsFunc(args[3:], func(option []byte) bool { return resp.Is(option, "GET") })
	case "GETDEL", "GETSET", "GETEX", "SPOP", "EVAL", "EVALSHA",
		"LPOP", "RPOP", "LMPOP", "BLPOP", "BRPOP", "BLMPOP", "LMOVE", "BLMOVE", "RPOPLPUSH", "BRPOPLPUSH",
		"ZPOPMIN", "ZPOPMAX", "ZMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP":
		return true
	}
	return false
}
