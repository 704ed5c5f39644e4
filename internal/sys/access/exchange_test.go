package access

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/sys/proof"
)

const (
	chosen = "correct horse battery"
	drawn  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// oldHash is what earlier releases made.
func oldHash(password string, iterations string) string {
	count := map[string]int{"1": 1, "100000": 100_000}[iterations]
	key := must(pbkdf2.Key(sha256.New, password, []byte("SALT"), count, sha256.Size))
	return "pbkdf2-sha256$" + iterations + "$SALT$" + base64.RawURLEncoding.EncodeToString(key)
}

// A channel is the two ends of a TLS connection.
type channel struct{ client, node *tls.ConnectionState }

func newChannel() channel {
	public, private, _ := ed25519.GenerateKey(nil)
	certificate := must(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private))
	near, far := net.Pipe()
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	node := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}, SessionTicketsDisabled: true})
	done := make(chan error)
	go func() { done <- node.Handshake() }()
	must(0, errors.Join(client.Handshake(), <-done))
	return channel{new(client.ConnectionState()), new(node.ConnectionState())}
}

// An attempt is one login by proof, and what came of it at the node.
type attempt struct {
	users    *Users
	channel  channel
	exchange Exchange
	alter    func(step proof.Step, reply string, err error) (string, error)

	heard   string
	replies []string
	pass    *Pass
}

func attemptAt(hashes ...string) *attempt {
	user := User{Name: "game", PasswordHash: hashes[0], SecondPasswordHash: strings.Join(hashes[1:], "")}
	return &attempt{users: NewUsers([]User{user}), channel: newChannel()}
}

// logIn takes no real time over a refusal.
func (a *attempt) logIn(t *testing.T, name, password string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		err = proof.For(name, password).LogIn(t.Context(), a.channel.client, func(step proof.Step, message string) (reply string, err error) {
			a.heard += message
			reply, a.pass, err = a.exchange.Take(t.Context(), a.users, Caller{TLS: a.channel.node}, step, message)
			a.replies = append(a.replies, reply)
			if a.alter != nil {
				return a.alter(step, reply, err)
			}
			return reply, err
		})
	})
	return err
}

func TestAProofLogsInWithEitherPasswordAndSendsNeither(t *testing.T) {
	second, hash, _ := DrawPassword()
	hashes := []string{must(HashPassword(chosen)), hash}
	for _, password := range []string{chosen, second} {
		a := attemptAt(hashes...)
		if err := a.logIn(t, "game", password); err != nil || a.pass == nil || strings.Contains(a.heard, password) {
			t.Errorf("%v, with the pass %v, after %q", err, a.pass, a.heard)
		}
		// Only the revocation of that very password may end the connection.
		a.users.Replace([]User{{Name: "game", PasswordHash: hash}})
		if (a.pass.User() != nil) != (password == second) {
			t.Errorf("%q has the pass of the other password", password)
		}
	}
	for _, guess := range [][2]string{{"game", drawn}, {"game", chosen + "!"}, {"game", chosen + "\x00"}, {"game", hash}, {"other", second}, {"a b\r\n,=", second}} {
		if a := attemptAt(hashes...); a.logIn(t, guess[0], guess[1]) != proof.ErrWrong || a.pass != nil {
			t.Errorf("%q is not refused as wrong", guess)
		}
	}
}

// A removed node passes the client's messages on to a member, on a connection of its own.
func TestAProofIsOfNoUseOnAnotherConnection(t *testing.T) {
	password, hash, _ := DrawPassword()
	a := attemptAt(hash)
	a.channel.node = newChannel().node
	if err := a.logIn(t, "game", password); err == nil || a.pass != nil {
		t.Error("it has logged in")
	}
}

