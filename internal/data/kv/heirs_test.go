package kv

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var home = netip.MustParseAddr("10.0.0.1")

const watchersNode wire.Incarnation = 7

// watchFromHome returns a list that watches some keys, since second 1.
func (n *queueNode) watchFromHome(keys string) *WatchList {
	list := NewWatchList(uint64(n.slot))
	list.Expect()
	command := list.From(WatchSource{Label: n.Label(0, home), Date: time.Second, Process: watchersNode}, list.Watch(0, encode(n.t, "WATCH "+keys)))
	if !list.Confirm(words(keys), n.apply(command)) {
		n.t.Fatalf("WATCH %.20s has failed", keys)
	}
	return list
}

// inherit returns how a first EXEC ends that names a key.
func (n *queueNode) inherit(key string, heir WatchSource, try Try, heard ...wire.Incarnation) string {
	command, _ := Encode(words("EXEC 2 INCR n 2 EXISTS "+key), 0, n.time())
	reply, _ := n.applySlot(Owner(0).MeterInFull(Inherit(command, heir, try, heard)))
	return strings.Fields(reply)[0]
}

func TestAnHeirIsJudgedAlikeAfterARestart(t *testing.T) {
	for _, change := range []string{"SET k w", "DEL k", "FLUSHALL", "expiry"} {
		n := newQueueNode(t)
		n.run("SET k v EX 10")
		list, label := n.watchFromHome("other k"), n.Label(0, home)
		expect := func(heir WatchSource, try Try, want string) {
			t.Helper()
			for range 2 {
				if got := n.inherit("other", heir, try); got != want {
					t.Errorf("after %s, %+v got %s, want %s", change, heir, got, want)
				}
				n.restart()
			}
		}
		expect(WatchSource{Label: label}, LastTry, "*2")
		if change == "expiry" {
			n.now += 10
		} else {
			n.run(change)
		}
		expect(WatchSource{Label: label, Date: time.Second}, SettledTry, "-TRYAGAIN")
		expect(WatchSource{Label: label, Date: time.Second}, LastTry, "-EXECABORT")
		n.apply(list.Lose())
		expect(WatchSource{Label: label}, SettledTry, "-EXECABORT")
		expect(WatchSource{Label: label, Date: time.Second - 1}, SettledTry, "*2")
		expect(WatchSource{Label: n.Label(1, home)}, SettledTry, "*2")
		expect(WatchSource{Label: n.Label(0, home.Next())}, SettledTry, "*2")
		n.outliveWatches()
		expect(WatchSource{Label: label}, SettledTry, "*2")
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
	if got := n.inherit("n", WatchSource{Label: n.Label(0, home), Date: time.Second}, EarlyTry); got != "-EXECABORT" {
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

func TestOnlyAFewTransactionsOnOtherKeysAreStopped(t *testing.T) {
	for isLost, limit := range map[bool]int{true: maxStraysOfLost, false: maxStraysOfGone} {
		n := newQueueNode(t)
		list, heir := n.watchFromHome("k"), WatchSource{Label: n.Label(0, home)}
		n.run("SET k v")
		expect := func(got, want string) {
			t.Helper()
			if got != want {
				t.Fatalf("with a limit of %d: got %s, want %s", limit, got, want)
			}
		}
		expect(n.inherit("other", heir, EarlyTry, watchersNode), "-TRYAGAIN")
		expect(n.inherit("other", heir, SettledTry, watchersNode), "*2")
		expect(n.inherit("other", heir, SettledTry), "-TRYAGAIN")
		var heard []wire.Incarnation
		if isLost {
			n.apply(list.Lose())
			heard = append(heard, watchersNode)
		}
		for range limit {
			expect(n.inherit("other", heir, LastTry, heard...), "-EXECABORT")
			n.restart()
		}
		expect(n.inherit("other", heir, EarlyTry), "*2")
		expect(n.inherit("k", heir, LastTry, watchersNode), "-EXECABORT")

		n.outliveWatches()
		n.apply(n.watchFromHome("k").Lose())
		n.run("SET k w")
		expect(n.inherit("other", heir, EarlyTry), "-EXECABORT")
	}
}
