// Package unixsocket opens a listening Unix socket at a path that an earlier process may have left behind.
package unixsocket

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Listen lets every user who can reach the path connect, as a port on loopback does. Its folder can narrow that.
//
// The file stays when the listener closes. A successor may have the socket by then, and if none has,
// a client is refused a connection, which it retries as it would at a port.
func Listen(path string) (*net.UnixListener, error) { return listen(path, 0o666) }

// ListenPrivately is Listen for only this process's user.
func ListenPrivately(path string) (*net.UnixListener, error) { return listen(path, 0o600) }

func listen(path string, mode fs.FileMode) (*net.UnixListener, error) {
	if most := len(unix.RawSockaddrUnix{}.Path) - 1; len(path) > most {
		return nil, fmt.Errorf("%s is too long for a socket: use a path of at most %d bytes", path, most)
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	lock(folder)
	if err := removeIfStale(path); err != nil {
		return nil, err
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false)
	if err := os.Chmod(path, mode); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// lock keeps two processes that start together from each removing the other's socket. It gives up after
// a second, since any user who can read the folder can hold its lock.
func lock(folder *os.File) {
	for range 100 {
		if unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func removeIfStale(path string) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists, and is no socket", path)
	}
	conn, err := net.Dial("unix", path)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	}
	if err != nil {
		return fmt.Errorf("%s may be in use: %w", path, err)
	}
	return errors.Join(fmt.Errorf("%s is in use by another process", path), conn.Close())
}
