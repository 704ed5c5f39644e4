package config

import (
	"reflect"
	"strings"
	"testing"
)

const oneNode = `
cluster = "c"
[[node]]
name = "a"
region = "r"
client = "127.0.0.1:1"
peer = "127.0.0.1:2"
admin = "127.0.0.1:3"
`

func TestDaemonAddress(t *testing.T) {
	const source = `clock_source = "daemon"` + "\n"
	for text, want := range map[string]string{
		source + oneNode: "127.0.0.1:323",
		source + `clock_daemon = "[::1]:4"` + oneNode:                                  "[::1]:4",
		source + `clock_daemon = "[::1]:4"` + oneNode + `clock_daemon = "127.0.0.2:5"`: "127.0.0.2:5",
	} {
		c, err := Parse([]byte(text))
		if err != nil || !c.UsesDaemon || c.DaemonAddress(c.Nodes[0]) != want {
			t.Fatalf("%s\ngives %+v, %v; want the daemon at %s", text, c, err, want)
		}
		if again, err := Parse(c.Marshal()); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("%+v comes back as %+v, %v", c, again, err)
		}
	}
}

func TestClockSettingsThatAreRefused(t *testing.T) {
	for settings, want := range map[string]string{
		`clock_source = "ntp"`: `give "daemon"`,
		`clock_source = "daemon"` + "\n" + `max_clock_offset = "1ms"`:      "remove one",
		`clock_source = "daemon"` + "\n" + `clock_daemon = "10.0.0.1:323"`: "loopback",
	} {
		if _, err := Parse([]byte(settings + oneNode)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %v; want %q", settings, err, want)
		}
	}
}
