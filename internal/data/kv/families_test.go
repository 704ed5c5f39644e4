package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A tenant is a user's program, under a label that it may have forged.
type tenant struct {
	*queueNode
	owner    Owner
	label    Label
	isSilent bool
}

const sharedLabel Label = 0x51

func newQueueNodeAt(t *testing.T, level wire.Level) *queueNode {
	n := &queueNode{node: newNode(t), now: 1000}
	n.apply(n.LevelCommand(level))
	return n
}

func (c tenant) watches(keys string) *WatchList {
	c.t.Helper()
	list := NewWatchList(uint64(2*c.slot + 1001))
	list.Expect()
	source := WatchSource{Label: c.label, Date: time.Second, Process: watchersNode}
	command := c.WithKin(list.From(source, list.Watch(c.owner, encode(c.t, "WATCH "+keys))), c.owner, c.isSilent)
	if !list.Confirm(words(keys), c.apply(command)) {
		c.t.Fatalf("WATCH %.20s has failed", keys)
	}
	return list
}

func (c tenant) firstExecCommand(key string, try Try) []byte {
	command, _ := Encode(words("EXEC 2 INCR n 2 EXISTS "+key), 0, c.time())
	command = Inherit(command, WatchSource{Label: c.label}, try, []wire.Incarnation{watchersNode})
	return c.owner.Meter(c.WithKin(command, c.owner, c.isSilent))
}

func (c tenant) expectFirstExec(key string, try Try, want string) {
	c.t.Helper()
	if reply, _ := c.applySlot(c.firstExecCommand(key, try)); !strings.HasPrefix(reply, want) {
		c.t.Fatalf("the first EXEC of user %d on %s got %s, want %s", c.owner, key, reply, want)
	}
}

// floods hangs up on so many watches that the lost ones are merged.
func (c tenant) floods() {
	for i := range MaxWatchBytes / MaxKeySize {
		c.apply(c.watches(fmt.Sprint(strings.Repeat("k", MaxKeySize-10), i)).Lose())
	}
}

// The account that pays for a stray decides which WATCHes fail.
func TestUsersWhoShareALabelDoNotForkTheNodes(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		n := newQueueNodeAt(t, version.OwnedWatches-1)
		pay, game := tenant{queueNode: n, owner: 1, label: sharedLabel}, tenant{queueNode: n, owner: 3, label: sharedLabel}
		ended := game.watches("k") // So game's family is the older one, until a restart.
		n.apply(pay.watches("k").Lose())
		for range 3 {
			n.apply(game.watches("k").Lose())
		}
		n.apply(ended.Unwatch())
		n.run("SET k v")
		if restarts {
			n.restart()
		}
		before := n.watchTable.accounts[pay.owner]
		for range maxStraysOfLost {
			game.expectFirstExec("other", EarlyTry, "-EXECABORT")
		}
		if paid := n.watchTable.accounts[pay.owner] - before; paid != maxStraysOfLost*watchCost {
			t.Errorf("the owner of the oldest watch has paid for %d of the strays", paid/watchCost)
		}
	}
}

func TestAUserWithAnothersLabelTouchesNoneOfItsWatches(t *testing.T) {
	n := newQueueNodeAt(t, version.OwnedWatches)
	pay, game := tenant{queueNode: n, owner: 1, label: sharedLabel}, tenant{queueNode: n, owner: 3, label: sharedLabel}
	n.apply(game.watches("total").Lose())
	n.run("SET total 1")
	pay.expectFirstExec("total", LastTry, "*2")

	n.apply(pay.watches("coins").Lose())
	n.run("SET coins 1")
	for range maxStraysOfLost {
		game.expectFirstExec("other", LastTry, "-EXECABORT")
	}
	game.floods()
	n.restart()
	for range maxStraysOfLost {
		pay.expectFirstExec("other", LastTry, "-EXECABORT")
	}
	pay.expectFirstExec("other", LastTry, "*2")
	pay.expectFirstExec("coins", LastTry, "-EXECABORT")

	n.outliveWatches()
	n.checkNoWatchIsLeft()
	if len(n.families.byLabel) > 0 {
		t.Errorf("%d labels are left", len(n.families.byLabel))
	}
}

func TestASilentLibrarysHeirHasNoCountEvenIfItsWatchWasMerged(t *testing.T) {
	n := newQueueNodeAt(t, version.OwnedWatches)
	watcher := tenant{queueNode: n, owner: 1, label: sharedLabel, isSilent: true}
	heir, stranger := watcher, watcher
	heir.label += 2
	stranger.owner += 2
	list := watcher.watches("ban")
	n.run("SET ban 1")
	expectStopped := func(try Try) {
		t.Helper()
		for range 2 * maxStraysOfGone {
			heir.expectFirstExec("match", try, "-EXECABORT")
			n.restart()
		}
		stranger.expectFirstExec("ban", try, "*2")
	}
	heir.expectFirstExec("match", SettledTry, "-TRYAGAIN")
	expectStopped(LastTry)
	n.apply(list.Lose())
	expectStopped(EarlyTry)
	watcher.isSilent = false
	watcher.floods()
	heir.expectFirstExec("match", EarlyTry, "-EXECABORT")
}

