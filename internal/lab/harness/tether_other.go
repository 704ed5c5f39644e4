//go:build !linux

package harness

import "os/exec"

// Only Linux can kill a child when its parent dies.
func tether(*exec.Cmd) {}
