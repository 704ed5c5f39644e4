package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestNoCommandChangesASharedConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, fakeserver.Start(t, "a"), Options{})
		for _, name := range []string{"AUTH", "hello", "RESET", "QUIT"} {
			command := newCommand(name, "3")
			for _, form := range []Command{*command, Spelled(command.AppendTo(nil), true)} {
				if _, err := c.Run(t.Context(), &form); !errors.Is(err, errSharedConnection) {
					t.Errorf("%s: %v", name, err)
				}
			}
		}
	})
}

// The first copy has run, and a reload takes the login away before the second.
func TestAWriteInDoubtStaysSoAfterNoAuth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		var hasRun atomic.Bool
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			switch {
			case args[0] != "SET":
				return run()
			case hasRun.Swap(true):
				return "-NOAUTH Authentication required.\r\n"
			}
			run()
			return "-UNKNOWN slow\r\n"
		})
		if err := connect(t, cluster, Options{}).Set(t.Context(), "k", nil); !errors.Is(err, ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}
