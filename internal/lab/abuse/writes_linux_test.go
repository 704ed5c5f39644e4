package abuse

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file has the offences that go through the log, and so reach every node.

const largeValues = 1000

// store runs writes one at a time, and repeats any that a busy node refuses.
func (o *offender) store(count int, write func(i int) []string) {
	o.asUser(o.cluster.nodes[0], func(s *session) {
		for i := range count {
			reply := s.call(write(i)...)
			for strings.HasPrefix(reply, "TRYAGAIN") || strings.HasPrefix(reply, "UNKNOWN") {
				time.Sleep(50 * time.Millisecond)
				reply = s.call(write(i)...)
			}
			if reply != success {
				o.cluster.t.Errorf("cannot prepare the offence: %q", reply)
				return
			}
		}
	})
}

// noise returns bytes that do not compress.
func noise(size int) string {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return string(value)
}

func storeBlob(o *offender) {
	o.store(1, func(int) []string { return []string{"SET", "offender:blob", noise(1 << 20)} })
}

// storeLargeSet makes a set of 1 MiB, with as many members as fit.
func storeLargeSet(o *offender) {
	const parts, each = 30, 8700
	o.store(parts, func(part int) []string {
		args := []string{"SADD", "offender:set"}
		for i := part * each; i < (part+1)*each; i++ {
			args = append(args, string([]byte{byte(i >> 16), byte(i >> 8), byte(i)}))
		}
		return args
	})
}

// costlyUnion copies the large set once for each of its other keys.
func costlyUnion() []byte {
	return command(append([]string{"SUNION", "offender:set"}, slices.Repeat([]string{"offender:none"}, 120)...)...)
}

func poisonTransactions(o *offender) {
	const count = 400
	transaction := slices.Concat(command("MULTI"), command("SET", "offender:x", "1"), costlyUnion(), command("EXEC"))
	o.usersAtEveryNode(1, func(s *session) { s.pipeline(bytes.Repeat(transaction, count), 4*count) })
}

func pipelineFlushes(o *offender) {
	const count = 16_000
	o.usersAtEveryNode(2, func(s *session) { s.pipeline(bytes.Repeat(command("FLUSHALL"), count), count) })
}

func largeKey(i int) string { return fmt.Sprint("offender:large:", i) }

func storeLargeValues(o *offender) {
	o.store(largeValues, func(i int) []string { return []string{"SET", largeKey(i), noise(1_000_000)} })
}

// storeLargeValuesThatExpireTogether returns two seconds before they do.
func storeLargeValuesThatExpireTogether(o *offender) {
	due := time.Now().Add(45 * time.Second)
	o.store(largeValues, func(i int) []string {
		return []string{"SET", largeKey(i), noise(1_000_000), "PXAT", fmt.Sprint(due.UnixMilli())}
	})
	if time.Now().After(due) {
		o.cluster.t.Error("void: the values expired before all were stored")
	}
	time.Sleep(time.Until(due) - 2*time.Second)
}

func deleteLargeValues(o *offender) {
	args := []string{"DEL"}
	for i := range largeValues {
		args = append(args, largeKey(i))
	}
	o.asUser(o.cluster.nodes[0], func(s *session) { s.call(args...) })
}

// flood sends pipelines of commands from each node's connections, without end.
func (o *offender) flood(connections, depth int, next func() []byte) {
	o.usersAtEveryNode(connections, func(s *session) {
		for working := true; working; {
			var commands []byte
			for range depth {
				commands = append(commands, next()...)
			}
			working = s.pipeline(commands, depth)
		}
	})
}

func fillMemoryWithTokens(o *offender) {
	o.flood(1, 4000, func() []byte { return command("ONCE", noise(64), "SET", "offender:x", "1") })
}

func keepLargeRepliesUnderTokens(o *offender) {
	o.flood(1, 4000, func() []byte { return command("ONCE", rand.Text(), "GETEX", "offender:blob") })
}

func watchWithoutEnd(o *offender) {
	o.usersAtEveryNode(1, func(s *session) {
		for s.call("UNWATCH") != "" {
			args := []string{"WATCH"}
			prefix := "offender:" + rand.Text()
			for i := range 4096 {
				args = append(args, fmt.Sprint(prefix, i))
			}
			s.call(args...)
		}
	})
}

// sendCollidingTokens uses tokens that share one XXH3. The user's 8 bytes come first.
// Where bytes 16 to 23 of 32 equal XXH3's public secret, the next 8 are multiplied by zero.
func sendCollidingTokens(o *offender) {
	prefix := string(binary.LittleEndian.AppendUint64([]byte("________"), 0xDB979083E96DD4DE))
	o.flood(1, 4000, func() []byte { return command("ONCE", prefix+noise(8), "SET", "offender:x", "1") })
}

func floodWithWrites(o *offender) {
	value := noise(10_000)
	o.flood(8, 1000, func() []byte { return command("TAGGED", "t", "SET", "offender:"+noise(2), value) })
}

// floodWithLargeWrites fills the log as fast as the disks take it. With SETNX, the state gets none of that.
func floodWithLargeWrites(name string) func(*offender) {
	return func(o *offender) {
		o.flood(100, 1, func() []byte { return command(name, "offender:"+noise(1), noise(256_000)) })
	}
}

// hangUpBehind sends one node pipeline after pipeline, each on a new connection, and reads no reply.
func hangUpBehind(args ...string) func(*offender) {
	return func(o *offender) {
		commands := bytes.Repeat(command(args...), 8000)
		o.crowd(4, func() {
			for o.ctx.Err() == nil {
				o.asUser(o.cluster.nodes[0], func(s *session) { s.send(commands) })
			}
		})
	}
}
