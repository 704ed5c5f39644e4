package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
)

func TestAnInterruptedCommandSaysSo(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	got := complaint(ctx, fmt.Errorf("the import stopped after line 7, and can be run again: %w", ctx.Err()))
	if want := "perch: the import stopped after line 7, and can be run again: interrupted"; got != want {
		t.Errorf("it says %q, want %q", got, want)
	}
}

// It would be written as another prefix, and give rights over other keys.
func TestUserRefusesAPrefixThatIsNotUTF8(t *testing.T) {
	root := newRootCommand()
	root.SetArgs([]string{"user", "game", "--write", "\xff"})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
		t.Errorf("got %v", err)
	}
}
