package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const testTimeout = 2 * time.Minute

// testCluster runs members without the rest of a node.
type testCluster struct {
	t       testing.TB
	configs []Config
	// An element of members or routers is nil while that member is stopped.
	members []*Member
	routers []atomic.Pointer[access.Router]
}

var nextHostNumber atomic.Uint32

// findRaftAddress gives each member its own loopback address, on which no outgoing connection can take its port.
func findRaftAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.77.%d.%d:0", os.Getpid()%256, 1+nextHostNumber.Add(1)%254))
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startTestCluster returns members that exclude no silent node unless options changes their Config.
func startTestCluster(t testing.TB, memberCount int, options ...func(*Config)) *testCluster {
	c := &testCluster{t: t, members: make([]*Member, memberCount), routers: make([]atomic.Pointer[access.Router], memberCount)}
	keys, err := credentials.GenerateCluster()
	require.NoError(t, err)

	var nodes []metadata.Node
	for index := range memberCount {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if router := c.routers[index].Load(); router != nil {
				router.ServeHTTP(writer, request)
			} else {
				protocol.WriteError(writer, kv.ErrUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		nodes = append(nodes, metadata.Node{Name: string(rune('a' + index)), Endpoint: server.URL, RaftAddress: findRaftAddress(t)})
	}

	for index, node := range nodes {
		directory := t.TempDir()
		host, _, _ := net.SplitHostPort(node.RaftAddress)
		keys.AssignKeyNumber(node.Name)
		require.NoError(t, keys.WriteNode(directory, node.Name, []string{host}))
		c.configs = append(c.configs, Config{
			Directory: t.TempDir(), Self: node, Peers: slices.Delete(slices.Clone(nodes), index, index+1), ListenAddress: node.RaftAddress,
			exclusionDelay: time.Hour, Transport: &blockableTransport{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", node.Name),
			TLS: TLSFiles{
				CAFile:          filepath.Join(directory, credentials.CAFileName),
				CertificateFile: filepath.Join(directory, credentials.NodeCertificateFileName),
				KeyFile:         filepath.Join(directory, credentials.NodeKeyFileName),
			},
		})
		for _, option := range options {
			option(&c.configs[index])
		}
	}

	c.startStopped()
	return c
}

type blockableTransport struct {
	http.Transport
	isBlocked atomic.Bool
}

func (b *blockableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if b.isBlocked.Load() {
		return nil, net.ErrClosed
	}
	return b.Transport.RoundTrip(request)
}

// disconnectMember makes all requests from and to a member fail, except those of Raft.
func (c *testCluster) disconnectMember(index int) (reconnect func()) {
	transport, router := c.configs[index].Transport.(*blockableTransport), c.routers[index].Swap(nil)
	transport.isBlocked.Store(true)
	return func() { c.routers[index].Store(router); transport.isBlocked.Store(false) }
}

// readOwnLineage returns the fenceRequest.Lineage that m would send.
func (m *Member) readOwnLineage() *raftlog.Lineage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return new(m.getLocalState().getLineage())
}

func newNodeRouter() *access.Router {
	return access.NewRouter(func(*http.Request) (access.Principal, error) { return access.Principal{Scope: protocol.ScopeNode}, nil })
}

func (c *testCluster) serveRoutes(index int, member *Member) {
	router := newNodeRouter()
	member.RegisterRoutes(router)
	c.routers[index].Store(router)
}

// serveIdleMembers returns members that answer requests, but take no step by themselves.
func (c *testCluster) serveIdleMembers(indexes ...int) (members []*Member) {
	for _, index := range indexes {
		member, err := NewMember(c.configs[index])
		require.NoError(c.t, err)
		_, err = member.getState(c.t.Context(), callerInfo{}) // It verifies the log, so that the next reports are not late.
		require.NoError(c.t, err)
		c.serveRoutes(index, member)
		members = append(members, member)
	}
	return members
}

// startMembers returns once the members serve, or after timeout. Those that do not serve by then are stopped.
func (c *testCluster) startMembers(timeout time.Duration, indexes ...int) error {
	c.t.Cleanup(c.stopAll) // It must precede the removal of directories that the test has created since.
	ctx, cancel := context.WithCancelCause(c.t.Context())
	defer cancel(nil)

	var starts errgroup.Group
	var launched []*Member
	for _, index := range indexes {
		member, err := NewMember(c.configs[index])
		require.NoError(c.t, err)
		c.serveRoutes(index, member)
		launched = append(launched, member)

		starts.Go(func() error {
			err := member.Start(ctx)
			if err == nil {
				c.members[index] = member
			} else {
				c.routers[index].Store(nil)
			}
			return err
		})
	}
	go func() {
		// On a busy machine, the timeout may pass before a member's first attempt has ended with a reason.
		lacksReason := func(member *Member) bool { return member.GetWaitReason() == nil }
		deadline := time.Now().Add(max(timeout, testTimeout))
		for err := notify.Sleep(ctx, timeout); err == nil && time.Now().Before(deadline); err = notify.Sleep(ctx, stepInterval) {
			if !slices.ContainsFunc(launched, lacksReason) {
				break
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return starts.Wait()
}

// launchMember runs a member that need not serve, until the test ends.
func (c *testCluster) launchMember(index int) {
	member, err := NewMember(c.configs[index])
	require.NoError(c.t, err)
	c.serveRoutes(index, member)
	member.startBackgroundTasks(c.t.Context())
	c.members[index] = member
}

func (c *testCluster) startStopped() {
	var indexes []int
	for index, member := range c.members {
		if member == nil {
			indexes = append(indexes, index)
		}
	}
	require.NoError(c.t, c.startMembers(testTimeout, indexes...))
}

func (c *testCluster) stopMembers(indexes ...int) {
	for _, index := range indexes {
		c.routers[index].Store(nil)
		if member := c.members[index]; member != nil {
			c.members[index] = nil
			member.Close()
		}
	}
}

func (c *testCluster) stopAll() {
	for index := range c.members {
		c.stopMembers(index)
	}
}

func (c *testCluster) findFile(index int, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(c.configs[index].Directory, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, pattern)
	return paths[0]
}

// execute repeats operation on a member until it succeeds.
func (c *testCluster) execute(index int, operation clientv3.Op) clientv3.OpResponse {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(stepInterval) {
		ctx, cancel := context.WithTimeout(c.t.Context(), quorumTimeout)
		response, err := c.members[index].Client().Do(ctx, operation)
		cancel()
		if err == nil {
			return response
		}
		require.True(c.t, time.Now().Before(deadline), err)
	}
}

func (c *testCluster) readAll(index int) map[string]string {
	values := map[string]string{}
	for _, row := range c.execute(index, clientv3.OpGet("", clientv3.WithPrefix())).Get().Kvs {
		values[string(row.Key)] = string(row.Value)
	}
	return values
}

// waitForStoredChecksums returns once the files of all running members have every write with its checksum.
func (c *testCluster) waitForStoredChecksums() {
	for index, member := range c.members {
		if member != nil {
			revision := c.execute(index, clientv3.OpGet("key")).Get().Header.Revision
			instance := member.instance.Load()
			require.Eventually(c.t, func() bool {
				instance.Backend().ForceCommit()
				transaction := instance.Backend().ConcurrentReadTx()
				defer transaction.RUnlock()
				keys, _ := transaction.UnsafeRange(checksum.Bucket, binary.BigEndian.AppendUint64(nil, uint64(revision)), nil, 0)
				return len(keys) > 0
			}, testTimeout, stepInterval)
			instance.Backend().ForceCommit()
		}
	}
}

// waitUntilEqual returns once all members serve and report the same checksum.
func (c *testCluster) waitUntilEqual() {
	require.Eventually(c.t, func() bool {
		statuses := c.members[0].CompareMetadata(c.t.Context(), true)
		for index, config := range c.configs {
			if actual := statuses[config.Self.Name].Checksum; actual == "" || actual != statuses["a"].Checksum || !c.members[index].instance.Load().isServing() {
				return false
			}
		}
		return true
	}, testTimeout, stepInterval)
}
