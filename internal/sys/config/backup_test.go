package config

import (
	"fmt"
	"strings"
	"testing"

	"filippo.io/age"
)

func TestBadBackupSettingsAreNamed(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		t.Fatal(err)
	}
	keys := fmt.Sprintf("public_keys = [%q]\n", key.Recipient())
	for table, want := range map[string]string{
		`to = "/b"`: "public_keys is empty",
		fmt.Sprintf("to = '/b'\npublic_keys = [%q]", key): "is no public key",
		keys + "to = 'b'":                "absolute path",
		keys + "to = '/b'\nkeep = '7d'":  `backup.keep is "7d"`,
		keys + "to = '/b'\nevery = '1s'": "must lie between",
		keys + "to = '/b'\nkep = '1h'":   `unknown field "backup.kep"`,
	} {
		_, err := Parse([]byte("cluster = 'c'\n[backup]\n" + table))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
