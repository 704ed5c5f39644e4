package bulk

import (
	"fmt"
	"io"
	"os"
)

// A Spool is an input that can be read more than once: first to check it, and then to load it.
type Spool struct {
	Piped bool
	Size  int64

	file  *os.File
	start int64
}

// NewSpool uses a regular file where it is. It copies anything else to a temporary file
// without a name, which lasts until the process ends.
func NewSpool(input *os.File) (*Spool, error) {
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, fmt.Errorf("%s is a folder: name a file", input.Name())
	}
	if info.Mode().IsRegular() {
		start, err := input.Seek(0, io.SeekCurrent)
		return &Spool{file: input, start: start, Size: info.Size() - start}, err
	}
	s := &Spool{Piped: true}
	if s.file, err = os.CreateTemp("", "perch-import-"); err == nil {
		s.Size, err = copyUnnamed(s.file, input)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot keep a copy of the input to check it; import a file, or set TMPDIR to a folder with room: %w", err)
	}
	return s, nil
}

func copyUnnamed(file *os.File, input io.Reader) (int64, error) {
	if err := os.Remove(file.Name()); err != nil {
		return 0, err
	}
	return io.Copy(file, input)
}

// Open returns the input from its start. It leaves out what has been appended since NewSpool.
func (s *Spool) Open() io.Reader { return io.NewSectionReader(s.file, s.start, s.Size) }
