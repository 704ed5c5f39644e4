package bucket

import (
	"strings"
	"testing"
)

// Open contacts nothing.
func TestABadLocationNamesItsFault(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, want := range map[string]string{
		"backups":                                "absolute path",
		"s3://":                                  "s3://BUCKET",
		"s3://id:secret@b/p":                     "no credentials",
		"s3://b/p?endpont=http://127.0.0.1":      `not "endpont"`,
		"s3://b/p?endpoint=":                     "exactly one value",
		"s3://b/p&endpoint=http://127.0.0.1":     "needs a question mark",
		"s3://b?region=r;endpoint=http://[::1]":  "semicolon",
		"s3://b?region=r?endpoint=http://[::1]":  "only one question mark",
		"s3://b/p?endpoint=127.0.0.1:9000":       "https://HOST",
		"s3://b/p?endpoint=http://127.0.0.1/b":   "no path",
		"s3://b/p?endpoint=http://i:secret@host": "https://HOST",
		"s3://b/p?endpoint=http://127.0.0.1/":    "AWS_ACCESS_KEY_ID",
	} {
		_, err := Open(location)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: got %v, want %q", location, err, want)
		}
	}
}
