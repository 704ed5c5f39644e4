package movein

import (
	"cmp"
	"context"
	_ "embed" // for the script
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/roster"
)

// An undo takes back what changed between two exports, and keeps what has changed since, as a revert does in git.
//
// Its unit is a string, a list, a field of a hash, a member of a set or a sorted set, or a key's deadline. It changes
// one only with proof that no write since the later export has named it. For each batch of changes, it
//
//  1. takes a watch on all the names that would protect them (see kv.fenceWatch),
//  2. reads the log to its end, and gives up the changes whose names are there (see later.go), and
//  3. runs a script under that watch, which sets each other unit back if the cluster still has what the later export has.
//
// If the watch has ended, it begins again at 1, and then has a change less to make. So clients may write meanwhile,
// a script that arrives late has no effect, and a second run does only what the first has left.

//go:embed undo.lua
var undoScript string

const (
	// A script takes so many changes. A list counts for more, by its length.
	changesPerScript = 256

	// scriptWeight is what each counts for in maxInFlight. Scripts are costly, and a node refuses those that wait long.
	scriptWeight = maxInFlight / 32

	// A watch may end for no write of a client's, as when its user runs many undos at once. So many in a row end the run.
	maxFruitlessTries = 10
)

var errChangedSince = errors.New("it has been written or has changed since, so that part is left as it is")

// A change is one unit that differs. An absent one is nil.
type change struct {
	key           *undoneKey
	kind          string // a type, or "deadline"
	name          string // the field or member; with a deadline, the members that the key must have, if any
	after, before *string
	needsKey      bool // it is left if the key has been deleted since
	shortensLife  bool // with a deadline
	isNamed       bool // a later write has named it, so it is left even if it has the same value
	weight        int

	newKeysDeadline string // for a key that this change makes
	ofKind          string // with a deadline: if set, there is nothing to do for a key of another type, or none
}

type undoneKey struct {
	name  string
	names kv.KeyNames

	// These are set before its first change is added.
	isReplaced bool // the exports differ in its type, or one lacks it
	isDue      bool // the earlier export's deadline has passed, so it is rightly absent
	hasEnded   bool // the later export's has, and nobody had renewed it

	// These are guarded by undoer.mu.
	isUndone, isLeft bool
}

func newUndoneKey(key []byte) *undoneKey {
	return &undoneKey{name: string(key), names: kv.NamesOf(key)}
}

// wholeNames returns those that protect all of the key.
func (k *undoneKey) wholeNames() []kv.Name {
	names := []kv.Name{kv.EveryKey, k.names.Whole()}
	if group := roster.GroupOf([]byte(k.name)); group != nil { // A script need not declare it.
		names = append(names, kv.NamesOf(group).Whole())
	}
	return names
}

// guards returns the names of which any one stops the change.
func (c *change) guards() []kv.Name {
	names, guards := c.key.names, c.key.wholeNames()
	if !c.key.hasEnded { // What has its name now may be another key.
		guards = append(guards, names.Ending())
	}
	if c.kind == "deadline" || c.key.isReplaced { // Whoever has renewed a key, or kept it for good, wants that very key.
		guards = append(guards, names.Deadline())
	}
	if c.shortensLife {
		guards = append(guards, names.SomeMember())
	}
	if c.kind == "hash" || c.kind == "set" || c.kind == "zset" {
		guards = append(guards, names.Member([]byte(c.name)))
	}
	return guards
}

// Undone counts keys. One that is undone in part counts as left too.
type Undone struct {
	Undone, Left int64

	// Gap is the ErrNoProof that an Undo has accepted, or nil.
	Gap error
}

// An Undo takes back the changes from Before to After.
type Undo struct {
	Before, After *File
	Target        Target
	Report        *Report // It hears of each key of which some part is left.

	// AcceptsGap goes on with what the log still has, where the run would fail with ErrNoProof.
	AcceptsGap bool
}

