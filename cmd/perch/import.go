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
	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

type importFlags struct {
	place, region, undo string
	queue               time.Duration
	lane                uint8
	acceptsGap          bool
	check               bulk.Check
	source              redisFlags
}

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

A file of perch export is known by its first line. Each of its keys replaces the
cluster's in one step, with its type and TTL. Other keys with its prefix stay,
unless --mirror deletes them. With --undo and a later export, it takes back only
what changed between the two, and keeps all that has been written since.

With --from, it copies a running Redis or Valkey, with types and lifetimes, and
replaces each key in one step. It names whatever it could not copy, and then
fails. It also fails if Perch has keys that the source lacks, unless --mirror
deletes them or --merge keeps them. Writes to the source meanwhile may be
missed, so stop them before the last run. Then run it with --compare.`,
		Example: `  perch import --config cluster.toml bans.tsv
  perch import --config cluster.toml --header bans.csv
  zcat bans.tsv.gz | perch import --config cluster.toml --place bans.place
  perch import --config cluster.toml before-deploy.jsonl --undo after-deploy.jsonl
  perch import --config cluster.toml --from redis://old-cache:6379`,
		Args: cobra.MaximumNArgs(1),
	}
	var f importFlags
	cmd.Flags().StringVar(&f.place, "place", "", "the `file` that keeps how far the import has got (default: FILE.place; none for standard input)")
	cmd.Flags().StringVar(&f.region, "region", "", "the `region` whose nodes to write to (default: the nearest)")
	cmd.Flags().DurationVar(&f.queue, "queue", bulk.DefaultQueue, "how long the import may make writes wait; more is faster, and may cost a node its lease")
	cmd.Flags().Uint8Var(&f.lane, "lane", 0, "a `number` up to 255; an import stops any earlier one of the same user in the same lane")
	cmd.Flags().StringVar(&f.undo, "undo", "", "a later export `file` than FILE; take back only the changes between the two")
	// --accept-gap is off because the undo may then take away a later write. Pass it once the undo has refused, if the
	// damage is worse than that risk. See journal/export.md.
	cmd.Flags().BoolVar(&f.acceptsGap, "accept-gap", false, "with --undo, go on although the log no longer shows all later writes, and so risk undoing some")
	cmd.Flags().StringVar((*string)(&f.check.Format), "format", "", "the input's `format`: tsv, csv or jsonl (default: by FILE's name, or else tsv)")
	// These two settle what a file means; there is no gain to measure. They are off because a wrong guess stores wrong
	// keys, so such a file is refused. Pass the one that the refusal names. See journal/bugs/import-misreads-files.md.
	cmd.Flags().BoolVar(&f.check.Header, "header", false, "skip the first row, which names the columns")
	cmd.Flags().BoolVar(&f.check.Literal, "literal", false, "load an edited export, or what looks like a header, a spreadsheet's quotes or raw bytes, and let a key's last line win")
	f.source.declare(cmd)
	for _, other := range []string{"from", "mirror", "merge"} {
		cmd.MarkFlagsMutuallyExclusive("undo", other)
	}
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		switch {
		case f.region != "" && !slices.Contains(cluster.Regions(), f.region):
			return fmt.Errorf("the cluster has no region %q: choose among %v", f.region, cluster.Regions())
		case f.acceptsGap && f.undo == "":
			return errors.New("--accept-gap needs --undo")
		case f.source.from != "" || f.source.compare || f.source.partial:
			return f.source.run(cmd, cluster, f.region, int(f.lane), args)
		case slices.ContainsFunc(args, movein.IsDumpFile):
			return movein.ErrDumpFile
		case len(args) == 0 || args[0] == "-":
			return f.importFile(cmd, cluster, os.Stdin)
		}
		input, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = input.Close() }() // it was only read
		f.place = cmp.Or(f.place, args[0]+".place")
		return f.importFile(cmd, cluster, input)
	})
}

func (f *importFlags) importFile(cmd *cobra.Command, cluster *config.Cluster, input *os.File) error {
	check := &f.check
	check.Format = cmp.Or(check.Format, bulk.FormatOf(input.Name()))
	if err := check.Validate(); err != nil {
		return err
	}
	login, err := logIn(cmd, cluster)
	if err != nil {
		return err
	}
	c, err := connectPatiently(cmd, cluster, login, f.region)
	if err != nil {
		return err
	}
	defer c.Close()
	typed := exportImport{cmd: cmd, cluster: cluster, login: login, flags: f}
	var size int64
	var isExport bool
	spool, err := checkInput(cmd, input, func(isPiped bool, open func() io.Reader) (err error) {
		err = typed.prepare(open)
		if isExport = err != export.ErrNotAnExport; isExport { //nolint:errorlint // If it is wrapped, it is about the file of --undo.
			return err
		}
		if f.undo != "" || f.source.mirror || f.source.merge {
			return fmt.Errorf("--mirror and --merge need --from or an export, and --undo an export, but %w", err)
		}
		check.Piped, check.Open = isPiped, open
		size, err = check.Run()
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	if isExport {
		typed.file.Open = spool.Open
		return typed.run(movein.Target{Link: bulk.Over(c), User: login.User, Lane: int(f.lane)}, c.Region())
	}
	return runImport(cmd, size, &bulk.Import{Link: bulk.Over(c), Input: spool.Open(), Layout: check.Layout, Lane: int(f.lane), PlaceFile: f.place, Queue: f.queue})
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

// checkInput lets check read the input behind a progress bar. A signal ends it even while a pipe is silent.
func checkInput(cmd *cobra.Command, input *os.File, check func(isPiped bool, open func() io.Reader) error) (*bulk.Spool, error) {
	bar := progress.NewBytes(cmd.ErrOrStderr(), "checking", 0)
	defer bar.Finish()
	var spool *bulk.Spool
	done := make(chan error, 1)
	go func() {
		var err error
		if spool, err = bulk.NewSpool(input); err == nil {
			err = check(spool.Piped, func() io.Reader { return bufio.NewReaderSize(bar.Follow(spool.Open()), 1<<20) })
		}
		done <- err
	}()
	select {
	case err := <-done:
		return spool, err
	case <-cmd.Context().Done():
		return nil, cmd.Context().Err()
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
