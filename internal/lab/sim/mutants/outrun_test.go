package mutants

// What keeps expiry abreast of writes.
func init() {
	lateOrUnchecked := failure{"late lock or unchecked writer", stall.pattern + `|` + unbounded.pattern}
	table = append(table, []mutant{
		{"expiry/goes_on_between_rounds", "sim.TestExpiryKeepsUpWithSteadyWrites", stall, []patch{
			{"kv.Machine.MoreChores", `now.Wall == 0`, `now.Wall == now.Wall`},
		}},
		{"expiry/slows_writers", "sim.TestWritersThatOutrunExpiryAreSlowed", lateOrUnchecked, []patch{
			{"expiry.Brake.Review", `late > promise`, `late > promise && false`},
		}},
		{"expiry/lets_a_lock_pass", "sim.TestWritersThatOutrunExpiryAreSlowed", stall, []patch{
			{"expiry.Brake.Holds", `!isLone`, `true`},
		}},
	}...)
}
