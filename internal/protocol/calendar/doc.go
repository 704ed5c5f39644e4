// Package calendar tells the time of day as most voters have it. Keys end by that time, so a
// mistake here would end a ban early or keep a lock too long.
//
//	link.go      a peer's round trip, and how far its clock is off
//	calendar.go  the time of day, from the voters' clocks
//	dating.go    whether a node is sure of it
//	witness.go   how a node notices that most clocks have stepped
//	gap.go       how one that has just started finds that they may have
//	hold.go      what the log then does
package calendar
