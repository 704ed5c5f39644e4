//go:build !linux

// Package trap stops chosen system calls of a child process. Only Linux can do that.
package trap

import (
	"context"
	"errors"
)

// A Call never occurs here.
type Call struct{}

// Handlers gives, for each number of a system call, what to do with it.
type Handlers map[int]func(*Call)

// Install fails.
func Install(context.Context, Handlers) error { return errors.New("it needs Linux") }
