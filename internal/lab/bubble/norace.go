//go:build !race

package bubble

func spareRaceDetector() (undo func()) { return func() {} }
