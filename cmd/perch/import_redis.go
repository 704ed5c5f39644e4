package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// redisFlags holds the part of perch import's command line that is for a running Redis.
type redisFlags struct {
	from    string
	compare bool
	partial bool
}

func (r *redisFlags) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.from, "from", "", "copy the Redis or Valkey at this `URL`, such as redis://HOST:PORT (its password may be in $REDISCLI_AUTH)")
	// --compare is off because it copies nothing. Pass it after a copy, to check that. See journal/moving-in.md.
	cmd.Flags().BoolVar(&r.compare, "compare", false, "with --from, write nothing, and name the keys that differ")
	// --partial is off because a script would take a part for the whole. Pass it for each master of a Redis Cluster, or once
	// the message has shown that nothing needed is left out. See journal/bugs/import-misses-cluster-shards-without-info.md.
	cmd.Flags().BoolVar(&r.partial, "partial", false, "with --from, succeed although the source has, or may have, other shards, databases or data that this leaves out")
	for _, forFiles := range []string{"place", "queue", "format", "header", "literal"} {
		cmd.MarkFlagsMutuallyExclusive("from", forFiles)
	}
}

func (r *redisFlags) run(cmd *cobra.Command, cluster *config.Cluster, region string, lane int, args []string) error {
	if r.from == "" && r.partial {
		return errors.New("--partial needs --from")
	}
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
	login, err := logIn(cmd, cluster)
	if err != nil {
		return err
	}
	c, err := connectPatiently(cmd, cluster, login, region)
	if err != nil {
		return err
	}
	defer c.Close()

	start := time.Now()
	bar := progress.New(cmd.ErrOrStderr(), "keys", source.CountKeys(ctx))
	report := &movein.Report{Progress: bar.Set, Trouble: func(key string, reason error) { cmd.PrintErrf("%.200q: %v\n", key, reason) }}
	if r.compare {
		err = compareWithRegion(cmd, cluster, login, c.Region(), source, report)
	} else {
		err = movein.Copy(ctx, source, movein.Target{Link: bulk.Over(c), User: login.User, Lane: lane}, report)
	}
	bar.Finish()
	var omissions []movein.Omission
	if err == nil {
		omissions, err = source.LeftOut(ctx)
	}
	if err != nil {
		return fmt.Errorf("it stopped after %d keys, and can be run again: %w", report.Keys, err)
	}
	return r.conclude(cmd, report, omissions, time.Since(start))
}

// conclude succeeds only if nothing is missing that the command line has not left out itself.
func (r *redisFlags) conclude(cmd *cobra.Command, report *movein.Report, omissions []movein.Omission, took time.Duration) error {
	isAsMeant := true
	for _, omission := range omissions {
		cmd.PrintErrln("this leaves out", omission.What)
		isAsMeant = isAsMeant && omission.OtherDatabase && movein.NamesDatabase(r.from)
	}
	result := fmt.Sprintf("copied %d keys in %v", report.Keys, took.Round(100*time.Millisecond))
	if r.compare {
		result = fmt.Sprintf("all %d keys are the same", report.Keys)
	}
	if len(omissions) > 0 {
		result += ", but this leaves out what is named above"
	}
	switch {
	case r.compare && report.Troubled > 0:
		return fmt.Errorf("%d of %d keys differ", report.Troubled, report.Keys)
	case report.Troubled > 0:
		return fmt.Errorf("copied %d keys, but not the %d above", report.Keys-report.Troubled, report.Troubled)
	case !isAsMeant && !r.partial:
		return fmt.Errorf("%s; pass --partial if that is meant", result)
	}
	return announce(cmd, nil, "%s", result)
}

func compareWithRegion(cmd *cobra.Command, cluster *config.Cluster, login access.Login, region string, source *movein.Server, report *movein.Report) (err error) {
	for _, n := range slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n config.Node) bool { return n.Region != region }) {
		var target *movein.Server
		target, err = movein.Connect(cmd.Context(), optionsForNode(n, login))
		if err == nil {
			defer target.Close()
			return movein.Compare(cmd.Context(), source, target, report)
		}
	}
	return errors.Join(fmt.Errorf("no node of %s answers", region), err)
}

// optionsForNode has each connection logged in before go-redis gets it, since that could only send the password.
func optionsForNode(n config.Node, login access.Login) *redis.Options {
	prover := login.Prover()
	if prover == nil {
		return &redis.Options{Addr: n.Client, Username: login.User, Password: login.Password, TLSConfig: login.TLS}
	}
	return &redis.Options{Addr: n.Client, Dialer: func(ctx context.Context, _, address string) (net.Conn, error) {
		const patience = 10 * time.Second
		socket, err := tcp.Dialer{Timeout: patience, TLS: login.TLS}.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(socket.SetDeadline(time.Now().Add(patience)), prover.LogInAtPort(ctx, socket.(*tls.Conn))); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		return socket, socket.SetDeadline(time.Time{})
	}}
}
