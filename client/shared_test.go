package client

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestNoCommandChangesASharedConnection(t *testing.T) {
	c := connect(t, fakeserver.Start(t, "a"), Options{})
	for _, name := range []string{"AUTH", "hello", "RESET", "QUIT"} {
		command := newCommand(name, "3")
		for _, form := range []Command{*command, Spelled(command.AppendTo(nil), true)} {
			if _, err := c.Run(t.Context(), &form); !errors.Is(err, errSharedConnection) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
