package movein

import (
	"strings"
	"testing"
)

// lab/compat moves in from real servers.
func TestWhatIsLeftOutIsNamed(t *testing.T) {
	for info, want := range map[string]string{
		"cluster_enabled:0\r\ndb2:keys=5,expires=1,subexpiry=0\r\n": "",
		"db2:keys=5,expires=0\r\ndb3:keys=70,expires=0\r\n":         "the 70 keys of database 3",
		"cluster_enabled:1\r\n":                                     "other masters",
		"db2:keys=5,expires=0,subexpiry=1\r\n":                      "single fields",
		"db2:keys=5,expires=0,keys_with_volatile_items=10\r\n":      "single fields",
	} {
		got := strings.Join(leftOut(info, 2), "; ")
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%q: got %q, want %q", info, got, want)
		}
	}
}
