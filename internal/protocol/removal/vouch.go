package removal

import "time"

// A node that is cut off, or has just started, cannot know whom the others have removed. So it gives its log and
// snapshots only while a majority of the voters vouches for its members. One of any majority has received each removal.
// A process that has joined is exempt for the log, since it holds its key by right: see feeding.Feeder.Feed.
//
// That must hold up no catch-up that matters. Without a majority in reach of the giver, neither node could serve or restart.
// And later members count against the giver only while a leader's log flows, since that will bring them. Otherwise
// they may be a change that was never chosen, which only a leader could settle, and the next leader may need the giver's log.

// wordLasts outlasts a takeover or a short cut, so that those do not also stop the log.
const wordLasts = 5 * time.Second

// A Word is what a voter has last said. Even an empty one answers.
type Word struct {
	AskedAt time.Duration // on this node's monotonic clock; zero if it has not answered
	Members uint64        // the newest version that it has received
	IsLed   bool          // a leader's log may be reaching it
}

// Vouches reports whether the word confirms this node's version of the members.
func (w Word) Vouches(members uint64, now time.Duration) bool {
	isRecent := w.AskedAt != 0 && now < w.AskedAt+wordLasts
	return isRecent && (w.Members <= members || !w.IsLed)
}
