package profile

import "time"

// What is assumed of every client.
const (
	// MinTimeOut is the shortest time-out that the manual allows. It was the default of go-redis before 9.22.
	MinTimeOut = 3 * time.Second

	// MaxDefaultTimeOut is the longest that any library has by default.
	MaxDefaultTimeOut = 5 * time.Second

	// ReplyTime is how long a few replies may take to reach their client. Margin is that for all those of a long pipeline.
	ReplyTime = 250 * time.Millisecond
	Margin    = 2 * ReplyTime

	// HangUpTime is how long a client that has timed out may take to close its connection.
	HangUpTime = 100 * time.Millisecond

	// SendingTime is how long a client may take to send a pipeline that the server reads as it comes.
	SendingTime = time.Second
)

// The least time that a write is given. It does not start with less.
const (
	// WriteTime lets it cross the world.
	WriteTime = 400 * time.Millisecond

	// TakingTime is for one whose reply may be the only copy of some data. It also outlasts a takeover.
	TakingTime = 1500 * time.Millisecond
)

// These count from a command's arrival, and hold for any client.
const (
	// AnswerBy is when its reply must leave.
	AnswerBy = MinTimeOut - ReplyTime

	// MaxWait is the longest that a write waits to start. It is then answered within WriteTime, just before MinTimeOut.
	MaxWait = MinTimeOut - Margin

	// GoneBy is when a client that waits for MinTimeOut has hung up.
	GoneBy = MinTimeOut + HangUpTime

	// MaxStall is when a client with its library's default time-out has.
	MaxStall = MaxDefaultTimeOut + 2*HangUpTime
)
