package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

const (
	null = "nil" // how a null reply, and so an absent key, is written down
	// broken stands in for the reply that a failed connection never gave.
	broken = "BROKEN"
	// replyTimeout outlasts every pause but the long ones, so that what a woken node answers is recorded.
	replyTimeout = 15 * time.Second
)

// A target is a node as clients know it.
type target struct {
	Name, Region, Client string
	tls                  *tls.Config
}

func readTargets(path string) ([]target, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file struct {
		Certs string
		Node  []target
	}
	if err := toml.Unmarshal(text, &file); err != nil || file.Certs == "" {
		return file.Node, err
	}
	if !filepath.IsAbs(file.Certs) {
		file.Certs = filepath.Join(filepath.Dir(path), file.Certs)
	}
	authority, err := os.ReadFile(filepath.Join(file.Certs, "ca.crt"))
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	for i := range file.Node {
		file.Node[i].tls = config
	}
	return file.Node, err
}

// A reply is a RESP2 or RESP3 value. A map is the list of its keys and values.
type reply struct {
	text   string
	failed bool
	items  []reply // not nil for an array
}

func (r reply) String() string {
	if r.items == nil {
		return r.text
	}
	return bracket(r.strings())
}

func (r reply) strings() []string {
	texts := make([]string, len(r.items))
	for i, item := range r.items {
		texts[i] = item.String()
	}
	return texts
}

func bracket(texts []string) string { return "[" + strings.Join(texts, " ") + "]" }

func brokenBy(err error) reply { return reply{text: broken + " " + err.Error(), failed: true} }

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	kind, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	if kind == '_' {
		return reply{text: null}, nil
	}
	if !strings.ContainsRune("$*~%", rune(kind)) {
		return reply{text: text, failed: kind == '-'}, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 {
		return reply{text: null}, err
	}
	if kind == '$' {
		body := make([]byte, n+2)
		_, err := io.ReadFull(in, body)
		return reply{text: deflate(string(body[:n]))}, err
	}
	if kind == '%' {
		n *= 2
	}
	items := make([]reply, n)
	for i := 0; i < n && err == nil; i++ {
		items[i], err = readReply(in)
	}
	return reply{items: items}, err
}

// A conn never resends, unlike the usual clients, so each recorded command was sent at most once.
type conn struct {
	net.Conn
	in    *bufio.Reader
	node  string
	heard time.Time // its opening, or its last reply
	// patient makes it wait for a reply through the longest fault.
	patient bool
}

func (t target) dial() (*conn, error) {
	var socket net.Conn
	var err error
	if dialer := (&net.Dialer{Timeout: 2 * time.Second}); t.tls != nil {
		socket, err = tls.DialWithDialer(dialer, "tcp", t.Client, t.tls)
	} else {
		socket, err = dialer.Dial("tcp", t.Client)
	}
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, in: bufio.NewReader(socket), node: t.Name, heard: time.Now()}
	if user := os.Getenv("PERCH_USER"); user != "" {
		if r := c.ask("AUTH", user, os.Getenv("PERCH_PASSWORD")); r.failed {
			return nil, errors.Join(errors.New(r.text), c.Close())
		}
	}
	return c, nil
}

// ask sends one command on a connection of its own.
func (t target) ask(words ...string) (reply, error) {
	c, err := t.dial()
	if err != nil {
		return reply{}, err
	}
	defer c.Close()
	r := c.ask(words...)
	if r.failed {
		return r, fmt.Errorf("%s at %s: %s", words[0], t.Name, r.text)
	}
	return r, nil
}

func (c *conn) ask(words ...string) reply {
	c.send(words)
	return c.receive()
}

func (c *conn) send(commands ...[]string) { c.write(encode(commands...)) }

func encode(commands ...[]string) (out []byte) {
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			word = inflate(word)
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	return out
}

// write closes the connection if it fails, so that receive says so.
func (c *conn) write(out []byte) {
	_ = c.SetWriteDeadline(time.Now().Add(replyTimeout))
	if _, err := c.Write(out); err != nil {
		c.Close()
	}
}

func (c *conn) receive() reply {
	deadline := time.Now().Add(replyTimeout)
	if c.patient {
		deadline = deadline.Add(max(*long, maxLong))
	}
	_ = c.SetReadDeadline(deadline)
	r, err := readReply(c.in)
	if err != nil {
		c.Close()
		return brokenBy(err)
	}
	c.heard = time.Now()
	return r
}