type undoer struct {
	*copier
	before, after *cursor
	later         *laterWrites
	now           int64 // the cluster's date, from before later's first reading

	changes      []change // for the next script
	size, weight int
	scripts      sync.WaitGroup
	lastSent     *undoneKey // that of the last change in any script so far
	inTurn       *undoneKey // that of the last change in the next script which was added in turn

	mu     sync.Mutex
	counts Undone
}

// Run neither writes nor stops another run if the log lacks the proof at the start.
func (o Undo) Run(ctx context.Context) (Undone, error) {
	before, after := o.Before, o.After
	switch {
	case before.Cluster != after.Cluster || before.LogID != after.LogID && before.LogID != "" && after.LogID != "":
		return Undone{}, errors.New("the two exports are of different logs")
	case before.Prefix != after.Prefix:
		return Undone{}, fmt.Errorf("one export has the prefix %q, and the other %q: give both the same", before.Prefix, after.Prefix)
	case before.Position > after.Position:
		return Undone{}, fmt.Errorf("--undo takes the later export, but that has position %d and the other %d: swap them", after.Position, before.Position)
	}
	u := &undoer{later: newLaterWrites(o)}
	if err := u.later.begin(ctx, after.Header); err != nil {
		return Undone{}, err
	}
	_, err := runCopier(ctx, o.Target, o.Report, func(ctx context.Context, c *copier) error {
		u.copier = c
		if err := c.dateFiles(ctx, before, after); err != nil {
			return err
		}
		u.now = after.now
		if err := u.later.catchUp(ctx); err != nil {
			return err
		}
		u.before, u.after = before.newCursorAt(0), after.newCursorAt(0)
		if err := u.compare(ctx); err != nil {
			return err
		}
		return u.send(ctx)
	})
	u.counts.Gap = u.later.gap
	return u.counts, err
}

func (u *undoer) add(ctx context.Context, c change) error {
	size := keyOverhead + len(c.key.name) + len(c.name) + len(orEmpty(c.after)) + len(orEmpty(c.before))
	if u.weight+c.weight >= changesPerScript || u.size+size > writeSize {
		if err := u.send(ctx); err != nil {
			return err
		}
		if u.inTurn == c.key {
			u.scripts.Wait()
		}
		u.inTurn = nil
	}
	u.changes = append(u.changes, c)
	u.size += size
	u.weight += 1 + c.weight
	return nil
}

// addInTurn adds a change that follows all the earlier ones of its key, and comes before all the later ones.
// Scripts that are in flight together have no order.
func (u *undoer) addInTurn(ctx context.Context, c change) error {
	if err := u.add(ctx, c); err != nil {
		return err
	}
	if u.lastSent == c.key {
		u.scripts.Wait()
	}
	u.inTurn = c.key
	return nil
}

func (u *undoer) send(ctx context.Context) error {
	changes, size := u.changes, u.size
	// A file that has broken off seems to lack the rest of its members.
	if err := cmp.Or(u.before.err, u.after.err, context.Cause(ctx)); err != nil || len(changes) == 0 {
		return err
	}
	u.changes, u.size, u.weight, u.lastSent = nil, 0, 0, changes[len(changes)-1].key
	u.scripts.Add(1)
	return u.start(ctx, max(size, scriptWeight), func() error {
		defer u.scripts.Done()
		if err := u.runScript(ctx, changes); err != nil {
			u.fail(err) // before a Wait can end
		}
		return nil
	})
}

