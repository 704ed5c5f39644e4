package movein

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"
)

// A keyList keeps pages of keys in a temporary file without a name, since a whole cluster's may not fit in memory.
type keyList struct {
	file    *os.File
	encoder *gob.Encoder
	pages   int
}

func newKeyList() (*keyList, error) {
	file, err := os.CreateTemp("", "perch-import-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return &keyList{file: file}, explainKeyList(err)
}

func explainKeyList(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot list the keys to delete; set TMPDIR to a folder with room: %w", err)
}

func (l *keyList) clear() { l.pages = 0 }

func (l *keyList) add(page []string) error {
	if l.pages == 0 {
		l.encoder = gob.NewEncoder(io.NewOffsetWriter(l.file, 0))
	}
	l.pages++
	return explainKeyList(l.encoder.Encode(page))
}

func (l *keyList) eachPage(visit func(page []string) error) error {
	decoder := gob.NewDecoder(l.file) // Writes have not moved its offset.
	for range l.pages {
		var page []string
		if err := decoder.Decode(&page); err != nil {
			return explainKeyList(err)
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

func (l *keyList) close() { _ = l.file.Close() } // Nothing needs it any more.
