package main

import (
	"slices"
	"strings"
	"testing"
)

// A right answer rests only on protocol, so policy must not reach it, even by way of another package.
// And the data is of use without the loop that orders it.
func TestLayersImportOnlyWhatTheyMay(t *testing.T) {
	for layer, forbidden := range map[string]string{"protocol": "policy", "data": "replica"} {
		out, err := output("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+"internal/"+layer+"/...")
		if err != nil || len(out) == 0 {
			t.Fatalf("cannot list the packages of %s: %v", layer, err)
		}
		for line := range strings.Lines(string(out)) {
			paths := strings.Fields(line)
			i := slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path+"/", module+"internal/"+forbidden+"/") })
			if i >= 0 {
				t.Errorf("%s depends on %s", paths[0], paths[i])
			}
		}
	}
}
