package verify

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// The faults here harm a disk. They know nothing of the data folder's format, as a failing
// disk would not.

func emptyDisk(dir string, _ *rand.Rand) (string, error) {
	return "", errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
}

// tearTail cuts the end off the file that was written last. It passes over those within one sector, which cannot tear.
func tearTail(dir string, random *rand.Rand) (string, error) {
	files, err := filesIn(dir)
	if err != nil {
		return "", err
	}
	const sector = 512
	if large := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return f.Size() <= sector }); len(large) > 0 {
		files = large
	}
	file := slices.MaxFunc(files, func(a, b file) int { return a.ModTime().Compare(b.ModTime()) })
	content, err := os.ReadFile(file.path)
	if err != nil {
		return "", err
	}
	size := usedSize(content)
	lost := 1 + random.IntN(min(size, 64<<10))
	return fmt.Sprintf("%d bytes of %s", lost, file.Name()), os.Truncate(file.path, int64(size-lost))
}

// usedSize leaves out the zeros at the end of a file, where harm would seldom matter. It is at least one.
func usedSize(content []byte) int { return max(len(bytes.TrimRight(content, "\x00")), 1) }

// flipBits flips a few bits in one file.
func flipBits(dir string, random *rand.Rand) (string, error) {
	files, err := filesIn(dir)
	if err != nil {
		return "", err
	}
	file := pick(random, files)
	content, err := os.ReadFile(file.path)
	if err != nil {
		return "", err
	}
	size := usedSize(content)
	for range 3 { // An odd number cannot cancel out.
		content[random.IntN(size)] ^= 1 << random.IntN(8)
	}
	return file.Name(), os.WriteFile(file.path, content, file.Mode())
}

type file struct {
	fs.FileInfo
	path string
}

// filesIn returns the files under dir that are not empty: at least one.
func filesIn(dir string) (files []file, err error) {
	err = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, file{info, path})
		}
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s holds nothing to damage", dir)
	}
	return files, err
}

// onDisk returns a begin that kills the node and then damages its data folder.
func onDisk(damage func(dir string, random *rand.Rand) (detail string, err error)) func(*blow) error {
	return func(b *blow) (err error) {
		if err = b.kill(); err == nil {
			b.detail, err = damage(b.cluster.DataDir(b.target), b.random)
		}
		return err
	}
}

func (b *blow) oldDisk() string { return b.cluster.DataDir(b.target) + ".old" }

// copyDisk sets a copy of the data folder aside and lets the node go on.
func (b *blow) copyDisk() error {
	if err := b.kill(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(b.oldDisk(), os.DirFS(b.cluster.DataDir(b.target))), b.restart())
}

func (b *blow) rollBackDisk() error {
	if err := b.kill(); err != nil {
		return err
	}
	dir := b.cluster.DataDir(b.target)
	return errors.Join(os.RemoveAll(dir), os.Rename(b.oldDisk(), dir), b.restart())
}
