package kv

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var freeze = flag.Bool("freeze", false, "record the newest feature level's results in testdata, before another level is added")

// A frozenEntry is a command, and a checksum of all that came of it in the release that froze its level.
type frozenEntry struct {
	Command  []byte
	Checksum uint32
}

func frozenPath(level wire.Level) string { return fmt.Sprintf("testdata/level-%d.gob.gz", level) }

// c38c3840 recorded the logs of level 0, and c49dba51 those of level 1. If this test
// fails, nodes of this build would fork from theirs. Put the change under the newest level.
func TestReleasedLevelsKeepTheirResults(t *testing.T) {
	t.Parallel()
	if *freeze {
		freezeLevel(t, version.Build.Newest)
	}
	for level := range version.Build.Newest {
		for i, log := range readFrozenLogs(t, level) {
			n := newNodeAt(t, level)
			for _, entry := range log {
				if reply, checksum := n.applyAndSum(entry.Command); checksum != entry.Checksum {
					t.Errorf("level %d, log %d, slot %d: %.200q has another result, with the reply %.200q", level, i, n.slot, entry.Command, reply)
					break
				}
			}
		}
	}
}

func newNodeAt(t *testing.T, level wire.Level) *node {
	n := newNode(t)
	n.Once = briefTokens
	collectNotices(n.Machine)
	if level > 0 {
		n.applySlot(n.LevelCommand(level))
	}
	return n
}

// applyAndSum covers the reply, the charge, the changes of keys in their order, what is left of each record, and the notifications.
func (n *node) applyAndSum(command []byte) (reply []byte, checksum uint32) {
	n.slot++
	op := n.loopParser.parseSingle(command)
	result, changes := op.Apply(n.slot, true, nil)
	sum := crc32.NewIEEE()
	fmt.Fprintf(sum, "%v %d %t %d\n", result.Reply, chargedWork(op.staged), op.Footprint().Writes, n.StreamHash())
	records := map[[2]string]string{}
	for _, c := range changes {
		value := fmt.Sprintf("%v %x", c.Value == nil, c.Value)
		if c.Space == machine.Data {
			fmt.Fprintf(sum, "%v %s\n", c.Key, value)
		} else {
			records[[2]string{string(c.Key), string(c.End)}] = value
		}
	}
	fmt.Fprintln(sum, records)
	for _, notice := range n.Notices().Take(nil) {
		fmt.Fprintf(sum, "%d %q\n", notice.Position, notice.Messages)
	}
	n.state.Apply(changes)
	return result.Reply, sum.Sum32()
}

func readFrozenLogs(t *testing.T, level wire.Level) (logs [][]frozenEntry) {
	packed, err := os.ReadFile(frozenPath(level))
	if err != nil {
		t.Fatalf("%v: run this test with -freeze in the last release of that level", err)
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	if err := gob.NewDecoder(unpacker).Decode(&logs); err != nil {
		t.Fatal(err)
	}
	return logs
}

func freezeLevel(t *testing.T, level wire.Level) {
	var logs [][]frozenEntry
	for seed := range uint64(12) {
		logs = append(logs, drawFrozenLog(t, level, seed))
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(packer).Encode(logs), packer.Close()); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(frozenPath(level), packed.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
}

func drawFrozenLog(t *testing.T, level wire.Level, seed uint64) (log []frozenEntry) {
	w := newLogWriter(t, rand.New(rand.NewPCG(seed, 3)))
	if level > 0 {
		w.applySlot(w.LevelCommand(level))
	}
	if seed%3 == 0 {
		w.steps = slices.Concat(randomSteps, collectionSteps)
	}
	for len(w.log) < 500 {
		w.step()
	}
	n := newNodeAt(t, level)
	for _, entry := range w.log {
		command := entry.command
		if o := opOf(n.parse(command)); o != nil && o.command.Kind == Read && !w.chance(3) {
			command = n.PrepareRead(command, w.chance(2))
		}
		_, checksum := n.applyAndSum(command)
		log = append(log, frozenEntry{command, checksum})
	}
	return log
}
