package bucket

import (
	"context"
	"errors"
	"fmt"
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
	// The folder's own clock must say so too, or one that is behind would lose its uploads.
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
	file, err := os.Open(f.path(name))
	if err == nil {
		return file, nil
	}
	if _, err := os.Stat(string(f)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no folder %s", f) // That is an outage, and says nothing of the object.
	}
	return nil, err
}

func (f folder) List(ctx context.Context) (entries []Entry, err error) {
	dir, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }() // It was only read.
	for ctx.Err() == nil {
		const batch = 256
		files, err := dir.Readdir(batch)
		if errors.Is(err, io.EOF) {
			return entries, nil
		}
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			entries = append(entries, f.entryOf(file))
		}
		noteProgress(ctx)
	}
	return nil, ctx.Err()
}

// entryOf follows a symbolic link, as Get does.
func (f folder) entryOf(file fs.FileInfo) Entry {
	if file.Mode()&fs.ModeSymlink != 0 {
		if target, err := os.Stat(f.path(file.Name())); err == nil {
			file = target
		}
	}
	return Entry{file.Name(), file.Size(), file.ModTime()}
}

// Delete also removes abandoned partial files.
func (f folder) Delete(ctx context.Context, names []string) error {
	all, err := f.List(ctx)
	if err != nil {
		return err
	}
	var newest time.Time
	for _, e := range all {
		if e.Modified.After(newest) {
			newest = e.Modified
		}
	}
	var abandoned []string
	for _, e := range all {
		if strings.HasPrefix(e.Name, partialPrefix) && min(time.Since(e.Modified), newest.Sub(e.Modified)) > abandonedAfter {
			abandoned = append(abandoned, e.Name)
		}
	}
	for _, name := range append(abandoned, names...) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		noteProgress(ctx)
	}
	return nil
}
