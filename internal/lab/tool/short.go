package tool

import (
	"strings"
	"sync"
	"testing"
)

// keptInShort has the names of the tests that SkipIfShort lets pass.
var keptInShort sync.Map

// SkipIfShort leaves a test out of -short. It is for one that starts a cluster of processes, downloads
// something, or takes over about 2 s of CPU. The CI runs it once, in full.
func SkipIfShort(t testing.TB) {
	t.Helper()
	test, _, _ := strings.Cut(t.Name(), "/")
	if _, kept := keptInShort.Load(test); testing.Short() && !kept {
		t.Skip("it takes long")
	}
}

// KeepInShort exempts a top-level test from SkipIfShort, so that -short too runs the real program.
func KeepInShort(t testing.TB) { keptInShort.Store(t.Name(), true) }
