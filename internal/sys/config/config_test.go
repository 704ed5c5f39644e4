package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
)

const sample = `cluster = "kestrel"
max_clock_offset = "50ms"
write_budget = "250ms"
[[node]]
name   = "use-1"
region = "use"
client = "127.0.0.1:6401"
peer   = "127.0.0.1:7401"
admin  = "localhost:8401"

[[node]]
name   = "use-2"
region = "use"
client = "[::1]:6402"
peer   = "127.0.0.1:7402"
admin  = "127.0.0.1:8402"
voter  = false
`

func TestParse(t *testing.T) {
	c, err := Parse([]byte(sample))
	if err != nil {
		t.Fatal(err)
	}
	want := &Cluster{Name: "kestrel", MaxClockOffset: 50 * time.Millisecond, WriteBudget: 250 * time.Millisecond, Nodes: []Node{
		{"use-1", "use", "127.0.0.1:6401", "127.0.0.1:7401", "localhost:8401", true, share.Whole, "", "", ""},
		{"use-2", "use", "[::1]:6402", "127.0.0.1:7402", "127.0.0.1:8402", false, share.Whole, "", "", ""},
	}}
	if !reflect.DeepEqual(c, want) {
		t.Fatalf("got %+v, want %+v", c, want)
	}
	if _, err := c.Node("use-3"); err == nil || !strings.Contains(err.Error(), "use-1, use-2") {
		t.Errorf("looking up an absent node: %v", err)
	}
	if !c.AllLoopback() {
		t.Error("all addresses are loopback")
	}
	c.Nodes[1].Admin = "localhost.example.com:8402"
	if c.AllLoopback() {
		t.Error("one address is not loopback")
	}
}

func TestErrorsSayWhatToDo(t *testing.T) {
	for _, tc := range []struct{ old, new, want string }{
		{`voter  =`, `votr =`, `line 17: unknown field "node.votr"`},
		{`false`, `"no"`, "line 17"},
		{`"50ms"`, `50`, "line 2"},
		{`"50ms"`, `"-1s"`, "positive duration"},
		{`"kestrel"`, `"kestrel`, "line 1"},
		{`cluster = "kestrel"`, ``, "cluster is missing"},
		{`"use-2"`, `"use-1"`, `two nodes are named "use-1"`},
		{`"use-2"`, `"../x"`, "letters, digits"},
		{`:7402`, `:6401`, "both the client address of use-1 and the peer address of use-2"},
		{`:7402`, ``, "a host and a port"},
		{`:7402`, `:70000`, "1 to 65535"},
		{`127.0.0.1:7402`, `0.0.0.0:7402`, "at which others reach"},
		{`127.0.0.1:7402`, `:7402`, "at which others reach"},
		{`8401"`, "8401\"\nvoter = false", "no voter"},
		{`8402"`, "8402\"\nshare = \"3/2\"", `"3/2" is not a share`},
	} {
		_, err := Parse([]byte(strings.Replace(sample, tc.old, tc.new, 1)))
		if err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%s -> %s: got %v, want %q", tc.old, tc.new, err, tc.want)
		}
	}
}

func TestCheckPlacement(t *testing.T) {
	// A letter is a node's region; a capital makes it a reader.
	for regions, want := range map[string]string{
		"abc": "ok", "aabbc": "ok", "aaabbbc": "ok", "abcAAA": "ok",
		"a": "warning", "aab": "warning",
		"aaabc": "error", "aaaBC": "error", "abcd": "error", "abcdefghi": "error",
	} {
		var c Cluster
		for i, r := range strings.Split(regions, "") {
			c.Nodes = append(c.Nodes, Node{Name: fmt.Sprint(i), Region: strings.ToLower(r), Voter: r >= "a"})
		}
		got := "ok"
		if warning, err := c.CheckPlacement(); err != nil {
			got = "error"
		} else if warning != "" {
			got = "warning"
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", regions, got, want)
		}
	}
}

// Whatever parses must survive being written out and read back.
func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte(`node = [{name = "a", region = "b", client = "h:1", peer = "h:2", admin = "h:3"}]` + "\ncluster = 'c'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		again, err := Parse(c.Marshal())
		if err != nil || !reflect.DeepEqual(c, again) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

func TestErrorsQuoteNoPassword(t *testing.T) {
	for _, line := range []string{`password = "hunter2"`, `password_hash = hunter2`, "password_hash = 'hunter2'\nread = 7"} {
		if _, err := Parse([]byte("[[user]]\n" + line)); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Error(err)
		}
	}
}

func TestAFileSavedOnWindowsReadsTheSame(t *testing.T) {
	want, _ := Parse([]byte(sample))
	got, err := Parse([]byte("\uFEFF" + strings.ReplaceAll(sample, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
