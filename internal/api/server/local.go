package server

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A localCommand is about the connection or the node, and never waits.
type localCommand struct {
	name  string
	arity int // as in kv.Command
	run   func(c *conn, args [][]byte)
}

var localCommands []localCommand

// The table is filled here because COMMAND, which is in it, reads it.
func init() {
	localCommands = []localCommand{
		{"PING", -1, ping},
		{sublease.RenewCommand, -3, func(*conn, [][]byte) {}}, // It needs more than its arguments: see grantSubLease.
		{"ECHO", 2, echo},
		{"HELLO", -1, hello},
		{"AUTH", -2, auth},
		{"QUIT", -1, replyOK},
		{"RESET", 1, reset},
		{"MULTI", 1, nil}, // these four are dealt with on arrival: see multi
		{"EXEC", 1, nil},
		{"DISCARD", 1, nil},
		{"UNWATCH", 1, nil},
		{"TIME", 1, answerTime},
		{"LASTTICK", 1, lastTick},
		{"LOGID", 1, logID},
		{"SELECT", 2, selectDB},
		{"INFO", -1, info},
		slowLogCommand,
		hotKeysCommand,
		latencyCommand,
		{"ROLE", 1, tellRole},
		{"READONLY", 1, replyOK}, // some clients say these two to any replica
		{"READWRITE", 1, replyOK},
		{"CLIENT", -2, subcommands([]localCommand{
			{"ID", 2, func(c *conn, _ [][]byte) { c.out = resp.AppendInt(c.out, c.id) }},
			{"GETNAME", 2, clientGetName},
			{"SETNAME", 3, clientSetName},
			{"READABLE", 2, clientReadable},
			{"REMOVED", 2, clientRemoved},
			{"STRICT", 2, clientStrict},
			{"SHARED", 3, clientShared},
			{"FOR", 4, clientFor},
			{"SILENT", 2, clientSilent},
			{"EDGE", 7, clientEdge},
			{"SETINFO", 4, clientSetInfo},
			{"INFO", 2, clientInfo},
			{"LIST", -2, inTurn(clientList)},
			{"KILL", -3, inTurn(clientKill)},
		})},
		{"CONFIG", -2, subcommands([]localCommand{
			{"GET", -3, inTurn(configGet)},
		})},
		{"COMMAND", -1, subcommands([]localCommand{
			{"INFO", -2, inTurn(commandInfo)},
			{"COUNT", 2, func(c *conn, _ [][]byte) { c.out = resp.AppendInt(c.out, int64(len(allCommands()))) }},
			{"DOCS", -2, commandDocs},
		})},
	}
	localCommands = append(localCommands, listenCommands()...)
}

func lookup(table []localCommand, name []byte) *localCommand {
	for i := range table {
		if resp.Is(name, table[i].name) {
			return &table[i]
		}
	}
	return nil
}

// subcommands makes a command out of a table. Without an argument, if its own
// arity allows that, it runs the first row.
func subcommands(table []localCommand) func(*conn, [][]byte) {
	return func(c *conn, args [][]byte) {
		if len(args) == 1 {
			table[0].run(c, args)
		} else if sub := lookup(table, args[1]); sub == nil {
			c.fail(fmt.Errorf("ERR unknown subcommand '%.128s' of %s", args[1], bytes.ToUpper(args[0])))
		} else if err := kv.CheckArity(string(args[0])+"|"+sub.name, sub.arity, len(args)); err != nil {
			c.fail(err)
		} else {
			sub.run(c, args)
		}
	}
}

func replyOK(c *conn, _ [][]byte) { c.out = resp.AppendStatus(c.out, "OK") }

func echo(c *conn, args [][]byte) { c.out = resp.AppendBulk(c.out, args[1]) }

func ping(c *conn, args [][]byte) {
	switch len(args) {
	case 1:
		c.out = resp.AppendStatus(c.out, "PONG")
	case 2:
		echo(c, args)
	default:
		c.fail(kv.WrongArity("PING"))
	}
}

func reset(c *conn, _ [][]byte) {
	if err := c.listening.reset(); err != nil {
		c.fail(err)
		return
	}
	c.version = resp.V2
	c.setName("")
	c.out = resp.AppendStatus(c.out, "RESET")
}

func selectDB(c *conn, args [][]byte) {
	if string(args[1]) != "0" {
		c.fail(kv.ErrNoSuchDB)
		return
	}
	replyOK(c, args)
}

func hello(c *conn, args [][]byte) {
	c.library.NoteHello(args[0])
	c.noteLibrary()
	if err := c.negotiate(args[1:]); err != nil {
		c.fail(err)
		return
	}
	c.out = c.version.AppendHello(c.out, c.port.mode(), c.port.role(), c.id)
}

