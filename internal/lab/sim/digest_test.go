package sim

import (
	"flag"
	"fmt"
	"log"
	"os"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Output only: run the same tests before and after a change that should alter nothing, and compare the files.
// See journal/layout.md.
var digestsFlag = flag.String("digests", "", "write the digest of every run to this file, sorted")

// listDigests collects the digests of all runs, until write is called.
func listDigests(path string) (write func()) {
	var mu sync.Mutex
	var lines []string
	fullDigests = true
	afterPlay = func(options Options, script func(*World), result Result) {
		name := regexp.MustCompile(`sim\.\w+`).FindString(runtime.FuncForPC(reflect.ValueOf(script).Pointer()).Name())
		mu.Lock()
		defer mu.Unlock()
		lines = append(lines, fmt.Sprintf("%s, seed %d, %v: %016x\n", name, options.Seed, result.Elapsed, result.Digest))
	}
	return func() {
		slices.Sort(lines)
		if err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// readsDigests is for a test that compares digests. Such a test cannot be parallel.
func readsDigests(t *testing.T) {
	before := fullDigests
	fullDigests = true
	t.Cleanup(func() { fullDigests = before })
}
