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
)

// An undo takes back what changed between two exports, and keeps what has changed since, as a revert does in git.
//
// Its unit is a string, a list, a field of a hash, a member of a set or a sorted set, or a key's deadline. A script sets each
// to what the earlier export has, but only if the cluster still has what the later one has. So clients may write meanwhile,
// a write that arrives late harms no newer value, and a second run does only what the first has left.
// rewrites.go deals with later writes of the same value.

//go:embed undo.lua
var undoScript string

const (
	// A script takes so many changes. A list counts for more, by its length.
	changesPerScript = 256

	// scriptWeight is what each counts for in maxInFlight. Scripts are costly, and a node refuses those that wait long.
	scriptWeight = maxInFlight / 16
)

var errChangedSince = errors.New("it has changed again since, so that part is left as it is")

// A change is one unit that differs. An absent one is nil.
type change struct {
	key           *undoneKey
	kind          string // a type, or "deadline"
	name          string // the field or member; with a deadline, the members that the key must have, if any
	after, before *string
	needsKey      bool // it is left if the key has been deleted since
	isRewritten   bool // it has been written since, so it is left even if it has the same value
	weight        int

	newKeysDeadline string // for a key that this change makes
	ofKind          string // with a deadline: if set, there is nothing to do for a key of another type, or none
}

type undoneKey struct {
	name string

	// These are guarded by undoer.mu.
	isUndone, isLeft bool
}

// Undone counts keys. One that is undone in part counts as left too.
type Undone struct {
	Undone, Left int64

	// Gap says why some later writes of the same value may have been undone unnoticed, or is nil.
	Gap error
}

type undoer struct {
	*copier
	before, after *cursor

	changes      []change // for the next script
	size, weight int
	scripts      sync.WaitGroup
	lastSent     *undoneKey // that of the last change in any script so far
	inTurn       *undoneKey // that of the last change in the next script which was added in turn

	rewritten map[uint64]struct{} // units

	mu     sync.Mutex
	counts Undone
	undone map[uint64]struct{} // outcomes of the puts that would bring back what it has undone
}

// Undo names the keys of which it leaves some part in the report.
func Undo(ctx context.Context, before, after *File, target Target, report *Report) (Undone, error) {
	switch {
	case before.Cluster != after.Cluster || before.LogID != after.LogID && before.LogID != "" && after.LogID != "":
		return Undone{}, errors.New("the two exports are of different logs")
	case before.Prefix != after.Prefix:
		return Undone{}, fmt.Errorf("one export has the prefix %q, and the other %q: give both the same", before.Prefix, after.Prefix)
	case before.Position > after.Position:
		return Undone{}, fmt.Errorf("--undo takes the later export, but that has position %d and the other %d: swap them", after.Position, before.Position)
	}
	u := &undoer{rewritten: map[uint64]struct{}{}, undone: map[uint64]struct{}{}}
	_, err := runCopier(ctx, target, report, func(ctx context.Context, c *copier) error {
		u.copier = c
		if err := c.dateFiles(ctx, before, after); err != nil {
			return err
		}
		log := newFollower(c.run, after)
		if err := log.catchUp(ctx, func(p put) { u.rewritten[p.unit()] = struct{}{} }); err != nil {
			return err
		}
		u.before, u.after = before.newCursor(), after.newCursor()
		if err := u.compare(ctx); err != nil {
			return err
		}
		if err := u.send(ctx); err != nil {
			return err
		}
		u.scripts.Wait()
		err := log.catchUp(ctx, u.nameIfUndone())
		u.counts.Gap = log.gap
		return err
	})
	return u.counts, err
}

// nameIfUndone returns a visitor of the puts that came during the run. No script may be running.
func (u *undoer) nameIfUndone() func(put) {
	named := map[string]*undoneKey{}
	return func(p put) {
		if _, wasUndone := u.undone[p.outcome()]; !wasUndone || p.value == nil {
			return
		}
		delete(u.undone, p.outcome())
		if named[p.key] == nil {
			named[p.key] = &undoneKey{name: p.key}
		}
		u.leave(named[p.key], (&change{kind: p.kind, name: p.name}).explain(errWrittenMeanwhile))
	}
}

// asPut returns a write that would repeat what the change takes back. A SET gives a string its deadline too.
func (c *change) asPut() put {
	if c.kind == "deadline" {
		return put{kind: "string", key: c.key.name}
	}
	return put{c.kind, c.key.name, c.name, c.after}
}

func (u *undoer) add(ctx context.Context, c change) error {
	_, c.isRewritten = u.rewritten[c.asPut().unit()]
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
	var keys, args []string
	for i, c := range changes {
		if i == 0 || c.key != changes[i-1].key {
			keys = append(keys, c.key.name)
		}
		args = append(args, strconv.Itoa(len(keys)), c.kind, c.name, c.flags(), orEmpty(c.after), orEmpty(c.before), c.newKeysDeadline+c.ofKind)
	}
	reply, err := u.run.Eval(ctx, undoScript, keys, args)
	switch {
	case err == nil && len(reply.Elems) == len(changes):
		const undone, left, rewritten = 1, 2, 3
		for i, outcome := range reply.Elems {
			switch outcome.Int {
			case left:
				u.leave(changes[i].key, changes[i].explain(errChangedSince))
			case rewritten:
				u.leave(changes[i].key, changes[i].explain(errWrittenSince))
			case undone:
				u.noteUndone(&changes[i])
			}
		}
	case err == nil:
		return errors.New("the reply to a script makes no sense")
	case !isRefusal(err):
		return fmt.Errorf("write %.100q: %w", keys[0], err)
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

func (u *undoer) isDeadlineOfLeftKey(c change) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return c.kind == "deadline" && c.key.isLeft
}

func (c *change) flags() string {
	flags := 0
	for bit, isSet := range []bool{c.after != nil, c.before != nil, c.needsKey, c.isRewritten} {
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

func (u *undoer) noteUndone(c *change) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if p := c.asPut(); p.value != nil {
		u.undone[p.outcome()] = struct{}{}
	}
	if key := c.key; !key.isUndone {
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
