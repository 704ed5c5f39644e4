package abuse

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file has the offences of a user against the connections, the memory and the
// processors of the node that it calls.

var blockedRead = []string{"XREAD", "BLOCK", "0", "STREAMS", "perch:log", "999999999-0"}

func hangUpBehindBlockedReads(o *offender) {
	for _, pings := range []int{60, 17_000, 500_000} {
		commands := append(command(blockedRead...), strings.Repeat("PING\r\n", pings)...)
		o.usersAtEveryNode(5, func(s *session) {
			_ = s.SetDeadline(time.Now().Add(50 * time.Millisecond))
			s.send(commands)
		})
	}
}

// hangUpBehindWatches leaves thousands of lists in each connection's queue.
func hangUpBehindWatches(o *offender) {
	watch := command("WATCH", "offender:x")
	for _, rest := range [][]byte{command("UNWATCH"), slices.Concat(command("MULTI"), command("EXEC"))} {
		commands := bytes.Repeat(slices.Concat(watch, rest), 8000)
		o.crowd(1, func() {
			o.asUser(o.cluster.nodes[0], func(s *session) {
				_ = s.SetDeadline(time.Now().Add(200 * time.Millisecond))
				s.send(commands)
				time.Sleep(50 * time.Millisecond)
			})
		})
	}
}

func openEveryConnection(o *offender) {
	o.crowd(manyConnections/2, func() { o.asUser(o.cluster.nodes[0], (*session).drain) })
}

func leaveRepliesUnread(o *offender) {
	commands := bytes.Repeat(command("MGET", "offender:blob", "offender:blob", "offender:blob"), 100)
	o.usersAtEveryNode(200, func(s *session) {
		for s.send(commands) {
			time.Sleep(time.Second)
		}
	})
}

// sendHalfOfLargeCommands has several sizes, so as to leave no gap in the node's memory.
func sendHalfOfLargeCommands(o *offender) {
	value := noise(1 << 20)
	whole := command("MSET", "offender:a", value, "offender:b", value, "offender:c", value)
	for _, size := range []int{3 << 20, 300 << 10, 20 << 10} {
		o.usersAtEveryNode(60, func(s *session) {
			s.send(whole[:size])
			s.receive() // a refusal, after which it starts again
		})
	}
}

// queueWithoutExec stops each transaction at its first refusal, and keeps it open.
func queueWithoutExec(o *offender) {
	value := noise(10_000)
	o.usersAtEveryNode(100, func(s *session) {
		reply := s.call("MULTI")
		for i := 0; i < 300 && reply == success; i++ {
			reply = s.call("SET", "offender:x", value)
		}
		s.drain()
	})
}

func blockManyReads(o *offender) {
	const count = 16_000
	commands := bytes.Repeat(command(append([]string{"TAGGED", "t"}, blockedRead...)...), count)
	o.usersAtEveryNode(20, func(s *session) { s.pipeline(commands, count) })
}

func repeatCostlyReads(o *offender) { o.flood(50, 10, costlyUnion) }

func storeLongMembers(o *offender) {
	o.store(100, func(i int) []string {
		return []string{"SADD", "offender:set", fmt.Sprint(strings.Repeat("a", 10_000), i)}
	})
}

func repeatCostlyPatterns(o *offender) {
	scan := command("SSCAN", "offender:set", "0", "MATCH", "*"+strings.Repeat("[ab]", 60)+"c")
	o.flood(50, 10, func() []byte { return scan })
}

// storeSmallSets makes sets that a connection reads by itself, without waiting for a turn.
func storeSmallSets(o *offender) {
	many := []string{"SADD", "offender:many"}
	for i := range 4000 {
		many = append(many, string([]byte{byte(i >> 8), byte(i)}))
	}
	writes := [][]string{many, {"SADD", "offender:long", strings.Repeat("a", 15_000)}}
	o.store(len(writes), func(i int) []string { return writes[i] })
}

func repeatSmallCostlyReads(o *offender) {
	scan := command("SSCAN", "offender:long", "0", "MATCH", "*"+strings.Repeat("[ab]", 60)+"c")
	fold := command(append([]string{"SUNION", "offender:many"}, slices.Repeat([]string{"e"}, 2000)...)...)
	o.flood(50, 100, func() []byte { return scan })
	o.flood(50, 1, func() []byte { return fold })
}

// holdCostlyReads keeps a write in flight, so that its reads are resumed by the protocol's loop.
func holdCostlyReads(o *offender) {
	o.flood(2, 1, func() []byte { return command("DEL", "offender:none") })
	o.flood(10, 10, costlyUnion)
}

func floodWithReads(o *offender) {
	reads := bytes.Repeat(command("GET", "offender:none"), 2000)
	o.crowd(1000, func() {
		o.asUser(o.cluster.nodes[0], func(s *session) {
			o.running.Go(func() { awaitEnd(s) })
			for s.send(reads) {
			}
		})
	})
}

// repeatNodeCommands uses the commands that read no key, and never reads the large replies.
func repeatNodeCommands(o *offender) {
	describe := command(append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{"GET"}, 100_000)...)...)
	o.usersAtEveryNode(50, func(s *session) {
		for s.send(describe) {
		}
	})
	o.flood(300, 100, func() []byte { return command("INFO") })
}

// sendManyArguments sends commands whose parsed form is many times their size, and never reads.
func sendManyArguments(connections int, read []byte) func(*offender) {
	return func(o *offender) {
		o.crowd(connections, func() {
			o.asUser(o.cluster.nodes[0], func(s *session) {
				for s.send(read) {
				}
			})
		})
	}
}

var (
	longestRead  = command(append([]string{"MGET"}, make([]string, 131_000)...)...)
	crowdedInput = []byte("MGET" + strings.Repeat(" a", 8000) + "\r\n")
)

// watchAndWait watches as many long keys as one connection may.
func watchAndWait(o *offender) {
	o.usersAtEveryNode(100, func(s *session) {
		for range 64 {
			args := []string{"WATCH"}
			for range 64 {
				args = append(args, noise(4000))
			}
			s.call(args...)
		}
		s.drain()
	})
}

// floodWithScrapes is for a user who may only monitor.
func floodWithScrapes(o *offender) { o.pipelineAtAdmin("/metrics", "/page/events") }

// floodWithCheapRequests spends next to none of its time within a turn.
func floodWithCheapRequests(o *offender) { o.pipelineAtAdmin("/page/none") }

func (o *offender) pipelineAtAdmin(paths ...string) {
	login := base64.StdEncoding.EncodeToString([]byte("offender:" + password))
	for _, path := range paths {
		request := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\n\r\n", path, login)
		o.crowd(500, func() {
			o.overTLS(o.cluster.nodes[0], adminPort, func(s *session) {
				o.running.Go(func() { awaitEnd(s) })
				for s.send(request) {
				}
			})
		})
	}
}

func storeManyKeys(o *offender) {
	const each = 1000
	o.store(200, func(part int) []string {
		args := []string{"MSET"}
		for i := range each {
			args = append(args, fmt.Sprint("offender:", strings.Repeat("a", 100), part*each+i), "1")
		}
		return args
	})
}

func repeatScans(o *offender) {
	pattern := "*" + strings.Repeat("[ab]", 60) + "c"
	for _, scan := range [][]byte{
		command("TAGGED", "t", "DBSIZE"),
		command("TAGGED", "t", "KEYS", pattern),
		command("TAGGED", "t", "SCAN", "0", "COUNT", "1000000", "MATCH", pattern),
	} {
		o.flood(5, 200, func() []byte { return scan })
	}
}
