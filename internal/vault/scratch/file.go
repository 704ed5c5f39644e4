package scratch

import (
	"errors"
	"fmt"
	"os"
)

// A File is in no folder, so it is gone once it is closed or the process has ended.
type File struct{ *os.File }

// NewFile makes one on the disk that has the given folder.
func NewFile(dir string) (File, error) {
	if file, err := openUnnamed(dir); err == nil {
		return File{file}, nil
	}
	file, err := os.CreateTemp(dir, "perch-")
	if err != nil {
		return File{}, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return File{}, errors.Join(err, file.Close())
	}
	return File{file}, nil
}

// Path returns a name by which this process can open the file again. On some systems the two then share their offset.
func (f File) Path() string { return fmt.Sprint(descriptors, f.Fd()) }
