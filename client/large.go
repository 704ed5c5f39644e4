package client

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
)

// A reply of a megabyte delays all that are behind it on its socket. So such replies come on a connection of their own.
//
// The client cannot know a reply's size beforehand. It says CLIENT SHARED ON, and the node then answers a read
// with LARGE in place of a large reply. The client sends that read again on the other connection. It remembers the
// command and key, so that the next such read goes there at once. Only that memory helps a write, as it cannot run twice.

var sharedOn, sharedOff = newCommand("CLIENT", "SHARED", "ON"), newCommand("CLIENT", "SHARED", "OFF")

// largeReplies remembers the commands whose last reply was large. A newer one may take another's place.
type largeReplies struct {
	shapes atomic.Pointer[[1 << 12]atomic.Uint64] // nil until there has been one
}

// shapeOf hashes a command's name and first key.
func shapeOf(cmd *Command) uint64 {
	unlent := Command{body: bytes.TrimPrefix(cmd.body, lend.body)}
	name, key := unlent.nameAndKey()
	return xxh3.HashSeed(key, xxh3.Hash(name)) | 1<<63
}

func (l *largeReplies) has(cmd *Command) bool {
	shapes := l.shapes.Load()
	if shapes == nil {
		return false
	}
	shape := shapeOf(cmd)
	return shapes[shape%uint64(len(shapes))].Load() == shape
}

func (l *largeReplies) note(cmd *Command, isLarge bool) {
	if l.shapes.Load() == nil {
		l.shapes.CompareAndSwap(nil, new([1 << 12]atomic.Uint64))
	}
	shapes, shape := l.shapes.Load(), shapeOf(cmd)
	if cell := &shapes[shape%uint64(len(shapes))]; isLarge {
		cell.Store(shape)
	} else {
		cell.CompareAndSwap(shape, 0)
	}
}

// noteSize takes a reply. It reports whether that was LARGE, in which case it has sent the attempt again.
func (cn *conn) noteSize(k *call, reply Reply) (isSentAgain bool) {
	isSentAgain = reply.Kind == Error && cn.twin == nil && !k.mutates && string(reply.Bytes) == resp.ErrLarge.Error()
	isLarge := isSentAgain || len(reply.Raw) > resp.MaxShared
	if isLarge != k.isLarge.Load() && !k.isRenewal {
		cn.client.large.note(&k.cmd, isLarge)
	}
	if isSentAgain {
		k.isLarge.Store(true)
		k.dispatch(cn)
		cn.flush()
	}
	return isSentAgain
}

// share says whether the node is to keep large replies off this connection. It must not while they have no other.
func (cn *conn) share(isShared bool) {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if !cn.up.Load() || isShared == cn.isShared || !cn.node.Load().knowsShared {
		return
	}
	cn.isShared = isShared
	if isShared {
		cn.queue(sharedOn, nil)
	} else {
		cn.queue(sharedOff, nil)
	}
}
