package client

// A node stops reading a connection that has 16 MiB of writes pending, and a read behind them would wait until they have
// crossed the world. So a connection carries only a few writes, and has a second one to the same node for the rest.

// maxSharedWriteBytes is how much of writes may be in flight beside the reads.
const maxSharedWriteBytes = 1 << 20

// carrierOf returns the connection that is to take an attempt for cn's node.
func (cn *conn) carrierOf(k *call) *conn {
	if !k.mutates {
		return cn
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if !cn.up.Load() || cn.pending.writeBytes+k.cmd.Size() <= maxSharedWriteBytes {
		return cn
	}
	if cn.bulk.Load() == nil {
		bulk := newConn(cn.client, cn.addr)
		bulk.twin = cn
		bulk.isFirstDial = true
		cn.bulk.Store(bulk)
		cn.client.tasks.Go(func() { bulk.run(make(chan error, 1)) }) // cn is up, so Close is still waiting for its task.
	}
	return cn.bulk.Load()
}

// enqueueAtNode is enqueue on whichever connection suits the call. A write would rather delay reads than fail.
func (cn *conn) enqueueAtNode(k *call) error {
	carrier := cn.carrierOf(k)
	err := carrier.enqueue(k)
	switch {
	case carrier == cn:
	case err == ErrUnavailable:
		return cn.enqueue(k)
	default:
		carrier.flush()
	}
	return err
}
