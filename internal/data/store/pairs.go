package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/perchdb/perch/internal/data/backup"
)

// receivePairs takes a backup of format 1, whose chunks are keys and values in order, and writes them as sorted files.
func (st *Staged) receivePairs(ctx context.Context, r *backup.Reader) (err error) {
	if st.state, err = st.store.openState(st.generation, false); err != nil {
		return err
	}
	files := st.store.newFileWriter(st.state)
	var last []byte
	var done int64
	err = st.store.readShowing(ctx, r, func(chunk []byte) (_ int64, err error) {
		done += int64(len(chunk))
		last, err = putPairs(files, chunk, last, checkpointKey)
		return done, err
	})
	if err != nil || last == nil {
		return errors.Join(err, files.endFile())
	}
	return files.finish()
}

// putPairs writes keys and values that must follow one key in order, and stay below another. It returns the last.
func putPairs(files *fileWriter, chunk, last, below []byte) ([]byte, error) {
	for len(chunk) > 0 {
		key, rest, _ := cutField(chunk)
		value, rest, ok := cutField(rest)
		isInOrder := bytes.Compare(last, key) < 0 && bytes.Compare(key, below) < 0
		if !ok || !isInOrder {
			return last, errBadChunk
		}
		if err := files.put(change{key, value}); err != nil {
			return last, err
		}
		last = append(last[:0], key...)
		chunk = rest
	}
	return last, nil
}
