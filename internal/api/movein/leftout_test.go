package movein

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// lab/compat moves in from real servers.
func TestWhatIsLeftOutIsNamed(t *testing.T) {
	parse := func(text string) info { return parseInfo(redis.NewCmdResult("# Keyspace\r\n"+text, nil)) }
	for text, want := range map[string]string{
		"cluster_enabled:0\r\ndb2:keys=5,expires=1,subexpiry=0\r\n": "",
		"db2:keys=5,expires=0\r\ndb3:keys=70,expires=0\r\n":         "the 70 keys of database 3",
		"cluster_enabled:1\r\n":                                     "other masters",
		"db2:keys=5,expires=0,subexpiry=1\r\n":                      "single fields",
		"db2:keys=5,expires=0,keys_with_volatile_items=10\r\n":      "single fields",
		"master_link_status:down\r\n":                               "replica",
		"master_link_status:up\r\n":                                 "replica",
		"evicted_keys:3\r\n":                                        "",
		"evicted_keys:0\r\n":                                        "reset",
		"cmdstat_flushall:calls=1,usec=5\r\n":                       "FLUSHALL",
		"evicted_keys:10\r\n":                                       "7 keys that the source evicted",
	} {
		got := leftOut(parse("evicted_keys:3\r\n"), parse(text), false, 2)
		if !strings.Contains(fmt.Sprint(got), want) || (got == nil) != (want == "") {
			t.Errorf("%q: got %v, want %q", text, got, want)
		}
	}
	if got := fmt.Sprint(leftOut(nil, nil, true, 0)); !strings.Contains(got, "other masters") || !strings.Contains(got, "could not check") {
		t.Errorf("a shard that refuses INFO: got %s", got)
	}
}
