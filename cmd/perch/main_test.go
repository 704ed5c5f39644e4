package main

import (
	"context"
	"fmt"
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
