package movein

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
)

// info has the fields of a reply to INFO.
type info map[string]string

func parseInfo(replies ...*redis.Cmd) info {
	fields, text := info{}, ""
	for _, reply := range replies {
		part, _ := reply.Text()
		text += part + "\n"
	}
	for line := range strings.Lines(text) {
		if name, value, found := strings.Cut(line, ":"); found {
			fields[name] = strings.TrimSpace(value)
		} else if strings.HasPrefix(line, "# ") {
			fields[strings.TrimSpace(line)] = "a section"
		}
	}
	return fields
}

// number returns zero for a field that is absent.
func (i info) number(name string) int64 {
	n, _ := strconv.ParseInt(i[name], 10, 64)
	return n
}

// An Omission is data of the source that is not read, or that may exist for all that can be told.
type Omission struct {
	What          string
	OtherDatabase bool
	HidesKeys     bool // A key that the source lacks may exist all the same, so none may be deleted on its word.
}

// NamesDatabase reports whether an address that ParseURL takes chooses a database in so many words.
func NamesDatabase(address string) bool {
	u, err := url.Parse(address)
	return err == nil && (u.Query().Has("db") || u.Scheme != "unix" && strings.Trim(u.Path, "/") != "")
}

// LeftOut says what a copy or a comparison that ends now has missed, besides the keys that it names.
func (s *Server) LeftOut(ctx context.Context) ([]Omission, error) {
	replies, err := s.exec(ctx, []any{"INFO"}, []any{"INFO", "commandstats"})
	if err != nil {
		return nil, err
	}
	return leftOut(s.first, parseInfo(replies...), s.hello["mode"] == "cluster", s.client.Options().DB), nil
}

// checkWhole implements Source.
func (s *Server) checkWhole(ctx context.Context) error {
	omissions, err := s.LeftOut(ctx)
	if i := slices.IndexFunc(omissions, func(o Omission) bool { return o.HidesKeys }); i >= 0 {
		return fmt.Errorf("the source may lack keys that it has not deleted: %s", omissions[i].What)
	}
	return err
}

var (
	databaseLine  = regexp.MustCompile(`^db(\d+):keys=(\d+)`)
	fieldLifetime = regexp.MustCompile(`,(subexpiry|keys_with_volatile_items)=[1-9]`)
)

func leftOut(first, last info, isCluster bool, database int) (omissions []Omission) {
	add := func(what string) { omissions = append(omissions, Omission{What: what}) }
	addHiding := func(what string) { omissions = append(omissions, Omission{What: what, HidesKeys: true}) }
	own := fmt.Sprint("db", database)
	for _, name := range slices.Sorted(maps.Keys(last)) {
		if match := databaseLine.FindStringSubmatch(name + ":" + last[name]); match != nil && name != own && match[2] != "0" {
			what := fmt.Sprintf("the %s keys of database %s: end the address with /%[2]s for those", match[2], match[1])
			omissions = append(omissions, Omission{What: what, OtherDatabase: true})
		}
	}
	if fieldLifetime.MatchString(last[own]) {
		add("the lifetimes of single fields of hashes, which Perch lacks: those fields will stay")
	}
	if isCluster || last["cluster_enabled"] == "1" {
		add("the keys of this Redis Cluster's other masters: give each in turn")
	}
	if first["master_link_status"] != "" || last["master_link_status"] != "" { // A link is "up" for a minute after a cut.
		addHiding("whatever this replica lacks, since a replica cannot show that it is current: give the master's address")
	}
	if first["# Keyspace"] == "" || last["# Keyspace"] == "" {
		addHiding("any other databases or shards, evicted keys and lifetimes of fields, since it could not check for them: allow the source's user to run INFO")
	} else if evicted := last.number("evicted_keys") - first.number("evicted_keys"); evicted > 0 {
		addHiding(fmt.Sprintf("up to %d keys that the source evicted meanwhile: stop its writers, and raise its maxmemory", evicted))
	} else if evicted < 0 && last["evicted_keys"] != "" {
		addHiding("any keys that the source evicted, since its statistics were reset meanwhile: run it again")
	}
	for _, command := range []string{"flushall", "flushdb", "swapdb", "replicaof", "slaveof"} {
		if calls := func(i info) string { return strings.Split(i["cmdstat_"+command], ",")[0] }; calls(first) != calls(last) {
			addHiding(fmt.Sprintf("any keys that the source lost by a %s meanwhile: run it again once that is whole", strings.ToUpper(command)))
		}
	}
	return omissions
}
