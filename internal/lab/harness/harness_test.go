package harness

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAnAddressIsGivenOnceAndIsFreeForBothProtocols(t *testing.T) {
	given := map[string]bool{}
	for range 500 { // Without reservations, about 20 of these would come twice.
		address := FreeAddress()
		if given[address] {
			t.Fatalf("%s was given twice", address)
		}
		given[address] = true
		stream, err := net.Listen("tcp", address)
		must(err)
		datagrams, err := net.ListenPacket("udp", address)
		must(err)
		must(stream.Close())
		must(datagrams.Close())
	}
}

func TestARestartedProcessAppendsToItsLog(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	for range 2 {
		p, err := Start(exec.Command("/bin/sh", "-c", "echo started >&2; exit 3"), log)
		must(err)
		if p.Wait() == nil || p.ProcessState.ExitCode() != 3 {
			t.Errorf("it ended with %v, want status 3", p.Err)
		}
		p.Kill()
	}
	if text, _ := os.ReadFile(log); string(text) != "started\nstarted\n" {
		t.Errorf("the log is %q", text)
	}
}
