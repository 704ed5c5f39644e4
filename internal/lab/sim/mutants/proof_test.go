package mutants

// These are the guards that keep a password from a removed node, and a hash from passing for a password.
func init() {
	const impostor = "access.TestANodeWithoutTheOldHashGetsNoPassword"
	table = append(table, []mutant{
		{"proof/is_bound_to_its_connection", "access.TestAProofIsOfNoUseOnAnotherConnection", unitTest, []patch{
			{"proof.bindingOf", `Data: data}`, `Data: make([]byte, len(data))}`},
		}},
		{"proof/a_new_hash_gets_no_password", "access.TestAProofLogsInWithEitherPasswordAndSendsNeither", unitTest, []patch{
			{"proof.Prover.LogIn", `isOld(factors[i])`, `true`},
		}},
		{"proof/the_node_proves_itself_first", impostor, unitTest, []patch{
			{"proof.Prover.LogIn", `all[i].Step(signatures[i]); err != nil`, `all[i].Step(signatures[i]); err != nil && false`},
		}},
		{"proof/an_old_hash_is_no_password", "access.TestAnOldHashTakesThePasswordAfterTheProof", unitTest, []patch{
			{"access.Exchange.Take", `before.passes[i].parsed.IsOld()`, `false`},
		}},
		{"proof/no_quick_proof_of_a_chosen_password", "access.TestAChosenPasswordGetsNoQuickProof", unitTest, []patch{
			{"proof.Prover.mayUse", `looksDrawn(p.password)`, `true`},
		}},
		{"proof/not_for_a_revoked_password", "access.TestAPasswordThatIsRevokedDuringItsProofGivesNoPass", unitTest, []patch{
			{"access.Exchange.Take", ` || before.passes[i].User() == nil`, ``},
		}},
	}...)
}
