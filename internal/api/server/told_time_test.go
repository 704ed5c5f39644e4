package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

func TestATimeThatTheLogFailsToAnswerIsNotBeforeThatOfAScriptAheadOfIt(t *testing.T) {
	n, c := startWithDueKey(t)
	c.send("EVAL return(redis.call('TIME')) 0; TIME; SET b 1").sync()
	script, question, write := n.nextCall(), n.nextCall(), n.nextCall()
	n.wall.Add(int64(500 * time.Millisecond))
	n.dial().send("SET overtakes 1")
	n.carryOut(n.nextCall())
	n.carryOut(script)
	question.done(nil, machine.ErrUnknown)
	n.carryOut(write)
	c.expect("[1 500000]", "-NOLEASE...", "+OK")
}
