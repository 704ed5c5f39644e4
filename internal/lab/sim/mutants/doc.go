// Package mutants is the test of the tests. It takes the protocol's guards away, one at
// a time, and demands that a named test then fails in a named way.
//
// The table begins in table_test.go. Its patches reach the compiler only through an overlay,
// so no switch for them exists in the source or in any shipped binary. Only the chosen mutants are built:
//
//	go test ./internal/lab/sim/mutants -v -run 'TestMutants/R2'         # by name
//	go test ./internal/lab/sim/mutants -v -files internal/api/edge      # by the files of their patches and tests
//	go test ./internal/lab/sim/mutants -v -since origin/main            # by the files that have changed
//	go test ./internal/lab/sim/mutants -v -tests 'edge.TestAStop'       # by the test that must fail
package mutants
