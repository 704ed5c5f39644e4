// Package machine is what the data and the protocol say to each other.
//
// The protocol hands commands to a [Machine] and changes to the disk as a [Save]. The packages
// under data implement these, and know nothing else of the protocol.
package machine
