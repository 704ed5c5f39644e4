package kv

import (
	"strings"
	"testing"
)

func TestAFencedTransactionRunsWholeOrNotAtAll(t *testing.T) {
	n := newNode(t)
	n.script(`
		FENCE 7 0 => :1
		execfenced 7 1 3 SADD spare a 3 RENAME spare k 3 PEXPIRE k 9000 => *3...
		EXECFENCED 7 0 2 DEL k => -FENCED...
		EXECFENCED 8 1 2 DEL k => -FENCED...
		EXECFENCED 7 1 2 DEL k 4 ZADD k nan a => -ERR value is not...
		EXECFENCED 7 1 3 RENAME spare spare 3 SADD spare b => -ERR no such key
		EXECFENCED 7 1 2 DEL k 9 DEL k => -ERR each step...
		EXECFENCED 7 1 3 EVALSHA return 0 => -ERR each step...
		EXECFENCED 7 1 2 DEL perch:log => -WRONGTYPE...
		EXEC 6 EXECFENCED 7 1 2 DEL k => -ERR Command not allowed...
		EXISTS spare => :0
		SCARD k => :1
		FENCE 7 => :1
		XLEN perch:log => :1`)
	if got := strings.Join(Entries(n.state)[0].Args, " "); got != "EXEC 3 SADD spare a 3 RENAME spare k 3 PEXPIRE k 9000" {
		t.Errorf("the stream has %s", got)
	}
}
