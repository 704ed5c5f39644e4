package kv

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// ifUnchangedV1 encodes a watched write as the first release did.
func ifUnchangedV1(command []byte, keys string, watched wire.Slot) []byte {
	var list []byte
	for _, key := range words(keys) {
		list = hashWatch{gate.Hash(key), watched}.appendTo(list)
	}
	return append(appendField([]byte{formWatching}, list), command...)
}

// watch reports whether the WATCH succeeded.
func (n *node) watch(list *WatchList, owner Owner, keys string) bool {
	list.Expect()
	return list.Confirm(words(keys), n.apply(list.Watch(owner, encode(n.t, "WATCH "+keys))))
}

// commits reports whether a transaction goes ahead under the list.
func (n *node) commits(list *WatchList) bool {
	n.t.Helper()
	before := n.Position()
	ran := string(n.apply(list.Guard(encode(n.t, "EXEC 2 INCR n")))) != "_\r\n"
	if ran != (n.Position() > before) {
		n.t.Errorf("ran is %v, and the position went from %d to %d", ran, before, n.Position())
	}
	return ran
}

func (n *node) outliveWatches() {
	n.tick(int(n.Once.Lifetime))
	n.chores(time.Hour)
}

func (n *node) checkNoWatchIsLeft() {
	n.t.Helper()
	table := n.watchTable
	left := len(table.keys) + len(table.lists) + n.records(recordWatchList)
	for _, charged := range table.accounts {
		left += charged
	}
	n.state.Scan(machine.Records, []byte{recordChanged}, []byte{recordChanged + 1}, func(_, _ []byte) bool {
		left++
		return true
	})
	if left != 0 {
		n.t.Errorf("watches are left in memory or on disk: %+v", table)
	}
}

func TestWatch(t *testing.T) {
	for between, want := range map[string]bool{
		"SET other 1": true, "GET k; WATCH k; DEL k; SET k 1 XX": true, "restart": true, "WATCH i; restart": true,
		"SET i 1; WATCH i": true, "another; restart": true, "another; SET k 1; restart": false,
		"SET k 1; DEL k": false, "SET k 1; DEL k; WATCH k": false, "SET k 1; restart": false, "SET k 1; WATCH k; restart": false,
		"FLUSHALL": false, "FLUSHALL; restart": false, "forget": false, "forget; restart; WATCH k": false, "unwatch": false,
	} {
		n := newNode(t)
		list := NewWatchList(1)
		n.watch(list, 0, "j k")
		for step := range strings.SplitSeq(between, "; ") {
			switch name, keys, _ := strings.Cut(step, " "); name {
			case "restart":
				n.restart()
			case "forget":
				n.outliveWatches()
				n.checkNoWatchIsLeft()
			case "unwatch":
				n.apply(list.Unwatch())
				n.checkNoWatchIsLeft()
			case "another":
				other := NewWatchList(2)
				n.watch(other, 0, "k")
				n.apply(other.Unwatch())
			case "WATCH":
				n.watch(list, 0, keys)
			default:
				n.do(step)
			}
		}
		if got := n.commits(list); got != want {
			t.Errorf("after %s, the transaction commits: %v", between, got)
		}
		n.checkNoWatchIsLeft()
	}
}

// twinOfBan42 returns a key that was made to have the hash of "ban:42".
func twinOfBan42(t *testing.T) string {
	twin, _ := hex.DecodeString("67616d653a5f5f5f5f5f5f5f5f5f5f5fdfd46de9839097dbc14310faa8ebed80")
	if gate.Hash(twin) != gate.Hash([]byte("ban:42")) {
		t.Fatal("the keys no longer collide: make a new pair")
	}
	return string(twin)
}

