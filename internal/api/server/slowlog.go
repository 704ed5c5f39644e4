package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/sys/access"
)

// The settings of the slow log. To set the first sets both, as a user of Redis would expect.
const (
	slowSetting       = "slowlog-log-slower-than"
	slowWritesSetting = "slowlog-log-writes-slower-than"
)

var errSlowLogCount = errors.New("ERR count should be greater than or equal to -1")

var slowLogCommand = localCommand{"SLOWLOG", -2, subcommands([]localCommand{
	{"GET", -2, inTurn(slowLogGet)},
	{"LEN", 2, func(c *conn, _ [][]byte) { c.out = resp.AppendInt(c.out, int64(len(c.slowEntries()))) }},
	{"RESET", 2, slowLogReset},
})}

// latencyCommand answers as a Redis does whose latency monitor and tracking are off. Monitoring tools ask at each scrape.
var latencyCommand = localCommand{"LATENCY", -2, subcommands([]localCommand{
	{"LATEST", 2, func(c *conn, _ [][]byte) { c.out = resp.AppendArray(c.out, 0) }},
	{"HISTOGRAM", -2, func(c *conn, _ [][]byte) { c.out = c.version.AppendMap(c.out, 0) }},
})}

// A viewer is who asks a question of diagnosis. Each user sees all that is its own. A monitor also
// sees who else does what, but never to which keys. An administrator of all keys sees everything.
type viewer struct {
	name                  string
	monitors, administers bool
}

func (c *conn) viewer() viewer {
	switch {
	case c.server.options.Users == nil:
		return viewer{monitors: true, administers: true}
	case c.pass == nil: // A RESET has arrived behind the question.
		return viewer{}
	}
	user := c.pass.User() // The question may have waited for its turn.
	if user == nil {
		return viewer{}
	}
	return viewer{name: user.Name, monitors: user.MayMonitor(), administers: user.May(access.Administer, nil)}
}

func (v viewer) owns(user string) bool { return v.administers || user != "" && user == v.name }
func (v viewer) sees(user string) bool { return v.monitors || v.owns(user) }

func (c *conn) slowEntries() []diagnosis.Entry {
	v := c.viewer()
	return slices.DeleteFunc(c.server.slowLog.Entries(), func(e diagnosis.Entry) bool { return !v.sees(e.User) })
}

// slowLogGet puts the user and the cause behind the client's name, since clients expect just six fields.
func slowLogGet(c *conn, args [][]byte) {
	count, ok := int64(10), len(args) == 2
	if len(args) == 3 {
		count, ok = resp.ParseInt(args[2])
	}
	if !ok || count < -1 {
		c.fail(errSlowLogCount)
		return
	}
	entries := c.slowEntries()
	if count >= 0 {
		entries = entries[:min(count, int64(len(entries)))]
	}
	c.out = resp.AppendArray(c.out, len(entries))
	for _, e := range entries {
		if !c.viewer().owns(e.User) {
			e.Words = []string{e.Command}
		}
		c.out = resp.AppendInt(resp.AppendArray(c.out, 6), e.ID)
		c.out = resp.AppendInt(c.out, e.At.Unix())
		c.out = resp.AppendInt(c.out, e.Took.Microseconds())
		c.out = resp.AppendCommand(c.out, e.Words...)
		c.out = resp.AppendBulk(c.out, e.Address)
		c.out = resp.AppendBulk(c.out, strings.TrimSpace(fmt.Sprintf("%s user=%s waited=%v", e.ClientName, e.User, e.Cause)))
	}
}

func slowLogReset(c *conn, args [][]byte) {
	v := c.viewer()
	c.server.slowLog.Forget(func(e diagnosis.Entry) bool { return v.owns(e.User) })
	replyOK(c, args)
}

// setsSlowLog takes a CONFIG SET.
func setsSlowLog(args [][]byte) bool {
	return len(args) == 4 && slices.Contains([]string{slowSetting, slowWritesSetting}, strings.ToLower(string(args[2])))
}

// setSlowLog concerns only this node, until it restarts.
var setSlowLog = localCommand{"CONFIG", 4, func(c *conn, args [][]byte) {
	threshold, ok := resp.ParseInt(args[3])
	switch {
	case !c.viewer().administers:
		c.fail(fmt.Errorf("NOPERM User %s has no permissions to run the 'config|set' command", c.userName()))
		return
	case !ok:
		c.fail(fmt.Errorf("ERR CONFIG SET failed (possibly related to argument '%s') - argument couldn't be parsed into an integer", args[2]))
		return
	case strings.EqualFold(string(args[2]), slowSetting):
		c.server.slowLog.ReadThreshold.Store(threshold)
	}
	c.server.slowLog.LogThreshold.Store(threshold)
	replyOK(c, args)
}}
