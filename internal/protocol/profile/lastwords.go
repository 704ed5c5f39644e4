package profile

import "strings"

const (
	// cutShort is no valid reply. go-redis and redis-py retry nothing that meets it.
	cutShort = "UNKNOWN the server has ended this connection, perhaps in the middle of a pipeline\r\n"

	// unfinished ends in a bare line feed. go-redis fails at that, and retries nothing. Libraries that
	// only look like it wait for the rest, and so get no reply that they did not ask for.
	unfinished = "-UNKNOWN the server has ended this connection, perhaps in the middle of a pipeline\n"

	notRun = " the node has ended this connection, and runs no more commands on it\r\n"
)

// Over TLS, go-redis cannot see that an idle connection has input, so it takes the farewell for the replies to its next pipeline.
// It resends that only if the first reply is READONLY, and then none of it has run. The later errors must not say that a
// command had no effect: they stay on the commands if the pipeline is resent and its new replies are lost.
var goRedisFarewell = "-READONLY" + notRun + strings.Repeat("-"+cutShort, 63) + cutShort

// Farewell returns the bytes that should follow a connection's last reply, if the server ends it.
//
// A client whose pipeline has stalled takes them for an error that it does not retry. An idle one discards the connection.
func (p *Profile) Farewell() string { return p.traits().farewell }

// FarewellInPipeline is Farewell for a client that is still sending, or has stated a time-out which a stop does not outwait.
// That is worth a failed command on an idle connection, so one that only looks like go-redis is warned too.
func (p *Profile) FarewellInPipeline() string {
	if p.Farewell() == "" && p.Resender().IsGoRedis() {
		return unfinished
	}
	return p.Farewell()
}

// Refusal returns the text of a TRYAGAIN. go-redis sends a whole pipeline again if its first reply begins with that word and a space,
// although other writes of it may have run. So it gets a tab, and passes the error to the application, whose test for the prefix still holds.
// Other libraries know the error only by the space.
func (p *Profile) Refusal(reason string) string { return p.RefusalCode() + reason }

// RefusalCode returns what comes before the reason.
func (p *Profile) RefusalCode() string {
	if p.Resender() == GoRedis {
		return "TRYAGAIN\t"
	}
	return "TRYAGAIN "
}

// Why the rest of a pipeline has not run.
const (
	TooLarge = "the pipeline is too large, so read its replies sooner"
	TooLate  = "the client's time-out for this pipeline is probably too near; if it is longer than its library's default, name the connection like timeout=30s"
)

// Overflow returns the last bytes of a connection whose pipeline has been discarded from some command on.
// They stand for the replies to those commands. A library that would read on after an error, and then resend, also gets cutShort.
func (p *Profile) Overflow(reason string) string {
	refusal := "-ERR this command and those behind it had no effect: " + reason + "\r\n"
	if p.MayReadLast() {
		return refusal + cutShort
	}
	return refusal
}
