package main

import "testing"

func TestAFlagsSizeWithACommaIsRefused(t *testing.T) {
	if size, err := parseSize("memory", "1,5GiB", 0); err == nil {
		t.Errorf("--memory 1,5GiB gives %d bytes", size)
	}
	if size, err := parseCacheSize("1,5GiB"); err == nil {
		t.Errorf("--cache 1,5GiB gives %d bytes", size)
	}
}
