//go:build !linux

package priority

import "context"

// BoostProcess does nothing here.
func BoostProcess(context.Context) {}
