package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

var bodies = map[string]func(*testing.T){
	"fails":           func(t *testing.T) { t.Fatal("a stale read") },
	"crashes":         func(*testing.T) { panic("a stale read") },
	"fails otherwise": func(t *testing.T) { t.Fatal("no such file") },
	"passes":          func(*testing.T) {},
}

// TestMarked is the subject of TestVerdicts, which chooses its mark and its body.
func TestMarked(t *testing.T) {
	mark, body, ok := strings.Cut(os.Getenv("MARKED"), ":")
	if !ok {
		return
	}
	marks := map[string]func(*testing.T, string, string, func(*testing.T)){"Shows": Shows, "MayShow": MayShow}
	marks[mark](t, "example", "stale read", bodies[body])
}

func TestVerdicts(t *testing.T) {
	for marked, want := range map[string]bool{
		"Shows:fails":             true,
		"Shows:crashes":           true,
		"Shows:fails otherwise":   false,
		"Shows:passes":            false,
		"MayShow:fails":           true,
		"MayShow:fails otherwise": false,
		"MayShow:passes":          true,
	} {
		child := exec.Command(os.Args[0], "-test.run=^TestMarked$")
		child.Env = append(os.Environ(), "MARKED="+marked, variable+"=")
		output, err := child.CombinedOutput()
		if got := err == nil; got != want {
			t.Errorf("%s: passed is %v, want %v:\n%s", marked, got, want, output)
		}
	}
}
