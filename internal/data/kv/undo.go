package kv

import (
	"errors"
	"fmt"
)

// An undone error takes back all that its script, or the transaction around that, has written.
type undone struct{ error }

// A limitError says that a command has passed one of Perch's own limits. Redis would have run it, so
// the script or transaction around it is not written to go on without it.
type limitError struct{ error }

func limitErrorf(format string, args ...any) error { return limitError{fmt.Errorf(format, args...)} }

// isUndoneBy reports whether a step's error takes back the whole call. After any other, the earlier writes stay, as in Redis.
func (c *call) isUndoneBy(err error) bool {
	if _, ok := err.(undone); ok {
		return true
	}
	_, isLimit := errors.AsType[limitError](err)
	return isLimit && c.isMended()
}
