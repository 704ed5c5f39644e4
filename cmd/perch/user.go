package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/access"
	"github.com/perchdb/perch/internal/certs"
	"github.com/perchdb/perch/internal/config"
)

func newUserCommand() *cobra.Command {
	var user access.User
	cmd := &cobra.Command{
		Use:   "user NAME",
		Short: "Print a [[user]] table for the cluster file, with a new password",
		Long: `Print a [[user]] table for the cluster file. It holds only a hash of the password,
which is drawn at random and shown once, on standard error. Each right includes
the lesser ones, and the empty prefix stands for all keys.`,
		Example: `  perch user root --admin "" >> cluster.toml
  perch user game --write ent: --write match: --read ban: >> cluster.toml
  perch user prometheus --monitor >> cluster.toml`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&user.Read, "read", nil, "a key `prefix` that the user may read; may be repeated")
	flags.StringArrayVar(&user.Write, "write", nil, "a key `prefix` that the user may write; may be repeated")
	flags.StringArrayVar(&user.Admin, "admin", nil, "a key `prefix` that the user may administer; may be repeated")
	flags.BoolVar(&user.Monitor, "monitor", false, "let the user see the status and the metrics")
	own := flags.Bool("password-stdin", false, "read the password from standard input instead")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		user.Name = args[0]
		password := rand.Text()
		if *own {
			password, err = readPassword(cmd.InOrStdin())
		}
		if err := cmp.Or(err, config.CheckName("name", user.Name)); err != nil {
			return err
		}
		if user.PasswordHash, err = access.HashPassword(password); err != nil {
			return err
		}
		if !*own {
			cmd.PrintErrf("The password of %s is %s\n", user.Name, password)
		}
		table, err := toml.Marshal(map[string][]access.User{"user": {user}})
		return announce(cmd, err, "\n%s", strings.TrimSpace(string(table)))
	}
	return cmd
}

func readPassword(in io.Reader) (string, error) {
	text, err := io.ReadAll(io.LimitReader(in, 4<<10))
	return strings.TrimRight(string(text), "\r\n"), err
}

// declareLogin adds the flags that logIn reads. A password is never an argument,
// since anyone on the machine can see those.
func declareLogin(root *cobra.Command) {
	root.PersistentFlags().String("user", "", "the `name` to log in with (default: $PERCH_USER, or else \"default\")")
	root.PersistentFlags().String("password-file", "", "a `file` that holds the password (default: the password is $PERCH_PASSWORD)")
}

// logIn returns what the command needs to reach a cluster.
func logIn(cmd *cobra.Command, cluster *config.Cluster) (login access.Login, err error) {
	if login.TLS, err = certs.ForClient(cluster); err != nil || len(cluster.Users) == 0 {
		return login, err
	}
	name, _ := cmd.Flags().GetString("user")
	login.User, login.Password = cmp.Or(name, os.Getenv("PERCH_USER"), access.DefaultUser), os.Getenv("PERCH_PASSWORD")
	if path, _ := cmd.Flags().GetString("password-file"); path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return login, err
		}
		login.Password = strings.TrimRight(string(text), "\r\n")
	}
	if login.Password == "" {
		return login, fmt.Errorf("cluster %s needs a password: give --user, and set PERCH_PASSWORD or give --password-file", cluster.Name)
	}
	return login, nil
}
