package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// The chain's keys sort after all others, and the anchor last.
var (
	linkPrefix = []byte("\xfflink") // then the batch's number, big-endian
	anchorKey  = []byte("\xffstart")
)

func linkKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(bytes.Clone(linkPrefix), number)
}

// A chain proves that a database holds an unbroken run of its batches, from the first.
//
// A database that has lost its last batches is only old, which the protocol allows
// for. One that has lost some in between has a current checkpoint over missing keys.
// Checksums cannot show that: a manifest or write-ahead log that is cut short looks
// like one torn by a power loss, and Pebble goes on to replay the later logs.
//
// So each batch adds a link and takes away the one before, and the first also leaves
// an anchor. Lost batches show as a second link, or as a link without the anchor.
//
//	batches kept   1 2 3 4 5        1 2 . . 5               . . 3 4 5
//	keys left      anchor, link 5   anchor, links 2 and 5   link 5
type chain struct {
	db      *pebble.DB
	indexed bool          // its batches can be read while they are filled
	mark    []byte        // if set, it begins each batch: see markName
	last    atomic.Uint64 // the number of the last batch, from 1
}

// load checks the chain, and returns the note that its last batch left.
func (c *chain) load() (note uint64, err error) {
	var links []uint64
	anchored := false
	err = scan(c.db, linkPrefix, nil, func(key, value []byte) bool {
		if number, isLink := bytes.CutPrefix(key, linkPrefix); isLink && len(number) == 8 {
			links = append(links, binary.BigEndian.Uint64(number))
			note, _ = binary.Uvarint(value)
		}
		anchored = anchored || bytes.Equal(key, anchorKey)
		return true
	})
	switch {
	case err != nil || len(links) == 0 && !anchored:
		return 0, err
	case !anchored:
		return 0, errors.New("its first writes are missing")
	case len(links) != 1:
		return 0, fmt.Errorf("writes are missing from its middle: it has links %v", links)
	}
	c.last.Store(links[0])
	return note, nil
}

// commit writes what fill puts in a batch, atomically, if it is anything. Calls
// must not overlap.
func (c *chain) commit(durability *pebble.WriteOptions, note uint64, fill func(*pebble.Batch) error) error {
	return c.link(note, fill, func(batch *pebble.Batch, _ uint64) error { return batch.Commit(durability) })
}

// link is commit for a caller that commits the batch itself, once that has its number.
func (c *chain) link(note uint64, fill func(*pebble.Batch) error, commit func(*pebble.Batch, uint64) error) error {
	batch := c.newBatch()
	if c.mark != nil {
		_ = batch.LogData(c.mark, nil) // It only appends.
	}
	if err := fill(batch); err != nil || batch.Count() == 0 {
		return errors.Join(err, batch.Close())
	}
	last := c.last.Load()
	var err error
	if last == 0 {
		err = batch.Set(anchorKey, nil, nil)
	} else {
		// A link is set only once, so it and this vanish together and leave no tombstone.
		err = batch.SingleDelete(linkKey(last), nil)
	}
	if err = errors.Join(err, batch.Set(linkKey(last+1), binary.AppendUvarint(nil, note), nil)); err == nil {
		err = commit(batch, last+1)
	}
	if err == nil {
		c.last.Add(1)
	}
	return errors.Join(err, batch.Close())
}

// ingest is commit for keys that come in order, all before the chain's. They bypass the write
// buffer, and are synced. Pebble first flushes any earlier batch, whose link these files overlap.
func (c *chain) ingest(files *fileWriter, note uint64, fill func(changeWriter) error) error {
	last := c.last.Load()
	err := fill(files)
	if err == nil {
		err = files.put(change{key: linkKey(last)})
	}
	if err == nil {
		err = files.put(change{linkKey(last + 1), binary.AppendUvarint(nil, note)})
	}
	if err != nil {
		return errors.Join(err, files.endFile())
	}
	if err := files.finish(); err != nil {
		return err
	}
	c.last.Add(1)
	return nil
}

func (c *chain) newBatch() *pebble.Batch {
	if c.indexed {
		return c.db.NewIndexedBatch()
	}
	return c.db.NewBatch()
}
