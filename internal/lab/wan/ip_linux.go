package wan

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// An ipPacket is an IPv4 packet (RFC 791), of which these fields matter here:
//
//	0       version, length of the header     9       protocol
//	2..3    total length                      10..11  checksum of the header
//	6..7    flags, offset of the fragment     12..19  source, destination
type ipPacket []byte

const (
	ipHeader = 20 // without options

	dontFragment  = 0x4000
	moreFragments = 0x2000

	protocolICMP = 1
	protocolUDP  = 17
)

func (p ipPacket) isValid() bool           { return len(p) >= ipHeader && p[0]>>4 == 4 }
func (p ipPacket) headerLength() int       { return 4 * int(p[0]&0xf) }
func (p ipPacket) fragmentField() uint16   { return binary.BigEndian.Uint16(p[6:]) }
func (p ipPacket) isUDP() bool             { return p[9] == protocolUDP }
func (p ipPacket) destination() netip.Addr { return netip.AddrFrom4([4]byte(p[16:20])) }

// seal sets the length and the checksum.
func (p ipPacket) seal() ipPacket {
	binary.BigEndian.PutUint16(p[2:], uint16(len(p)))
	clear(p[10:12])
	binary.BigEndian.PutUint16(p[10:], checksum(p[:p.headerLength()]))
	return p
}

// fragments splits p into packets of at most mtu bytes. It may be a fragment itself.
func (p ipPacket) fragments(mtu int) (pieces []ipPacket) {
	header := p[:p.headerLength()]
	payload := p[len(header):]
	size := (mtu - len(header)) &^ 7
	for offset := 0; offset < len(payload); offset += size {
		end := min(offset+size, len(payload))
		field := p.fragmentField() + uint16(offset/8)
		if end < len(payload) {
			field |= moreFragments
		}
		piece := slices.Concat(header, payload[offset:end])
		binary.BigEndian.PutUint16(piece[6:], field)
		pieces = append(pieces, piece.seal())
	}
	return pieces
}

// tooBig returns the ICMP message by which a router refuses p and names its MTU (RFC 1191).
func (p ipPacket) tooBig(mtu int) ipPacket {
	const destinationUnreachable, fragmentationNeeded = 3, 4
	message := []byte{destinationUnreachable, fragmentationNeeded, 0, 0, 0, 0}
	message = binary.BigEndian.AppendUint16(message, uint16(mtu))
	message = append(message, p[:p.headerLength()+8]...)
	binary.BigEndian.PutUint16(message[2:], checksum(message))
	header := ipPacket{0: 4<<4 | ipHeader/4, 8: 64, 9: protocolICMP, 11: 0}
	return slices.Concat(header, p[16:20], p[12:16], message).seal()
}

// checksum is that of RFC 1071, for an even number of bytes.
func checksum(data []byte) uint16 {
	var sum uint32
	for word := range slices.Chunk(data, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
