package node

import "testing"

func TestALoopbackAddressIsBoundAlone(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.2:1":          "127.0.0.2:1",
		"[::1]:1":              "[::1]:1",
		"[::1%lo]:1":           "[::1%lo]:1",
		"[::ffff:127.0.0.1]:1": "[::ffff:127.0.0.1]:1",
		"LocalHost:1":          "LocalHost:1",
		"10.0.0.1:1":           ":1",
		"use-1.example.net:1":  ":1",
	} {
		if got := bindAddress(address); got != want {
			t.Errorf("%s is bound as %s, not %s", address, got, want)
		}
	}
}
