//go:build !linux

package scratch

import (
	"errors"
	"os"
)

const descriptors = "/dev/fd/"

func openUnnamed(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// Link gives the file a name. Only Linux can.
func (File) Link(string) error { return errors.ErrUnsupported }
