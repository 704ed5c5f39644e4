//go:build !linux

package udp

type batching struct {
	buffer   []byte
	received [1]Datagram
}

func (s *Socket) prepare(maxSize int) error {
	s.buffer = make([]byte, maxSize)
	return nil
}

// Receive waits for datagrams. They are valid until the next call.
func (s *Socket) Receive() ([]Datagram, error) {
	n, err := s.conn.Read(s.buffer)
	if err != nil {
		return nil, err
	}
	s.received[0].Data = s.buffer[:n]
	return s.received[:], nil
}

// Send drops the datagrams that the system refuses, as the network might have.
func (s *Socket) Send(runs []Run) {
	for _, run := range runs {
		s.sendEach(run)
	}
}
