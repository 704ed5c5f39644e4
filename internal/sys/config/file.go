package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/access"
)

// clusterFile is a Cluster as TOML spells it. Cluster and Node say when to use each optional setting.
type clusterFile struct {
	Cluster        string        `toml:"cluster"`
	MaxClockOffset string        `toml:"max_clock_offset,omitempty"`
	ClockSource    string        `toml:"clock_source,omitempty"`
	ClockDaemon    string        `toml:"clock_daemon,omitempty"`
	WriteBudget    string        `toml:"write_budget,omitempty"`
	LogMaxSize     string        `toml:"log_max_size,omitempty"`
	LogHoldSize    string        `toml:"log_hold_size,omitempty"`
	LogMaxAge      string        `toml:"log_max_age,omitempty"`
	Certs          string        `toml:"certs,omitempty"`
	Backup         *backupFile   `toml:"backup,omitempty"`
	Nodes          []nodeFile    `toml:"node"`
	Users          []access.User `toml:"user,omitempty"`
}

type nodeFile struct {
	Name   string `toml:"name"`
	Region string `toml:"region"`
	Client string `toml:"client"`
	Peer   string `toml:"peer"`
	Admin  string `toml:"admin"`
	Voter  *bool  `toml:"voter"` // nil means true
	Share  string `toml:"share,omitempty"`

	Replica  string `toml:"replica,omitempty"`
	Sentinel string `toml:"sentinel,omitempty"`

	ClockDaemon string `toml:"clock_daemon,omitempty"`
}

// Load reads and validates the cluster file at path.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster file: %w", err)
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	if c.Certs != "" && !filepath.IsAbs(c.Certs) {
		c.Certs = filepath.Join(filepath.Dir(path), c.Certs)
	}
	return c, nil
}

// Parse decodes and validates the text of a cluster file. It does not judge
// the number or placement of voters: see CheckPlacement.
func Parse(text []byte) (*Cluster, error) {
	var f clusterFile
	const fields = "the file takes cluster, max_clock_offset, clock_source, clock_daemon, write_budget, log_max_size, log_max_age and certs; " +
		"[backup] takes to, public_keys, every, log_every and keep; " +
		"each [[node]] takes name, region, client, peer, admin, voter, share, replica, sentinel and clock_daemon; " +
		"each [[user]] takes name, password_hash, second_password_hash, read, write, admin and monitor"
	if err := DecodeStrict(text, &f, fields); err != nil {
		return nil, err
	}
	c := &Cluster{Name: f.Cluster, Certs: f.Certs, Users: f.Users}
	if err := f.parseSettings(c); err != nil {
		return nil, err
	}
	for i, n := range f.Nodes {
		part, err := share.Parse(n.Share)
		if err != nil {
			return nil, fmt.Errorf("[[node]] number %d (%q): %w", i+1, n.Name, err)
		}
		c.Nodes = append(c.Nodes, Node{
			Name: n.Name, Region: n.Region,
			Client: n.Client, Peer: n.Peer, Admin: n.Admin,
			Voter: n.Voter == nil || *n.Voter, Share: part,
			Replica: n.Replica, Sentinel: n.Sentinel,
			ClockDaemon: n.ClockDaemon,
		})
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

func (f *clusterFile) parseSettings(c *Cluster) error {
	return cmp.Or(
		parseSizeSetting(&c.LogMaxSize, "log_max_size", f.LogMaxSize),
		parseSizeSetting(&c.LogHoldSize, "log_hold_size", f.LogHoldSize),
		f.parseClockSource(c),
		f.Backup.parse(c),
		parseDuration(&c.MaxClockOffset, "max_clock_offset", f.MaxClockOffset, `"50ms", or leave it out to make no promise about clocks`),
		parseDuration(&c.WriteBudget, "write_budget", f.WriteBudget, `"300ms"`),
		parseDuration(&c.LogMaxAge, "log_max_age", f.LogMaxAge, `"72h", or leave it out to trim by size alone`),
	)
}

// parseSizeSetting leaves size zero if the setting is absent.
func parseSizeSetting(size *uint64, name, text string) (err error) {
	if text == "" {
		return nil
	}
	if *size, err = ParseSize(text); err != nil || *size == 0 {
		return fmt.Errorf(`%s is %q: give a size such as "10GiB" or "1.5GiB", with no comma`, name, text)
	}
	return nil
}

// parseDuration leaves d zero if the setting is absent.
func parseDuration(d *time.Duration, name, text, example string) (err error) {
	if text == "" {
		return nil
	}
	if *d, err = time.ParseDuration(text); err != nil || *d <= 0 {
		return fmt.Errorf("%s is %q: give a positive duration such as %s", name, text, example)
	}
	return nil
}

// secretLine finds what an error must not quote.
var secretLine = regexp.MustCompile(`(?i)(password\w*).*`)

// DecodeStrict decodes TOML into v, with line numbers in its errors. A field
// that v lacks is an error, since it is most likely a misspelt setting that
// would otherwise be ignored; knownFields tells the user what is allowed.
func DecodeStrict(text []byte, v any, knownFields string) error {
	text = bytes.TrimPrefix(text, []byte("\uFEFF")) // Some editors begin with a byte order mark.
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var found []string
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			found = append(found, fmt.Sprintf("line %d: unknown field %q", line, strings.Join(e.Key(), ".")))
		}
		return fmt.Errorf("%s; %s", strings.Join(found, "; "), knownFields)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d is not as expected:\n%s", line, secretLine.ReplaceAllString(bad.String(), "$1 ..."))
	}
	return err
}

// Marshal returns the text of a cluster file that parses to c.
func (c *Cluster) Marshal() []byte {
	f := clusterFile{Cluster: c.Name, Certs: c.Certs, Users: c.Users, Backup: c.Backup.file()}
	if c.MaxClockOffset != 0 {
		f.MaxClockOffset = c.MaxClockOffset.String()
	}
	if c.UsesDaemon {
		f.ClockSource = daemonSource
	}
	f.ClockDaemon = c.ClockDaemon
	if c.WriteBudget != 0 {
		f.WriteBudget = c.WriteBudget.String()
	}
	if c.LogMaxSize != 0 {
		f.LogMaxSize = fmt.Sprint(c.LogMaxSize)
	}
	if c.LogHoldSize != 0 {
		f.LogHoldSize = fmt.Sprint(c.LogHoldSize)
	}
	if c.LogMaxAge != 0 {
		f.LogMaxAge = c.LogMaxAge.String()
	}
	for _, n := range c.Nodes {
		part := ""
		if !n.Share.IsWhole() { // Earlier releases know no such field.
			part = n.Share.String()
		}
		f.Nodes = append(f.Nodes, nodeFile{n.Name, n.Region, n.Client, n.Peer, n.Admin, &n.Voter, part, n.Replica, n.Sentinel, n.ClockDaemon})
	}
	text, err := toml.Marshal(f)
	if err != nil {
		panic(fmt.Sprintf("config: strings and booleans always encode: %v", err))
	}
	return text
}