// runScript halves changes that are refused, as those with too many large values are.
func (u *undoer) runScript(ctx context.Context, changes []change) error {
	changes = slices.DeleteFunc(slices.Clone(changes), u.isDeadlineOfLeftKey) // The script knows only of its own changes.
	if len(changes) == 0 {
		return nil
	}
	reply, err := u.evalWithProof(ctx, changes)
	switch {
	case err == nil && len(reply.Elems) == len(changes):
		const undone, left = 1, 2
		for i, outcome := range reply.Elems {
			switch outcome.Int {
			case left:
				u.leave(changes[i].key, changes[i].explain(errChangedSince))
			case undone:
				u.noteUndone(changes[i].key)
			}
		}
	case err == nil:
		return errors.New("the reply to a script makes no sense")
	case !isRefusal(err):
		return fmt.Errorf("write %.100q: %w", changes[0].key.name, err)
	case len(changes) == 1:
		u.leave(changes[0].key, changes[0].explain(err))
	default:
		for half := range slices.Chunk(changes, (len(changes)+1)/2) {
			if err := u.runScript(ctx, half); err != nil {
				return err
			}
		}
	}
	return nil
}

// evalWithProof takes the three steps until the script has run.
func (u *undoer) evalWithProof(ctx context.Context, changes []change) (client.Reply, error) {
	u.giveUpNamed(changes)
	for fruitless := 0; fruitless < maxFruitlessTries; fruitless++ {
		watch, err := u.run.Watch(ctx, u.later.prefix, u.later.mark, namesToWatch(changes))
		if err != nil {
			return client.Reply{}, err
		}
		if err := u.later.catchUp(ctx); err != nil {
			return client.Reply{}, err
		}
		if u.giveUpNamed(changes) {
			fruitless = 0
		}
		keys, args := spellChanges(changes)
		reply, err := u.run.Eval(ctx, watch, undoScript, keys, append(args, u.later.mark))
		if !errors.Is(err, bulk.ErrWatchEnded) {
			return reply, err
		}
	}
	return client.Reply{}, errors.New("the cluster keeps ending the undo's watches: run fewer undos at once")
}

// giveUpNamed reports whether it has found a change that was not known to be named.
func (u *undoer) giveUpNamed(changes []change) (found bool) {
	for i := range changes {
		if c := &changes[i]; !c.isNamed && u.later.hasAny(c.guards()) {
			c.isNamed, found = true, true
		}
	}
	return found
}

// namesToWatch leaves out the changes that are known to be named, or a busy unit would end every watch.
func namesToWatch(changes []change) (list []byte) {
	var names []kv.Name
	for i := range changes {
		if !changes[i].isNamed {
			names = append(names, changes[i].guards()...)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		list = kv.AppendName(list, name)
	}
	return list
}

// spellChanges gives the script seven words for each.
func spellChanges(changes []change) (keys, args []string) {
	for i, c := range changes {
		if i == 0 || c.key != changes[i-1].key {
			keys = append(keys, c.key.name)
		}
		args = append(args, strconv.Itoa(len(keys)), c.kind, c.name, c.flags(), orEmpty(c.after), orEmpty(c.before), c.newKeysDeadline+c.ofKind)
	}
	return keys, args
}

func (u *undoer) isDeadlineOfLeftKey(c change) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return c.kind == "deadline" && c.key.isLeft
}

func (c *change) flags() string {
	flags := 0
	for bit, isSet := range []bool{c.after != nil, c.before != nil, c.needsKey, c.isNamed, c.key.isDue} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return strconv.Itoa(flags)
}

func (c *change) explain(reason error) error {
	switch c.kind {
	case "deadline":
		return fmt.Errorf("its TTL: %w", reason)
	case "string", "list":
		return reason
	}
	return fmt.Errorf("%.100q: %w", c.name, reason)
}

func orEmpty(word *string) string {
	if word == nil {
		return ""
	}
	return *word
}

func (u *undoer) noteUndone(key *undoneKey) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !key.isUndone {
		key.isUndone = true
		u.counts.Undone++
		u.report.add(1)
	}
}

func (u *undoer) leave(key *undoneKey, reason error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !key.isLeft {
		key.isLeft = true
		u.counts.Left++
	}
	u.report.Trouble(key.name, reason)
}
