//go:build race

package poll

import (
	"io"
	"os"
	"syscall"
)

// The race detector takes a read of package syscall to come after every earlier write, and knows nothing of
// raw calls. Programs with the Go client may rely on that, as they may with any other socket.
func init() {
	dialedReceive = noticed(syscall.Read)
	dialedSend = noticed(syscall.Write)
}

func noticed(call func(int, []byte) (int, error)) func(uintptr, []byte) (int, error) {
	return func(fd uintptr, b []byte) (int, error) {
		n, err := call(int(fd), b)
		switch {
		case err == syscall.EAGAIN:
			return 0, ErrEmpty
		case err != nil:
			return 0, os.NewSyscallError("socket", err)
		case n == 0 && len(b) > 0:
			return 0, io.EOF
		}
		return n, nil
	}
}
