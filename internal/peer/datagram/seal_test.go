package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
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
	secret := newSecret()
	t := &tap{newSealer(secret, 0), NewPath(testLanes)}
	must(0, t.receiver.StartReceiving(secret))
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
	return t.seal(piece{lane: log, sequence: sequence, data: []byte(text)}.append(nil))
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
	late := lateRepairs{delay: minOutage}
	shard := e.wrap(nil, late.wrap(nil, piece{lane: log, data: []byte("first")}.append(nil), 0), 0)
	e.wrap(nil, late.wrap(nil, piece{lane: log, sequence: 1, data: []byte("second")}.append(nil), 0), 0)
	parity := e.close(1, make([]byte, maxFrame))
	lateParity, _ := late.take(time.Second)
	f.Add(bytes.Join([][]byte{shard, lateParity.frame}, separator), uint32(0))
	ack := report{session: secret.Session(), packets: 1, probes: 1, outage: 20 * ms, lanes: make([]laneReport, len(testLanes))}
	first := ack.append(nil)
	ack.packets, ack.number, ack.sent, ack.arrived, ack.lost = 9, 3, 30*ms, time.Second, 2
	ack.lanes[log] = laneReport{taken: 1, complete: 1, beyond: []span{{2, 3}}}
	f.Add(bytes.Join([][]byte{first, shard, parity[0], {probeFrame}, ack.append(nil)}, separator), uint32(1))
	f.Add(piece{lane: control, sequence: 5, passes: 5, data: []byte("early")}.append(nil), uint32(1<<31))
	bundle := appendPieces(nil, []piece{{lane: log, data: make([]byte, maxChunk)}, {lane: log, sequence: 1, data: []byte("x")}})
	ack.large = ms
	f.Add(bytes.Join([][]byte{bundle, e.wrap(nil, bundle, 0), ack.append(nil)}, separator), uint32(0))

	f.Fuzz(func(t *testing.T, input []byte, stride uint32) {
		tap := newTap()
		p := tap.receiver
		p.out = newSender(testLanes, secret, 0)
		var now time.Duration
		var batch Batch
		for frames := range bytes.SplitSeq(input, separator) {
			if len(frames) == 0 || len(frames) > maxLargeShard {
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

func TestAUsedSecretIsRefused(t *testing.T) {
	a, b := NewPath(testLanes), NewPath(testLanes)
	first := a.StartSending(0)
	var probe Batch
	a.Flush(0, &probe)
	takes := func(p *Path) bool { return p.Receive(bytes.Clone(probe.Data), 0) }

	if err := a.StartReceiving(first); !errors.Is(err, ErrUsedSecret) || takes(a) {
		t.Errorf("a path takes its own datagrams: %v", err)
	}
	if err := b.StartReceiving(first); err != nil || !takes(b) {
		t.Fatalf("the peer refuses them: %v", err)
	}
	b.StopReceiving()
	if err := b.StartReceiving(first); !errors.Is(err, ErrUsedSecret) || takes(b) {
		t.Errorf("a secret that was offered again let a datagram in twice: %v", err)
	}

	second := a.StartSending(0) // as after a restart
	if err := b.StartReceiving(second); second == first || err != nil || takes(b) {
		t.Errorf("a datagram from before a restart was taken: %v", err)
	}
}

func TestForgeriesAndReplaysDrawNoAnswer(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	var recorded Batch
	w.a.Write(log, make([]byte, 1000))
	w.a.Flush(w.a.clock(), &recorded)
	if !w.b.Receive(bytes.Clone(recorded.Data), w.b.clock()) {
		t.Fatal("the original was refused")
	}
	w.b.deaf[log] = true
	w.b.pump()
	w.run(time.Second)

	forged := bytes.Clone(recorded.Data)
	forged[headerSize-2]++ // a number that is new
	for _, e := range []*end{w.a, w.b} {
		for _, datagram := range [][]byte{recorded.Data, forged, nil} {
			if e.Receive(bytes.Clone(datagram), e.clock()) || e.Due(e.clock()) != Never {
				t.Errorf("a datagram of %d bytes was taken, or will be answered", len(datagram))
			}
		}
	}
}

func TestAReportOfAnotherSessionAcknowledgesNothing(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.send(log, 1000)
	w.run(100 * ms) // The report of that is on its way.
	w.a.StartSending(w.a.clock())
	w.a.out.health.works = true
	w.a.out.sealer.number = 1000
	w.a.send(log, 1000)
	w.run(time.Second)
	w.between("bytes unacknowledged", float64(w.a.Unacknowledged(log)), 1000, 1000)
}

// FuzzDatagram plays a stranger who has seen a session's number.
func FuzzDatagram(f *testing.F) {
	f.Add(make([]byte, headerSize+tagSize))
	f.Add(bytes.Repeat([]byte{1}, MaxSize))
	tap := newTap()
	f.Fuzz(func(t *testing.T, rest []byte) {
		datagram := append(binary.BigEndian.AppendUint64(nil, uint64(tap.sealer.session)), rest...)
		if SessionOf(rest) == tap.sealer.session || tap.takes(rest) || tap.takes(datagram) {
			t.Fatal("a forgery was taken")
		}
		if in := tap.receiver.in; in.hasNews || in.arrivals.packets > 0 || in.opener.current.epoch > 0 {
			t.Fatal("a forgery left a trace")
		}
	})
}
