package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const findingsName = "FINDINGS"

// findings returns none if none were ever saved. A file that is damaged or lost may have said that the data is unfit to serve.
func (s *Store) findings() (found wire.Findings, err error) {
	text, err := s.folder.read(findingsName)
	if errors.Is(err, fs.ErrNotExist) {
		wasSaved, err := s.log.has(findingsKey)
		if wasSaved {
			err = errors.New(findingsName + " is missing")
		}
		return found, err
	} else if err != nil {
		return found, err
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return found, errors.New(findingsName + " fails its checksum")
	}
	return found, json.Unmarshal(line, &found)
}

// noteEarlierFindings makes the loss of a file show that an earlier release wrote, which left no note of it in the log.
func (s *Store) noteEarlierFindings() error {
	if _, err := s.folder.fs.Stat(s.folder.path(findingsName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if isNoted, err := s.log.has(findingsKey); isNoted || err != nil {
		return err
	}
	return s.log.write(func(batch *pebble.Batch) error { return batch.Set(findingsKey, nil, nil) })
}

func (f folder) saveFindings(saves []*machine.Save) error {
	for _, save := range saves {
		if save.Findings == nil {
			continue
		}
		line, err := json.Marshal(save.Findings)
		if err == nil {
			err = f.write(findingsName, withChecksum(line))
		}
		if err != nil {
			return fmt.Errorf("save %s in %s: %w", findingsName, f.dir, err)
		}
	}
	return nil
}
