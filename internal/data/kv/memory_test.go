package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func keptBy(changes []machine.Mutation) (size int) {
	for _, change := range changes {
		size += cap(change.Key) + cap(change.Value)
	}
	return size
}

func TestUsingScriptsInTurnKeepsLittleMemory(t *testing.T) {
	const size = 1_000_000
	for n, most := range map[*node]int{newNode(t): 5 * size, newMendedNode(t): size / 10} {
		var uses []string
		for i := range 4 {
			source := fmt.Sprintf("return\t%d--%s", i, strings.Repeat("x", size))
			n.send("SCRIPT LOAD " + source)
			uses = append(uses, "EVALSHA_RO "+shaOf(source)+" 0")
		}
		for _, first := range []string{"SCRIPT EXISTS x", "GET x"} {
			_, changes := n.applySlot(Owner(0).Meter(encode(t, execOf(append(slices.Repeat(uses, 25), first, uses[0])...))))
			if kept := keptBy(changes); kept > most {
				t.Errorf("at level %d, the changes take %d bytes", n.Level(), kept)
			}
		}
		running, restarted := &n.scripts.cache, &NewMachine(n.state.Clone()).scripts.cache
		for name, copies := range running.copies {
			if saved := restarted.copies[name][0]; saved.stamp != copies[0].stamp || saved.source != copies[0].source {
				t.Errorf("at level %d, a restart changes a script with the stamp %d to one with %d", n.Level(), copies[0].stamp, saved.stamp)
			}
		}
	}
}

// staircase returns a huge member, and then short ones that each land in its leaf and split that.
func staircase() []string {
	members := []string{strings.Repeat("b", 300_000)}
	for i := range 200 {
		members = append(members, strings.Repeat("b", i)+"a")
	}
	return members
}

// twins returns members with a huge bound between them, and then some that each split a leaf beside that.
func twins() []string {
	long := strings.Repeat("b", 100_000)
	members := []string{long + "1", long + "2", long + "3"}
	for i := range 200 {
		members = append(members, fmt.Sprintf("c%03d%0600d", 999-i, 0), fmt.Sprintf("a%03d%0600d", i, 0))
	}
	return members
}

func TestSplittingBesideAHugeMemberTakesLittleMemoryAtAnyLevel(t *testing.T) {
	b, _ := audit(&tally{}, words("ZADD z 1 "+strings.Join(staircase(), " 1 ")), 1)
	b.check(t)
	const chargedAtFirst = 3655765
	if b.reply != ":201\r\n" || b.charged != chargedAtFirst {
		t.Errorf("%v was charged %d", b, b.charged)
	}
}

// Every row of the table is given huge and short members mixed, on collections that have such members too.
func TestEveryCommandPaysForWhatItAllocatesAndKeeps(t *testing.T) {
	tool.SkipIfShort(t)
	const perWork, blocks = 3, 256 << 10
	for _, members := range [][]string{staircase(), twins()} {
		n := newMendedNode(t)
		plain, scored := strings.Join(members, " "), "1 "+strings.Join(members, " 1 ")
		for _, line := range []string{"SADD set ", "RPUSH list ", "ZADD zset 1 ", "HSET hash 1 "} {
			for _, member := range members[:3] {
				n.send(line + member)
			}
		}
		tails := []string{plain, scored, strings.Join(members, " 1 ") + " 1", members[0], "1 " + members[0], "0 -1", "- +", "2"}
		for _, command := range Commands {
			keys := []string{"absent"}
			if _, onCollections := reaches[command.Name]; onCollections {
				keys = append(keys, typeNames[command.collectionType()])
			}
			for i := range len(keys) * len(tails) {
				line := command.Name + " " + keys[i/len(tails)] + " " + tails[i%len(tails)]
				encoded, err := Encode(words(line), 0, wire.Time{})
				if err != nil || command.run == nil {
					continue
				}
				m := NewMachine(n.state.Clone())
				quote := m.Quote(encoded)
				estimate := quote.Estimate(machine.Thorough).Work
				op := m.Parse(quote.Commit(1))
				before := allocated()
				result, changes := op.Apply(n.slot+1, true, nil)
				took, kept := allocated()-before, keptBy(changes)
				if took > perWork*result.Work+blocks || kept > result.Work+blocks || min(result.Work, maxWork) > estimate {
					t.Errorf("%.30s: allocated %d bytes and kept %d, for a charge of %d and an estimate of %d", line, took, kept, result.Work, estimate)
				}
			}
		}
	}
}
