package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load keys and values from a file or standard input",
		Long: `Load keys and values into a running cluster, from FILE or standard input. Each
line is a key, a tab and a value, in which \t, \n, \r, \\ and \xHH stand for any
other bytes. If it is interrupted, run it again and it goes on where it stopped.
A run stops all writes of earlier runs, so imports that are meant to run side by
side each need a --lane of their own. See docs/import.md.`,
		Example: `  perch import --config cluster.toml bans.tsv
  zcat bans.tsv.gz | perch import --config cluster.toml --place bans.place`,
		Args: cobra.MaximumNArgs(1),
	}
	place := cmd.Flags().String("place", "", "the `file` that keeps how far the import has got (default: FILE.place; none for standard input)")
	region := cmd.Flags().String("region", "", "the `region` whose nodes to write to (default: the nearest)")
	queue := cmd.Flags().Duration("queue", bulk.DefaultQueue, "how long the import may make writes wait; more is faster, and may cost a node its lease")
	lane := cmd.Flags().Uint8("lane", 0, "a `number` up to 255; an import stops any earlier one of the same user in the same lane")
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		if *region != "" && !slices.Contains(cluster.Regions(), *region) {
			return fmt.Errorf("the cluster has no region %q: choose among %v", *region, cluster.Regions())
		}
		input := os.Stdin
		if len(args) == 1 && args[0] != "-" {
			var err error
			if input, err = os.Open(args[0]); err != nil {
				return err
			}
			defer func() { _ = input.Close() }() // it was only read
			*place = cmp.Or(*place, args[0]+".place")
		}
		c, err := connectPatiently(cmd, cluster, *region)
		if err != nil {
			return err
		}
		defer c.Close()
		return runImport(cmd, input, &bulk.Import{Link: bulk.Over(c), Lane: int(*lane), PlaceFile: *place, Queue: *queue})
	})
}

// connectPatiently returns a client that rides out a takeover or a restart. It does
// not hedge, as that would send a node's whole backlog to another.
func connectPatiently(cmd *cobra.Command, cluster *config.Cluster, region string) (*client.Client, error) {
	login, err := logIn(cmd, cluster)
	if err != nil {
		return nil, err
	}
	options := client.Options{Username: login.User, Password: login.Password, TLS: login.TLS, Region: region, Timeout: time.Minute, DisableHedging: true}
	for _, n := range cluster.Nodes {
		options.Addrs = append(options.Addrs, n.Client)
	}
	return client.New(cmd.Context(), options)
}

func runImport(cmd *cobra.Command, input *os.File, im *bulk.Import) error {
	var size int64
	if info, err := input.Stat(); err == nil && info.Mode().IsRegular() {
		size = info.Size()
	}
	start, bar := time.Now(), progress.NewBytes(cmd.ErrOrStderr(), "importing", size)
	im.Input, im.Progress = input, bar.Set
	loaded, skipped, err := im.Run(cmd.Context())
	bar.Finish()
	if im.Restarted {
		cmd.PrintErrln("another import, a restore or a recovery came after the saved place, so this one started from the beginning")
	}
	if err != nil && loaded+skipped > 0 && !errors.Is(err, bulk.ErrSuperseded) {
		return fmt.Errorf("the import stopped after line %d, and can be run again: %w", loaded+skipped, err)
	}
	if skipped > 0 {
		cmd.PrintErrf("an earlier run had imported the first %d lines\n", skipped)
	}
	took := time.Since(start)
	return announce(cmd, err, "imported %d keys in %v, %.0f a second", loaded, took.Round(100*time.Millisecond), float64(loaded)/took.Seconds())
}
