package removal

import "time"

// A node that is cut off, or has just started, cannot know whom the others have removed. So it gives its log and
// snapshots only while a majority of the voters vouches for its members. One of any majority has received each removal.
//
// That holds up no catch-up that matters. Without a majority in reach of the giver, neither node could serve or
// restart, and an empty voter vouches as well as any.

// wordLasts outlasts a takeover or a short cut, so that those do not also stop the log.
const wordLasts = 5 * time.Second

// Vouches reports whether a voter has lately said that it knows of no later members than this node does.
// Its answer was to a question that was asked at a time on the monotonic clock, which is zero if it has given none.
func Vouches(askedAt time.Duration, itsMembers, ownMembers uint64, now time.Duration) bool {
	return askedAt != 0 && now < askedAt+wordLasts && itsMembers <= ownMembers
}
