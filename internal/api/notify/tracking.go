package notify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/roster"
)

// maxPrefixes bounds the search for prefixes that overlap.
const maxPrefixes = 1024

// Valkey's own texts.
//
//nolint:staticcheck
var (
	errNotInteger    = errors.New("ERR value is not an integer or out of range")
	errTwoRedirects  = errors.New("ERR A client can only redirect to a single other client")
	errNoSuchClient  = errors.New("ERR The client ID you want redirect to does not exist")
	errLonePrefix    = errors.New("ERR PREFIX option requires BCAST mode to be enabled")
	errOptsBroadcast = errors.New("ERR OPTIN and OPTOUT are not compatible with BCAST")
	errOptsBoth      = errors.New("ERR You can't specify both OPTIN mode and OPTOUT mode")
	errSwitchesCast  = errors.New("ERR You can't switch BCAST mode on/off" + switchAdvice)
	errSwitchesOpts  = errors.New("ERR You can't switch OPTIN/OPTOUT mode" + switchAdvice)
	errCachingIsOff  = errors.New("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	errCachingYes    = errors.New("ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.")
	errCachingNo     = errors.New("ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.")
)

const switchAdvice = " before disabling tracking for this client, and then re-enabling it with a different mode."

var replyOK = resp.AppendStatus(nil, "OK")

// tracking is what CLIENT TRACKING has set.
type tracking struct {
	on, broadcast, optIn, optOut, noLoop bool

	redirect int64 // the id of the connection that gets the invalidations, or zero
	broken   bool  // that connection has been found gone
	opted    bool  // CLIENT CACHING has come for the next command
}

// A Subcommand is one of CLIENT that is about tracking. It takes effect on arrival, like the reads that it is for.
type Subcommand struct {
	name  string
	arity int
	run   func(s *Session, args [][]byte) ([]byte, error)
}

var subcommands = []Subcommand{
	{"CACHING", 3, (*Session).caching},
	{"TRACKING", -3, (*Session).setTracking},
	{"GETREDIR", 2, func(s *Session, _ [][]byte) ([]byte, error) { return resp.AppendInt(nil, s.redirectID()), nil }},
	{"TRACKINGINFO", 2, (*Session).trackingInfo},
}

// LookupSubcommand returns nil unless the words are CLIENT and one of those.
func LookupSubcommand(args [][]byte) *Subcommand {
	if len(args) < 2 || !resp.Is(args[0], "CLIENT") {
		return nil
	}
	for i := range subcommands {
		if resp.Is(args[1], subcommands[i].name) {
			return &subcommands[i]
		}
	}
	return nil
}

// Run returns the reply, in RESP3.
func (c *Subcommand) Run(s *Session, args [][]byte) ([]byte, error) {
	if kv.CheckArity(c.name, c.arity, len(args)) != nil {
		return nil, kv.WrongArity("client|" + c.name)
	}
	return c.run(s, args)
}

// Tracks reports whether tracking is on.
func (s *Session) Tracks() bool { return s.tracking.on }

// IgnoresOwnWrites reports whether tracking is on with NOLOOP.
func (s *Session) IgnoresOwnWrites() bool { return s.tracking.noLoop }

func (s *Session) setTracking(args [][]byte) ([]byte, error) {
	wanted, prefixes, err := s.parseTracking(args[3:])
	switch {
	case err != nil:
		return nil, err
	case resp.Is(args[2], "OFF"):
		s.StopTracking()
		return replyOK, nil
	case !resp.Is(args[2], "ON"):
		return nil, kv.ErrSyntax
	}
	if err := s.checkTracking(wanted, prefixes); err != nil {
		return nil, err
	}
	kind := Key
	if wanted.broadcast {
		kind = Prefix
	}
	if wanted.broadcast && len(prefixes) == 0 {
		prefixes = [][]byte{{}}
	}
	if err := s.openSource().Add(kind, prefixes); err != nil {
		return nil, err
	}
	wanted.opted = s.tracking.opted
	s.tracking = wanted
	return replyOK, nil
}

func (s *Session) parseTracking(options [][]byte) (t tracking, prefixes [][]byte, err error) {
	t.on = true
	for ; len(options) > 0 && err == nil; options = options[1:] {
		switch option := options[0]; {
		case resp.Is(option, "BCAST"):
			t.broadcast = true
		case resp.Is(option, "OPTIN"):
			t.optIn = true
		case resp.Is(option, "OPTOUT"):
			t.optOut = true
		case resp.Is(option, "NOLOOP"):
			t.noLoop = true
		case resp.Is(option, "PREFIX") && len(options) > 1:
			options = options[1:]
			prefixes = append(prefixes, options[0])
		case resp.Is(option, "REDIRECT") && len(options) > 1:
			options = options[1:]
			err = s.parseRedirect(&t, options[0])
		default:
			err = kv.ErrSyntax
		}
	}
	return t, prefixes, err
}

func (s *Session) parseRedirect(t *tracking, word []byte) error {
	id, ok := resp.ParseInt(word)
	switch {
	case t.redirect != 0:
		return errTwoRedirects
	case !ok:
		return errNotInteger
	case s.courier.find(id, s.user) == nil:
		return errNoSuchClient
	}
	t.redirect = id
	return nil
}

func (s *Session) checkTracking(wanted tracking, prefixes [][]byte) error {
	switch old := s.tracking; {
	case !wanted.broadcast && len(prefixes) > 0:
		return errLonePrefix
	case old.on && old.broadcast != wanted.broadcast:
		return errSwitchesCast
	case wanted.broadcast && (wanted.optIn || wanted.optOut):
		return errOptsBroadcast
	case wanted.optIn && wanted.optOut:
		return errOptsBoth
	case wanted.optIn && old.optOut, wanted.optOut && old.optIn:
		return errSwitchesOpts
	}
	return checkOverlaps(s.namesOf(Prefix), prefixes)
}

func checkOverlaps(existing, prefixes [][]byte) error {
	if len(existing)+len(prefixes) > maxPrefixes {
		return fmt.Errorf("ERR a client may track at most %d prefixes", maxPrefixes)
	}
	const text = "ERR Prefix '%.128s' overlaps with %s prefix '%.128s'. Prefixes for a single client must not overlap."
	for i, prefix := range prefixes {
		overlaps := func(other []byte) bool { return bytes.HasPrefix(other, prefix) || bytes.HasPrefix(prefix, other) }
		if at := slices.IndexFunc(existing, overlaps); at >= 0 {
			return fmt.Errorf(text, prefix, "an existing", existing[at]) //nolint:staticcheck // Valkey's text
		}
		if at := slices.IndexFunc(prefixes[i+1:], overlaps); at >= 0 {
			return fmt.Errorf(text, prefix, "another provided", prefixes[i+1+at]) //nolint:staticcheck // Valkey's text
		}
	}
	return nil
}

// StopTracking is for CLIENT TRACKING OFF and RESET.
func (s *Session) StopTracking() {
	if s.tracking.broadcast {
		s.source.Remove(Prefix, s.namesOf(Prefix))
	}
	if s.tracking.on {
		s.source.Remove(Key, nil)
	}
	s.tracking = tracking{}
	s.reads.forgetSteps()
	s.reads.flushes++ // No key is tracked any more.
}

func (s *Session) caching(args [][]byte) ([]byte, error) {
	yes, no := resp.Is(args[2], "YES"), resp.Is(args[2], "NO")
	switch {
	case !s.tracking.on:
		return nil, errCachingIsOff
	case yes && !s.tracking.optIn:
		return nil, errCachingYes
	case no && !s.tracking.optOut:
		return nil, errCachingNo
	case !yes && !no:
		return nil, kv.ErrSyntax
	}
	s.tracking.opted = true
	return replyOK, nil
}

func (s *Session) redirectID() int64 {
	if !s.tracking.on {
		return -1
	}
	return s.tracking.redirect
}

func (s *Session) trackingInfo([][]byte) ([]byte, error) {
	t := &s.tracking
	var flags []byte
	count := 0
	flag := func(name string, set bool) {
		if set {
			flags = resp.AppendBulk(flags, name)
			count++
		}
	}
	flag("on", t.on)
	flag("off", !t.on)
	flag("bcast", t.broadcast)
	flag("optin", t.optIn)
	flag("caching-yes", t.optIn && t.opted)
	flag("optout", t.optOut)
	flag("caching-no", t.optOut && t.opted)
	flag("noloop", t.noLoop)
	flag("broken_redirect", t.broken)

	reply := resp.V3.AppendMap(nil, 3)
	reply = append(resp.V3.AppendSet(resp.AppendBulk(reply, "flags"), count), flags...)
	reply = resp.AppendInt(resp.AppendBulk(reply, "redirect"), s.redirectID())
	return resp.AppendCommand(resp.AppendBulk(reply, "prefixes"), s.namesOf(Prefix)...), nil
}

// invalidate passes on an invalidation of this connection's own reads.
func (s *Session) invalidate(p Push) {
	if !s.tracking.on {
		return
	}
	s.reads.note(p)
	if s.tracking.redirect == 0 {
		s.sendInvalidation(p)
		return
	}
	s.tracking.broken = !s.redirect(p)
	if s.tracking.broken && s.client.Version() == resp.V3 {
		out := resp.AppendBulk(resp.V3.AppendPush(s.scratch, 2), "tracking-redir-broken")
		s.sendScratch(resp.AppendInt(out, s.tracking.redirect))
	}
}

func (s *Session) redirect(p Push) (found bool) {
	target := s.courier.find(s.tracking.redirect, s.user)
	if target == nil {
		return false
	}
	p.redirected = true
	target.Push(p)
	return true
}

// sendInvalidation sends nothing to a client of RESP2 that would take it for a reply, as in Redis.
func (s *Session) sendInvalidation(p Push) {
	version := s.client.Version()
	var out []byte
	switch {
	case version == resp.V3:
		out = resp.AppendBulk(version.AppendPush(s.scratch, 2), "invalidate")
	case p.redirected && s.interests().Subscribed():
		out = resp.AppendBulk(resp.AppendBulk(version.AppendPush(s.scratch, 3), "message"), invalidationChannel)
	default:
		return
	}
	if p.Body == nil || roster.IsWholeGroup(p.Name) { // Nobody knows which of a group's keys a script has read.
		s.sendScratch(version.AppendNull(out))
	} else {
		s.sendScratch(resp.AppendCommand(out, p.Name))
	}
}
