package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
)

func batchOf(commands ...[]byte) []byte {
	var b batch.Builder
	for _, command := range commands {
		b.Add(command)
	}
	return b.Seal()
}

// applyBatch carries out some commands in one slot, and saves their changes.
func (n *node) applyBatch(commands ...[]byte) (replies [][]byte) {
	n.slot++
	op := n.Parse(batchOf(commands...))
	var changes []machine.Mutation
	for result := (machine.Result{More: true}); result.More; {
		result, changes = op.Apply(n.slot, true, changes)
		replies = append(replies, result.Reply)
	}
	n.state.Apply(changes)
	return replies
}

// A command's number in the batched log is its slot in the other. So tokens, watches and the chance in
// scripts must all come out the same, also after restarts.
func TestBatchingChangesNoResult(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			plain := newLogWriter(t, random)
			for len(plain.log) < 500 {
				plain.step()
			}
			batched := newNode(t)
			batched.Once = briefTokens
			for log := plain.log; len(log) > 0; {
				commands := nextBatch(batched.Machine, log[:min(1+random.IntN(12), len(log))])
				for i, reply := range batched.applyBatch(commands...) {
					if !bytes.Equal(reply, log[i].reply) {
						t.Fatalf("%.200q replied %.200q in a batch, and %.200q alone", commands[i], reply, log[i].reply)
					}
				}
				log = log[len(commands):]
				if random.IntN(10) == 0 {
					batched.restart()
				}
			}
			if batched.StreamHash() != plain.StreamHash() || !slices.Equal(savedData(batched), savedData(plain.node)) {
				t.Error("the batches have left another state")
			}
		})
	}
}

// nextBatch takes as many commands from the start of a log as may share a slot.
func nextBatch(m *Machine, log []loggedResult) (commands [][]byte) {
	for _, entry := range log {
		if !m.Quote(bytes.Clone(entry.command)).Estimate(machine.Glance).MayShareSlot {
			break
		}
		commands = append(commands, entry.command)
	}
	if len(commands) == 0 {
		return [][]byte{log[0].command}
	}
	return commands
}

func savedData(n *node) (lines []string) {
	n.state.Scan(machine.Data, nil, nil, func(key, value []byte) bool {
		lines = append(lines, string(key)+"="+string(value))
		return true
	})
	return lines
}

func TestAWriteBehindAWatchInItsBatchBreaksIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for writesAfter, want := range map[bool]string{false: "*1\r\n:1\r\n", true: "_\r\n"} {
			n := newNode(t)
			list := NewWatchList(1)
			list.Expect()
			commands := [][]byte{encode(t, "SET k v"), list.Watch(0, encode(t, "WATCH k"))}
			if writesAfter {
				slices.Reverse(commands)
			}
			list.Confirm(words("k"), n.applyBatch(commands...)[0])
			if restarts {
				n.restart()
			}
			if reply := n.applyBatch(list.Guard(encode(t, "EXEC 2 INCR other")))[0]; string(reply) != want {
				t.Errorf("a write after the WATCH: %t; a restart: %t; EXEC replied %q", writesAfter, restarts, reply)
			}
		}
	}
}

func TestACommandOfABatchFailsAlone(t *testing.T) {
	n := newNode(t)
	nested := batchOf(encode(t, "INCR n"), encode(t, "INCR n"))
	replies := n.applyBatch(encode(t, "SET k v"), encode(t, "INCR k"), []byte("nonsense"), nested, encode(t, "INCR n"))
	var kinds []byte
	for _, reply := range replies {
		kinds = append(kinds, reply[0])
	}
	if string(kinds) != "+---:" || string(replies[4]) != ":1\r\n" {
		t.Errorf("the replies are %q", replies)
	}
}

func TestABatchMarksTheKeysThatItMayWrite(t *testing.T) {
	n := newNode(t)
	f := n.Parse(batchOf(encode(t, "SET a v"), encode(t, "GET b"), encode(t, "DEL c d"), encode(t, "GET e"))).Footprint()
	if keys := bytes.Join(f.Keys, nil); string(keys) != "acd" || !f.Writes || f.Total {
		t.Errorf("the footprint is %+v", f)
	}
	if !n.Parse(batchOf(encode(t, "FLUSHALL"), encode(t, "SET a v"))).Footprint().Total {
		t.Error("a batch hides a FLUSHALL")
	}
}

// BenchmarkBatchReceipt is what every node pays for each command of a batch when that arrives.
func BenchmarkBatchReceipt(b *testing.B) {
	n := newNode(b)
	commands := make([][]byte, 200)
	for i := range commands {
		commands[i] = Owner(0).Meter(encode(b, fmt.Sprintf("SET ent:%016d %064d", i, i)))
	}
	encoded := batchOf(commands...)
	for i := 0; i < b.N; i += len(commands) {
		n.Parse(encoded)
	}
}
