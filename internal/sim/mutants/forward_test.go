package mutants

// These are the guards of reads that another node answers.
func init() {
	const newValue = "sim.TestR20FollowerOfALocalReadOfANewValueIsAskedAgain"
	table = append(table, []mutant{
		{"R20/follower_has_a_later_serial", "sim.TestR20FollowerThatOvertakesIsAskedAgain", wrongAnswer, []patch{
			{"sequence.Serial.follows", `s.Number > earlier.Number`, `true`},
		}},
		{"R20/follower_has_the_same_responder", "sim.TestR20FollowerOfARefusedReadIsAskedAgain/elsewhere", wrongAnswer, []patch{
			{"sequence.Serial.follows", `s.Responder == earlier.Responder`, `true`},
		}},
		{"R20/nothing_follows_a_logged_read", "sim.TestR20FollowerOfARefusedReadIsAskedAgain/logged", wrongAnswer, []patch{
			{"sequence.forwarding.noteAnsweredElsewhere", `f.lastSerial = Serial{}`, `if p.serial != nil && p.serial.Number == 0 { return }`},
		}},
		{"R20/follower_of_a_new_value", newValue + "/write", wrongAnswer, []patch{
			{"sequence.Queue.judgeFollower", `f.shown > p.leftAt`, `false`},
		}},
		{"R20/follower_of_a_held_read", newValue + "/held", wrongAnswer, []patch{
			{"sequence.Queue.noteFinished", `q.noteShown(p.Hashes)`, ``},
		}},
		{"R20/follower_of_a_flush", newValue + "/flush", wrongAnswer, []patch{
			{"gate.Gate.LastRevealed", `g.permit.Load().reopened`, `0`},
		}},
		{"R20/responder_keeps_the_order", "sim.TestR20ResponderKeepsAConnectionInOrder", wrongAnswer, []patch{
			{"forward.caller.take", `read.Connection == 0`, `true`},
		}},
		{"R20/followers_leave_at_once", "sim.TestR20ForwardedReadsTravelTogether", timing, []patch{
			{"sequence.Queue.Forwarded", `f.reached = 1`, ``},
		}},
		{"R20/followers_pass_local_reads", "sim.TestR20ForwardedReadsTravelTogether", timing, []patch{
			{"sequence.Queue.sendFollower", `return local`, `return false`},
		}},
		{"R20/following_ends", "sim.TestR20ForwardedReadsTravelTogether", timing, []patch{
			{"sequence.Queue.sendFollower", `f.lastRefused < q.commands[0].place().number`, `false`},
		}},
	}...)
}
