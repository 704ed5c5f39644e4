package store

import (
	"fmt"
	"strings"
)

// A ReplayError means that Open has changed nothing, because the write-ahead logs are longer than Options.MaxReplay.
type ReplayError struct {
	Bytes int64
}

func (e ReplayError) Error() string {
	return fmt.Sprintf("the last run left %d MiB in its write buffers, which a start must hold in memory", e.Bytes>>20)
}

// checkReplay goes by the files' sizes, since Pebble reads all of a database's write-ahead logs before it writes any out.
func (s *Store) checkReplay() error {
	if s.options.MaxReplay == 0 {
		return nil
	}
	f := s.folder
	var bytes int64
	databases, _ := f.fs.List(f.path()) // Opening them will tell what is wrong.
	for _, database := range databases {
		if database != logName && !strings.HasPrefix(database, statePrefix) {
			continue
		}
		files, _ := f.fs.List(f.path(database))
		for _, file := range files {
			if strings.HasSuffix(file, ".log") {
				bytes += sizeOf(f.fs, f.path(database, file))
			}
		}
	}
	if bytes > s.options.MaxReplay {
		return ReplayError{bytes}
	}
	return nil
}
