package history

import (
	"slices"
	"strings"
	"testing"
)

// inTransactions makes each MGET a transaction, with a step for each key. The second
// step's reply is an array.
func inTransactions(ops []Op, log []Entry) ([]Op, []Entry) {
	for i := range ops {
		op := &ops[i]
		if op.Args[0] != "MGET" {
			continue
		}
		op.Args = []string{"EXEC", "2", "GET", op.Args[1], "2", "MGET", op.Args[2]}
		if op.Outcome == Done {
			first, second, _ := cutBulk(strings.TrimPrefix(op.Reply, "*2\r\n"))
			op.Reply = array([]string{first, array([]string{second})})
		}
	}
	return ops, log
}

// A search that runs one key past the version that an open transaction read finds
// out only when that transaction is due, which after a stall is far too late.
func TestAcceptsTransactionsThatReadDuringAStall(t *testing.T) {
	for seed := range uint64(3) {
		ops, log := inTransactions(generate(seed, shape{ops: 1500, keys: 8, concurrency: 300}))
		if got := Check(ops, Options{Log: log}); !got.OK() {
			t.Errorf("seed %d: %v", seed, got)
		}
	}
}

func TestNarrowingKeepsCorrectTransactions(t *testing.T) {
	for seed := range uint64(500) {
		ops, log := inTransactions(generate(seed, shape{ops: 100, keys: 2, concurrency: 20}))
		if !passesNarrowed(ops, log) {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestRejectsATornTransaction(t *testing.T) {
	ops := []Op{
		done(0, 9, "EXEC 3 SADD x a 3 SADD y a", array(slices.Repeat([]string{integer(1)}, 2))),
		done(0, 9, "EXEC 2 SMEMBERS x 3 SISMEMBER y a", array([]string{array([]string{bulk("a")}), integer(0)})),
	}
	if got := Check(ops, Options{Log: logOf("EXEC 3 SADD x a 3 SADD y a")}); got.Kind != WrongAnswer {
		t.Fatal(got)
	}
}
