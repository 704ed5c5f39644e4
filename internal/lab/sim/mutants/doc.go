// Package mutants is the test of the tests. It takes the protocol's guards away, one at
// a time, and demands that a named test then fails in a named way.
//
// The table is in table_test.go. Its patches reach the compiler only through an overlay,
// so no switch for them exists in the source or in any shipped binary. To try one:
//
//	go test ./internal/lab/sim/mutants -v -run 'TestMutants/R2'
package mutants
