package direct

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAlignment suits every usual disk.
const maxAlignment = 4096

// Open fails if the file system has no direct reads.
func Open(path string) (*File, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	f := &File{descriptor, maxAlignment}
	var about unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &about) == nil && about.Dio_offset_align > 0 {
		f.alignment = min(int64(about.Dio_offset_align), maxAlignment)
	}
	return f, nil
}

// A request is the kernel's struct iocb. Its operation is zero, which is to read.
type request struct {
	number       uint64
	_            [12]byte
	descriptor   uint32
	buffer, size uint64
	offset       int64
	_            uint64
	ringsBell    uint32
	bell         uint32
}

// An event is the kernel's struct io_event.
type event struct {
	number, _ uint64
	result, _ int64
}

// A Batch belongs to one goroutine. Add some reads, Start them and Wait; then take their Results, or add more.
type Batch struct {
	context uintptr
	memory  []byte // a room for each read
	room    int

	bell           *os.File
	bellDescriptor int

	requests []*request // by number
	reads    []read
	events   []event
	started  int // reads
	running  int
	willRing bool
}

// A read is the wanted part of a room.
type read struct {
	from, to int
	isWhole  bool
}

// NewBatch makes room for so many reads, of up to maxSize each.
func NewBatch(count, maxSize int) (_ *Batch, err error) {
	b := &Batch{room: (maxSize/maxAlignment + 2) * maxAlignment, events: make([]event, count)}
	for range count {
		b.requests = append(b.requests, new(request))
	}
	if b.memory, err = unix.Mmap(-1, 0, count*b.room, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, err
	}
	if b.bellDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil, errors.Join(err, unix.Munmap(b.memory))
	}
	b.bell = os.NewFile(uintptr(b.bellDescriptor), "reads done")
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(count), uintptr(unsafe.Pointer(&b.context)), 0); errno != 0 {
		return nil, errors.Join(errno, b.bell.Close(), unix.Munmap(b.memory))
	}
	return b, nil
}

// Add returns the number of a new read.
func (b *Batch) Add(f *File, offset int64, size int) (number int) {
	number = len(b.reads)
	room := number * b.room
	lead := offset % f.alignment
	*b.requests[number] = request{
		number: uint64(number), descriptor: uint32(f.descriptor), buffer: uint64(uintptr(unsafe.Pointer(&b.memory[room]))),
		offset: offset - lead, size: uint64((lead + int64(size) + f.alignment - 1) / f.alignment * f.alignment),
	}
	b.reads = append(b.reads, read{from: room + int(lead), to: room + int(lead) + size})
	return number
}

// Start gives the disk the reads that have been added since the last Wait. Those that it refuses have no Result.
func (b *Batch) Start() {
	fresh := b.requests[b.started:len(b.reads)]
	if len(fresh) == 0 {
		return
	}
	b.started = len(b.reads)
	// Only the last rings, since each ring may wake a thread. The others have usually ended by then.
	last := fresh[len(fresh)-1]
	last.ringsBell = 1
	last.bell = uint32(b.bellDescriptor)
	if taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, b.context, uintptr(len(fresh)), uintptr(unsafe.Pointer(&fresh[0]))); errno == 0 {
		b.running = int(taken)
		b.willRing = b.running == len(fresh)
	}
}

// Wait returns once the reads that were started have ended.
func (b *Batch) Wait() {
	if b.willRing {
		var rings [8]byte
		_, _ = b.bell.Read(rings[:]) // If this fails, the wait below is merely longer.
		b.willRing = false
	}
	for b.running > 0 {
		count := uintptr(b.running)
		ended, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, b.context, count, count, uintptr(unsafe.Pointer(&b.events[0])), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 { // The disk may yet write to the rooms, so they must not be used again.
			panic(fmt.Errorf("direct: wait for reads: %w", errno))
		}
		b.running -= int(ended)
		for _, e := range b.events[:ended] {
			r := &b.reads[e.number]
			r.isWhole = e.result >= int64(r.to-int(e.number)*b.room)
		}
	}
}

// Result returns a read's bytes until Reset, or nil if it has failed.
func (b *Batch) Result(number int) []byte {
	if r := b.reads[number]; r.isWhole {
		return b.memory[r.from:r.to]
	}
	return nil
}

// Reset forgets all reads. None may be running.
func (b *Batch) Reset() {
	b.reads = b.reads[:0]
	b.started = 0
}

// Close frees the batch.
func (b *Batch) Close() (err error) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, b.context, 0, 0); errno != 0 {
		err = errno
	}
	return errors.Join(err, b.bell.Close(), unix.Munmap(b.memory))
}
