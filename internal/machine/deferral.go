package machine

// A Deferral says that the log has not run a command, and that its origin must send it again.
//
// No command may pass an earlier one of its connection. So the log defers all of those
// that follow, until it meets the connection's Machine.Resume.
type Deferral struct {
	Connection uint64 // zero if the command keeps no order

	// Follows says that an earlier command of the connection is the cause.
	Follows bool

	// Outgrew says that the command needs more work than its origin allowed it.
	Outgrew bool

	// LacksInputs says that it came without the old value of some key, or with one that was too old (R34).
	LacksInputs bool

	// Refusal, unless nil, says that the time is in doubt, and the command's result with it. Its origin gives it this error.
	Refusal error
}
