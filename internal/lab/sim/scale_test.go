package sim

import (
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// meter counts what the nodes send, in the bytes that they would send.
type meter struct {
	messages, bytes map[*Node]int // by sender
	logAbroad       int           // bytes of the log between regions
	restAbroad      int
	entriesInto     map[string]int // by region, from the others
	entriesUnsent   int            // addressed to nodes that are down
}

// meter lets time pass.
func (w *World) meter(d time.Duration) *meter {
	m := &meter{messages: map[*Node]int{}, bytes: map[*Node]int{}, entriesInto: map[string]int{}}
	var encoded []byte
	streams := map[*Link]*codec.Stream{}
	remove := w.Intercept(func(from, to *Node, message *wire.Message) (bool, time.Duration) {
		a, isLog := message.Body.(*wire.Append)
		if !to.Up() {
			if isLog {
				m.entriesUnsent += len(a.Entries)
			}
			return false, 0 // there would be no connection to send it on
		}
		way := from.Link(to)
		if streams[way] == nil {
			streams[way] = new(codec.Stream)
		}
		encoded = streams[way].Append(encoded[:0], message)
		m.messages[from]++
		m.bytes[from] += len(encoded)
		if isLog && from.Region != to.Region {
			m.logAbroad += len(encoded)
			m.entriesInto[to.Region] += len(a.Entries)
		} else if from.Region != to.Region {
			m.restAbroad += len(encoded)
		}
		return false, 0
	})
	defer remove()
	w.Run(d)
	return m
}

// loadCluster spreads 2,000 writes a second over all nodes.
func loadCluster(w *World) *trial {
	c := newTrial(w, 0)
	c.load.stopped = true
	c.load = w.StartLoad("k:", time.Duration(len(w.nodes))*time.Second/2000, w.Nodes())
	w.Run(time.Second)
	c.mark()
	return c
}

func TestReadersBarelySlowWrites(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) (result Result) {
		var few time.Duration
		for _, readers := range []int{0, 10, 25} {
			result = Play(Options{Seed: seed, Geography: "kestrel", Readers: readers, Trace: trace}, func(w *World) {
				c := loadCluster(w)
				c.Run(2 * time.Second)
				f := c.finish(c.Nodes())
				if readers == 0 {
					few = f.WriteP99
				}
				c.atMost(fmt.Sprintf("with %d readers, write p99", readers), f.WriteP99, few*11/10)
				c.readsStayedLocal(f)
			})
			if result.Err != nil {
				break
			}
		}
		return result
	})
}

// TestExperimentScale makes the table in journal/runs/many-nodes.md.
func TestExperimentScale(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	for _, nodes := range []int{5, 15, 30, 100, 300} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			result := Play(Options{Seed: 1, Geography: "kestrel", Readers: nodes - 5}, func(w *World) {
				c := loadCluster(w)
				before := cpuTime()
				c.Run(time.Second)
				cpu := (cpuTime() - before) / time.Duration(nodes)
				m := c.meter(time.Second)
				reader := c.nodes[nodes-1]
				t.Logf("a second: %v of CPU a node; the leader sends %d messages, %d kB; %s sends %d, %d kB; between regions go %d kB of log, %d kB of the rest",
					cpu, m.messages[c.leader], m.bytes[c.leader]/1000, reader, m.messages[reader], m.bytes[reader]/1000, m.logAbroad/1000, m.restAbroad/1000)
				t.Logf("calm: %v", c.load.Measure(c.start, c.Now()-500*ms, c.Nodes()...))

				c.mark()
				lost := c.regionOf(c.leader)
				for _, n := range lost {
					n.Crash()
				}
				before = cpuTime()
				c.Run(time.Second)
				cpu = (cpuTime() - before) / time.Duration(nodes-len(lost))
				t.Logf("without the leader's region: %v of CPU a node; %v", cpu, c.finish(c.Others(lost...)))
				if nodes > 100 {
					t.Skip("not audited: healing so many nodes would take as long again")
				}
			})
			if result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

// cpuTime includes the simulator's own work.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
