package server

import (
	"crypto/sha1"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/sys/fair"
)

// relay calls the command that its arguments spell. A space would part the words of a test's command.
const relay = "return\tredis.call(unpack(ARGV))"

func shaOf(source string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(source))) }

func TestAScriptThatOnlyReadsIsALocalRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const flagged = "#!lua\tflags=no-writes\n" + relay
		n := startNode(t, Options{})
		c := n.dial()
		c.send("SET a 1; EVAL_RO "+relay+" 1 a GET a; EVAL "+flagged+" 1 a GET a").expect("+OK", "1", "1")
		n.manual.Store(true)
		c.send("EVAL_RO "+relay+" 1 a GET a; EVALSHA_RO "+shaOf(relay)+" 0 PING").expect("1", "+PONG")
		c.send("EVAL "+flagged+" 1 a GET a; TAGGED t ONCE o EVALSHA "+shaOf(flagged)+" 1 a GET a").expect("1", "[t 1]")
		c.send("MULTI; EVALSHA_RO "+shaOf(relay)+" 1 a GET a; PING; EXEC").expect("+OK", "+QUEUED", "+QUEUED", "[1 +PONG]")

		n.gate.Close()
		c.send("EVALSHA_RO " + shaOf(relay) + " 0 PING")
		n.carryOut(n.nextCall())
		c.expect("+PONG")
	})
}

func TestAScriptThatDoesNotCompileStaysOutOfTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		n.dial().send("EVAL ( 0; SCRIPT LOAD (; MULTI; EVAL ( 0; EXEC").
			expect("-ERR Error compiling script...", "-ERR Error compiling script...", "+OK", "+QUEUED", "[-ERR Error compiling script...")
	})
}

func TestAScriptHasItsUsersRights(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startGuarded(t)
		game, auditor := n.as("game"), n.as("auditor")
		game.send("EVAL "+relay+" 1 ent:1 SET ent:1 x; EVAL_RO "+relay+" 1 ban:1 GET ban:1").expect("+OK", "$-1")
		for _, command := range []string{
			"EVAL " + relay + " 2 ent:1 ban:1 PING", "EVALSHA " + shaOf(relay) + " 1 ban:1 PING",
			"EVAL_RO " + relay + " 2 ent:1 secret PING", "EVALSHA_RO " + shaOf(relay) + " 1 secret PING", "SCRIPT FLUSH",
		} {
			game.send(command+"; ONCE o "+command).expect("-NOPERM User game ...", "-NOPERM User game ...")
			game.send("MULTI; "+command+"; EXEC").expect("+OK", "-NOPERM User game ...", "-EXECABORT ...")
		}
		game.send("EVAL " + relay + " 1 ent:1 GET secret").expect("-ERR the script had no effect...")
		auditor.send("EVAL "+relay+" 0 PING; SCRIPT LOAD return; EVAL_RO "+relay+" 1 ent:1 GET ent:1").expect("-NOPERM ...", shaOf("return"), "x")

		game.send("EVAL "+relay+" 1 bull:game:q SET bull:game:1 x; EVAL_RO "+relay+" 1 bull:game:q GET bull:game:1").expect("+OK", "x")
		for _, command := range []string{"EVAL", "EVAL_RO", "ONCE p EVAL"} {
			game.send(command + " " + relay + " 1 bull:game:q GET bull:theirs").expect("-NOPERM the script...")
		}
		game.send("MULTI; EVAL_RO "+relay+" 1 bull:game:q GET bull:theirs; EXEC").expect("+OK", "+QUEUED", "-NOPERM the script...")
		n.gate.Close() // so that the read is forwarded
		game.send("EVAL_RO " + relay + " 1 bull:game:q GET bull:theirs").expect("-NOPERM the script...")
	})
}

