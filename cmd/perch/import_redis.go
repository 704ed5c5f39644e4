package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// redisFlags holds the part of perch import's command line that is for a running Redis.
type redisFlags struct {
	from    string
	compare bool
}

func (r *redisFlags) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.from, "from", "", "copy the Redis or Valkey at this `URL`, such as redis://HOST:PORT (its password may be in $REDISCLI_AUTH)")
	// --compare is off because it copies nothing. Pass it after a copy, to check that. See journal/moving-in.md.
	cmd.Flags().BoolVar(&r.compare, "compare", false, "with --from, write nothing, and name the keys that differ")
	for _, forFiles := range []string{"place", "queue", "lane", "format", "header", "literal"} {
		cmd.MarkFlagsMutuallyExclusive("from", forFiles)
	}
}

func (r *redisFlags) run(cmd *cobra.Command, cluster *config.Cluster, region string, args []string) error {
	if r.from == "" {
		return errors.New("--compare needs --from")
	}
	if len(args) > 0 {
		return errors.New("give either a file or --from")
	}
	options, err := movein.ParseURL(r.from, os.Getenv("REDISCLI_AUTH"))
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	source, err := movein.ConnectSource(ctx, options)
	if err != nil {
		return err
	}
	defer source.Close()
	c, err := connectPatiently(cmd, cluster, region)
	if err != nil {
		return err
	}
	defer c.Close()
	for _, place := range source.LeftOut(ctx) {
		cmd.PrintErrln("this leaves out", place)
	}

	start := time.Now()
	bar := progress.New(cmd.ErrOrStderr(), "keys", source.DBSize(ctx).Val())
	report := &movein.Report{Progress: bar.Set, Trouble: func(key string, reason error) { cmd.PrintErrf("%.200q: %v\n", key, reason) }}
	if r.compare {
		err = compareWithRegion(cmd, cluster, c.Region(), source, report)
	} else {
		err = movein.Copy(ctx, source, c, report)
	}
	bar.Finish()
	switch {
	case err != nil:
		return fmt.Errorf("it stopped after %d keys, and can be run again: %w", report.Keys, err)
	case r.compare && report.Troubled > 0:
		return fmt.Errorf("%d of %d keys differ", report.Troubled, report.Keys)
	case r.compare:
		return announce(cmd, nil, "all %d keys are the same", report.Keys)
	case report.Troubled > 0:
		return fmt.Errorf("copied %d keys, but not the %d above", report.Keys-report.Troubled, report.Troubled)
	}
	return announce(cmd, nil, "copied %d keys in %v", report.Keys, time.Since(start).Round(100*time.Millisecond))
}

func compareWithRegion(cmd *cobra.Command, cluster *config.Cluster, region string, source movein.Server, report *movein.Report) error {
	login, err := logIn(cmd, cluster)
	if err != nil {
		return err
	}
	for _, n := range slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n config.Node) bool { return n.Region != region }) {
		var target movein.Server
		target, err = movein.Connect(cmd.Context(), &redis.Options{Addr: n.Client, Username: login.User, Password: login.Password, TLSConfig: login.TLS})
		if err == nil {
			defer target.Close()
			return movein.Compare(cmd.Context(), source, target, report)
		}
	}
	return errors.Join(fmt.Errorf("no node of %s answers", region), err)
}
