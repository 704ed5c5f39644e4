package kv

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// inForm returns a command as a release that writes the given form would log it.
func inForm(form byte, command []byte) []byte {
	command = Owner(0).Meter(command)
	command[0] = form
	return command
}

// oversizedSteps have replies of over MaxReplySize, on the keys of nodeWithLargeValues.
var oversizedSteps = map[string]string{
	"MGET":   "18 MGET" + strings.Repeat(" text", 17),
	"HMGET":  "19 HMGET hash" + strings.Repeat(" f", 17),
	"SUNION": "17 MGET" + strings.Repeat(" text", 16) + " 2 SUNION set",
}

func nodeWithLargeValues(t *testing.T) *node {
	n := newNode(t)
	value := strings.Repeat("v", 1_000_000)
	n.do("SET text " + value)
	n.do("HSET hash f " + value)
	n.do("SADD set " + value)
	return n
}

func TestAStepWithTooLargeAReplyStopsItsTransaction(t *testing.T) {
	for name, steps := range oversizedSteps {
		t.Run(name, func(t *testing.T) {
			n := nodeWithLargeValues(t)
			command := encode(t, "EXEC 3 SET before 1 "+steps+" 2 DEL text")
			if reply := n.apply(inForm(formMetered, command)); !strings.HasPrefix(string(reply), "-ERR reply is over") {
				t.Errorf("the reply is %.60q", reply)
			}
			n.script("EXISTS before => :0\nEXISTS text => :1\nXLEN perch:log => :3")

			// An entry of 580e070 replays as it ran.
			n.apply(inForm(formMeteredLax, command))
			n.script("EXISTS before => :1\nEXISTS text => :0\nXLEN perch:log => :4")
		})
	}
}

func TestAStepWithTooLargeAReplyStopsALocalTransaction(t *testing.T) {
	n := nodeWithLargeValues(t)
	args := words("EXEC " + oversizedSteps["MGET"])
	var hashes []uint64
	for _, key := range keysOfSteps(args) {
		hashes = append(hashes, gate.Hash(key))
	}
	reply := n.NewReader(n.state, nil).Read(nil, resp.V3, &readTransaction, args, hashes)
	if !strings.HasPrefix(string(reply), "-ERR reply is over") {
		t.Errorf("the reply is %.60q", reply)
	}
}
