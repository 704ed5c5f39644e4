package diagnosis

// A Cause is what a command waited for longest.
type Cause uint8

// The causes.
const (
	Turn   Cause = iota // an earlier command on its connection
	Write               // a write to one of its keys, which was in flight
	Lease               // another node, since this one held no lease
	Roster              // another node, since this one does not respond for its keys
	Log                 // a trip through the log
	Disk                // a key that was not in memory, from the disk or a keeper
	Work                // its own work, or its turn at that: a large reply, a long script or a scan

	Causes // the number of them
)

func (c Cause) String() string {
	return [Causes]string{"turn", "write", "lease", "roster", "log", "disk", "work"}[c]
}
