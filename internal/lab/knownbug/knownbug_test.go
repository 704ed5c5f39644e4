package knownbug

import (
	"os"
	"os/exec"
	"testing"
)

var bodies = map[string]func(*testing.T){
	"fails":           func(t *testing.T) { t.Fatal("a stale read") },
	"crashes":         func(*testing.T) { panic("a stale read") },
	"fails otherwise": func(t *testing.T) { t.Fatal("no such file") },
	"passes":          func(*testing.T) {},
}

// TestMarked is the subject of TestVerdicts, which chooses its body.
func TestMarked(t *testing.T) {
	if body := bodies[os.Getenv("MARKED")]; body != nil {
		Shows(t, "example", "stale read", body)
	}
}

func TestVerdicts(t *testing.T) {
	for marked, want := range map[string]bool{
		"fails":           true,
		"crashes":         true,
		"fails otherwise": false,
		"passes":          false,
	} {
		child := exec.Command(os.Args[0], "-test.run=^TestMarked$")
		child.Env = append(os.Environ(), "MARKED="+marked, variable+"=")
		output, err := child.CombinedOutput()
		if got := err == nil; got != want {
			t.Errorf("%s: passed is %v, want %v:\n%s", marked, got, want, output)
		}
	}
}
