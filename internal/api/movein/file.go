package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/data/kv"
)

// A File is one of perch export. It is read once to check it, and again for each use, and is never held in memory.
type File struct {
	// Open returns its bytes from the start, the same each time.
	Open func() io.Reader

	// Literal accepts a file whose checksum shows that it has been edited.
	Literal bool

	// Check sets these.
	export.Summary
	IsEdited     bool
	hasDeadlines bool

	// now is the cluster's date when the run began. To a Load, the file lacks the keys that had ended by then.
	// So an old session does not delete a new one of the same name.
	now int64

	search *cursor // of lacks
	asked  string  // the last key that lacks was asked for
}

// Check reads the whole file, and fails with export.ErrNotAnExport if it is of another kind. vet may refuse a key.
func (f *File) Check(vet func(key []byte) error) error {
	r, err := export.NewReader(bulk.Text(f.Open()))
	if err != nil {
		return err
	}
	f.Header = r.Header
	for {
		p, err := r.Next()
		f.IsEdited = errors.Is(err, export.ErrEdited)
		switch {
		case err == io.EOF, f.IsEdited && f.Literal:
			return nil
		case f.IsEdited:
			return fmt.Errorf("%w: if the change is meant, pass --literal", err)
		case err != nil:
			return err
		}
		if err := vet(p.Key); err != nil {
			return err
		}
		f.hasDeadlines = f.hasDeadlines || p.Deadline != 0
		if !p.More {
			f.Keys++
		}
	}
}

// A cursor goes through the keys of a checked file that have not ended.
type cursor struct {
	reader *export.Reader
	now    int64
	part   *kv.Part // nil at the end, or after a failure
	err    error
	ended  int64 // keys that it has skipped
}

func (f *File) newCursor() *cursor { return f.newCursorAt(f.now) }

// newCursorAt takes zero for a cursor that skips nothing.
func (f *File) newCursorAt(now int64) *cursor {
	c := &cursor{now: now}
	if c.reader, c.err = export.NewReader(bulk.Text(f.Open())); c.err == nil {
		c.advance()
	}
	return c
}

func (c *cursor) advance() {
	for {
		var err error
		if c.part, err = c.reader.Next(); err != nil && err != io.EOF && !errors.Is(err, export.ErrEdited) {
			c.err = err
		}
		if c.part == nil || c.part.Deadline == 0 || c.part.Deadline > c.now {
			return
		}
		if !c.part.More {
			c.ended++
		}
	}
}

// eachMember visits those of the present key, and leaves the cursor at the next.
func (c *cursor) eachMember(visit func(member [][]byte) error) error {
	for more := true; more && c.part != nil; c.advance() {
		more = c.part.More
		for member := range slices.Chunk(c.part.Words, export.Width(c.part.Type)) {
			if err := visit(member); err != nil {
				return err
			}
		}
	}
	return c.err
}

// lacks implements Source. It reads the file only once while the keys come in order.
func (f *File) lacks(_ context.Context, keys []string) (lacked []string, err error) {
	for _, key := range keys {
		if f.search == nil || key < f.asked {
			f.search = f.newCursor()
		}
		c := f.search
		for f.asked = key; c.part != nil && string(c.part.Key) < key; {
			c.advance()
		}
		if c.err != nil {
			return nil, c.err
		}
		if c.part == nil || string(c.part.Key) != key {
			lacked = append(lacked, key)
		}
	}
	return lacked, nil
}

// checkWhole implements Source. Check has seen to that, and a later reading gives the same or fails.
func (f *File) checkWhole(context.Context) error { return nil }

func (c *copier) dateFiles(ctx context.Context, files ...*File) error {
	if !slices.ContainsFunc(files, func(f *File) bool { return f.hasDeadlines }) {
		return nil
	}
	now, err := c.run.Date(ctx, c.dateSpare)
	for _, f := range files {
		f.now = now
	}
	return err
}

// A Load replaces each key of a file in one step, with its deadline. It can be run again.
type Load struct {
	File   *File
	Target Target
	Report *Report
	Queue  time.Duration // see bulk.NewLoader

	// BeforeWrites, if set, is called once the file can serve as a Source.
	BeforeWrites func(context.Context)

	// Ended is set by Run to the keys that it has left out, since their deadlines had passed.
	Ended int64
}

// Run goes on past a key that the target will never take, and stops at any other failure.
func (l *Load) Run(ctx context.Context) (*Copied, error) {
	return runCopier(ctx, l.Target, l.Report, func(ctx context.Context, c *copier) error {
		if err := c.dateFiles(ctx, l.File); err != nil {
			return err
		}
		if l.BeforeWrites != nil {
			l.BeforeWrites(ctx)
		}
		plain := c.run.NewLoader(l.Queue) // It takes strings without a deadline, at a fraction of the cost.
		var counted int64
		count := func() {
			l.Report.add(plain.Done() - counted)
			counted = plain.Done()
		}
		defer count()
		keys := l.File.newCursor()
		for keys.part != nil {
			var err error
			if p := keys.part; p.Type == "string" && p.Deadline == 0 {
				err = plain.Set(ctx, p.Key, p.Words[0])
				keys.advance()
			} else {
				err = c.copyFromFile(ctx, keys)
			}
			if err != nil {
				return err
			}
			if plain.Done() > counted {
				count()
			}
		}
		l.Ended = keys.ended
		return cmp.Or(keys.err, c.flush(ctx), plain.Flush(ctx))
	})
}

func (c *copier) copyFromFile(ctx context.Context, keys *cursor) error {
	it := &item{key: string(keys.part.Key), kind: keys.part.Type}
	if keys.part.Deadline != 0 {
		it.endsAt = strconv.FormatInt(keys.part.Deadline, 10)
	}
	return c.copyKey(ctx, it, func(_ context.Context, visit func([]string) error) error {
		var words []string
		return keys.eachMember(func(member [][]byte) error {
			it.length++
			words = words[:0]
			for _, word := range member {
				words = append(words, string(word))
			}
			if it.kind == "zset" { // ZADD takes the score first.
				slices.Reverse(words)
			}
			return visit(words)
		})
	})
}
