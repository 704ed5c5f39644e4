package main

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func orPanic[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// checkLink sends from one node's peer port to another's, through their proxy, in all kinds of weather.
func checkLink(t *testing.T, device *os.File) {
	const distance = 20 * time.Millisecond
	geo := geography{oneWay: [][]int{{0, 20}, {20, 0}}}
	n := &network{device: device, cut: map[[2]*node]bool{}, sockets: map[net.Conn]bool{}, ways: map[[2]*node]*way{}, spells: map[[2]*node]weather{}}
	listener, receiver, err := new(network).listen()
	if err != nil {
		t.Fatal(err)
	}
	sender := orPanic(net.ListenPacket("udp", "127.0.0.1:0"))
	a, b := &node{}, &node{index: 1, place: 1, peer: listener.Addr().String()}
	if device != nil {
		go n.bounce(geo, []*node{a, b})
	}
	address := orPanic(n.proxy(geo, a, b))

	arrivals := func(sky weather, size, most int) (count int) {
		n.mu.Lock()
		n.spells[[2]*node{a, b}] = sky
		n.mu.Unlock()
		sent := time.Now()
		orPanic(sender.WriteTo(make([]byte, size), orPanic(net.ResolveUDPAddr("udp", address))))
		for ; ; count++ {
			wait := 30 * time.Second
			if count >= most {
				wait = 10 * distance
			}
			_ = receiver.SetReadDeadline(time.Now().Add(wait))
			if got, _, err := receiver.ReadFrom(make([]byte, 2000)); err != nil {
				return count
			} else if got != size || time.Since(sent) < distance {
				t.Errorf("%d bytes of %d came after %v", got, size, time.Since(sent))
			}
		}
	}
	for sky, want := range map[weather]int{
		{}: 1, {reorder: 1}: 1, {duplicate: 1}: 2, {largestUDP: 1028}: 1,
		{loss: 1}: 0, {bursts: 1}: 0, {noUDP: true}: 0, {largestUDP: 1027}: 0,
	} {
		if got := arrivals(sky, 1000, want); got != want {
			t.Errorf("in %+v, %d arrived, want %d", sky, got, want)
		}
	}

	arrivals(weather{noUDP: true}, 1, 0)
	began := time.Now()
	caller := orPanic(net.Dial("tcp", address))
	if took := time.Since(began); device != nil && took < 2*distance {
		t.Errorf("TCP's handshake took only %v", took)
	}
	orPanic(caller.Write([]byte("hello")))
	caller.Close()
	if got := orPanic(io.ReadAll(orPanic(listener.Accept()))); string(got) != "hello" {
		t.Errorf("got %q", got)
	}
}

func TestLinkThroughProxy(t *testing.T) { checkLink(t, nil) }
