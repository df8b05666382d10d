package lease_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

func TestAbandonedRequestLeavesTheSessionOfItsRepetition(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	token := cluster.EnrollRobot("warehouse", "robot").Token
	robot := cluster.NewClient(token)
	_, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{ProcessNonce: 7}) // The next request has a number above 1.
	require.NoError(t, err)
	session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{ProcessNonce: 7})
	require.NoError(t, err)

	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = cluster.Roots
	pool := transport.NewTransport(tlsConfig)
	defer pool.CloseIdleConnections()
	for _, epoch := range []uint64{0, session.Decision.Epoch} {
		var body bytes.Buffer
		require.NoError(t, protocol.WriteFrame(&body, protocol.LeaderMessage{Lease: &protocol.LeaseRequest{Epoch: epoch, ProcessNonce: 7, Number: 1}, Version: protocol.SessionVersion}))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.NewClientConfig(token).Endpoints[0]+protocol.OpenSession.Path, &body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := pool.RoundTrip(request)
		require.NoError(t, err)
		content, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(content), "another request of this process")
	}

	go answerProbes(session)
	challenge, err := enrollRobot(cluster, "challenger").OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	require.Equal(t, session.Decision.Epoch, challenge.Decision.Epoch)
	require.False(t, challenge.Decision.IsGranted)
}

func TestConcurrentRequestsOfOneProcessAreNotRefusedAsACopy(t *testing.T) {
	t.Parallel()
	robot := enrollRobot(servertest.Start(t, 1), "robot")
	var requests sync.WaitGroup
	for range 4 {
		requests.Go(func() {
			if session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{ProcessNonce: 7}); assert.NoError(t, err) {
				assert.True(t, session.Decision.IsGranted)
			}
		})
	}
	requests.Wait()
}
