package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
)

// Backup is the [backup] table. See journal/scheduled-backups.md.
type Backup struct {
	To         string        // a folder's absolute path, or s3://BUCKET/PREFIX
	PublicKeys []string      // the private key of any one can restore
	Every      time.Duration // between full backups
	LogEvery   time.Duration // between segments of the log
	Keep       time.Duration // how far back a restore can go
}

type backupFile struct {
	To         string   `toml:"to"`
	PublicKeys []string `toml:"public_keys"`
	Every      string   `toml:"every"`
	LogEvery   string   `toml:"log_every"`
	Keep       string   `toml:"keep"`
}

// Recipients parses the public keys. Its errors quote none, in case one is a private key.
func (b *Backup) Recipients() (all []age.Recipient, err error) {
	const advice = "give one that begins with age1pq1, as perch backup key prints"
	if len(b.PublicKeys) == 0 {
		return nil, errors.New("backup.public_keys is empty: " + advice)
	}
	for i, key := range b.PublicKeys {
		parsed, err := age.ParsePostQuantumRecipients(strings.NewReader(key))
		if err != nil {
			return nil, fmt.Errorf("number %d of backup.public_keys is no public key: %s", i+1, advice)
		}
		all = append(all, parsed...)
	}
	return all, nil
}

func (f *backupFile) parse(c *Cluster) error {
	const minLogEvery = 100 * time.Millisecond
	if f == nil {
		return nil
	}
	b := &Backup{To: f.To, PublicKeys: f.PublicKeys, Every: 24 * time.Hour, LogEvery: 10 * time.Second, Keep: 7 * 24 * time.Hour}
	c.Backup = b
	_, err := b.Recipients()
	err = cmp.Or(err,
		parseDuration(&b.Every, "backup.every", f.Every, `"24h"`),
		parseDuration(&b.LogEvery, "backup.log_every", f.LogEvery, `"10s"`),
		parseDuration(&b.Keep, "backup.keep", f.Keep, `"168h"`),
	)
	switch {
	case err != nil:
		return err
	case !filepath.IsAbs(b.To) && !strings.HasPrefix(b.To, "s3://"):
		return errors.New("backup.to must be a folder's absolute path, or s3://BUCKET/PREFIX")
	case b.LogEvery < minLogEvery || b.LogEvery > b.Every:
		return fmt.Errorf("backup.log_every is %v: it must lie between %v and backup.every, which is %v", b.LogEvery, minLogEvery, b.Every)
	}
	return nil
}

func (b *Backup) file() *backupFile {
	if b == nil {
		return nil
	}
	return &backupFile{b.To, b.PublicKeys, b.Every.String(), b.LogEvery.String(), b.Keep.String()}
}
