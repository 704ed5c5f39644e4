package mutants

// These guards keep a restore from an object that no node wrote.
func init() {
	const test = "vault.TestOnlyANodesOwnObjectIsRead"
	table = append(table, []mutant{
		{"vault/a_signature_is_checked", test, unitTest, []patch{
			{"vault.Vault.verifying", `v.Verifier == nil`, `true`},
		}},
		{"vault/a_signature_covers_the_name", test, unitTest, []patch{
			{"vault.signedMessage", `o.Name()`, `""`},
		}},
		{"vault/a_signature_covers_the_content", test, unitTest, []patch{
			{"vault.signedMessage", `o.Name(), fileKey`, `o.Name(), fileKey[:0]`},
		}},
		{"vault/a_cut_upload_fails", "bucket.TestAnUploadThatFailsLeavesNothing", unitTest, []patch{
			{"bucket.parts.next", `p.buffer.Bytes(), err`, `p.buffer.Bytes(), func(error) error { return nil }(err)`},
		}},
		{"vault/large_objects_are_reread", "keeper.TestLaterDamageToALargeObjectIsFound", unitTest, []patch{
			{"keeper.scrub.chooseLarge", `len(large) == 0`, `true`},
		}},
		{"vault/rereads_have_a_budget", "keeper.TestLargeObjectsAreRereadInTurnAndWithinTheirBudget", unitTest, []patch{
			{"keeper.scrub.chooseLarge", `next.Receipt.Size > s.credit`, `false`},
		}},
	}...)
}
