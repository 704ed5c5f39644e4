package bulk

import (
	"errors"
	"fmt"
	"io"
	"os"
)

const blockSize = 64 << 10

var errFileChanged = errors.New("the file has changed since the import began: let its writer finish first")

// A Spool is an input that can be read more than once: first to check it, and then to load it.
type Spool struct {
	Piped bool
	Size  int64

	file   *os.File
	start  int64
	hashes []uint64 // of the blocks, as each was first read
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

// Open returns the input from its start. It leaves out whole lines that have been appended since NewSpool.
// It fails rather than give any byte that differs from an earlier reading. Use one reader at a time.
func (s *Spool) Open() io.Reader { return &spoolReader{spool: s, room: make([]byte, blockSize+1)} }

type spoolReader struct {
	spool        *Spool
	next         int // block
	room, unread []byte
}

func (r *spoolReader) Read(b []byte) (n int, err error) {
	if len(r.unread) == 0 {
		if r.unread, err = r.spool.readBlock(r.next, r.room); err != nil {
			return 0, err
		}
		r.next++
	}
	n = copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (s *Spool) readBlock(index int, room []byte) ([]byte, error) {
	offset := int64(index) * blockSize
	if offset >= s.Size {
		return nil, io.EOF
	}
	size := int(min(s.Size-offset, blockSize))
	n, err := s.file.ReadAt(room[:size+1], s.start+offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	block := room[:size]
	hash := hashOf(block)
	if index == len(s.hashes) {
		s.hashes = append(s.hashes, hash)
	}
	lastLineGrew := n > size && offset+int64(size) == s.Size && block[size-1] != '\n'
	if n < size || hash != s.hashes[index] || lastLineGrew {
		return nil, errFileChanged
	}
	return block, nil
}
