package bulk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyWhatWasCheckedIsLoaded(t *testing.T) {
	checked := strings.Repeat("k\tcheating\n", 20_000) + "k\tcheating"
	for name, rewritten := range map[string]string{
		"cut":     checked[:100_005],
		"changed": checked[:100_002] + strings.ToUpper(checked[100_002:]),
		"grown":   checked + " twice\n",
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "bans.tsv"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		write := func(text string) {
			if err := os.WriteFile(file.Name(), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		write(checked)
		spool, err := NewSpool(file)
		if err != nil {
			t.Fatal(err)
		}
		check := Check{Open: spool.Open}
		if _, err := check.Run(); err != nil {
			t.Fatal(err)
		}
		write(rewritten)
		err = check.open(spool.Open()).each(func(rec *record) error {
			if string(rec.value) != "cheating" {
				t.Fatalf("%s: line %d has %q", name, rec.line, rec.value)
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), "has changed") {
			t.Errorf("%s: the load ended with %v", name, err)
		}
	}
}
