package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// drawPagedWrite returns a write to one of a few collections, which often become large and small again.
func drawPagedWrite(random *rand.Rand) string {
	member := func() string { return fmt.Sprint(random.IntN(60), strings.Repeat("m", 200)) }
	if random.IntN(300) == 0 {
		return "FLUSHALL"
	}
	lines := []string{
		"LPUSH l " + member() + " " + member(), "RPOP l", "LMOVE l l2 LEFT RIGHT", "LTRIM l 0 50",
		"HSET h " + member() + " " + strings.Repeat("v", 1+random.IntN(1500)), "HDEL h " + member(),
		"SADD s " + member(), "SREM s " + member(), fmt.Sprint("ZADD z ", random.IntN(99), " ", member()),
		execOf("LPUSH l "+member(), "RPOP l", "RPUSH l "+member()),
	}
	if random.IntN(20) == 0 {
		lines = []string{"DEL l2", "RENAME l l2", "ZPOPMIN z 9", "COPY h h2 REPLACE", "LRANGE l 0 -1", "HGETALL h"}
	}
	return lines[random.IntN(len(lines))]
}

func TestPagesThatWaitForTheEndOfTheirSlotChangeNoResult(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	alone, batched := newNodeAt(t, version.SlotPages), newNodeAt(t, version.SlotPages)
	sawPages := 0
	for range 150 {
		var commands [][]byte
		for range 2 + random.IntN(40) {
			command := Owner(0).Meter(encode(t, drawPagedWrite(random)))
			if random.IntN(5) == 0 { // It may be stopped after it has written some pages.
				command[5], command[6] = 0, byte(4+random.IntN(12))
			}
			commands = append(commands, command)
		}
		for i, reply := range batched.applyBatch(commands...) {
			if want := alone.apply(commands[i]); !bytes.Equal(reply, want) {
				t.Fatalf("%.60q replied %.60q in a batch, and %.60q alone", commands[i], reply, want)
			}
		}
		if !slices.Equal(savedData(batched), savedData(alone)) {
			t.Fatal("a batch has saved another state")
		}
		batched.state.Scan(machine.Data, nil, nil, func(key, saved []byte) bool {
			if shown, _ := batched.state.Get(nil, key, gate.Hash(key), len(saved)+1); !bytes.Equal(shown, saved) {
				t.Fatalf("reads do not see what is saved under %q", key)
			}
			return true
		})
		sawPages += min(batched.savedPages(), 1)
	}
	if sawPages < 50 {
		t.Errorf("only %d batches ended with pages", sawPages)
	}
}

// The changes of a slot are hashed and compared between nodes, so an earlier level must have them all.
func TestASlotStoresEachPageOnce(t *testing.T) {
	for level, want := range map[wire.Level]int{version.SlotPages - 1: 6, version.SlotPages: 2} {
		n := newNodeAt(t, level)
		n.underestimated("RPUSH l " + strings.Repeat("x", 5000) + " small")
		push := Owner(0).Meter(encode(t, "RPUSH l more"))
		op := n.Parse(batchOf(push, push, push))
		var changes []machine.Mutation
		for result := (machine.Result{More: true}); result.More; {
			result, changes = op.Apply(n.slot+1, false, changes)
		}
		if pages := slices.DeleteFunc(changes, func(m machine.Mutation) bool { return !IsPageKey(m.Key) }); len(pages) != want {
			t.Errorf("at level %d it stored %d pages, want %d", level, len(pages), want)
		}
	}
}

func TestAReloadDropsThePagesOfAnUnfinishedSlot(t *testing.T) {
	n := newNodeAt(t, version.SlotPages)
	n.underestimated("HSET h large " + strings.Repeat("x", 5000) + " small old")
	n.Parse(batchOf(Owner(0).Meter(encode(t, "HSET h small new")), encode(t, "GET k"))).Apply(n.slot+1, false, nil)
	n.Reload()
	n.expect("HGET h small", "$3 old")
}

// midSlot is a state as the next command of the running slot sees it. The gate lets no client read there.
type midSlot struct {
	machine.State
	machine *Machine
}

func (s midSlot) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	for _, write := range s.machine.slotPages.list {
		if bytes.Equal(write.name.appendKey(nil), key) {
			return append(dst, write.data[:min(len(write.data), limit)]...), write.data != nil
		}
	}
	return s.State.Get(dst, key, hash, limit)
}
