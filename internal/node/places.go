package node

import (
	"math"
	"syscall"
)

const (
	// perClient is a connection's buffers and stacks, when it is busy.
	perClient = 96 << 10

	// perStranger is several times what one can pin at the admin or the peer port.
	perStranger = 1 << 20

	maxClients   = 10_000
	maxStrangers = 1024

	// reservedFiles is for what does not shrink with the limit on open files: the listeners, the
	// links to peers, and the least that each of the store's databases keeps open.
	reservedFiles = 256

	// minFiles is the lowest limit on open files with which a node starts.
	minFiles = 2 * reservedFiles
)

// places is how many connections each port may have.
//
// A file that the store cannot open stops the node, so every port has a fixed part of the
// limit on open files, less reservedFiles, and together they leave the store its own:
//
//	client, replica and sentinel   1/2, of which a fifth is for strangers if there are users
//	admin port                     1/16 for strangers, and 1/64 for operators
//	peer port                      1/32 for strangers
//	the store                      1/4 for the state, and 1/16 for the log
//	attempts to reach peers        1/16 for those that overlap
//	peers, and all else            the remaining 1/64
type places struct {
	clients, clientStrangers  int
	operators, adminStrangers int
	peerStrangers, redials    int
}

func sharePlaces(heap int64, files int, hasUsers bool) places {
	files -= reservedFiles
	clientFiles := files / 2
	if hasUsers {
		clientFiles -= clientFiles / 5
	}
	clients := min(int(heap/perClient), maxClients, clientFiles)
	strangers := min(int(heap/perStranger), maxStrangers)
	return places{
		clients:         clients,
		clientStrangers: clients / 4,
		operators:       min(strangers, files/64),
		adminStrangers:  min(strangers, files/16),
		peerStrangers:   min(strangers, files/32),
		redials:         files / 16,
	}
}

// maxFiles returns the process's limit on open files.
func maxFiles() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
