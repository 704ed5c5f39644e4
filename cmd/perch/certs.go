package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make the cluster's certificates",
		Long: `Make an authority, and a certificate for each node, in the folder that the cluster
file names as certs. Run it again after adding a node: what exists is kept.
A certificate names its node's hosts, so pass --renew if you have changed one.

Each machine needs ca.crt, and its own node-NAME.crt and node-NAME.key. Clients
need ca.crt. Keep ca.key away from them all. A running node takes up new files
on SIGHUP.`,
		Args: cobra.NoArgs,
	}
	path := configFlag(cmd)
	// --renew gives every node a new certificate; there is no gain to measure. It is off so that a run after adding a
	// node leaves the others' files alone. Pass it before the certificates' two years end (docs/security.md).
	// journal/runs/first-use.md records a trial.
	renew := cmd.Flags().Bool("renew", false, "replace every node's certificate, and keep the authority")
	cmd.RunE = func(*cobra.Command, []string) error {
		cluster, err := config.Load(*path)
		if err != nil {
			return err
		}
		made, err := certs.Make(cluster, *renew)
		if len(made) == 0 {
			return announce(cmd, err, "Every node has a certificate already. To replace them, pass --renew.")
		}
		return announce(cmd, err, "Made, each with its key:\n  %s", strings.Join(made, "\n  "))
	}
	return cmd
}
