// Package powercut tests that a cluster keeps its writes when all voters lose power at once.
//
// SIGKILL cannot show that, since the system still writes out what was never synced. Here each node is a
// real process whose disk is in its own memory. At a cut it leaves behind only the bytes and names that it had synced.
package powercut
