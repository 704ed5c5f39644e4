package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/admin"
	"github.com/perchdb/perch/internal/config"
)

// withCluster makes cmd take --config, and run with that file's content.
func withCluster(cmd *cobra.Command, run func(cluster *config.Cluster, args []string) error) *cobra.Command {
	path := configFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cluster, err := loadCluster(cmd, *path)
		if err != nil {
			return err
		}
		return run(cluster, args)
	}
	return cmd
}

func configFlag(cmd *cobra.Command) *string {
	path := cmd.Flags().String("config", "", "the cluster `file`")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *path == "" {
			return errors.New("name the cluster file with --config; that of perch dev is perch-dev/cluster.toml")
		}
		return nil
	}
	cobra.CheckErr(cmd.MarkFlagFilename("config", "toml"))
	return path
}

// withAdmin is withCluster for a command that operates a running cluster.
func withAdmin(cmd *cobra.Command, run func(c *admin.Client, args []string) error) *cobra.Command {
	return withCluster(cmd, func(cluster *config.Cluster, args []string) error {
		login, err := logIn(cmd, cluster)
		if err != nil {
			return err
		}
		return run(admin.NewClient(cluster, login, cmd.ErrOrStderr()), args)
	})
}

// loadCluster reads a cluster file, and holds it to the rule of --insecure.
func loadCluster(cmd *cobra.Command, path string) (*config.Cluster, error) {
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if insecure, _ := cmd.Flags().GetBool("insecure"); !insecure && !cluster.AllLoopback() && !cluster.Secure() {
		return nil, fmt.Errorf("%s has addresses other than loopback, where anyone on the network could read and change the data: give it certificates and users (see perch certs and perch user), or pass --insecure if you trust that network", path)
	}
	return cluster, nil
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// group returns a command that only holds others.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	// Without RunE, a misspelt subcommand would print the help and exit 0.
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// announce prints a line if err is nil, and otherwise returns err.
func announce(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	}
	return err
}