// negotiate carries out HELLO's arguments: all of them or none.
func (c *conn) negotiate(args [][]byte) error {
	if len(args) == 0 {
		return nil
	}
	version, name, err := c.parseHello(args)
	if err != nil {
		return err
	}
	c.version = version
	c.setName(name)
	return nil
}

// parseHello returns what HELLO's arguments ask for, and changes nothing.
func (c *conn) parseHello(args [][]byte) (_ resp.Version, name string, _ error) {
	asked, err := resp.Hello{Name: c.name}.With(args)
	if err == nil && asked.LogsIn && c.server.options.Users == nil {
		err = errNoPassword
	}
	return asked.Version, asked.Name, err // A login is for authorize.
}

func clientSetName(c *conn, args [][]byte) {
	if err := resp.CheckClientName(args[2]); err != nil {
		c.fail(err)
		return
	}
	c.setName(string(args[2]))
	replyOK(c, args)
}

func clientSetInfo(c *conn, args [][]byte) {
	if resp.Is(args[2], "LIB-NAME") {
		c.badge.library.set(string(args[3]))
	} else if resp.Is(args[2], "LIB-VER") {
		c.badge.libraryVersion.set(string(args[3]))
	}
	c.library.NoteInfo(args[2], args[3])
	c.noteLibrary()
	replyOK(c, args)
}

func clientGetName(c *conn, _ [][]byte) {
	if c.name == "" {
		c.out = c.version.AppendNull(c.out)
	} else {
		c.out = resp.AppendBulk(c.out, c.name)
	}
}

// configGet knows the settings that tools ask about, with the values that
// describe Perch best. For those that can be changed, see resolveConfigSet.
func configGet(c *conn, args [][]byte) {
	settings := [][2]string{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"databases", "1"},
		{"maxclients", fmt.Sprint(c.server.options.MaxConnections)},
		{"maxmemory-policy", "noeviction"},
		{kv.EventsSetting, ""},
		{"save", ""},
		{slowSetting, fmt.Sprint(c.server.slowLog.ReadThreshold.Load())},
		{slowWritesSetting, fmt.Sprint(c.server.slowLog.LogThreshold.Load())},
		{"slowlog-max-len", fmt.Sprint(diagnosis.SlowLogLength)},
	}
	settings = slices.DeleteFunc(settings, func(setting [2]string) bool {
		return !slices.ContainsFunc(args[2:], func(pattern []byte) bool {
			matched, _ := path.Match(strings.ToLower(string(pattern)), setting[0])
			return matched
		})
	})
	c.out = c.version.AppendMap(c.out, len(settings))
	for _, setting := range settings {
		if setting[0] == kv.EventsSetting {
			setting[1] = c.eventsSetting()
		}
		c.out = resp.AppendBulk(resp.AppendBulk(c.out, setting[0]), setting[1])
	}
}

// allCommands describes the local commands too, as reads without keys.
func allCommands() []kv.Command {
	all := slices.Clone(kv.Commands)
	for _, local := range localCommands {
		all = append(all, kv.Command{Name: local.name, Arity: local.arity})
	}
	return all
}

func commandDocs(c *conn, _ [][]byte) {
	c.out = c.version.AppendMap(c.out, 0)
}

func commandInfo(c *conn, args [][]byte) {
	all := allCommands()
	if len(args) <= 2 {
		c.out = resp.AppendArray(c.out, len(all))
		for _, command := range all {
			c.out = describe(c.out, command)
		}
		return
	}
	c.out = resp.AppendArray(c.out, len(args)-2)
	for _, name := range args[2:] {
		if i := slices.IndexFunc(all, func(command kv.Command) bool { return resp.Is(name, command.Name) }); i >= 0 {
			c.out = describe(c.out, all[i])
		} else {
			c.out = c.version.AppendNull(c.out)
		}
	}
}

func describe(out []byte, command kv.Command) []byte {
	flag := "readonly"
	if command.Kind == kv.Write {
		flag = "write"
	}
	const empty = 4 // ACL categories, tips, key specifications and subcommands
	out = resp.AppendBulk(resp.AppendArray(out, 6+empty), strings.ToLower(command.Name))
	out = resp.AppendStatus(resp.AppendArray(resp.AppendInt(out, int64(command.Arity)), 1), flag)
	if command.Keys.First < 0 { // Redis has no words for that
		command.Keys = kv.KeySpec{}
	}
	for _, n := range []int{command.Keys.First, command.Keys.Last, command.Keys.Step} {
		out = resp.AppendInt(out, int64(n))
	}
	for range empty {
		out = resp.AppendArray(out, 0)
	}
	return out
}
