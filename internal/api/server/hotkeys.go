package server

import (
	"errors"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/sys/access"
)

const (
	defaultHotKeys = 10
	maxHotKeys     = 1000
)

var errHotKeysSyntax = errors.New("ERR syntax error: give HOTKEYS [GET [COUNT n]], with n from 1 to 1000")

var hotKeysCommand = localCommand{"HOTKEYS", -1, subcommands([]localCommand{{"GET", -2, inTurn(hotKeys)}})}

// hotKeys names the keys that this node's clients have used most of late, of those that the user may read.
// It goes by the planner's samples, so there is nothing to start or stop.
func hotKeys(c *conn, args [][]byte) {
	count, ok := int64(defaultHotKeys), len(args) <= 2
	if len(args) == 4 && strings.EqualFold(string(args[2]), "COUNT") {
		count, ok = resp.ParseInt(args[3])
	}
	if !ok || count < 1 || count > maxHotKeys {
		c.fail(errHotKeysSyntax)
		return
	}
	o := &c.server.options
	hot := slices.DeleteFunc(sample.Hottest(o.Reads, o.Writes), func(h sample.HotKey) bool { return !c.maySee(h.Key) })
	hot = hot[:min(int(count), len(hot))]
	c.out = resp.AppendArray(c.out, len(hot))
	for _, h := range hot {
		label := "key"
		if len(h.Key) == sample.LongestKey {
			label = "prefix"
		}
		c.out = resp.AppendBulk(resp.AppendBulk(c.version.AppendMap(c.out, 3), label), h.Key)
		c.out = resp.AppendInt(resp.AppendBulk(c.out, "reads"), h.Reads)
		c.out = resp.AppendInt(resp.AppendBulk(c.out, "writes"), h.Writes)
	}
}

// maySee reports whether the user, as it is now, may read all keys that begin with one.
func (c *conn) maySee(key string) bool {
	if c.server.options.Users == nil {
		return true
	}
	if c.pass == nil { // A RESET has arrived behind the question.
		return false
	}
	user := c.pass.User()
	return user != nil && user.May(access.Read, []byte(key))
}
