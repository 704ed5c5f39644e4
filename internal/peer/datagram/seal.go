package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// Every datagram is sealed with AES-256-GCM:
//
//	+-------------+-----------+------------+--------------------+----------+
//	| session (8) | epoch (1) | number (7) | encrypted contents | tag (16) |
//	+-------------+-----------+------------+--------------------+----------+
//
// The first 16 bytes are authenticated with the contents. The session tells the receiver whose
// datagram this is, whatever address it came from. The number counts the session's packets, and
// with the epoch it is the nonce. A packet is never sent twice, so no nonce is used twice.
// Large probes are counted apart, from firstProbeNumber on.
//
// The epoch counts changes of key, modulo 256. Each key is derived from the one before it.
const (
	sessionSize = 8
	headerSize  = 16
	tagSize     = 16

	numberBits = 56

	// Other packets would reach this number after a thousand years at a million a second.
	firstProbeNumber = 1 << (numberBits - 1)

	// A key is replaced after this many packets, or this much time. AES-GCM would allow
	// 2^24 packets of LargeSize (RFC 9001, appendix B).
	packetsPerKey = 1 << 22
	timePerKey    = 10 * time.Minute
)

// A Secret is the source of one sending half's keys. Its owner gives it to the peer over a
// connection on which both have proved who they are.
type Secret [32]byte

func newSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// A Session names the datagrams that were sealed under one secret.
type Session uint64

// Session is derived from the secret, so a peer cannot claim the session of another.
func (s Secret) Session() Session {
	id := s.derive("session")
	return Session(binary.BigEndian.Uint64(id[:]))
}

// SessionOf returns the session that a datagram claims, or zero if it is too short to have one.
func SessionOf(datagram []byte) Session {
	if len(datagram) < headerSize+tagSize {
		return 0
	}
	return Session(binary.BigEndian.Uint64(datagram))
}

func (s Secret) derive(purpose string) Secret {
	return Secret(must(hkdf.Expand(sha256.New, s[:], "perch datagram "+purpose, len(s))))
}

// must is for calls that fail only on arguments that this package never gives.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A key seals or opens the datagrams of one epoch.
type key struct {
	epoch      uint8
	cipher     cipher.AEAD
	nextSecret Secret
	nonce      [12]byte // kept here, where it costs no allocation
}

func newKey(secret Secret, epoch uint8) *key {
	material := secret.derive("key")
	block := must(aes.NewCipher(material[:]))
	return &key{epoch: epoch, cipher: must(cipher.NewGCM(block)), nextSecret: secret.derive("next")}
}

func (k *key) next() *key { return newKey(k.nextSecret, k.epoch+1) }

func (k *key) nonceOf(header []byte) []byte {
	copy(k.nonce[:], header[sessionSize:headerSize])
	return k.nonce[:]
}

// A sealer numbers and encrypts a session's packets.
type sealer struct {
	session Session
	number  uint64 // of the next packet
	probes  uint64 // large ones, so far

	key      *key
	keyFrom  uint64 // the first packet that it sealed
	keySince time.Duration
}

func newSealer(secret Secret, now time.Duration) sealer {
	return sealer{session: secret.Session(), key: newKey(secret, 0), keySince: now}
}

// seal fills in the header of a packet, encrypts the rest in place, and appends the tag.
// The packet must have room for that.
func (s *sealer) seal(packet []byte) {
	s.sealAs(s.number, packet)
	s.number++
}

// sealProbe is seal for a large probe.
func (s *sealer) sealProbe(packet []byte) {
	s.sealAs(firstProbeNumber+s.probes, packet)
	s.probes++
}

func (s *sealer) sealAs(number uint64, packet []byte) {
	header, contents := packet[:headerSize], packet[headerSize:]
	binary.BigEndian.PutUint64(header, uint64(s.session))
	binary.BigEndian.PutUint64(header[sessionSize:], uint64(s.key.epoch)<<numberBits|number)
	s.key.cipher.Seal(contents[:0], s.key.nonceOf(header), contents, header)
}

// renewKey moves to the next key if this one is old. The peer can follow only one step at a
// time, so it must have received a packet under this one.
func (s *sealer) renewKey(received uint64, now time.Duration) {
	isOld := s.number-s.keyFrom >= packetsPerKey || now-s.keySince >= timePerKey
	if isOld && received >= s.keyFrom {
		s.key = s.key.next()
		s.keyFrom = s.number
		s.keySince = now
	}
}

// An opener decrypts a session's packets. It keeps the last key for packets that were overtaken.
// It has the next one ready, so that a forged epoch costs no more than any other forgery.
type opener struct {
	session             Session
	last, current, next *key
}

func newOpener(secret Secret) opener {
	first := newKey(secret, 0)
	return opener{session: secret.Session(), last: first, current: first, next: first.next()}
}

// numberOf returns the number that a datagram claims.
func numberOf(datagram []byte) uint64 {
	return binary.BigEndian.Uint64(datagram[sessionSize:]) & (1<<numberBits - 1)
}

// open decrypts in place. It changes nothing else unless the datagram is authentic.
func (o *opener) open(datagram []byte) (contents []byte, ok bool) {
	header, sealed := datagram[:headerSize], datagram[headerSize:]
	for _, k := range [...]*key{o.current, o.next, o.last} {
		if k.epoch != header[sessionSize] {
			continue
		}
		contents, err := k.cipher.Open(sealed[:0], k.nonceOf(header), sealed, header)
		if err == nil && k == o.next {
			o.last = o.current
			o.current = k
			o.next = k.next()
		}
		return contents, err == nil
	}
	return nil, false
}