// A readCounter counts the keys that are read.
type readCounter struct {
	*kvtest.State
	reads int
}

func (s *readCounter) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	s.reads++
	return s.State.Get(dst, key, hash, limit)
}

// An origin holds back a user's costly commands, but only by their estimates.
func TestAFirstExecsSearchIsInItsEstimateAndReadsNoKey(t *testing.T) {
	for _, level := range []wire.Level{version.LostWatches, version.Build.Newest} {
		state := &readCounter{State: kvtest.NewState()}
		n := &queueNode{node: &node{Machine: NewMachine(state), t: t, state: state.State}, now: 1000}
		n.apply(n.LevelCommand(level))
		game := tenant{queueNode: n, owner: 3, label: sharedLabel, isSilent: true}
		const lists, keysEach = 4, 1000
		for i := range lists {
			var keys []string
			for j := range keysEach {
				keys = append(keys, fmt.Sprint("k", i, ":", j))
				n.run("SET " + keys[j] + " v EX 100")
			}
			game.watches(strings.Join(keys, " "))
		}
		for range 2 {
			command := game.firstExecCommand("other", EarlyTry)
			estimate := n.Quote(slices.Clone(command)).Estimate(machine.Thorough).Work
			state.reads = 0
			n.slot++
			result, changes := n.Parse(command).Apply(n.slot, true, nil)
			n.state.Apply(changes)
			if result.Work < workPerComparison*lists*keysEach || result.Work > estimate || state.reads > 10 {
				t.Errorf("at level %d, it was estimated at %d, was charged %d, and read %d keys", level, estimate, result.Work, state.reads)
			}
			n.restart()
		}
	}
}

// Three users share two labels and a few keys, of which two have one hash. Their accounts are nearly full, so that a charge to the wrong one shows.
func TestLogsOfUsersWhoseLabelsCollideHaveOneResult(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 2))
		first := newLogWriter(t, random)
		first.Once.Interval *= 5
		first.send = first.applyWhole
		first.append(first.LevelCommand(version.LostWatches))
		for len(first.log) < 600 {
			if seed%2 == 1 && len(first.log) > 200 && first.Level() < version.Build.Newest {
				first.append(first.LevelCommand(version.Build.Newest))
			}
			first.stepAmongKin()
			for _, connection := range slices.Sorted(maps.Keys(first.suspended)) {
				first.append(first.Resume(connection))
			}
		}
		second := newLogReplayer(t, random, first.log)
		second.Once = first.Once
		for second.settled < len(first.log) {
			second.step()
		}
		second.save()
		if !slices.Equal(savedLines(first.state), savedLines(second.state)) {
			t.Errorf("with seed %d, the machines have saved different states", seed)
		}
	}
}

// applyWhole is append with all that later levels do around a command.
func (w *logWriter) applyWhole(command []byte) []byte {
	w.slot++
	op := w.loopParser.parseSingle(command)
	result, changes := op.Apply(w.slot, true, nil)
	w.state.Apply(changes)
	w.log = append(w.log, loggedResult{command, result.Reply, chargedWork(op.staged)})
	return result.Reply
}

func (w *logWriter) stepAmongKin() {
	owner := Owner(1 + 2*w.random.IntN(3))
	source := WatchSource{Label: sharedLabel + Label(2*w.random.IntN(2)), Date: w.now().Wall, Process: watchersNode}
	switch n := w.random.IntN(10); {
	case n < 2:
		w.lists++
		list, args := NewWatchList(1001+2*w.lists), w.draw("WATCH K", "WATCH K K")
		if w.chance(40) {
			args = append(args, slices.Repeat(words(strings.Repeat("k", 4000)), 500)...)
		}
		command, _ := Encode(args, 0, w.now())
		list.Expect()
		command = w.WithKin(list.From(source, list.Watch(owner, w.DateWatch(command, 0))), owner, w.chance(8))
		if list.Confirm(args[1:], w.append(owner.Meter(command))) && !w.chance(4) {
			w.append(list.Lose())
		}
	case n < 6:
		command, _ := Encode(w.draw("EXEC 2 INCR n", "EXEC 2 DEL K", "EXEC 2 GET K"), 0, w.now())
		w.append(owner.Meter(w.WithKin(Inherit(command, source, Try(w.random.IntN(3)), nil), owner, w.chance(8))))
	default:
		w.step()
	}
}
