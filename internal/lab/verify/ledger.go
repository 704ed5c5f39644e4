package verify

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

const entriesPerRead = 2000

// A ledger is the log as the voters have shown it. The first voter to show an
// entry gets it recorded, and every later sight of that position must match.
type ledger struct {
	login    access.Login
	keys     keyspace
	recorder *recorder
	prefixes *history.Prefixes // guarded by mu during the run
	first    uint64            // the position at which the run began to read
	seed     maphash.Seed

	mu       sync.Mutex
	sights   []sight // sights[i] is of position first+i
	compared int     // later sights
}

// sight is small, because an hour brings millions.
type sight struct {
	fingerprint uint64
	voter       *config.Node
}

// errBrokenLog marks proof against promise 2, as opposed to a failure to read.
var errBrokenLog = errors.New("the log is broken")

// findStart sets first to the position of a recent entry, or to 1 in a new log.
func (l *ledger) findStart(ctx context.Context, voter config.Node) error {
	c := caller{address: voter.Client, login: l.login}
	defer c.close()
	info, err := c.call(ctx, "INFO")
	if err != nil {
		return err
	}
	starts := []string{"-"}
	if match := regexp.MustCompile(`perch_position:([1-9]\d*)`).FindStringSubmatch(info.text); match != nil {
		starts = []string{match[1], "-"}
	}
	l.first = 1
	for _, start := range starts {
		var entries []history.Entry
		if entries, err = readLog(ctx, &c, start, 1); len(entries) > 0 {
			l.first = entries[0].Position
			break
		}
	}
	return err
}

// newest returns the last position seen, or first if there is none yet.
func (l *ledger) newest() (position uint64, seen bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first + uint64(max(0, len(l.sights)-1)), len(l.sights) > 0
}

// tail follows one voter's log from a position on. It returns nil once a read that began after last
// was closed has reached the log's end.
func (l *ledger) tail(ctx context.Context, voter *config.Node, from uint64, last <-chan struct{}) error {
	c := caller{address: voter.Client, login: l.login}
	defer c.close()
	// Each read repeats an entry already seen, so none can go missing in between.
	for {
		final := closed(last)
		newest, seen := l.newest()
		entries, err := readLog(ctx, &c, strconv.FormatUint(from, 10), entriesPerRead)
		var refusal refusalError
		switch end := from + uint64(len(entries)); {
		case errors.Is(err, errGarbled):
			return fmt.Errorf("%w: %s: %w", errBrokenLog, voter.Name, err)
		case errors.As(err, &refusal) && history.OutcomeOf(string(refusal)) == history.Done:
			from = newest // It has trimmed its log. The running hash covers what is skipped.
		case err != nil:
		case len(entries) < entriesPerRead && seen && end <= newest:
			return fmt.Errorf("%w: %s ends it before position %d, which had already been shown", errBrokenLog, voter.Name, newest)
		default:
			if err := l.compare(voter, from, entries); err != nil {
				return err
			}
			from = max(from, end-1)
			if len(entries) == entriesPerRead {
				continue
			}
			if final {
				return nil
			}
		}
		if !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("could not read the log of %s to its end: %w", voter.Name, errors.Join(err, ctx.Err()))
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (l *ledger) compare(voter *config.Node, from uint64, entries []history.Entry) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, entry := range entries {
		if want := from + uint64(i); entry.Position != want {
			return fmt.Errorf("%w: %s gave position %d in place of %d", errBrokenLog, voter.Name, entry.Position, want)
		}
		this := sight{maphash.String(l.seed, entry.String()), voter}
		if at := entry.Position - l.first; at < uint64(len(l.sights)) {
			if earlier := l.sights[at]; earlier.fingerprint != this.fingerprint {
				return fmt.Errorf("%w: it forks: %s has %v, and %s showed something else there", errBrokenLog, voter.Name, entry, earlier.voter.Name)
			}
			l.compared++
			continue
		}
		l.sights = append(l.sights, this)
		l.prefixes.Count(entry)
		for window, part := range l.keys.byWindow(entry) {
			l.recorder.add(window, line{Entry: part})
		}
	}
	return nil
}

// refusalError is a raw error reply.
type refusalError string

func (e refusalError) Error() string { return strings.TrimSpace(string(e[1:])) }

func readLog(ctx context.Context, c *caller, from string, count int) ([]history.Entry, error) {
	got, err := c.call(ctx, "XRANGE", "perch:log", from, "+", "COUNT", strconv.Itoa(count))
	if err != nil {
		return nil, err
	}
	if got.isError() {
		return nil, refusalError(got.raw)
	}
	entries := make([]history.Entry, len(got.items))
	for i, item := range got.items {
		var ok bool
		if entries[i], ok = parseEntry(item); !ok {
			return nil, fmt.Errorf("%w: %q is not an entry of the log", errGarbled, item.raw)
		}
	}
	return entries, nil
}

func parseEntry(item reply) (entry history.Entry, ok bool) {
	if len(item.items) != 2 {
		return entry, false
	}
	fields := map[string]string{}
	for rest := item.items[1].texts(); len(rest) >= 2; rest = rest[2:] {
		fields[rest[0]] = rest[1]
	}
	position, idErr := strconv.ParseUint(strings.TrimSuffix(item.items[0].text, "-0"), 10, 64)
	command, err := readReply(bufio.NewReaderSize(strings.NewReader(fields["command"]), 16))
	entry = history.Entry{Position: position, Hash: fields["hash"], Args: command.texts(), Token: fields["token"], Result: fields["result"]}
	entry.Time, _ = strconv.ParseInt(fields["time"], 10, 64) // An entry that sets no TTL may have none.
	return entry, idErr == nil && err == nil && entry.Hash != ""
}
