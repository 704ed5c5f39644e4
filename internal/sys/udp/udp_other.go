//go:build !linux

package udp

type batching struct {
	buffer   []byte
	received [1]Datagram
}

func (s *Socket) prepare(maxSize int) error {
	s.buffer = make([]byte, maxSize+1) // so that a longer datagram shows
	return nil
}

// Receive waits for datagrams. They are valid until the next call. There may be none, if all were too long.
func (s *Socket) Receive() ([]Datagram, error) {
	n, err := s.conn.Read(s.buffer)
	if err != nil {
		return nil, err
	}
	if n == len(s.buffer) {
		return nil, nil
	}
	s.received[0].Data = s.buffer[:n]
	return s.received[:], nil
}

// Send drops the datagrams that the system refuses, as the network might have. It also drops
// all that are longer than maxFragmented.
func (s *Socket) Send(runs []Run) {
	for _, run := range runs {
		s.sendEach(run, maxFragmented)
	}
}
