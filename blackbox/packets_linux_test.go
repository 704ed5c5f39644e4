package main

import (
	"os"
	"strings"
	"testing"
)

func TestLinkOfPackets(t *testing.T) {
	if os.Getenv(insideVariable) != "" {
		device, err := makeDevice()
		if err != nil {
			t.Skip(err)
		}
		checkLink(t, device)
		return
	}
	cmd := inNamespaces(t.Context(), "test")
	cmd.Args = []string{os.Args[0], "-test.v", "-test.run=^TestLinkOfPackets$"}
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || strings.Contains(string(out), "--- SKIP") {
		t.Skipf("this system cannot emulate packets: %v %s", err, out)
	}
	if err != nil {
		t.Fatalf("%s", out)
	}
}
