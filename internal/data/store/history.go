package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/perchdb/perch/internal/machine"
)

// history returns the zero History if the folder has none. Earlier releases kept none, and pass over the file.
// A damaged one remembers no process, so that `perch recover` asks about each.
func (f folder) history() (h machine.History) {
	text, err := f.read(historyName)
	if errors.Is(err, fs.ErrNotExist) {
		return h
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) || json.Unmarshal(line, &h) != nil {
		return machine.History{Since: 1}
	}
	return h
}

// SaveHistory syncs a History, and reports whether it could. It must not run beside SaveLog. A failure is no reason
// to stop the node, as no vote and no answer rests on it.
func (s *Store) SaveHistory(h machine.History) bool {
	line, err := json.Marshal(h)
	if err == nil {
		err = s.folder.write(historyName, withChecksum(line))
	}
	if err != nil {
		s.options.Log.Warn("the data folder could not note this process, so `perch recover` may take it for an old copy", "error", err)
	}
	return err == nil
}
