// Package scratch holds the data of encrypted backups while a command works on it. However the
// process ends, even by SIGKILL or a loss of power, it leaves no file from which that data can be read.
package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each file begins with a random nonce. The rest is encrypted with AES in counter mode, so any part can be read by itself.
const nonceSize = 8

type encryptedFS struct {
	vfs.FS
	key cipher.Block
}

// NewFS returns the real file system, with all content encrypted under a key that only this process ever has.
func NewFS() (vfs.FS, error) {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret) // It never fails.
	key, err := aes.NewCipher(secret)
	return encryptedFS{vfs.Default, key}, err
}

func (e encryptedFS) Unwrap() vfs.FS { return e.FS }

func (e encryptedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return e.wrap(withNonce(e.FS.Create(name, category)))
}

func (e encryptedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return e.wrap(e.FS.Open(name, opts...))
}

func (e encryptedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return e.wrap(withNonce(e.FS.OpenReadWrite(name, category, opts...)))
}

// ReuseForWrite reuses nothing, since new content needs a new nonce.
func (e encryptedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := e.Remove(old); err != nil {
		return nil, err
	}
	return e.Create(name, category)
}

func (e encryptedFS) Stat(name string) (vfs.FileInfo, error) { return withoutNonce(e.FS.Stat(name)) }

// withNonce gives one to a file that is empty.
func withNonce(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		nonce := make([]byte, nonceSize)
		_, _ = rand.Read(nonce) // It never fails.
		_, err = file.WriteAt(nonce, 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (e encryptedFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f := &encryptedFile{File: file, key: e.key}
	if _, err := io.ReadFull(file, f.nonce[:]); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

type encryptedFile struct {
	vfs.File
	key    cipher.Block
	nonce  [nonceSize]byte
	offset int64 // of the next Read or Write
}

// crypt encrypts or decrypts the content at an offset.
func (f *encryptedFile) crypt(to, from []byte, offset int64) {
	counter := binary.BigEndian.AppendUint64(f.nonce[:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.key, counter)
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(to, from)
}

func (f *encryptedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, nonceSize+offset)
	f.crypt(p[:n], p[:n], offset)
	return n, err
}

func (f *encryptedFile) WriteAt(p []byte, offset int64) (int, error) {
	encrypted := make([]byte, len(p))
	f.crypt(encrypted, p, offset)
	return f.File.WriteAt(encrypted, nonceSize+offset)
}

func (f *encryptedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil // as from a plain file
	}
	return n, err
}

func (f *encryptedFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *encryptedFile) Stat() (vfs.FileInfo, error) { return withoutNonce(f.File.Stat()) }

type contentInfo struct{ vfs.FileInfo }

func (i contentInfo) Size() int64 { return max(i.FileInfo.Size()-nonceSize, 0) }

func withoutNonce(info vfs.FileInfo, err error) (vfs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return contentInfo{info}, nil
}
