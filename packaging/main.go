// Command packaging makes Perch's packages for Linux: an archive, a .deb, a container image and a Helm chart.
//
//	go -C packaging run .
//
// It needs a C compiler, since the storage engine keeps its cache outside Go's heap.
// For another kind of processor, give -arch, and -cc a cross compiler.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/Masterminds/semver/v3"

	"github.com/perchdb/perch/internal/protocol/version"
)

const (
	// checkout is the root of the project, from this folder.
	checkout = ".."

	description = "Geo-replicated log and key-value store with linearizable local reads"
)

// A release is one build, and where its packages go.
type release struct {
	version  string // without a "v"
	arch     string
	compiler string
	out      string
	binary   string
}

func main() {
	log.SetFlags(0)
	var r release
	flag.StringVar(&r.version, "version", version.Release, "another `number` for the release, as for a fork or a candidate")
	flag.StringVar(&r.out, "out", filepath.Join(checkout, "dist"), "the `folder` for the packages")
	flag.StringVar(&r.arch, "arch", runtime.GOARCH, "the `kind` of processor, as in GOARCH")
	flag.StringVar(&r.compiler, "cc", os.Getenv("CC"), "the C `compiler` for that kind (default: Go's choice)")
	flag.Parse()
	paths, err := r.makeAll()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(strings.Join(paths, "\n"))
}

// makeAll returns the paths of the archive, the .deb, the image and the chart.
func (r release) makeAll() (paths []string, err error) {
	r.version = strings.TrimPrefix(r.version, "v")
	if parsed, err := semver.StrictNewVersion(r.version); err != nil || parsed.Metadata() != "" {
		return nil, fmt.Errorf("%q is no version: give -version a number such as 1.2.3 or 1.2.3-rc1", r.version)
	}
	if r.out, err = filepath.Abs(r.out); err != nil {
		return nil, err
	}
	r.binary = r.path("")
	if err := r.build(); err != nil {
		return nil, err
	}
	defer os.Remove(r.binary)

	var sums []byte
	for _, pack := range []func() (string, error){r.archive, r.debian, r.image, r.chart} {
		path, err := pack()
		if err != nil {
			return nil, err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(content), filepath.Base(path))
		paths = append(paths, path)
	}
	return paths, os.WriteFile(r.path(".sha256"), sums, 0o644)
}

func (r release) path(ending string) string {
	return filepath.Join(r.out, fmt.Sprintf("perch_%s_%s%s", r.version, r.arch, ending))
}

// build links statically, so that one binary runs on any distribution, and in an image with nothing else.
func (r release) build() error {
	flags := "-s -linkmode=external -extldflags=-static -X github.com/perchdb/perch/internal/protocol/version.Release=" + r.version
	cmd := exec.Command("go", "-C", checkout, "build", "-trimpath", "-buildvcs=false", "-tags=netgo,osusergo", "-ldflags="+flags, "-o", r.binary, "./cmd/perch")
	cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH="+r.arch, "CC="+r.compiler, "CGO_ENABLED=1")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("build perch: %w\n%s", err, output)
	}
	return nil
}
