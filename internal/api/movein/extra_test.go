package movein

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
)

func TestEachOfAUsersKeysIsSearchedOnce(t *testing.T) {
	if got := outermost([]string{"game:1:", "ban:", "game:", "game:", "gamer"}); !slices.Equal(got, []string{"ban:", "game:", "gamer"}) {
		t.Errorf("the prefixes are %q", got)
	}
	if got := kv.PatternFor(`a[1]*?\`); got != `a\[1]\*\?\\*` {
		t.Errorf("the pattern is %s", got)
	}
}
