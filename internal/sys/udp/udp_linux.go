package udp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// batchSize is how many messages one system call takes.
	batchSize = 64

	// The kernel cuts a message into at most so many datagrams, of at most so many bytes in all.
	maxSegments     = 64
	maxSegmentBytes = 60 << 10

	// It may also join datagrams that arrive into a message of this size. Fewer of those are taken at once.
	maxJoinedBytes  = 64 << 10
	joinedBatchSize = 16
)

type batching struct {
	raw  syscall.RawConn
	isV6 bool // the socket is, and so IPv4 addresses must be mapped

	// segments says that a run of datagrams of one size may be given to the kernel as one message.
	segments bool

	maxSize int // of a datagram that is received

	in, out  batch
	received []Datagram
}

// A batch is the arguments of recvmmsg or sendmmsg.
type batch struct {
	headers [batchSize]struct {
		unix.Msghdr
		length uint32
	}
	parts [batchSize]struct {
		run     Run // if the message is being sent
		vector  unix.Iovec
		address unix.RawSockaddrInet6 // or a RawSockaddrInet4
		control [8]uint64             // room for the time of arrival and the size of a segment
	}

	// These are of the call in progress. They and step are kept here to spare allocations.
	trap        uintptr
	first, end  int
	transferred int
	errno       syscall.Errno
	step        func(fd uintptr) bool
}

func (s *Socket) prepare(maxSize int) (err error) {
	if s.raw, err = s.conn.SyscallConn(); err != nil {
		return err
	}
	s.in.trap = unix.SYS_RECVMMSG
	s.in.step = s.in.call
	s.out.trap = unix.SYS_SENDMMSG
	s.out.step = s.out.call
	s.maxSize = maxSize
	s.in.end = joinedBatchSize
	for i := range s.in.end {
		s.in.point(i, make([]byte, maxJoinedBytes))
	}
	return s.raw.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
		s.isV6 = family == unix.AF_INET6
		s.segments = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil
		setDiscovery(fd, unix.IP_PMTUDISC_DO)
		// The socket works without these. The last two need a privilege.
		_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
	})
}

// point makes a message of a buffer.
func (b *batch) point(i int, data []byte) {
	part := &b.parts[i]
	part.vector.Base = unsafe.SliceData(data)
	part.vector.SetLen(len(data))
	b.headers[i].Msghdr = unix.Msghdr{Iov: &part.vector, Iovlen: 1}
}

// call never blocks, so the scheduler need not hear of it. Telling it would wake its monitor thread.
func (b *batch) call(fd uintptr) (done bool) {
	headers := b.headers[b.first:b.end]
	n, _, errno := unix.RawSyscall6(b.trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	b.transferred, b.errno = int(n), errno
	return errno != unix.EAGAIN
}

// Receive waits for datagrams. They are valid until the next call. There may be none, if all were too long.
func (s *Socket) Receive() ([]Datagram, error) {
	b := &s.in
	for i := range b.end {
		control := &b.parts[i].control
		b.headers[i].Control = (*byte)(unsafe.Pointer(control))
		b.headers[i].SetControllen(int(unsafe.Sizeof(*control)))
	}
	if err := s.raw.Read(b.step); err != nil {
		return nil, err
	}
	if b.errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", b.errno)
	}
	now := time.Now().UnixNano()
	s.received = s.received[:0]
	for i := range b.transferred {
		if b.headers[i].Flags&unix.MSG_TRUNC == 0 {
			s.split(b.message(i, now))
		}
	}
	return s.received, nil
}

// message returns one that has arrived, and the size of the datagrams that it was joined from.
func (b *batch) message(i int, now int64) (whole Datagram, segment int) {
	header, part := &b.headers[i], &b.parts[i]
	whole.Data = unsafe.Slice(part.vector.Base, header.length)
	segment = len(whole.Data)
	for rest := unsafe.Slice((*byte)(unsafe.Pointer(&part.control)), header.Controllen); len(rest) >= unix.SizeofCmsghdr; {
		control, data, more, err := unix.ParseOneSocketControlMessage(rest)
		if err != nil {
			break
		}
		switch control.Type {
		case unix.SO_TIMESTAMPNS:
			whole.Age = time.Duration(max(now-(*unix.Timespec)(unsafe.Pointer(&data[0])).Nano(), 0))
		case unix.UDP_GRO:
			segment = int(binary.NativeEndian.Uint32(data))
		}
		rest = more
	}
	return whole, segment
}

