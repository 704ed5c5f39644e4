package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/sys/direct"
)

// maxOrders is how many blocks a round can ask for.
const maxOrders = 48

// A Round lets one goroutine wait for the blocks of many keys together.
//
// Ask for each key, Start, Wait, and Ask again for those that were Coming. A few will be Coming again, since a filter
// can be mistaken. Each Ask is a whole lookup, and may be in a later catalog: a round keeps only blocks, which never change.
type Round struct {
	// Bypass says to read past the system's cache of files, where that is possible.
	Bypass bool

	// Cached and Uncached count the blocks that were sought in that cache.
	Cached, Uncached int

	orders  []order
	awaited int // how many of them

	batch    *direct.Batch // made on first use
	noBatch  bool
	catalogs []*Catalog // acquired, for the files of reads that are yet to start
}

type order struct {
	file   *file
	offset uint64
	number int // in the batch, or -1 if the block is coming to the cache
}

// Ask is Get with only the blocks that the round has waited for, and small ones that the system has cached.
func (c *Catalog) Ask(dst, key []byte, limit int, round *Round) ([]byte, Answer, error) {
	return c.get(dst, key, limit, func(r *blockReader, f *file, handle block.Handle) (Answer, error) {
		return round.fetch(c, r, f, handle)
	})
}

func (r *Round) fetch(c *Catalog, reader *blockReader, f *file, handle block.Handle) (Answer, error) {
	i := slices.IndexFunc(r.orders, func(o order) bool { return o.file == f && o.offset == handle.Offset })
	switch {
	case i >= r.awaited:
		return Coming, nil
	case i >= 0:
		return r.collect(reader, r.orders[i], handle)
	case handle.Length > MaxTried || len(r.orders) == maxOrders:
		return OnDisk, nil
	case r.Bypass && f.direct != nil && r.prepareBatch(c):
		start, length := f.pagesOf(handle)
		number := r.batch.Add(f.direct, start, length)
		r.orders = append(r.orders, order{f, handle.Offset, number})
		return Coming, nil
	}
	answer, err := reader.try(f, handle)
	switch answer {
	case Present:
		r.Cached++
	case Coming:
		r.Uncached++
		r.orders = append(r.orders, order{f, handle.Offset, -1})
	}
	return answer, err
}

// collect reads a block in the usual way if the batch has failed to, which also gives any error its usual form.
func (r *Round) collect(reader *blockReader, o order, handle block.Handle) (Answer, error) {
	if o.number < 0 || r.batch.Result(o.number) == nil {
		return reader.read(o.file, handle)
	}
	return Present, reader.takeFrom(r.batch.Result(o.number), o.file, handle)
}

func (r *Round) prepareBatch(c *Catalog) bool {
	if r.batch == nil && !r.noBatch {
		var err error
		r.batch, err = direct.NewBatch(maxOrders, MaxTried+2*pagesum.PageSize)
		r.noBatch = err != nil
	}
	switch {
	case r.noBatch:
		return false
	case slices.Contains(r.catalogs, c):
		return true
	case !c.Acquire():
		return false
	}
	r.catalogs = append(r.catalogs, c)
	return true
}

// Start makes sure that the disk is at work on all that is Coming. Wait must follow.
func (r *Round) Start() {
	if len(r.catalogs) == 0 {
		return
	}
	r.batch.Start()
	for _, c := range r.catalogs {
		c.Release()
	}
	r.catalogs = slices.Delete(r.catalogs, 0, len(r.catalogs))
}

// Wait waits for the disk, or lets the next Ask for a key do so.
func (r *Round) Wait() {
	if r.batch != nil {
		r.batch.Wait()
	}
	r.awaited = len(r.orders)
}

// Reset forgets the round's blocks. With Bypass, it must have waited for them.
func (r *Round) Reset() {
	if r.batch != nil {
		r.batch.Reset()
	}
	r.orders = slices.Delete(r.orders, 0, len(r.orders))
	r.awaited = 0
}

// Close frees what a round has used with Bypass.
func (r *Round) Close() error {
	if r.batch == nil {
		return nil
	}
	return r.batch.Close()
}
