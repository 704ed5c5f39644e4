package datagram

import (
	"runtime"
	"testing"
)

func TestMain(m *testing.M) {
	// A world's live heap is small, and its packets make gigabytes of garbage. The ballast is never
	// touched, and lets the collector run seldom.
	ballast := make([]byte, 64<<20*runtime.GOMAXPROCS(0))
	m.Run()
	runtime.KeepAlive(ballast)
}
