package kv

import (
	"bytes"
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/tree"
)

var errSameKey = errors.New("ERR source and destination objects are the same")

func parseCopyOptions(args [][]byte) (replaces bool, _ error) {
	for ; len(args) > 0; args = args[1:] {
		switch {
		case resp.Is(args[0], "REPLACE"):
			replaces = true
		case !resp.Is(args[0], "DB") || len(args) < 2:
			return false, ErrSyntax
		case string(args[1]) != "0":
			return false, ErrNoSuchDB
		default:
			args = args[1:]
		}
	}
	return replaces, nil
}

// copyKey takes time in proportion to a collection's size, as in Redis.
func copyKey(c *call) error {
	replaces, err := parseCopyOptions(c.args[3:])
	if err != nil {
		return err
	}
	if bytes.Equal(c.keys[0], c.keys[1]) {
		return errSameKey
	}
	target := c.head(1)
	source := c.load(0)
	if !source.exists() || target.exists() && !replaces {
		return c.replyBool(false)
	}
	var duplicate collection
	if source.isLarge() {
		if duplicate, err = c.duplicate(source); err != nil {
			return err
		}
	}
	if target.exists() { // Valkey deletes it first.
		c.raise(1, eventNew)
	}
	c.noteWrittenWhole(1, replaces)
	if !source.isLarge() {
		if !c.noteCopied(source) {
			c.notes.Unlisted(c.keys[1])
		}
		c.store(1, target, source)
	} else if err := c.replace(1, target, duplicate, source.deadline); err != nil {
		return err
	}
	c.raise(1, eventCopyTo)
	return c.replyBool(true)
}

// duplicate returns a copy of a large collection, which belongs to no key.
func (c *call) duplicate(large value) (collection, error) {
	kind := large.kind &^ flagLarge
	from, to := c.openForest(kind, large.summary().generation), c.newForest(kind)
	if err := checkAtOnce(max(from.Names.Len(), from.Order.Len())); err != nil {
		return collection{}, err
	}
	to.Names.Fill(from.Names.AppendItems(nil, 0, from.Names.Len()), tree.ByKey)
	to.Order.Fill(from.Order.AppendItems(nil, 0, from.Order.Len()), kind == typeSortedSet)
	return collection{kind: kind, trees: to}, c.checkForests()
}
