package datagram

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// A tap is a sending half whose datagrams a test delivers by hand, or does not.
type tap struct {
	sealer   sealer
	receiver *Path
}

func newTap() *tap {
	secret := NewSecret()
	t := &tap{newSealer(secret, 0), NewPath(testLanes)}
	t.receiver.StartReceiving(secret)
	return t
}

func (t *tap) seal(frames []byte) []byte {
	var batch Batch
	out := packer{sealer: &t.sealer, batch: &batch, spend: func(int) {}}
	out.add(frames)
	out.close()
	return batch.Data
}

func (t *tap) chunk(sequence uint64, text string) []byte {
	return t.seal(piece{lane: log, sequence: sequence, data: []byte(text)}.append([]byte{chunkFrame}))
}

func (t *tap) takes(datagram []byte) bool { return t.receiver.Receive(bytes.Clone(datagram), 0) }

func TestAnyChangeToADatagramIsCaught(t *testing.T) {
	tap := newTap()
	good := tap.chunk(0, "a secret")
	if bytes.Contains(good, []byte("secret")) {
		t.Fatal("it is not encrypted")
	}
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if tap.takes(bad) || tap.takes(good[:bit/8]) {
			t.Fatalf("a change or a cut at bit %d went unnoticed", bit)
		}
	}
	if tap.takes(append(bytes.Clone(good), 0)) || tap.takes(newTap().chunk(0, "another's")) {
		t.Fatal("a longer datagram was taken, or one of another session")
	}
	if !tap.takes(good) || string(tap.receiver.Take(log, nil)) != "a secret" {
		t.Fatal("the forgeries have spoilt the real datagram's welcome")
	}
}

func TestNoDatagramIsTakenTwice(t *testing.T) {
	tap := newTap()
	var all [][]byte
	for range 3 * replayWindow {
		all = append(all, tap.seal([]byte{probeFrame}))
	}
	for i, datagram := range all {
		if i%100 == 1 {
			continue // overtaken
		}
		if !tap.takes(datagram) || tap.takes(datagram) || tap.takes(all[i/200*100]) {
			t.Fatalf("datagram %d was refused, or one was taken twice", i)
		}
	}
	if tap.takes(all[1]) || !tap.takes(all[len(all)/100*100+1]) {
		t.Error("a datagram may be overtaken by up to a window, and no more")
	}
	if slices.ContainsFunc(all[:replayWindow], tap.takes) {
		t.Error("an old one was taken")
	}
}

func TestKeysChangeAndOldOnesAreForgotten(t *testing.T) {
	tap := newTap()
	var overtaken [][]byte
	for epoch := range 600 {
		late := tap.seal([]byte{probeFrame})
		overtaken = append(overtaken, tap.seal([]byte{probeFrame}))
		now := time.Duration(epoch+1) * timePerKey
		tap.sealer.renewKey(tap.sealer.number-1, now)
		tap.sealer.renewKey(tap.sealer.number-1, now+timePerKey) // but the peer has nothing under the new key yet
		if want := uint8(epoch + 1); tap.sealer.key.epoch != want {
			t.Fatalf("the epoch is %d, and should be %d", tap.sealer.key.epoch, want)
		}
		if !tap.takes(tap.seal([]byte{probeFrame})) || !tap.takes(late) {
			t.Fatalf("after epoch %d, the new key or the last was refused", epoch)
		}
	}
	if slices.ContainsFunc(overtaken[:len(overtaken)-1], tap.takes) {
		t.Error("an old key still works")
	}
	tap.sealer.number += packetsPerKey
	before := tap.sealer.key
	if tap.sealer.renewKey(tap.sealer.number-1, tap.sealer.keySince); tap.sealer.key == before {
		t.Error("a key outlives its count of packets")
	}
}

func TestAForgeryCostsNoMemory(t *testing.T) {
	tap := newTap()
	forged := tap.chunk(0, "text")
	forged[len(forged)-1]++
	buffer := make([]byte, len(forged))
	if allocations := testing.AllocsPerRun(100, func() { tap.receiver.Receive(append(buffer[:0], forged...), 0) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

// FuzzContents plays a peer that has the key, and sends anything. The input is cut into packets at
// each 0xFF 0xFF. The path must neither fail nor hoard memory, and must go on sending.
func FuzzContents(f *testing.F) {
	separator := []byte{0xFF, 0xFF}
	var secret Secret
	var e encoder
	shard := e.add(nil, piece{lane: log, data: []byte("first")}, 0)
	e.add(nil, piece{lane: log, sequence: 1, data: []byte("second")}, 0)
	parity, _ := e.close(0, true)
	ack := report{session: secret.Session(), packets: 1, probes: 1, outage: 20 * ms, lanes: make([]laneReport, len(testLanes))}
	first := ack.append(nil)
	ack.packets, ack.number, ack.sent, ack.arrived, ack.lost = 9, 3, 30*ms, time.Second, 2
	ack.lanes[log] = laneReport{taken: 1, complete: 1, beyond: []span{{2, 3}}}
	f.Add(bytes.Join([][]byte{first, shard, parity[0], {probeFrame}, ack.append(nil)}, separator), uint32(1))
	f.Add(piece{lane: control, sequence: 5, passes: 5, data: []byte("early")}.append([]byte{chunkFrame}), uint32(1<<31))

	f.Fuzz(func(t *testing.T, input []byte, stride uint32) {
		tap := newTap()
		p := tap.receiver
		p.StartSending(secret, 0)
		var now time.Duration
		var batch Batch
		for frames := range bytes.SplitSeq(input, separator) {
			if len(frames) == 0 || len(frames) > maxShard {
				continue
			}
			now += 10 * ms
			if p.Wants(log) {
				p.Write(log, make([]byte, 5000))
			}
			batch.Reset()
			if next := p.Flush(now, &batch); next <= now || slices.Max(append(batch.Sizes, 0)) > MaxSize {
				t.Fatalf("at %v it is due at %v, and has sent %v", now, next, batch.Sizes)
			}
			tap.sealer.number += uint64(stride)
			p.Receive(tap.seal(frames), now)
		}
		for lane, s := range p.in.streams {
			if held := len(s.ready) + len(s.waiting); held > len(input)*maxDataShards {
				t.Fatalf("lane %d holds %d bytes", lane, held)
			}
		}
	})
}
