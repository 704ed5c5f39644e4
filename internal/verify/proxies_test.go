package verify

import (
	"testing"

	"github.com/perchdb/perch/internal/history"
)

// By their arguments alone, two entries could pass for two identical writes of which one was lost.
func TestAProxysTokenIsForgottenUnlessItRanTwice(t *testing.T) {
	ops := []history.Op{{Args: []string{"ONCE", "own", "INCR", "n"}}}
	log := []history.Entry{{Token: "own"}, {Token: "once"}, {Token: "twice"}, {Token: "twice"}}
	forgetProxiesTokens(ops, log)
	for i, want := range []string{"own", "", "", "twice"} {
		if log[i].Token != want {
			t.Errorf("entry %d has token %q, want %q", i, log[i].Token, want)
		}
	}
}
