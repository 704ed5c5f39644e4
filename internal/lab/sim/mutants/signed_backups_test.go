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
	}...)
}
