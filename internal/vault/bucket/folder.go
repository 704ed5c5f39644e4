package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	partialPrefix = ".perch-partial-"

	// A partial file that has not grown for abandonedAfter was left by a crash.
	abandonedAfter = time.Hour
)

// A folder is never created here: one that is missing may be a volume that is not mounted.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) Put(ctx context.Context, name string, content io.Reader, _ int64) error {
	file, err := os.CreateTemp(string(f), partialPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // unless it has been renamed
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Sync(), file.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.path(name)); err != nil {
		return err
	}
	dir, err := os.Open(string(f))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) List(context.Context) (names []string, err error) {
	files, err := os.ReadDir(string(f))
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names, err
}

// Delete also removes abandoned partial files.
func (f folder) Delete(ctx context.Context, names []string) error {
	all, err := f.List(ctx)
	if err != nil {
		return err
	}
	var abandoned []string
	for _, name := range all {
		if f.isAbandoned(name) {
			abandoned = append(abandoned, name)
		}
	}
	for _, name := range append(abandoned, names...) {
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (f folder) isAbandoned(name string) bool {
	if !strings.HasPrefix(name, partialPrefix) {
		return false
	}
	info, err := os.Stat(f.path(name))
	return err == nil && time.Since(info.ModTime()) > abandonedAfter
}
