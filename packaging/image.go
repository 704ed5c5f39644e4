package main

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// imageUser is also in the chart.
const imageUser = 65532

// image has only the binary and a folder for data. It is a file for "docker load" or "crane push".
func (r release) image() (string, error) {
	files := tree{}
	files.put("var/lib/perch", entry{kind: tar.TypeDir, mode: 0o700, owner: imageUser})
	files.put("tmp", entry{kind: tar.TypeDir, mode: 0o1777})
	if err := files.add("usr/bin/perch", r.binary, 0o755); err != nil {
		return "", err
	}
	packed, err := files.pack()
	if err != nil {
		return "", err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed)), nil })
	if err != nil {
		return "", err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: r.arch, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/perch"},
			User:       fmt.Sprintf("%d:%d", imageUser, imageUser),
			Env:        []string{"PATH=/usr/bin"},
			WorkingDir: "/var/lib/perch",
			Labels:     map[string]string{"org.opencontainers.image.version": r.version, "org.opencontainers.image.description": description},
		},
	})
	if err != nil {
		return "", err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return "", err
	}
	tag, err := name.NewTag("perch:" + r.version)
	if err != nil {
		return "", err
	}
	return r.path("_image.tar"), tarball.WriteToFile(r.path("_image.tar"), tag, image)
}
