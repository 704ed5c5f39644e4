package kv

import (
	"fmt"

	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"

	"github.com/perchdb/perch/internal/api/resp"
)

// keyOverhead is about what the table in memory takes for a key, beyond its name and its record.
const keyOverhead = 16

// memoryUsage answers MEMORY USAGE key [SAMPLES count].
func memoryUsage(c *call) error {
	if !resp.Is(c.args[1], "USAGE") {
		return fmt.Errorf("ERR unknown subcommand '%.128s' of MEMORY", c.args[1])
	}
	if options := c.args[3:]; len(options) > 0 {
		if len(options) != 2 || !resp.Is(options[0], "SAMPLES") {
			return ErrSyntax
		}
		if _, ok := resp.ParseInt(options[1]); !ok {
			return errNotInteger
		}
	}
	record := c.fetch(0)
	if record == nil {
		return c.replyNull()
	}
	size := keyOverhead + len(c.keys[0]) + len(record)
	if v := parseRecord(record); v.isLarge() {
		f := c.openForest(v.kind&^flagLarge, v.summary().generation)
		size += sampleSize(&f.Names) + sampleSize(&f.Order)
	}
	return c.replyCount(size)
}

// sampleSize guesses the bytes of a tree's pages from a few items.
func sampleSize(t *tree.Tree) (size int) {
	const maxSamples, perItem = 8, 4 // An item has sizes, and a share of its page's key and row.
	samples := min(t.Len(), maxSamples)
	for i := range samples {
		key, value := t.At(i * t.Len() / samples)
		size += (perItem + len(key) + len(value)) * t.Len() / samples
	}
	return size
}

// CountKeys returns how many keys clients have, and how many of those expire. It needs a count of what is saved in a range.
func CountKeys(count func(space machine.Space, from, to []byte) int64) (keys, expiring int64) {
	keys = count(machine.Data, nil, []byte(PagePrefix)) + count(machine.Data, []byte(PagesEnd), nil)
	return keys, count(machine.Records, []byte{recordDeadline}, []byte{recordDeadline + 1})
}

// WordsSize returns the bytes that a command's words take in the log. They come last there, whatever forms are put before them.
func WordsSize(args [][]byte) (size int) {
	for _, arg := range args {
		size += fieldSize(len(arg))
	}
	return size
}

// LastWords returns the words of an encoded command, given their WordsSize.
func LastWords(encoded []byte, size int) (args [][]byte) {
	rest := encoded[max(len(encoded)-size, 0):]
	for len(rest) > 0 {
		var arg []byte
		arg, rest, _ = cutField(rest)
		args = append(args, arg)
	}
	return args
}
