//go:build !linux

package priority

// AllowBoosts does nothing here.
func AllowBoosts() {}
