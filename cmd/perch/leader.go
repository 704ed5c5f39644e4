package main

import (
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
)

func newLeaderCommand() *cobra.Command {
	move := nodeCommand("move", "Hand the leadership to a voter, without disturbing writes", (*admin.Client).MoveLeader, "%s is the leader.")
	move.Long = `Hand the leadership to a voter, without disturbing writes. This does not pin it
there: if writes would be clearly quicker under another voter, it soon moves on.`
	return group("leader", "Choose the node that orders writes", move)
}
