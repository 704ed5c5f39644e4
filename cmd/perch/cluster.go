package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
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

// declareLogin adds the flags that logIn reads. A password is never an argument,
// since anyone on the machine can see those.
func declareLogin(root *cobra.Command) {
	root.PersistentFlags().String("user", "", "the `name` to log in with (default: $PERCH_USER, or else \"default\")")
	root.PersistentFlags().String("password-file", "", "a `file` that holds the password (default: the password is $PERCH_PASSWORD)")
	// For when to use it, see client.Options.SendPassword.
	root.PersistentFlags().Bool("send-password", false, "send passwords to the nodes, in place of a proof: only while some run 0.10 or earlier")
}

func sendsPassword(cmd *cobra.Command) bool {
	sends, _ := cmd.Flags().GetBool("send-password")
	return sends
}

// logIn returns what the command needs to reach a cluster.
func logIn(cmd *cobra.Command, cluster *config.Cluster) (login access.Login, err error) {
	if login.TLS, err = certs.ForClient(cluster); err != nil || len(cluster.Users) == 0 {
		return login, err
	}
	login.SendPassword = sendsPassword(cmd)
	if login.User, login.Password, err = credentials(cmd); err == nil && login.Password == "" {
		err = fmt.Errorf("cluster %s needs a password: give --user, and set PERCH_PASSWORD or give --password-file", cluster.Name)
	}
	return login, err
}

// credentials returns an empty password if none was given.
func credentials(cmd *cobra.Command) (user, password string, err error) {
	user, _ = cmd.Flags().GetString("user")
	user = cmp.Or(user, os.Getenv("PERCH_USER"), access.DefaultUser)
	path, _ := cmd.Flags().GetString("password-file")
	if path == "" {
		return user, os.Getenv("PERCH_PASSWORD"), nil
	}
	text, err := os.ReadFile(path)
	return user, strings.TrimRight(string(text), "\r\n"), err
}

// completeNode has the shell offer the nodes of the cluster file, once that is given.
func completeNode(cmd *cobra.Command, _ []string, _ string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
	path, _ := cmd.Flags().GetString("config")
	if cluster, err := config.Load(path); err == nil {
		for _, n := range cluster.Nodes {
			names = append(names, cobra.CompletionWithDesc(n.Name, "in "+n.Region))
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
