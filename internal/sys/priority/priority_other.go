//go:build !linux

package priority

// YieldToBoosts does nothing here.
func YieldToBoosts() {}
