package mutants

// These are the guards of an edge that looks after itself: its members, its dead sockets and its neighbours' large replies.
func init() {
	const (
		stray    = "logid.TestAStrayCannotVoteItselfInByItsMembers"
		restore  = "logid.TestARestoreMayStandWhereTheMembersStood"
		unheeded = "client.TestWhoseMembersAreNotFollowed"
	)
	table = append(table, []mutant{
		{"seeds/members_cast_no_vote", stray, unitTest, []patch{
			{"logid.Choice.countVotes", `c.claims.among(w)`, `c.claims`},
		}},
		{"seeds/an_outvoted_clusters_members_are_no_heirs", stray, unitTest, []patch{
			{"logid.Choice.successor", `c.standing == outvoted, `, ``},
		}},
		{"seeds/two_heirs_are_none", restore, unitTest, []patch{
			{"logid.Choice.successor", `return 0`, `return heir.Cluster`},
		}},
		{"seeds/only_a_leased_node_corrects_a_list", "client.TestANodeWithoutALeaseIsHeardOnlyAboutLaterMembers", unitTest, []patch{
			{"client.conn.hearMembers", `claim.IsLeased`, `true`},
		}},
		{"seeds/no_client_goes_round_its_edge", unheeded, unitTest, []patch{
			{"client.membersIn", `return ""`, ``},
		}},
		{"seeds/a_lent_reply_is_copied_if_it_waits", "edge.TestAReplyThatMustWaitIsCopied", unitTest, []patch{
			{"edge.conn.leave", `r.reply = bytes.Clone(r.reply)`, `_ = bytes.Clone(r.reply)`},
		}},
		{"seeds/a_sieve_skips_classes", "notify.TestASieveRulesOutNoMatch", unitTest, []patch{
			{"kv.PatternLiterals", `g, _ = g[length:].cut(0)`, `g = g[length+1:]`},
		}},
		{"seeds/a_unix_socket_has_no_resets", "poll.TestADepartureShowsAtAUnixSocket", unitTest, []patch{
			{"poll.socket.IsReset", `s.isUnix`, `false`},
		}},
	}...)
}