func (s *Socket) split(whole Datagram, segment int) {
	if len(whole.Data) == 0 {
		s.received = append(s.received, whole)
	}
	for data := range slices.Chunk(whole.Data, max(segment, 1)) {
		if len(data) <= s.maxSize {
			s.received = append(s.received, Datagram{data, whole.Age})
		}
	}
}

// Send drops the datagrams that the system refuses, as the network might have.
func (s *Socket) Send(runs []Run) {
	count := 0
	for _, run := range runs {
		for len(run.Sizes) > 0 {
			datagrams, bytes := s.nextMessage(run.Sizes)
			s.out.point(count, run.Data[:bytes])
			s.out.address(count, run.To, s.isV6)
			s.out.parts[count].run = Run{run.To, run.Data[:bytes], run.Sizes[:datagrams]}
			if datagrams > 1 {
				s.out.segment(count, run.Sizes[0])
			}
			run.Data, run.Sizes = run.Data[bytes:], run.Sizes[datagrams:]
			if count++; count == batchSize {
				s.flush(count)
				count = 0
			}
		}
	}
	s.flush(count)
}

// nextMessage returns how many datagrams can go as one. Only the last may be shorter than the first.
func (s *Socket) nextMessage(sizes []int) (datagrams, bytes int) {
	first := sizes[0]
	if !s.segments {
		return 1, first
	}
	datagrams = 1
	bytes = first
	for _, size := range sizes[1:min(len(sizes), maxSegments)] {
		isSegment := size > 0 && size <= first
		if !isSegment || bytes+size > maxSegmentBytes {
			break
		}
		datagrams++
		bytes += size
		if size < first {
			break
		}
	}
	return datagrams, bytes
}

func (b *batch) address(i int, to netip.AddrPort, isV6 bool) {
	address, header := &b.parts[i].address, &b.headers[i]
	header.Name = (*byte)(unsafe.Pointer(address))
	if ip := to.Addr().Unmap(); ip.Is4() && !isV6 {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
		header.Namelen = unix.SizeofSockaddrInet4
	} else {
		*address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16()}
		header.Namelen = unix.SizeofSockaddrInet6
	}
	// Both kinds of address have the port in the same place.
	binary.BigEndian.PutUint16(unsafe.Slice((*byte)(unsafe.Pointer(&address.Port)), 2), to.Port())
}

func (b *batch) segment(i, size int) {
	control := (*struct {
		unix.Cmsghdr
		size uint16
	})(unsafe.Pointer(&b.parts[i].control))
	control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	control.SetLen(unix.CmsgLen(2))
	control.size = uint16(size)
	b.headers[i].Control = (*byte)(unsafe.Pointer(control))
	b.headers[i].SetControllen(unix.CmsgSpace(2))
}

func (s *Socket) flush(count int) {
	b := &s.out
	for b.first, b.end = 0, count; b.first < b.end; b.first += b.transferred {
		if s.raw.Write(b.step) != nil {
			return // It is closed.
		}
		if b.errno == 0 {
			continue
		}
		s.retry(b.parts[b.first].run, b.errno)
		b.transferred = 1
	}
}

// retry takes a message that the kernel has refused. A device may be unable to segment, or the path
// may have turned out to be narrower than the datagrams are.
func (s *Socket) retry(run Run, refusal syscall.Errno) {
	if len(run.Sizes) == 1 && refusal != unix.EMSGSIZE {
		return
	}
	s.segments = s.segments && refusal != unix.EIO
	if run.Sizes[0] <= maxFragmented {
		_ = s.raw.Control(func(fd uintptr) { setDiscovery(int(fd), unix.IP_PMTUDISC_WANT) })
		defer func() { _ = s.raw.Control(func(fd uintptr) { setDiscovery(int(fd), unix.IP_PMTUDISC_DO) }) }()
	}
	s.sendEach(run, run.Sizes[0])
}

// setDiscovery says whether the kernel fragments a datagram that the path cannot take, or refuses it.
// The modes have the same numbers in both families, and a socket may lack one family.
func setDiscovery(fd, mode int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, mode)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, mode)
}
