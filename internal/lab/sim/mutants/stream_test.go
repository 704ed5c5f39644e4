package mutants

// These guards give each entry of the stream the same fields on every node.
func init() {
	const cut = "kv.TestTheStreamReadsTheSameHoweverItsRecordsAreCut"
	table = append(table, []mutant{
		{"stream/result_at_every_node", "sim.TestTheLogCanRedoWhatACrashLoses", wrongAnswer, []patch{
			{"kv.op.Run", `o.keepsResult`, `o.keepsResult && wantReply`},
		}},
		{"stream/old_entries_have_no_result", "kv.TestAnEntryFromAnEarlierReleasesLogHasNoResult", unitTest, []patch{
			{"kv.op.Run", `o.keepsResult`, `true`},
		}},
		{"stream/hash_goes_on_from_old_records", cut, unitTest, []patch{
			{"kv.scanEntries", `old.Hash`, `[hashSize]byte{}`},
		}},
		{"stream/open_record_counts", "kv.TestChoresInTheMiddleOfABatchTrimNothingEarly", unitTest, []patch{
			{"kv.stream.excess", `s.size-m.offset`, `s.size-uint64(len(s.open))-m.offset`},
		}},
		{"stream/trim_within_a_record_is_saved", cut, unitTest, []patch{
			{"kv.loadOldest", `position = binary.BigEndian.Uint64(value)`, ``},
		}},
	}...)
}
