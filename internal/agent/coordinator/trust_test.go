package coordinator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// memoryTrustStore verifies no update. It implements only the methods that a follower calls.
type memoryTrustStore struct {
	TrustStore
	update protocol.TrustUpdate
}

func (*memoryTrustStore) Changed() <-chan struct{}          { return nil }
func (s *memoryTrustStore) GetUpdate() protocol.TrustUpdate { return s.update }

func (s *memoryTrustStore) ApplyUpdate(update protocol.TrustUpdate) error {
	s.update = update
	return nil
}

// A revoked leader with modified software publishes the same state as a healthy leader of an idle site.
func TestFollowersAskTheRegistryForRevocationsDaily(t *testing.T) {
	t.Parallel()
	for followerCount, expectedCount := range map[int]int{1: 30, 5: 6} {
		synctest.Test(t, func(t *testing.T) {
			c := &Coordinator{config: Config{Logger: slog.Default()}, snapshot: Snapshot{View: make(site.View, 1+followerCount)}}
			ctx, cancel := context.WithTimeout(t.Context(), 30*24*time.Hour+time.Minute)
			defer cancel()
			checkCount := 0
			c.runTrustChecks(ctx, func(context.Context) error { checkCount++; return nil })
			require.Equal(t, expectedCount, checkCount)
		})
	}
}

func TestFollowerRepeatsARevocationCheckUnlessItIsRefused(t *testing.T) {
	t.Parallel()
	for code, expectedInterval := range map[protocol.Code]time.Duration{protocol.CodeUnavailable: time.Hour, protocol.CodeUnauthenticated: 5 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := &Coordinator{config: Config{Logger: slog.Default()}, snapshot: Snapshot{View: make(site.View, 6)}}
			ctx, cancel := context.WithTimeout(t.Context(), 11*24*time.Hour)
			defer cancel()
			var checkTimes []time.Time
			c.runTrustChecks(ctx, func(context.Context) error {
				checkTimes = append(checkTimes, time.Now())
				return protocol.Errorf(code, "the check failed")
			})
			require.Equal(t, expectedInterval, checkTimes[1].Sub(checkTimes[0]))
		})
	}
}

// startFollowerOfRevokedLeader must run in virtual time. hasDialed reports an attempt to connect to the registry.
func startFollowerOfRevokedLeader(t *testing.T) (_ *Coordinator, hasDialed *atomic.Bool) {
	hasDialed = new(atomic.Bool)
	registry, err := client.New(client.Config{Endpoints: []string{"https://127.0.0.1:1"}, PrepareSocket: func(int) error {
		hasDialed.Store(true)
		return errors.New("virtual time permits no connection")
	}})
	require.NoError(t, err)
	mesh, err := peer.Listen(peertest.NewConfig(t, "cluster", "depot", "follower"))
	require.NoError(t, err)
	t.Cleanup(func() { peertest.RunInBackground(t, mesh.Run)() }) // Only Run closes the listener, but its Accept would stop virtual time.
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	_, trust := newSigner(t)
	c, err := New(Config{
		Mesh: mesh, Registry: registry, Store: imageStore, Trust: trust, TrustStore: &memoryTrustStore{},
		Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)

	go c.Run(t.Context())
	synctest.Wait()
	c.SetPeers([]site.Member{{Name: "revoked", Lease: site.LeaseState{Role: site.RoleLeader, Leader: "revoked", Epoch: 1}}})
	return c, hasDialed
}

func TestKnownIssueFollowerKeepsARevokedLeaderThatWithholdsItsRevocation(t *testing.T) {
	t.Parallel()
	var hasChecked bool
	synctest.Test(t, func(t *testing.T) {
		_, hasDialed := startFollowerOfRevokedLeader(t)
		time.Sleep(30 * time.Minute)
		hasChecked = hasDialed.Load()
	})
	testenv.ExpectFailure(t, hasChecked, "the follower has not asked the registry for revocations in 30 minutes")
}

func TestRunningFollowerDialsTheRegistryWithinADay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, hasDialed := startFollowerOfRevokedLeader(t)
		time.Sleep(time.Hour - time.Minute)
		require.False(t, hasDialed.Load(), "the follower dialed for another purpose")
		time.Sleep(23*time.Hour + 2*time.Minute)
		require.True(t, hasDialed.Load())
		require.Equal(t, "revoked", c.Snapshot().Decision.Lease.Leader)
	})
}

func TestRegistryCheckAppliesTheRevocationsInItsAnswer(t *testing.T) {
	t.Parallel()
	signer, _ := newSigner(t)
	expected := protocol.TrustUpdate{Revocations: protocol.Sign(signer, protocol.RevocationList{})}
	server := httptest.NewUnstartedServer(protocol.CheckLeaseService.NewHandler(func(_ context.Context, request protocol.LeaseCheckRequest) (protocol.TrustUpdate, error) {
		assert.Zero(t, request.TrustVersion)
		return expected, nil
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	registry, err := client.New(client.Config{Endpoints: []string{server.URL}, Roots: roots})
	require.NoError(t, err)
	t.Cleanup(registry.Close)

	c := &Coordinator{config: Config{Registry: registry, TrustStore: &memoryTrustStore{}}}
	require.NoError(t, c.CheckRegistry(t.Context()))
	require.Equal(t, expected, c.config.TrustStore.GetUpdate())
}

func TestOnlyARevocationOrAnExpiryDelaysARobotForMinutes(t *testing.T) {
	for refusal, isLasting := range map[error]bool{
		protocol.ErrUnknownToken: false,
		&tls.CertificateVerificationError{Err: errors.New("the certificate has expired")}:          false,
		protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: token 1 is revoked"): true,
	} {
		require.Equal(t, isLasting, GetMaxRefusalDelay(refusal) > time.Minute, refusal)
	}
}
