package abuse

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/perchdb/perch/internal/data/kv"
)

// These offences send small commands that are much work.

const tooMuchInFlight = "TRYAGAIN.*too much work"

func init() {
	offences = append(offences,
		offence{name: "costly-writes", prepare: storeBlob, commit: rewriteBlob, told: tooMuchInFlight},
		offence{name: "costly-transactions", prepare: storeLargeSet, commit: repeatLargestTransactions, told: "is too much work"},
		offence{name: "costly-surprises", commit: growKeysUnderCheapWrites, told: "values grew"},
		offence{name: "many-keys", commit: nameKeys(kv.MaxWrittenKeys), told: "TRYAGAIN"},
		offence{name: "too-many-keys", commit: nameKeys(16 << 10), told: "may name at most"},
	)
}

func rewriteBlob(o *offender) {
	o.flood(8, 1000, func() []byte { return command("TAGGED", "t", "SETRANGE", "offender:blob", "0", "x") })
}

// repeatLargestTransactions sends some that are just within the limit on work, and some over it.
func repeatLargestTransactions(o *offender) {
	o.usersAtEveryNode(4, func(s *session) {
		const count = 20
		for working := true; working; {
			steps := 5 + rand.IntN(6)
			removals := bytes.Repeat(command("SREM", "offender:set", "\xff"), steps)
			transaction := slices.Concat(command("MULTI"), removals, command("EXEC"))
			working = s.pipeline(bytes.Repeat(transaction, count), (steps+2)*count)
		}
	})
}

// growKeysUnderCheapWrites enlarges keys after other nodes have found them empty.
func growKeysUnderCheapWrites(o *offender) {
	key := func() string { return fmt.Sprint("offender:", rand.IntN(4)) }
	o.flood(2, 2000, func() []byte {
		switch rand.IntN(100) {
		case 0:
			return command("SETRANGE", key(), "1000000", "x")
		case 1, 2, 3:
			return command("DEL", key())
		}
		return command("EXPIRE", key(), fmt.Sprint(100+rand.IntN(100)))
	})
}

func nameKeys(count int) func(*offender) {
	return func(o *offender) {
		args := []string{"MSET"}
		for i := range count {
			args = append(args, fmt.Sprint("offender:", i), "")
		}
		write := command(args...)
		o.flood(4, 16, func() []byte { return write })
	}
}
