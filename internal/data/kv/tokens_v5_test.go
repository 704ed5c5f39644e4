package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

// asOfFormat5 encodes a ONCE write that states a tick, as 4277865 did.
func asOfFormat5(t *testing.T, owner Owner, line string) []byte {
	command := encode(t, line)
	command[0] = formOldStated
	return owner.Claim(command)
}

// Which writes are refused, and which replies are lost, depends on every charge.
func TestALogOfFormat5KeepsItsResults(t *testing.T) {
	const want = "7dcc7a556c3437da" // from this same test at 4277865
	random, n, replies := rand.New(rand.NewPCG(1, 0)), newNode(t), sha256.New()
	n.Once.Lifetime = 3
	n.Retention.Users.Store(3)
	n.Retention.TokenMemory = func() int64 { return 3000 + random.Int64N(6000) }
	for range 20_000 {
		if random.IntN(20) == 0 {
			n.tick(1)
			n.restart()
		}
		tick := max(int(n.Tick())-random.IntN(4), 0)
		line := fmt.Sprintf("ONCE %d TICK %d GETSET %d %s", random.IntN(30), tick, random.IntN(8), strings.Repeat("v", 1+random.IntN(60)))
		replies.Write(n.apply(asOfFormat5(t, Owner(random.IntN(3)), line)))
	}
	if got := fmt.Sprintf("%.8x", replies.Sum(nil)); got != want {
		t.Errorf("the replies have the hash %s, want %s", got, want)
	}
}

// Each node is upgraded at a checkpoint of its own.
func TestATokenOfFormat5IsTheSameWhetherSavedOrReplayed(t *testing.T) {
	const owner, charge = 7, 102
	value := strings.Repeat("v", 50)
	replayed, saved := newNode(t), newNode(t)
	replayed.do("SET k " + value)
	reply := replayed.apply(asOfFormat5(t, owner, "ONCE t TICK 0 GETDEL k"))
	replayed.apply(asOfFormat5(t, owner, "ONCE t TICK 0 GETDEL k"))

	ownerBytes := string(binary.BigEndian.AppendUint64(nil, owner))
	header := string(binary.BigEndian.AppendUint16([]byte(ownerBytes), charge))
	saved.state.Apply([]machine.Mutation{
		saved.record(recordRetry, 2, []byte(header+"\x01\x09"+ownerBytes+"t"+string(reply))),
		saved.record(recordRetry, 3, []byte(header+"\x00\x00")),
	})
	saved.slot = 3
	for _, memory := range []int64{0, 1} {
		saved.tokenRoom.Memory = memory
		saved.restart()
		if got := saved.as(owner, "ONCE t GETDEL k"); !strings.HasSuffix(got, value) {
			t.Errorf("a repeat got %q", got)
		}
		if got, want := saved.retries.Charged(), replayed.retries.Charged(); got != want {
			t.Errorf("%d bytes are charged, and %d after a replay", got, want)
		}
	}
}