func TestAnOutgrownScriptIsSentAgainUnlessThatWouldChangeTheOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const costly = "EVAL for\ti=1,400000\tdo\tend\treturn\t1 0"
		n := startNode(t, Options{})
		n.manual.Store(true)
		starve := func(c call) call {
			quote := n.machine.Quote(c.command)
			quote.Estimate(0)
			c.command = quote.Commit(10_000)
			quote.Close()
			return c
		}
		c := n.dial().send(costly + "; SET a 1")
		first, second := starve(n.nextCall()), n.nextCall()
		n.carryOut(first)
		n.carryOut(second)
		c.expect("-ERR the script was more work than...", "+OK")

		c.send(costly[:len(costly)-len(" 0")] + "+1 0")
		n.carryOut(starve(n.nextCall()))
		n.carryOut(starve(n.nextCall()))
		c.expect(":2")
	})
}

func TestATransactionTakesTheConnectionsOwnCommands(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startNode(t, Options{}).dial()
		queued := func(commands string, count int) *client {
			c.send("MULTI; " + commands + "; EXEC").expect("+OK")
			for range count {
				c.expect("+QUEUED")
			}
			return c
		}
		queued("PING; INCR a; ECHO x; SELECT 1; MGET a a; UNWATCH", 6).expect("[+PONG :1 x -" + kv.ErrNoSuchDB.Error() + " [1 1] +OK]")
		queued("GET a; PING", 2).expect("[1 +PONG]")
		queued("PING; CLIENT SETNAME me", 2).expect("[+PONG +OK]")
		c.send("WATCH a; INCR a").expect("+OK", ":2")
		queued("CLIENT SETNAME other", 1).expect("*-1")
		c.send("MULTI; CLIENT SETNAME other; DISCARD; CLIENT GETNAME").expect("+OK", "+QUEUED", "+OK", "me")
	})
}

func TestTheReplicaPortRunsScriptsThatDoNotWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.dial().send("SET a 1").expect("+OK")
		listener := listenPolled(t)
		n.address = listener.Addr().String()
		go func() { _ = n.ServePort(listener, ReplicaPort) }()
		c := n.dial()
		c.send("SCRIPT LOAD "+relay+"; EVALSHA "+shaOf(relay)+" 1 a GET a; EVAL "+relay+" 1 a DEL a; SCRIPT FLUSH; GET a").
			expect(shaOf(relay), "1", "-ERR Write commands are not allowed...", "-READONLY ...", "1")
	})
}

func TestOnlyLongScriptsWaitForATurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count = "EVAL_RO for\ti=1,ARGV[1]\tdo\tend\treturn\t1 0 "
		n := startNode(t, Options{})
		c := n.dial()
		c.send(count + "1").expect(":1")
		var turns []fair.Turn
		for range scriptTurns() {
			turn, _ := n.scripting.Take(t.Context(), "another user")
			turns = append(turns, turn)
		}
		c.send(count + "100").expect(":1")
		c.send(count + "10000")
		check(t, c.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := c.Read(make([]byte, 1)); err == nil {
			t.Fatal("a long script ran without a turn")
		}
		check(t, c.SetReadDeadline(time.Now().Add(patience)))
		for _, turn := range turns {
			turn.End()
		}
		c.expect(":1")
	})
}

// countingState counts the reads of keys.
type countingState struct {
	State
	reads *atomic.Int32
}

func (s countingState) GetAtOnce(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	s.reads.Add(1)
	return s.State.GetAtOnce(dst, key, hash, limit)
}

func TestALongScriptStartsTwiceAndThenOnce(t *testing.T) {
	const count = "EVAL_RO for\ti=1,ARGV[1]\tdo\tend\treturn\t1 1 k "
	n, starts := startNode(t, Options{}), new(atomic.Int32) // Each start reads the script's only key.
	n.Server.mu.Lock()
	n.options.State = countingState{n.state, starts}
	n.Server.mu.Unlock()
	c := n.dial()
	c.send(count + "1").expect(":1")
	for i, want := range []int32{2, 1, 1} {
		starts.Store(0)
		if c.send(count + "10000").expect(":1"); starts.Load() != want {
			t.Errorf("run %d started %d times, want %d", i, starts.Load(), want)
		}
	}
	c.send(count + "1").expect(":1")
	for range scriptTurns() {
		turn, _ := n.scripting.Take(t.Context(), "another user")
		defer turn.End()
	}
	c.send(count + "1").expect(":1") // It is short again.
}
