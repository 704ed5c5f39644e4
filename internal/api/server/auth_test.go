package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/sys/access"
)

const password = "the-same-for-them-all"

func startGuarded(t *testing.T) *node {
	hash, err := access.HashPassword(password)
	check(t, err)
	return startNode(t, Options{Users: access.NewUsers([]access.User{
		{Name: "default", PasswordHash: hash, Admin: []string{""}},
		{Name: "game", PasswordHash: hash, Read: []string{"ban:"}, Write: []string{"ent:", "bull:game:"}},
		{Name: "auditor", PasswordHash: hash, Read: []string{""}},
	})})
}

func (n *node) as(user string) *client {
	c := n.dial()
	c.send("AUTH " + user + " " + password).expect("+OK")
	return c
}

func TestLoggingIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startGuarded(t)
		c := n.dial()
		c.send("GET a; TAGGED t SET a 1; ONCE o SET a 1; PING; INFO; HELLO 3; AUTHH "+password).
			expect("-NOAUTH ...", "[t -NOAUTH ...", "-NOAUTH ...", "-NOAUTH ...", "-NOAUTH ...", "-NOAUTH ...", "-NOAUTH Authentication required.")
		c.send("AUTH wrong; HELLO 3 AUTH nobody "+password+"; GET a").expect("-WRONGPASS ...", "-WRONGPASS ...", "-NOAUTH ...")
		c.send("HELLO 3 SETNAME AUTH AUTH game "+password+"; GET ent:1; CLIENT GETNAME; GET a").expect("%[server perch ...", "_", "AUTH", "-NOPERM ...")
		c.send("AUTH "+password+"; GET a").expect("+OK", "_")
		c.send("RESET; GET a").expect("+RESET", "-NOAUTH ...")
		if failed := n.Stats().FailedLogins; failed != 2 {
			t.Error("failed logins:", failed)
		}
		n.dial().send("QUIT").expect("+OK", "EOF")
		n.dial().send("SET a " + strings.Repeat("x", 2*inputSize)).expect("EOF")
	})
}

func TestALoginThatIsRefusedChangesNothing(t *testing.T) {
	n := startGuarded(t)
	login := "AUTH default " + password
	for commands, replies := range map[string][]string{
		"MULTI; " + login + "; EXEC":            {"+OK", "-ERR Command not allowed...", "-EXECABORT ..."},
		"MULTI; HELLO 2 " + login + "; DISCARD": {"+OK", "-ERR Command not allowed...", "+OK"},
		"HELLO 4 " + login:                      {"-NOPROTO ..."},
		"HELLO x " + login:                      {"-ERR Protocol version..."},
		"HELLO 2 " + login + " SETNAME a\tb":    {"-ERR Client names..."},
		"TAGGED t HELLO 2 " + login + " MORE":   {"[t -ERR Syntax error..."},
	} {
		c := n.as("auditor")
		c.send(commands).expect(replies...)
		c.send("SET a 1").expect("-NOPERM ...")
	}
	n.dial().send("HELLO 4 "+login+"; GET a").expect("-NOPROTO ...", "-NOAUTH ...")
}

func TestLoginCountsFromItsPlaceInThePipeline(t *testing.T) {
	n := startGuarded(t)
	n.manual.Store(true)
	c := n.as("default").send("SET a 1; GET a; AUTH game " + password + "; GET a")
	c.sync()
	n.carryOut(n.nextCall())
	c.expect("+OK", "1", "+OK", "-NOPERM ...")
}

// Whatever is added to the tables, it reaches no key of another user's.
func TestEveryCommandKeepsToThePrefixes(t *testing.T) {
	n := startGuarded(t).withEveryCommand()
	n.manual.Store(true)
	n.gate.Close() // so that a read which is let through is forwarded
	game, auditor := n.as("game"), n.as("auditor")
	refuse := func(c *client, args []string) {
		t.Helper()
		for prefix, want := range map[string]string{"": "-NOPERM ...", "ONCE o ": "-NOPERM ...", "TAGGED t ONCE o ": "[t -NOPERM ..."} {
			c.send(prefix + strings.Join(args, " ")).expect(want)
		}
	}
	for _, command := range kv.Commands {
		args := slices.Repeat([]string{"ent:1"}, max(command.Arity, -command.Arity))
		args[0] = command.Name
		if command.Name == "XADD" {
			args[1], args[2] = kv.StreamKey, "*"
		} else if command.IsExecFenced() {
			args = strings.Fields("EXECFENCED 0 0 2 DEL ent:1 2 DEL secret")
		} else if keys := command.Keys; keys.Last < 0 && keys.First > 0 {
			args = append(args, args[1:1+keys.Step]...)
			args[len(args)+keys.Last+1-keys.Step] = "secret" // only the last key is another's
		} else if keys.First > 0 {
			args[keys.Last] = "secret"
		} else if numbered := numberedForms[command.Name]; numbered != "" {
			args = strings.Fields(command.Name + " " + numbered)
		}
		if command.IsEval() {
			args = []string{command.Name, "return", "2", "ent:1", "secret"}
		}
		if command.IsScript() { // TestAScriptHasItsUsersRights has the subcommands that touch no key.
			args[1] = "FLUSH"
		}
		if command.Publishes() {
			args[1] = "secret"
		}
		if command.IsPubSub() {
			args = []string{"PUBSUB", "NUMSUB", "ent:1", "secret"}
		}
		if form := streamForms[command.Name]; form != "" {
			args = strings.Fields(command.Name + " " + form)
		}
		if command.Name == "KEYS" {
			args[1] = "en*"
		}
		if command.Name == "FENCE" || command.Name == "FENCEBY" { // it touches no key: see TestEachUserHasItsOwnFences
			refuse(auditor, args)
			continue
		}
		refuse(game, args)
		game.send("MULTI; SET ent:1 x; "+strings.Join(args, " ")+"; EXEC").expect("+OK", "+QUEUED", "-NOPERM ...", "-EXECABORT ...")
		if command.Kind == kv.Write && !command.IsGroupChange() { // A reader may keep its position.
			refuse(auditor, args)
		}
	}
	refuse(game, []string{"SET", "ban:1", "pardoned"})
	refuse(game, strings.Fields("EXECFENCED 0 0 5 EVAL return 2 ent:1 secret"))
	refuse(auditor, strings.Fields("EXECFENCED 0 0 3 EVAL return 0"))
	for _, stream := range []string{"perch:log", "perch:log:", "perch:log:en"} {
		for _, form := range []string{"XREAD STREAMS # 0", "XINFO GROUPS #", "XINFO NAMES # 0 mark", "XGROUP CREATE # g $", "XGROUP SETID # g $", "XGROUP DESTROY # g"} {
			refuse(game, strings.Fields(strings.Replace(form, "#", stream, 1)))
		}
	}
	refuse(game, []string{"XRANGE", kv.StreamKey, "-", "+"})
	refuse(auditor, strings.Fields("XGROUP DESTROY perch:log g FORCE"))
	if len(n.calls) > 0 {
		t.Fatal("a refused command reached the protocol")
	}
	n.manual.Store(false)
	game.send("SET ent:1 sword; MGET ent:1 ban:1").expect("+OK", "[sword $-1]")
	auditor.send("XLEN perch:log; GET ent:1").expect(":1", "sword")
	game.send("SUNIONSTORE ent:2 ban:1; COPY ban:1 ent:2; SUNIONSTORE ban:1 ent:2; COPY ent:1 ban:1").expect(":0", ":0", "-NOPERM ...", "-NOPERM ...")
}

