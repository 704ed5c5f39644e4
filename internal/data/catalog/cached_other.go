//go:build !linux

package catalog

import "errors"

func readCached(uintptr, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }
