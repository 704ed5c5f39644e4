package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestImportReadsSavedFilesAndWritesNothingOfOneThatItRefuses(t *testing.T) {
	c := formed(t, "a")
	var long strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&long, "key:%d\t%0100d\n", i, i)
	}
	long.WriteString("a bad line\n")
	c.check(os.WriteFile(c.path("long.tsv"), []byte(long.String()), 0o600))
	c.refuses("line 20001", "import", c.path("long.tsv"))
	piped := c.command(t.Context(), "import")
	piped.Stdin = strings.NewReader(long.String())
	if out, err := piped.CombinedOutput(); err == nil || !strings.Contains(string(out), "line 20001") {
		t.Fatalf("a bad pipe gave %v: %s", err, out)
	}
	c.expect("a", "0", "DBSIZE")

	for name, text := range map[string]string{
		"bans.txt":   "\uFEFFbans.txt\tspam, twice",
		"BANS.CSV":   "\uFEFFBANS.CSV,\"spam, twice\"\r\n\r\n",
		"bans.jsonl": `{"key": "bans.jsonl", "value": "spam, twice"}`,
	} {
		c.check(os.WriteFile(c.path(name), []byte(text), 0o600))
		c.must("import", c.path(name))
		c.expect("a", "spam, twice", "GET", name)
	}
	c.expect("a", "3", "DBSIZE")
}