// Whoever can read the cluster file can make a proof for an old hash, but does not have the password.
func TestAnOldHashTakesThePasswordAfterTheProof(t *testing.T) {
	for password, hash := range map[string]string{drawn: oldHash(drawn, "1"), chosen: oldHash(chosen, "100000")} {
		a := attemptAt(hash)
		if err := a.logIn(t, "game", password); err != nil || a.pass == nil {
			t.Errorf("%q: %v", password, err)
		}
		a = attemptAt(hash)
		a.alter = func(step proof.Step, reply string, err error) (string, error) {
			if step == proof.Final {
				return "", errors.ErrUnsupported
			}
			return reply, err
		}
		_ = a.logIn(t, "game", password) // It stops after the proof.
		_, pass, _ := a.exchange.Take(t.Context(), a.users, Caller{TLS: a.channel.node}, proof.Password, hash)
		if a.pass != nil || pass != nil {
			t.Errorf("a proof for the hash of %q has logged in", password)
		}
	}
}

// The node claims an old hash, which it does not have, and lets any proof pass.
func TestANodeWithoutTheOldHashGetsNoPassword(t *testing.T) {
	for _, signature := range []string{"v=AAAA -", "- v=AAAA", "- -", "", "e=other-error -"} {
		a := attemptAt(oldHash("another", "1"))
		a.alter = func(step proof.Step, reply string, _ error) (string, error) {
			if step == proof.Final {
				return signature, nil
			}
			return reply, nil
		}
		if err := a.logIn(t, "game", drawn); err == nil || strings.Contains(a.heard, drawn) {
			t.Errorf("the signature %q gave %v, after %q", signature, err, a.heard)
		}
	}
}

func TestAChosenPasswordGetsNoQuickProof(t *testing.T) {
	a := attemptAt(oldHash(chosen, "1"))
	if a.logIn(t, "game", chosen) == nil || strings.Contains(a.heard, ",p=") {
		t.Errorf("the node could try guesses against %q", a.heard)
	}
}

func TestAPasswordThatIsRevokedDuringItsProofGivesNoPass(t *testing.T) {
	password, hash, _ := DrawPassword()
	a := attemptAt(hash)
	a.alter = func(_ proof.Step, reply string, err error) (string, error) {
		a.users.Replace([]User{{Name: "game", PasswordHash: oldHash(drawn, "1")}})
		return reply, err
	}
	if err := a.logIn(t, "game", password); err == nil || a.pass != nil {
		t.Error("it has logged in")
	}
}

func TestAChallengeDoesNotShowWhetherAUserExists(t *testing.T) {
	_, hash, _ := DrawPassword()
	factors := func(name string) string {
		a := attemptAt(hash)
		_ = a.logIn(t, name, drawn) // It is wrong.
		_, factors, _ := strings.Cut(a.replies[0], ",s=")
		return factors
	}
	if user, nobody := factors("game"), factors("nobody"); nobody != factors("nobody") || nobody == factors("noone") || len(nobody) != len(user) {
		t.Errorf("a user's is %q, and another name's %q", user, nobody)
	}
}

func TestNoGarbledStepLogsIn(t *testing.T) {
	_, hash, _ := DrawPassword()
	a := attemptAt(hash)
	parts := rapid.SampledFrom([]string{"p=tls-exporter,,n=game,r=x", "p=tls-exporter", "n", ",", ",,", " ", " ", "-", "=", "n=game", "r=", "c=", "p=", "a=", "AAAA", "\r\n", "=2C"})
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			var exchange Exchange
			for range 4 {
				step := rapid.SampledFrom([]proof.Step{proof.First, proof.Final, proof.Password, ""}).Draw(t, "step")
				message := strings.Join(rapid.SliceOf(parts).Draw(t, "message"), "")
				reply, pass, _ := exchange.Take(t.Context(), a.users, Caller{TLS: a.channel.node}, step, message)
				if pass != nil || strings.ContainsAny(reply, "\r\n") {
					t.Fatalf("the pass is %v, and the reply %q", pass, reply)
				}
			}
		})
	})
}
