package server

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoReplyIsDroppedThatHasTheOnlyCopy(t *testing.T) {
	const jobs = 8
	job := strings.Repeat("j", 256<<10)
	for put, take := range map[string]string{
		"RPUSH @ ": "LPOP @", "LPUSH @ ": "TAGGED t RPOP @", "SET @ ": "GETDEL @", "SETNX @ ": "SET @ other GET",
		"MSET @ ": "MULTI; GET @; DEL @; EXEC", "MSETNX @ ": "EVAL return(redis.call('GETDEL',KEYS[1])) 1 @",
	} {
		t.Run(take, func(t *testing.T) {
			n := startNode(t, Options{MaxBuffered: 1 << 20})
			c, other := n.dial(), n.dial()
			withKey := func(commands string, i int) string { return strings.ReplaceAll(commands, "@", fmt.Sprint(i)) }
			for i := range jobs {
				c.send(withKey(put, i) + job).reply()
			}
			n.manual.Store(true)
			other.send("SET a 1; LPOP none")
			plain, othersPop := n.nextCall(), n.nextCall()
			var calls []call
			for i := range jobs {
				c.send(withKey(take, i))
				calls = append(calls, n.nextCall())
			}

			conns := n.connections(onClientPort)
			for _, served := range conns { // as if their clients were not reading
				served.mu.Lock()
			}
			for _, call := range calls {
				n.carryOut(call)
			}
			if calls[0].place.Refusal() == nil || othersPop.place.Refusal() == nil || plain.place.Refusal != nil {
				t.Error("the writes that are now refused are not just those that take data")
			}
			for _, served := range conns {
				served.mu.Unlock()
			}

			for received := 0; received < jobs; {
				switch got := c.reply(); {
				case strings.Contains(got, job):
					received++
				case got[0] != '+':
					t.Fatalf("after %d jobs: %.80s", received, got)
				}
			}
			n.eventually("pops are taken again", func() bool { return calls[0].place.Refusal() == nil })
		})
	}
}
