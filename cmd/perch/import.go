package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load keys and values from a file, standard input or a running Redis",
		Long: `Load keys and values into a running cluster, from FILE or standard input. The
end of FILE's name gives its format:

  .csv     key,value
  .jsonl   {"key": "ban:42", "value": "cheating"}
  other    a key, a tab and a value; \t, \n, \r, \\ and \xHH stand for other bytes

The whole input is checked first, and nothing is written if it could be misread.
If it is interrupted, run it again and it goes on where it stopped.
A run stops all writes of earlier runs, so imports that are meant to run side by
side each need a --lane of their own.

With --from, it copies a running Redis or Valkey, with types and lifetimes, and
replaces each key in one step. It names whatever it could not copy, and then
fails. It also fails if Perch has keys that the source lacks, unless --mirror
deletes them or --merge keeps them. Writes to the source meanwhile may be
missed, so stop them before the last run. Then run it with --compare.`,
		Example: `  perch import --config cluster.toml bans.tsv
  perch import --config cluster.toml --header bans.csv
  zcat bans.tsv.gz | perch import --config cluster.toml --place bans.place
  perch import --config cluster.toml --from redis://old-cache:6379`,
		Args: cobra.MaximumNArgs(1),
	}
	place := cmd.Flags().String("place", "", "the `file` that keeps how far the import has got (default: FILE.place; none for standard input)")
	region := cmd.Flags().String("region", "", "the `region` whose nodes to write to (default: the nearest)")
	queue := cmd.Flags().Duration("queue", bulk.DefaultQueue, "how long the import may make writes wait; more is faster, and may cost a node its lease")
	lane := cmd.Flags().Uint8("lane", 0, "a `number` up to 255; an import stops any earlier one of the same user in the same lane")
	var check bulk.Check
	cmd.Flags().StringVar((*string)(&check.Format), "format", "", "the input's `format`: tsv, csv or jsonl (default: by FILE's name, or else tsv)")
	// These two settle what a file means; there is no gain to measure. They are off because a wrong guess stores wrong
	// keys, so such a file is refused. Pass the one that the refusal names. See journal/bugs/import-misreads-files.md.
	cmd.Flags().BoolVar(&check.Header, "header", false, "skip the first row, which names the columns")
	cmd.Flags().BoolVar(&check.Literal, "literal", false, "load what looks like a header, a spreadsheet's quotes or raw bytes as data, and let a key's last line win")
	var source redisFlags
	source.declare(cmd)
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		if *region != "" && !slices.Contains(cluster.Regions(), *region) {
			return fmt.Errorf("the cluster has no region %q: choose among %v", *region, cluster.Regions())
		}
		if source != (redisFlags{}) {
			return source.run(cmd, cluster, *region, int(*lane), args)
		}
		if slices.ContainsFunc(args, movein.IsDumpFile) {
			return movein.ErrDumpFile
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
		check.Format = cmp.Or(check.Format, bulk.FormatOf(input.Name()))
		if err := check.Validate(); err != nil {
			return err
		}
		login, err := logIn(cmd, cluster)
		if err != nil {
			return err
		}
		c, err := connectPatiently(cmd, cluster, login, *region)
		if err != nil {
			return err
		}
		defer c.Close()
		size, err := checkInput(cmd, input, &check)
		if err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		return runImport(cmd, size, &bulk.Import{Link: bulk.Over(c), Input: check.Open(), Layout: check.Layout, Lane: int(*lane), PlaceFile: *place, Queue: *queue})
	})
}

// connectPatiently returns a client that rides out a takeover or a restart. It does
// not hedge, as that would send a node's whole backlog to another.
func connectPatiently(cmd *cobra.Command, cluster *config.Cluster, login access.Login, region string) (*client.Client, error) {
	options := client.Options{Username: login.User, Password: login.Password, TLS: login.TLS, Region: region, Timeout: time.Minute, DisableHedging: true}
	options.SendPassword = login.SendPassword
	for _, n := range cluster.Nodes {
		options.Addrs = append(options.Addrs, n.Client)
	}
	return client.New(cmd.Context(), options)
}

// checkInput sets check.Open, and returns the size of the input's text. A signal ends it even while a pipe is silent.
func checkInput(cmd *cobra.Command, input *os.File, check *bulk.Check) (int64, error) {
	bar := progress.NewBytes(cmd.ErrOrStderr(), "checking", 0)
	defer bar.Finish()
	var size int64
	done := make(chan error, 1)
	go func() {
		spool, err := bulk.NewSpool(input)
		if err == nil {
			check.Piped = spool.Piped
			check.Open = func() io.Reader { return bufio.NewReaderSize(bar.Follow(spool.Open()), 1<<20) }
			size, err = check.Run()
			check.Open = spool.Open
		}
		done <- err
	}()
	select {
	case err := <-done:
		return size, err
	case <-cmd.Context().Done():
		return 0, cmd.Context().Err()
	}
}

func runImport(cmd *cobra.Command, size int64, im *bulk.Import) error {
	start, bar := time.Now(), progress.NewBytes(cmd.ErrOrStderr(), "importing", size)
	im.Progress = bar.Set
	loaded, skipped, err := im.Run(cmd.Context())
	bar.Finish()
	if im.Restarted {
		cmd.PrintErrln("an upgrade, another import, a restore or a recovery came after the saved place, so this one started from the beginning")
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