func TestAGroupIsItsCreatorsOrAnAdmins(t *testing.T) {
	n := startGuarded(t).raiseTo(levels.Effects)
	game, auditor, admin := n.as("game"), n.as("auditor"), n.as("default")
	game.send("SET ent:1 x; XGROUP CREATE perch:log:ent: g 0").expect("+OK", "+OK")
	for _, prefix := range []string{"", "ONCE o "} {
		auditor.send(prefix + "XGROUP SETID perch:log:ent: g $").expect("-NOPERM ...")
	}
	auditor.send("XGROUP DESTROY perch:log:ent: g; XGROUP CREATE perch:log:ent: g $").expect("-NOPERM ...", "-BUSYGROUP ...")
	admin.send("XGROUP SETID perch:log:ent: g 0").expect("+OK")
	game.send("XGROUP SETID perch:log:ent: g 1").expect("+OK")
	admin.send("ONCE o XGROUP DESTROY perch:log:ent: g").expect(":1")
}

// streamForms are the arguments for commands that name a stream.
var streamForms = map[string]string{
	"XRANGE": "perch:log - +", "XLEN": "perch:log", "XREAD": "STREAMS perch:log:ent: perch:log:secret 0 0",
	"XINFO": "GROUPS perch:log:secret", "XGROUP": "DESTROY perch:log:secret g", "FENCEWATCH": "0 0 secret mark 12345678",
}

// numberedForms are the arguments for commands that state their number of keys.
var numberedForms = map[string]string{
	"SINTERCARD": "2 ent:1 secret", "ZINTER": "2 ent:1 secret", "ZUNION": "2 ent:1 secret", "ZDIFF": "2 ent:1 secret", "ZINTERCARD": "2 ent:1 secret",
	"LMPOP": "2 ent:1 secret LEFT", "BLMPOP": "1 2 ent:1 secret LEFT", "ZMPOP": "2 ent:1 secret MIN", "BZMPOP": "1 2 ent:1 secret MIN",
	"ZINTERSTORE": "ent:1 2 ent:1 secret", "ZUNIONSTORE": "ent:1 1 secret", "ZDIFFSTORE": "secret 1 ent:1",
}

func TestTokensAreTheirUsersOwn(t *testing.T) {
	n := startGuarded(t)
	token := strings.Repeat("t", kv.MaxTokenSize)
	once := "ONCE " + token
	n.as("default").send("SET secret 41; "+once+" INCR secret").expect("+OK", ":42")
	for range 2 {
		n.as("game").send(once + " INCR ent:1").expect(":1")
		n.as("default").send(once + " INCR secret").expect(":42")
	}
	n.as("default").send("WATCH secret; MULTI; INCR secret; ONCE w:x EXEC").expect("+OK", "+OK", "+QUEUED", "[:43]")
	for range 2 {
		n.as("game").send("WATCH ban:1; MULTI; INCR ent:1; ONCE w:x EXEC").expect("+OK", "+OK", "+QUEUED", "[:2]")
	}
	if entries := kv.Entries(n.state); len(entries) != 5 || entries[2].Token != token {
		t.Fatal(entries)
	}
}

func TestScanKeepsToThePrefixes(t *testing.T) {
	n := startGuarded(t)
	n.as("default").send("MSET ban:1 x ent:1 x ent;1 x secret x").expect("+OK")
	game := n.as("game")
	game.send("SCAN 0 MATCH ent:*; KEYS ban:?").expect("[0 [ent:1]]", "[ban:1]")
	for _, command := range []string{"SCAN 0", "SCAN 0 MATCH ent*", "SCAN 0 MATCH ent[:-<]*", "SCAN 0 MATCH ent:* MATCH *", "KEYS *", "DBSIZE"} {
		game.send(command).expect("-NOPERM ...")
	}
	game.send("EXEC 2 GET secret").expect("-ERR wrong number ...") // the form that a transaction has in the log
	n.as("auditor").send("DBSIZE").expect(":4")
}
