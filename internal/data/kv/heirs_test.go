package kv

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/version"
)

var home = netip.MustParseAddr("10.0.0.1")

// watchFromHome returns a list that watches some keys, since second 1.
func (n *queueNode) watchFromHome(keys string) *WatchList {
	list := NewWatchList(uint64(n.slot))
	list.Expect()
	command := list.From(WatchSource{n.Label(0, home), time.Second}, list.Watch(0, encode(n.t, "WATCH "+keys)))
	if !list.Confirm(words(keys), n.apply(command)) {
		n.t.Fatalf("WATCH %.20s has failed", keys)
	}
	return list
}

// inherit returns how a first EXEC ends.
func (n *queueNode) inherit(heir WatchSource, isLastTry bool) string {
	command, _ := Encode(words("EXEC 2 INCR n"), 0, n.time())
	reply, _ := n.applySlot(Owner(0).MeterInFull(Inherit(command, heir, isLastTry)))
	return strings.Fields(reply)[0]
}

func TestAnHeirIsJudgedAlikeAfterARestart(t *testing.T) {
	for _, change := range []string{"SET k w", "DEL k", "FLUSHALL", "expiry"} {
		n := newQueueNode(t)
		n.run("SET k v EX 10")
		list, label := n.watchFromHome("other k"), n.Label(0, home)
		expect := func(heir WatchSource, isLastTry bool, want string) {
			t.Helper()
			for range 2 {
				if got := n.inherit(heir, isLastTry); got != want {
					t.Errorf("after %s, %+v got %s, want %s", change, heir, got, want)
				}
				n.restart()
			}
		}
		expect(WatchSource{label, 0}, true, "*1")
		if change == "expiry" {
			n.now += 10
		} else {
			n.run(change)
		}
		expect(WatchSource{label, time.Second}, false, "-TRYAGAIN")
		expect(WatchSource{label, time.Second}, true, "-EXECABORT")
		n.apply(list.Lose())
		expect(WatchSource{label, 0}, false, "-EXECABORT")
		expect(WatchSource{label, time.Second - 1}, false, "*1")
		expect(WatchSource{n.Label(1, home), 0}, false, "*1")
		expect(WatchSource{n.Label(0, home.Next()), 0}, false, "*1")
		n.outliveWatches()
		expect(WatchSource{label, 0}, false, "*1")
		scanRecords(n.state, recordSource, 0, func(slot uint64, _ []byte) bool {
			t.Errorf("the label of %d is left", slot)
			return false
		})
	}
}

func TestLostWatchesDoNotUseUpTheAccountAndStillStopTheirHeirs(t *testing.T) {
	n := newQueueNode(t)
	key := strings.Repeat("k", MaxKeySize-10)
	for i := range 2 * MaxWatchBytes / MaxKeySize {
		n.apply(n.watchFromHome(fmt.Sprint(key, i)).Lose())
	}
	n.run("SET " + key + "0 v")
	n.restart()
	if got := n.inherit(WatchSource{n.Label(0, home), time.Second}, false); got != "-EXECABORT" {
		t.Errorf("the first watch's heir got %s", got)
	}
}

func TestNoWatchHasALabelBelowItsFeatureLevel(t *testing.T) {
	n := &queueNode{node: newNode(t)}
	n.apply(n.LevelCommand(version.LostWatches - 1))
	if n.Label(0, home) != 0 || n.watchFromHome("k").Lose()[0] != formUnwatch {
		t.Error("an earlier release could not read the log")
	}
}
