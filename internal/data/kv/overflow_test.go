package kv

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
)

// scratchFiles makes the files for a machine's TokenRoom.
type scratchFiles struct {
	dir  string
	made []*os.File
}

func (s *scratchFiles) create() (*os.File, error) {
	file, err := os.CreateTemp(s.dir, "")
	s.made = append(s.made, file)
	return file, err
}

func (s *scratchFiles) open() (count int) {
	for _, file := range s.made {
		if _, err := file.Stat(); err == nil {
			count++
		}
	}
	return count
}

func TestARestartWithLessMemoryKnowsEveryToken(t *testing.T) {
	tool.SkipIfShort(t)
	const tokens, memory = 20_000, 64 << 10
	n := newNode(t)
	n.tick(1)
	repeatAll := func() {
		for i := range tokens {
			if got := n.as(1, fmt.Sprint("ONCE ", i, " INCR k")); got != fmt.Sprint(":", i+1) {
				t.Fatalf("token %d got %q", i, got)
			}
		}
	}
	repeatAll()
	scratch := &scratchFiles{dir: t.TempDir()}
	n.tokenRoom = TokenRoom{Memory: memory, Scratch: scratch.create}
	n.restart()
	if used := n.TokenBytes(); used > 3*memory { // blocks are large beside so small a bound
		t.Errorf("the tokens take %d bytes", used)
	}
	if scratch.open() == 0 {
		t.Error("a full index is in memory")
	}
	repeatAll()

	n.tick(int(n.Once.Lifetime))
	if got := n.as(1, "ONCE 0 INCR k"); got != fmt.Sprint(":", tokens+1) || scratch.open() > 0 {
		t.Errorf("once they have expired, a token gets %q, and %d indexes are left", got, scratch.open())
	}
}

// The small node saves late, restarts, and now and then cannot make a scratch file.
func TestNoReplyDependsOnANodesMemory(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		large, small := newNode(t), newNode(t)
		large.Once.Lifetime = 3
		small.Once.Lifetime = 3
		large.Retention.TokenMemory = func() int64 { return 20_000 }
		scratch := &scratchFiles{dir: t.TempDir()}
		small.tokenRoom = TokenRoom{Memory: 100 + random.Int64N(2000), Scratch: func() (*os.File, error) {
			if random.IntN(2) == 0 {
				return nil, errors.New("the disk is full")
			}
			return scratch.create()
		}}
		small.restart()
		var unsaved []machine.Mutation
		for step := range 1000 {
			line := fmt.Sprintf("ONCE %d TICK %d GETSET k %s", random.IntN(60), large.Tick(), strings.Repeat("v", 1+random.IntN(60)))
			command := Owner(1).Claim(encode(t, line))
			if random.IntN(30) == 0 {
				command = large.nextTick()
			}
			var result machine.Result
			small.slot++
			result, unsaved = small.Parse(command).Apply(small.slot, true, unsaved)
			if got, want := string(result.Reply), string(large.apply(command)); got != want {
				t.Fatalf("seed %d: got %q, want %q", seed, got, want)
			}
			if random.IntN(20) == 0 || step == 999 {
				small.state.Apply(unsaved)
				unsaved = nil
				if random.IntN(5) == 0 {
					small.restart()
				}
			}
		}
		if !reflect.DeepEqual(large.state.Clone(), small.state.Clone()) {
			t.Fatalf("seed %d: the saved states differ", seed)
		}
	}
}

// A write that fails on its way from the kernel to the disk reports no error, and may leave zeros.
func TestADamagedIndexAppliesNoWriteTwice(t *testing.T) {
	n := newNode(t)
	n.tick(1)
	for i := range 2000 {
		n.as(1, fmt.Sprint("ONCE ", i, " INCR k"))
	}
	scratch := &scratchFiles{dir: t.TempDir()}
	n.tokenRoom = TokenRoom{Memory: 64 << 10, Scratch: scratch.create}
	n.restart()
	file := scratch.made[0]
	size, _ := file.Seek(0, io.SeekEnd)
	if _, err := file.WriteAt(make([]byte, size), 0); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if reason := fmt.Sprint(recover()); !strings.Contains(reason, "index of ONCE tokens") {
			t.Errorf("the node did not stop for the damage: %s", reason)
		}
	}()
	t.Errorf("a repeat got %q", n.as(1, "ONCE 0 INCR k"))
}

func TestARestartWithLessMemoryKnowsAllOfTheWindow(t *testing.T) {
	tool.SkipIfShort(t)
	const values = 48
	n := newSpreadNode(t, 0)
	n.log(n.nextTick())
	for i := range values {
		n.do(fmt.Sprint("SET k", i, " ", strings.Repeat("v", MaxValueSize)))
	}
	inFlight := n.prepare("APPEND small a")
	n.do("SET small b")
	for i := range values / 2 {
		n.do(fmt.Sprint("SET l", i, " ", strings.Repeat("v", MaxValueSize)))
	}
	scratch := &scratchFiles{dir: t.TempDir()}
	n.tokenRoom = TokenRoom{Memory: firstTokenMemory, Scratch: scratch.create}
	if n.Reload(); n.WindowBytes() > 4*minWindowHalf {
		t.Errorf("the window takes %d bytes", n.WindowBytes())
	}
	n.want(n.log(inFlight), ":2")
}
