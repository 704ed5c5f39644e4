package proof

import (
	"context"
	"crypto/hmac"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/xdg-go/scram"

	"github.com/perchdb/perch/internal/sys/fair"
)

// ErrNotTaken is for an Exchange to return, if the other end does not know the first step.
var ErrNotTaken = errors.New("it takes no proof of a password, as an edge or a node of 0.10 or earlier would not, and it is sent no password: " +
	"until all nodes are upgraded, pass --send-password, or set Options.SendPassword")

var errImpostor = errors.New("it has not proved that it knows the user's password_hash, so it is no node of the cluster, and is not used")

// deriving keeps slow hashes to one core. An edge derives a key for each password that a stranger guesses.
var deriving = fair.NewTurns(1)

// An Exchange sends a message on the connection that is being logged in, and returns the reply.
type Exchange func(step Step, message string) (reply string, _ error)

// A Prover is a client's side of any number of logins of one user, on any goroutines. It derives each key once.
type Prover struct {
	user, password string
	client         *scram.Client
	derived        sync.Map // its keys are the scram.KeyFactors in the client's cache
}

// latest spares a command that opens many connections of one user from deriving the key for each.
var latest atomic.Pointer[Prover]

// For takes a name and a password as their bytes, as AUTH does.
func For(user, password string) *Prover {
	// No user's name has a space or a line break, and a message can hold neither.
	user = strings.NewReplacer(" ", "?", "\r", "?", "\n", "?").Replace(user)
	if p := latest.Load(); p != nil && p.user == user && hmac.Equal([]byte(p.password), []byte(password)) {
		return p
	}
	client, _ := scram.SHA256.NewClientUnprepped(user, password, "") // It never fails.
	p := &Prover{user: user, password: password, client: client.WithMinIterations(drawnIterations)}
	latest.Store(p)
	return p
}

// LogIn returns nil once the node has taken the proof, and has made its own.
func (p *Prover) LogIn(ctx context.Context, state *tls.ConnectionState, exchange Exchange) error {
	binding, err := bindingOf(state)
	if err != nil {
		return err
	}
	var all [conversations]*scram.ClientConversation
	var factors [conversations]scram.KeyFactors
	var words [conversations]string
	for i := range all {
		all[i] = p.client.NewConversationWithChannelBinding(binding)
		words[i], _ = all[i].Step("") // The first step never fails.
	}
	challenges, err := exchange.words(First, words)
	if err != nil {
		return err
	}
	for i, challenge := range challenges {
		words[i] = none
		if factors[i] = factorsIn(challenge); !p.mayUse(factors[i]) {
			continue
		}
		if err := p.derive(ctx, factors[i]); err != nil {
			return err
		}
		if words[i], err = all[i].Step(challenge); err != nil {
			return errImpostor
		}
	}
	signatures, err := exchange.words(Final, words)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(signatures, func(word string) bool { return word != none })
	if i < 0 || words[i] == none {
		return errImpostor
	}
	if _, err := all[i].Step(signatures[i]); err != nil {
		return errImpostor
	}
	if isOld(factors[i]) {
		_, err = exchange(Password, p.password)
	}
	return err
}

func (e Exchange) words(step Step, words [conversations]string) ([]string, error) {
	reply, err := e(step, strings.Join(words[:], " "))
	replies, ok := split(reply)
	if err == nil && !ok {
		err = errImpostor
	}
	return replies, err
}

// factorsIn returns zero iterations for what is no challenge.
func factorsIn(challenge string) scram.KeyFactors {
	fields := strings.Split(challenge, ",")
	if len(fields) != 3 {
		return scram.KeyFactors{}
	}
	salt, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(fields[1], "s=")) // The conversation checks the form.
	iterations, _ := strconv.Atoi(strings.TrimPrefix(fields[2], "i="))
	return scram.KeyFactors{Salt: string(salt), Iters: iterations}
}

// mayUse makes no quick proof of a password that was chosen. The node could try guesses against that at leisure.
func (p *Prover) mayUse(factors scram.KeyFactors) bool {
	if isPadded(p.password) {
		return false
	}
	if factors.Iters == drawnIterations {
		return looksDrawn(p.password)
	}
	return chosenIterations <= factors.Iters && factors.Iters <= maxIterations
}

func (p *Prover) derive(ctx context.Context, factors scram.KeyFactors) error {
	if _, isCached := p.derived.Load(factors); isCached || factors.Iters == drawnIterations {
		return nil
	}
	turn, err := deriving.Take(ctx, p.user)
	if err != nil {
		return err
	}
	defer turn.End()
	_, err = p.client.GetStoredCredentialsWithError(factors)
	p.derived.Store(factors, nil)
	return err
}
