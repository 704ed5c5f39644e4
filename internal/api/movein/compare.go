package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// ErrExtra is the trouble with a key that the source lacks.
var ErrExtra = errors.New("only Perch has it")

var (
	errOnlyInSource = errors.New("only the source has it")
	errContents     = errors.New("its contents differ")
)

// Compare reports each key that differs in its type, content or lifetime, or that only one side has.
// It searches for the keys that only Perch has under the nodes' prefixes.
func Compare(ctx context.Context, source *Server, nodes Nodes, report *Report) (err error) {
	var target *Server
	for _, options := range nodes.Options {
		if target, err = Connect(ctx, options); err == nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("no node answers: %w", err)
	}
	defer target.Close()
	if err := source.eachPage(ctx, "", func(keys []string) error { return comparePage(ctx, source, target, keys, report) }); err != nil {
		return err
	}
	return eachLastingExtra(ctx, source, target, nodes.Prefixes, func(key string) { report.note(key, ErrExtra) })
}

func comparePage(ctx context.Context, source, target *Server, keys []string, report *Report) error {
	originals, err := source.describe(ctx, keys)
	if err != nil {
		return err
	}
	copies, err := target.describe(ctx, keys)
	if err != nil {
		return err
	}
	size := func(i int) int { return max(originals[i].wholeSize(), copies[i].wholeSize()) }
	for from, to := range spans(len(keys), source.budget, size) {
		if err := cmp.Or(source.readSmall(ctx, originals[from:to]), target.readSmall(ctx, copies[from:to])); err != nil {
			return err
		}
		for i := from; i < to; i++ {
			reason, err := difference(ctx, originals[i], copies[i])
			if err != nil {
				return err
			}
			report.note(keys[i], reason)
			originals[i].page, copies[i].page = nil, nil
		}
	}
	return nil
}

func difference(ctx context.Context, original, copied *item) (reason, err error) {
	if reason := differenceOfHeads(original, copied); reason != nil || original.kind == absent {
		return reason, nil
	}
	want, err := original.fingerprints(ctx)
	if err != nil {
		return nil, err
	}
	got, err := copied.fingerprints(ctx)
	if reason := differenceOfHeads(original, copied); reason != nil || original.kind == absent || slices.Equal(got, want) {
		return reason, err
	}
	return errContents, err
}

func differenceOfHeads(original, copied *item) error {
	switch {
	case original.err != nil || copied.err != nil:
		return cmp.Or(original.err, copied.err)
	case original.kind == absent: // It has just gone. The scan of the target finds any copy.
		return nil
	case copied.kind == absent:
		return errOnlyInSource
	case original.kind != copied.kind:
		return fmt.Errorf("it is a %s in the source, and a %s in Perch", original.kind, copied.kind)
	case !original.lifetime.mayEqual(copied.lifetime):
		return errors.New("its lifetimes differ")
	case original.length != copied.length:
		return errContents
	}
	return nil
}

// fingerprints has the hashes of the members, sorted and each once. A list has one hash, of all in their order.
func (it *item) fingerprints(ctx context.Context) (prints []uint64, err error) {
	err = it.eachMember(ctx, func(member []string) error {
		if it.kind != "list" || len(prints) == 0 {
			prints = append(prints, 0)
		}
		hash := &prints[len(prints)-1]
		for _, word := range member {
			*hash = xxh3.HashStringSeed(word, *hash)
		}
		return nil
	})
	slices.Sort(prints)
	return slices.Compact(prints), err
}
