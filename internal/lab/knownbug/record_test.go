package knownbug

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../../.."

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// markedBugs returns the bugs that some test is marked with.
func markedBugs(t *testing.T) map[string]bool {
	mark := regexp.MustCompile(`knownbug\.\w+\(t, "([^"]+)"`)
	bugs := map[string]bool{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, match := range mark.FindAllStringSubmatch(read(t, path), -1) {
			bugs[match[1]] = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

func TestEachOpenBugHasItsTestItsPageAndItsRowInTheKnownIssues(t *testing.T) {
	issues := read(t, root+"/README.md")
	marked := markedBugs(t)

	pages, _ := filepath.Glob(root + "/journal/bugs/*.md") // the pattern is well formed
	for _, page := range pages {
		file := filepath.Base(page)
		if file == "README.md" { // the index
			continue
		}
		bug := strings.TrimSuffix(file, ".md")
		text := read(t, page)
		isAssumed := strings.Contains(text, "\nStatus: an assumption.") // in docs/guarantees.md
		open := !isAssumed && !regexp.MustCompile(`\nStatus: fixed[.,]`).MatchString(text)
		if isAssumed && !regexp.MustCompile(`\*\*Tests?\.\*\*.*Test[A-Z]`).MatchString(text) {
			t.Errorf("%s: it names no test of its bound", bug)
		}
		if listed := strings.Contains(issues, "bugs/"+file); listed != open {
			t.Errorf("%s: open is %v, but listed under Known issues is %v", bug, open, listed)
		}
		if marked[bug] != open {
			t.Errorf("%s: open is %v, but having a test that is expected to fail is %v", bug, open, marked[bug])
		}
		delete(marked, bug)
	}
	for bug := range marked {
		t.Errorf("a test is marked with %s, which has no page in the journal", bug)
	}
}