func TestAKeyNamedTwiceBeforeItsTwinShowsOnlyItsLastValue(t *testing.T) {
	twin := twinOfBan42(t)
	spy := &putSpy{State: kvtest.NewState()}
	n := &node{Machine: NewMachine(spy), t: t}
	n.order(encode(t, "MSET ban:42 a ban:42 b "+twin+" c")).Run(false)
	if want := []string{"ban:42b", twin + "c"}; !slices.Equal(spy.puts, want) {
		t.Errorf("readers could see %q, want %q", spy.puts, want)
	}
}

func TestAWatchIgnoresAKeyWithTheSameHash(t *testing.T) {
	n := newNode(t)
	list := NewWatchList(1)
	n.watch(list, 0, "ban:42")
	n.do("SET " + twinOfBan42(t) + " 1")
	if !n.commits(list) {
		t.Error("a write to another key broke the watch")
	}
}

func TestEachUserHasAnAccountForWatches(t *testing.T) {
	n := newNode(t)
	greedy, other := OwnerNamed("greedy"), OwnerNamed("other")
	keys := strings.Repeat(" "+strings.Repeat("k", 1000), 1000)[1:]
	var lists []*WatchList
	for held := true; held; {
		if len(lists) > MaxWatchBytes/len(keys) {
			t.Fatal("the account has no bound")
		}
		list := NewWatchList(uint64(len(lists) + 1))
		lists = append(lists, list)
		held = n.watch(list, greedy, keys)
	}
	if n.restart(); n.watch(NewWatchList(100), greedy, keys) {
		t.Error("a restart emptied the account")
	}
	if n.commits(lists[len(lists)-1]) {
		t.Error("a transaction went ahead after its WATCH was refused")
	}
	if !n.watch(NewWatchList(101), other, keys) {
		t.Error("one user's watches refused another's")
	}
	if n.chores(1); n.TokenBytes() > int64(len(keys)) {
		t.Errorf("watches count as %d bytes of tokens", n.TokenBytes())
	}
	if n.apply(lists[0].Unwatch()); !n.watch(NewWatchList(102), greedy, keys) {
		t.Error("UNWATCH did not make room")
	}
}

// Keys are large here, so that the accounts fill up.
func TestWatchesGiveOneResultAcrossRestarts(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarted := newNode(t), newNode(t)
		lists := make([]*WatchList, 4)
		key := func() string { return strings.Repeat(fmt.Sprint(random.IntN(8)), MaxKeySize) }
		for range 10 {
			var log [][]byte
			var want []string
			for range 20 {
				i := random.IntN(len(lists))
				if lists[i] == nil {
					lists[i] = NewWatchList(uint64(steady.slot + 1))
				}
				list := lists[i]
				var command []byte
				var watched string
				switch random.IntN(10) {
				case 0, 1, 2:
					watched = strings.Repeat(" "+key(), 1+900*random.IntN(2))[1:]
					list.Expect()
					command = list.Watch(0, encode(t, "WATCH "+watched))
				case 3, 4:
					command = list.Guard(encode(t, "EXEC 3 SET "+key()+" 1"))
					lists[i] = nil
				case 5:
					command = appendNumber(nil, formForget, uint64(steady.slot)-random.Uint64N(uint64(steady.slot)+1))
				default:
					command = encode(t, "INCR "+key())
				}
				reply := steady.apply(command)
				if watched != "" {
					list.Confirm(words(watched), reply)
				}
				seen[string(reply[:1])]++
				want = append(want, string(reply))
				log = append(log, command)
			}
			if got := restarted.repliesTo(log); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got %q, want %q", seed, got, want)
			}
			if !reflect.DeepEqual(steady.state.Clone(), restarted.state.Clone()) {
				t.Fatalf("seed %d: the saved states differ", seed)
			}
			if random.IntN(3) == 0 {
				restarted.restart()
			}
		}
	}
	if min(seen["-"], seen["_"], seen["*"]) == 0 {
		t.Errorf("no WATCH was refused, or no transaction was stopped, or none went ahead: %v", seen)
	}
}
