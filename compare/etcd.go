package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// etcd has a member in each region, and clients use their own region's. It is tuned
// as its guide says for long distances: a heartbeat of about the longest round trip,
// and an election timeout of ten. Its leader is put in the central region.
var etcdTuning = []string{
	"--heartbeat-interval=300", "--election-timeout=3000",
	"--max-txn-ops=4096", "--quota-backend-bytes=8589934592", "--log-level=error",
}

type member struct {
	region, peer, client string
	pid                  int
	etcdStore
}

// peerHost is the name under which the others know a member. Only their proxies do.
func peerHost(region string) string { return region + ".invalid:2380" }

func startEtcd(ctx context.Context, s *setting, h *host) (*system, error) {
	var members []*member
	var initial []string
	for _, region := range s.geography.Regions {
		peer, err1 := freeAddress()
		client, err2 := freeAddress()
		if err := errors.Join(err1, err2); err != nil {
			return nil, err
		}
		members, initial = append(members, &member{region: region, peer: peer, client: client}), append(initial, region+"=http://"+peerHost(region))
	}
	sys := &system{cluster: &config.Cluster{Name: "etcd"}}
	for _, m := range members {
		proxy, err := startPeerProxy(ctx, s.geography, m.region, members)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(m.start(ctx, h, strings.Join(initial, ","), proxy), addGateway(ctx, sys.cluster, m.region, m)); err != nil {
			return nil, err
		}
	}
	leader := members[slices.Index(s.geography.Regions, central(s.geography))]
	sys.pid = leader.pid
	sys.readers = []driver{leader.driver("gRPC", func(number string) etcd.Op { return etcd.OpGet(peakPrefix + number) })}
	sys.writer = leader.driver("writes", func(number string) etcd.Op { return etcd.OpPut(writtenPrefix+number, peakValue) })
	return sys, await(ctx, func(ctx context.Context) error { return leader.takeLead(ctx, members) })
}

func (m *member) start(ctx context.Context, h *host, initial, proxy string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := append([]string{
		self, "etcd", "--name=" + m.region, "--initial-cluster=" + initial,
		"--listen-peer-urls=http://" + m.peer, "--initial-advertise-peer-urls=http://" + peerHost(m.region),
		"--listen-client-urls=http://" + m.client, "--advertise-client-urls=http://" + m.client,
	}, etcdTuning...)
	if m.pid, err = h.spawn(ctx, m.region, []string{"HTTP_PROXY=http://" + proxy, "NO_PROXY=", "no_proxy="}, command...); err != nil {
		return err
	}
	m.etcdStore, err = m.connect(ctx)
	return err
}

func (m *member) connect(ctx context.Context) (etcdStore, error) {
	c, err := etcd.New(etcd.Config{Endpoints: []string{m.client}, Context: ctx, Logger: zap.NewNop()})
	if err == nil {
		context.AfterFunc(ctx, func() { _ = c.Close() })
	}
	return etcdStore{c}, err
}

// startPeerProxy returns an HTTP proxy for one member's calls to the others. All
// members must know a peer by one address, yet each is at its own distance from it.
func startPeerProxy(ctx context.Context, g *geo.Geography, from string, members []*member) (address string, err error) {
	routes := map[string]string{}
	for _, to := range members {
		if routes[peerHost(to.region)], err = wan.Distant(ctx, g, from, to.region, to.peer); err != nil {
			return "", err
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: &httputil.ReverseProxy{
		Rewrite:       func(r *httputil.ProxyRequest) { r.Out.URL.Host = routes[r.In.Host] },
		Transport:     &http.Transport{MaxIdleConnsPerHost: 64},
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0), // members start one by one
	}}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(l) }()
	return l.Addr().String(), nil
}

func (m *member) takeLead(ctx context.Context, members []*member) error {
	status, err := m.Status(ctx, m.client)
	if err != nil || status.Leader == status.Header.MemberId {
		return err
	}
	for _, other := range members {
		_, _ = other.MoveLeader(ctx, status.Header.MemberId) // only the leader agrees
	}
	return fmt.Errorf("%s does not lead", m.region)
}

func (m *member) driver(name string, op func(number string) etcd.Op) driver {
	return driver{name, func(ctx context.Context, keys uint64, d time.Duration) (int64, error) {
		return m.runAtPeak(ctx, d, func() etcd.Op { return op(fmt.Sprintf("%012d", rand.Uint64N(keys))) })
	}}
}

// runAtPeak keeps many requests in flight, since each waits for a majority.
func (m *member) runAtPeak(ctx context.Context, d time.Duration, next func() etcd.Op) (int64, error) {
	const connections, inFlight = 8, 4096 // etcd refuses writes when 5,000 wait
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var done atomic.Int64
	var group errgroup.Group
	end := time.Now().Add(d)
	for range connections {
		s, err := m.connect(ctx)
		if err != nil {
			return 0, err
		}
		for range inFlight / connections {
			group.Go(func() (err error) {
				for ; err == nil && time.Now().Before(end); done.Add(1) {
					_, err = s.Do(ctx, next())
				}
				return err
			})
		}
	}
	err := group.Wait()
	return done.Load(), err
}

type etcdStore struct{ *etcd.Client }

// commit runs an operation on each group of so many arguments, in one transaction.
func (s etcdStore) commit(ctx context.Context, args []string, group int, op func([]string) etcd.Op) (*etcd.TxnResponse, error) {
	var ops []etcd.Op
	for one := range slices.Chunk(args, group) {
		ops = append(ops, op(one))
	}
	return s.Txn(ctx).Then(ops...).Commit()
}

func (s etcdStore) get(ctx context.Context, keys []string) ([][]byte, error) {
	if len(keys) == 1 {
		reply, err := s.Get(ctx, keys[0])
		if err != nil || len(reply.Kvs) == 0 {
			return [][]byte{nil}, err
		}
		return [][]byte{reply.Kvs[0].Value}, nil
	}
	reply, err := s.commit(ctx, keys, 1, func(key []string) etcd.Op { return etcd.OpGet(key[0]) })
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for i, r := range reply.Responses {
		if found := r.GetResponseRange().Kvs; len(found) > 0 {
			values[i] = found[0].Value
		}
	}
	return values, nil
}

func (s etcdStore) set(ctx context.Context, pairs []string) error {
	_, err := s.commit(ctx, pairs, 2, func(pair []string) etcd.Op { return etcd.OpPut(pair[0], pair[1]) })
	return err
}

func (s etcdStore) swap(ctx context.Context, key, value, expected string) (bool, error) {
	reply, err := s.Txn(ctx).If(etcd.Compare(etcd.Value(key), "=", expected)).Then(etcd.OpPut(key, value)).Commit()
	return err == nil && reply.Succeeded, err
}

func (s etcdStore) remove(ctx context.Context, keys []string) error {
	_, err := s.commit(ctx, keys, 1, func(key []string) etcd.Op { return etcd.OpDelete(key[0]) })
	return err
}
