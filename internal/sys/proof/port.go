package proof

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
)

// Word follows AUTH at a client port: AUTH SCRAM step message. No form of Redis's has so many arguments.
const Word = "SCRAM"

// A Refusal is a client port's error reply.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// LogInAtPort is LogIn for a client port on which nothing else is in flight. The caller sets the deadline.
func (p *Prover) LogInAtPort(ctx context.Context, socket *tls.Conn) error {
	if err := socket.HandshakeContext(ctx); err != nil {
		return err
	}
	replies := bufio.NewReaderSize(socket, 2*maxMessage)
	return p.LogIn(ctx, new(socket.ConnectionState()), func(step Step, message string) (string, error) {
		command := []byte("*4\r\n")
		for _, word := range []string{"AUTH", Word, string(step), message} {
			command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(word), word)
		}
		if _, err := socket.Write(command); err != nil {
			return "", err
		}
		line, err := replies.ReadSlice('\n')
		if err != nil {
			return "", err
		}
		text := strings.TrimSuffix(string(line[1:]), "\r\n")
		switch {
		case line[0] == '+':
			return text, nil
		case line[0] != '-':
			return "", errors.New("its reply is no Perch node's")
		case step == First && strings.HasPrefix(text, "NOAUTH"):
			return "", ErrNotTaken
		}
		return "", Refusal(text)
	})
}
