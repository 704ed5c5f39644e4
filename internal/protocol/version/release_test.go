package version_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/version"
)

func TestTheChangelogDescribesThisRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	number := strings.TrimSuffix(version.Release, ".0")
	for _, line := range []string{
		"## " + number,
		fmt.Sprintf("| %s | | %d | %d | %d | %d |", number, store.Format, backup.Format, transport.Version, version.Build.Newest),
	} {
		if !strings.Contains(string(changelog), "\n"+line+"\n") {
			t.Errorf("CHANGELOG.md lacks the line %q", line)
		}
	}
}
