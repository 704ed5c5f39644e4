package kv

import (
	"slices"
	"testing"
)

func TestFences(t *testing.T) {
	n := newNode(t)
	n.script(`
		FENCE 7 => :0
		ONCE t FENCE 7 0 => :1
		ONCE t FENCE 7 0 => :1
		FENCE 7 0 => -FENCED...
		ONCE u MSETFENCED 7 1 a 1 b 2 => +OK
		FENCE 7 1 => :2
		ONCE u MSETFENCED 7 1 a 1 b 2 => +OK
		FLUSHALL => +OK`)
	n.restart()
	n.script(`
		MSETFENCED 7 1 a late => -FENCED...
		MSETFENCED 7 3 a early => -FENCED...
		MSETFENCED 8 2 a elsewhere => -FENCED...
		MSETFENCED 7 2 a 1 b => -ERR wrong number...
		MSETFENCED 7 2 perch:log 1 => -WRONGTYPE...
		FENCE 256 => -ERR a lane is...
		FENCE 7 2 2 => -ERR syntax error
		EXEC 3 FENCE 7 2 => -ERR Command not allowed...
		GET a => _
		FENCE 7 => :2
		XLEN perch:log => :2`)
	if entry := Entries(n.state)[0]; entry.Token != "u" || !slices.Equal(entry.Args, []string{"MSET", "a", "1", "b", "2"}) {
		t.Errorf("the stream has %+v", entry)
	}
}

func TestARefusedCopyAdvancesNoFence(t *testing.T) {
	n := newNode(t)
	n.tick(31)
	n.script("ONCE t TICK 0 FENCE 7 0 => -UNKNOWN too old...\nFENCE 7 => :0")
	n.limitTokens(0)
	n.script("ONCE u TICK 31 FENCE 7 0 => -OOM...\nFENCE 7 => :0")
}

func TestAFenceAdvancesByAStep(t *testing.T) {
	n := newNode(t)
	n.script(`
		ONCE t FENCEBY 7 0 40 => :40
		ONCE t FENCEBY 7 0 40 => :40
		FENCEBY 7 0 40 => -FENCED...
		FENCEBY 7 40 0 => -ERR a step is...
		FENCEBY 7 40 -40 => -ERR a step is...
		FENCEBY 7 40 4294967297 => -ERR a step is...
		FENCEBY 7 40 4294967296 => :4294967336`)
	n.restart()
	n.script(`
		MSETFENCED 7 40 a late => -FENCED...
		MSETFENCED 7 4294967336 a 1 => +OK
		XLEN perch:log => :1`)
}

func TestAUsedTokenAdvancesNoFence(t *testing.T) {
	for form, want := range map[byte]string{formMetered: ":1", formMeteredLax: ":3"} {
		n := newNode(t)
		for _, line := range []string{"ONCE t FENCE 7 0", "ONCE t FENCE 7 1", "ONCE u INCR k", "ONCE u FENCE 7 2"} {
			if reply := n.apply(inForm(form, encode(t, line))); string(reply) != ":1\r\n" {
				t.Errorf("form %#x: %s replied %q", form, line, reply)
			}
		}
		n.restart()
		n.script("FENCE 7 => " + want)
	}
}

// In 580e070 a used token did not stop a FENCE, but a refusal did.
func TestARefusedCopyOfAnEarlierReleaseAdvancesNoFence(t *testing.T) {
	n := newNode(t)
	n.tick(31)
	n.script("ONCE t TICK 31 FENCE 7 0 => :1")
	n.apply(inForm(formMeteredLax, encode(t, "ONCE t TICK 0 FENCE 7 1")))
	n.script("FENCE 7 => :1")
}
