package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/policy/sample"
)

func TestHotKeysNamesOnlyWhatItsUserMayRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		root, game := n.as("default"), n.as("game")
		root.match("HOTKEYS", `^\[\]$`)
		long := "b" + strings.Repeat("x", sample.LongestKey)
		for key, count := range map[string]int{"secret": 9, "a1": 5, long: 2} {
			for range count {
				root.send("GET " + key).reply()
			}
		}
		n.options.Writes.Keep(0, []byte("a1"))
		n.options.Reads.Local.Take(100)
		n.options.Writes.Take(100)

		root.match("HOTKEYS GET COUNT 2", `^\[\[key secret reads :9 writes :0\] \[key a1 reads :5 writes :1\]\]$`)
		game.match("HOTKEYS GET COUNT 1", `^\[\[key a1 `)
		game.match("hotkeys get", fmt.Sprintf(`^\[\[key a1 reads :5 writes :1\] \[prefix %s reads :2 writes :0\]\]$`, long[:sample.LongestKey]))
		n.game.Write = []string{"a", long}
		n.reload(n.root, n.game)
		n.as("game").mustNotShow("HOTKEYS", "secret|prefix")
		for _, bad := range []string{"GET COUNT 0", "GET COUNT 1001", "GET COUNT", "GET LIMIT 3", "START"} {
			root.match("HOTKEYS "+bad, "^-ERR ")
		}
	})
}
