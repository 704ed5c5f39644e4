package main

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

func newBackupKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "key FILE",
		Short: "Make a private key for scheduled backups, and print its public key",
		Long: `Make a private key for scheduled backups, and print its public key.
The file also gets the cluster's authority, by which a restore tells that a node wrote the backups.`,
		Example: "  perch backup key --config cluster.toml backup.key",
		Args:    cobra.ExactArgs(1),
	}
	clusterPath := cmd.Flags().String("config", "", "the cluster `file`, whose authority goes into the key file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		authority, err := readAuthority(*clusterPath)
		if err != nil {
			return err
		}
		key, err := age.GenerateHybridIdentity()
		if err != nil {
			return err
		}
		err = admin.CreateBackup(args[0], func(file *os.File) error {
			_, err := fmt.Fprintf(file, "# public key: %s\n%s\n%s", key.Recipient(), key, authority)
			return err
		})
		if err == nil && authority == nil {
			cmd.PrintErrln("# The key file has no authority. Append the cluster's ca.crt to it, or a restore will need --unsigned.")
		}
		return announce(cmd, err, "public_keys = [%q]", key.Recipient())
	}
	return cmd
}

// readAuthority returns the certificates of a cluster's ca.crt, without any text around them. It returns nil without a cluster file, or without TLS.
func readAuthority(clusterPath string) (authority []byte, err error) {
	if clusterPath == "" {
		return nil, nil
	}
	cluster, err := config.Load(clusterPath)
	if err != nil {
		return nil, err
	}
	if trust, err := certs.ForClient(cluster); trust == nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(cluster.Certs, "ca.crt"))
	for _, certificate := range certificatePattern.FindAll(text, -1) {
		authority = append(append(authority, certificate...), '\n')
	}
	return authority, err
}

var certificatePattern = regexp.MustCompile(`(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----`)

// readKeyFile returns the private keys of scheduled backups. If the file also
// has certificates, it returns those authorities.
func readKeyFile(path string) ([]age.Identity, *x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	keys, err := age.ParseIdentities(bytes.NewReader(certificatePattern.ReplaceAll(text, nil)))
	if err != nil {
		return nil, nil, fmt.Errorf("%s is no private key: it must be plain text with no byte order mark, and each line a comment or AGE-SECRET-KEY-…, apart from whole certificates", path)
	}
	blocks := certificatePattern.FindAll(text, -1)
	if len(blocks) == 0 {
		return keys, nil, nil
	}
	roots := x509.NewCertPool()
	for _, block := range blocks {
		if !roots.AppendCertsFromPEM(block) {
			return nil, nil, fmt.Errorf("a certificate in %s is damaged: replace it with the cluster's ca.crt", path)
		}
	}
	return keys, roots, nil
}
