package server

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

func liveHeap() int {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// keptAfter returns how many bytes the end of an idle connection frees.
func keptAfter(t *testing.T, commands string) int {
	const connections = 4
	defer runtime.KeepAlive(commands)
	n := startNode(t, Options{})
	var clients []*client
	for range connections {
		c := n.dial().send(commands)
		for range strings.SplitSeq(commands, "; ") {
			c.reply()
		}
		clients = append(clients, c)
	}
	for _, c := range n.connections(func(Client) bool { return true }) {
		c.lookNow() // This waits for whoever has sent the last reply.
	}
	before := liveHeap()
	for _, c := range clients {
		check(t, c.Close())
	}
	n.eventually("all have gone", func() bool { return n.Stats().Connections == 0 })
	return (before - liveHeap()) / connections
}

func TestAnIdleConnectionKeepsNothingOfItsCommands(t *testing.T) {
	const allowed = 256 << 10
	value := strings.Repeat("v", kv.MaxValueSize)
	key := " " + strings.Repeat("k", kv.MaxKeySize-10)
	keys := strings.Repeat(key, 256)
	for name, commands := range map[string]string{
		"a write":                   "SET a " + value,
		"a tagged write":            "TAGGED " + value + " SET a 1",
		"a write's reply":           "SETRANGE a 1000000 x; GETDEL a",
		"a read":                    "EXISTS" + keys,
		"a read of the disk":        "EXISTS" + strings.ReplaceAll(keys, " ", " cold"),
		"a read behind a write":     "XREAD BLOCK 50 STREAMS perch:log $; EXISTS" + keys,
		"a tracked read":            "HELLO 3; CLIENT TRACKING ON; EXISTS" + keys,
		"a watch":                   "WATCH" + keys + "; UNWATCH",
		"an echo":                   "ECHO " + value,
		"a transaction of writes":   "MULTI; " + strings.Repeat("DEL"+key+"; ", 256) + "EXEC",
		"a transaction of reads":    "MULTI; " + strings.Repeat("GET"+key+"; ", 256) + "EXEC",
		"a transaction of echoes":   "MULTI; " + strings.Repeat("ECHO"+key+"; ", 256) + "EXEC",
		"a tracked transaction":     "HELLO 3; CLIENT TRACKING ON; MULTI; " + strings.Repeat("GET"+key+"; ", 256) + "EXEC",
		"a script that only reads":  "EVAL_RO return(1) 0 " + value,
		"a pop that has waited":     "BLPOP" + keys + " 0.01",
		"a subscription that ended": "HELLO 3; UNSUBSCRIBE " + value,
	} {
		t.Run(name, func(t *testing.T) {
			// Earlier tests' timers may free their nodes meanwhile. That only adds, so measure again once they are over.
			kept := keptAfter(t, commands)
			for rest := time.Second / 4; rest < patience && kept > allowed; rest *= 2 {
				time.Sleep(rest)
				kept = keptAfter(t, commands)
			}
			if kept > allowed {
				t.Errorf("each idle connection kept %d bytes", kept)
			}
		})
	}
}
