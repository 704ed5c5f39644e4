package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"time"
)

// archive has one folder with the binary, the manual, and the files for systemd, Prometheus and Grafana.
func (r release) archive() (string, error) {
	folder := "perch-" + r.version
	files := tree{}
	err := files.add(path.Join(folder, "perch"), r.binary, 0o755)
	for _, pattern := range []string{"*.md", "docs/*.*", "docs/*/*", "deploy/*.*"} {
		names, _ := fs.Glob(os.DirFS(checkout), pattern) // Only a bad pattern fails.
		for _, name := range names {
			err = errors.Join(err, files.add(path.Join(folder, name), path.Join(checkout, name), 0o644))
		}
	}
	if err != nil {
		return "", err
	}
	packed, err := files.pack()
	if err != nil {
		return "", err
	}
	return r.path(".tar.gz"), os.WriteFile(r.path(".tar.gz"), packed, 0o644)
}

// A tree is files and folders in memory, by their paths.
type tree map[string]entry

type entry struct {
	content []byte
	kind    byte
	mode    int64
	owner   int
}

func (t tree) add(name, source string, mode int64) error {
	content, err := os.ReadFile(source)
	t.put(name, entry{content: content, kind: tar.TypeReg, mode: mode})
	return err
}

// put also adds the folders above the entry.
func (t tree) put(name string, e entry) {
	t[name] = e
	if parent := path.Dir(name); parent != "." {
		t.put(parent, entry{kind: tar.TypeDir, mode: 0o755})
	}
}

// pack returns a .tar.gz.
func (t tree) pack() (_ []byte, err error) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	w := tar.NewWriter(zip)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		e := t[name]
		header := &tar.Header{Name: name, Typeflag: e.kind, Mode: e.mode, Size: int64(len(e.content)), Uid: e.owner, Gid: e.owner, ModTime: time.Now().Truncate(time.Second)}
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := w.Write(e.content); err != nil {
			return nil, err
		}
	}
	err = errors.Join(w.Close(), zip.Close())
	return packed.Bytes(), err
}
