package peer_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

var echoRoute = protocol.NewRoute[string, string]("test/echo", "")

// newConfig names the site after the test, so that tests which reuse a port refuse each other.
func newConfig(t testing.TB, robot string) peer.Config {
	return peertest.NewConfig(t, "cluster", t.Name(), robot)
}

func startMesh(t testing.TB, robot string) *peer.Mesh {
	mesh, _ := peertest.Start(t, newConfig(t, robot))
	return mesh
}

func serveEcho(ctx context.Context, text string) (string, error) {
	if text == "" {
		return "", protocol.Errorf(protocol.CodeInvalid, "text is empty")
	}
	return peer.GetCaller(ctx).Name + ": " + text, nil
}

// newTransport returns a client that presents the certificate of config and accepts any robot of "cluster".
func newTransport(t *testing.T, config peer.Config) *http.Transport {
	roots := newConfig(t, "any").Roots
	tlsConfig := transport.SetPeerVerifier(transport.NewTLSConfig(config.Certificate), func(chain []*x509.Certificate) error {
		return transport.VerifyChain(chain, roots)
	})
	tlsConfig.NextProtos = nil
	return &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
}

func TestOneAddressConnectsWholeSiteAndStateReachesEveryMember(t *testing.T) {
	t.Parallel()
	var meshes []*peer.Mesh
	for index := range 12 {
		meshes = append(meshes, startMesh(t, fmt.Sprintf("robot-%02d", index)))
	}
	peertest.Connect(t, meshes...)

	changed := meshes[1].Changed("prompt")
	meshes[0].SetState("prompt", []byte("first"))
	<-changed
	meshes[0].SetStateLazily("lazy", []byte("second"), func(string) bool { return false })
	for _, mesh := range meshes[1:] {
		var states map[string][]byte
		testenv.WaitUntil(t, func() bool {
			if members := mesh.Members(); len(members) > 0 {
				states = members[0].States
			}
			return len(states) == 2
		})
		require.Equal(t, map[string][]byte{"prompt": []byte("first"), "lazy": []byte("second")}, states)
	}
}

func TestStaticPeersMayRepeatAMember(t *testing.T) {
	t.Parallel()
	first := startMesh(t, "first")
	config := newConfig(t, "second")
	config.StaticPeers = []string{first.Addresses()[0], strings.Replace(first.Addresses()[0], "127.0.0.1", "[::ffff:127.0.0.1]", 1)}
	second, stop := peertest.Start(t, config)
	second.AddAddresses(append(second.Addresses(), "not an address")...)
	peertest.WaitForMembers(t, 1, first, second)
	stop()
	peertest.WaitForMembers(t, 0, first)

	config.StaticPeers = []string{"127.0.0.1"}
	_, err := peer.Listen(config)
	require.ErrorContains(t, err, `invalid peer "127.0.0.1": expected HOST:PORT`)
}

func TestRestartedAgentDialsPersistedPeers(t *testing.T) {
	t.Parallel()
	first, config := startMesh(t, "first"), newConfig(t, "second")
	config.AddressFile = filepath.Join(t.TempDir(), "peers.json")
	require.NoError(t, os.WriteFile(config.AddressFile, []byte("corrupt"), 0o600))
	second, stop := peertest.Start(t, config)
	peertest.Connect(t, first, second)
	testenv.WaitUntil(t, func() bool {
		content, _ := os.ReadFile(config.AddressFile)
		return strings.Contains(string(content), first.Addresses()[0])
	})
	stop()

	restarted, _ := peertest.Start(t, config) // It has a new port, which first does not know.
	peertest.WaitForMembers(t, 1, restarted, first)
}

func TestNamesakeOfAMemberJoinsAfterItsRename(t *testing.T) {
	t.Parallel()
	leader, config := startMesh(t, "leader"), newConfig(t, "picker")
	peertest.Connect(t, leader, startMesh(t, "picker"))
	var subscriptionCount atomic.Int32
	config.IsDuplicate = func() bool { subscriptionCount.Add(1); return false }
	config.StaticPeers = leader.Addresses()
	config.ListenAddress = servertest.FindFreeAddress(t) // Another socket could take an ephemeral port before the restart.
	namesake, stop := peertest.Start(t, config)
	peertest.WaitForMembers(t, 1, namesake)
	testenv.WaitUntil(t, func() bool { return subscriptionCount.Load() > 0 })
	time.Sleep(200 * time.Millisecond) // The leader reads the first update.
	stop()

	renamed := newConfig(t, "picker-2")
	renamed.ListenAddress, renamed.StaticPeers = namesake.Addresses()[0], leader.Addresses()
	peertest.Start(t, renamed)
	peertest.WaitForMembers(t, 2, leader)
}

func TestCall(t *testing.T) {
	t.Parallel()
	client := startMesh(t, "client")
	server, stop := peertest.Start(t, newConfig(t, "server"))
	peer.Handle(server, echoRoute, serveEcho)
	peertest.Connect(t, client, server)

	actual, err := peer.Call(t.Context(), client, "server", echoRoute, "text")
	require.NoError(t, err)
	require.Equal(t, "client: text", actual)
	_, err = peer.Call(t.Context(), client, "server", echoRoute, "")
	require.True(t, protocol.HasCode(err, protocol.CodeInvalid), err)

	stop()
	peertest.WaitForMembers(t, 0, client)
	_, err = peer.Call(t.Context(), client, "server", echoRoute, "text")
	require.ErrorIs(t, err, peer.ErrNotMember)
}

func TestOnlyRobotsOfTheSiteAreServed(t *testing.T) {
	t.Parallel()
	server := startMesh(t, "server")
	peer.Handle(server, echoRoute, serveEcho)
	invoke := func(config peer.Config) error {
		_, err := echoRoute.Invoke(t.Context(), newTransport(t, config), "https://"+server.Addresses()[0], "text")
		return err
	}
	require.NoError(t, invoke(newConfig(t, "client")))
	require.Error(t, invoke(peertest.NewConfig(t, "cluster", "other-site", "client")))
	require.Error(t, invoke(peertest.NewConfig(t, "other-cluster", t.Name(), "client")))
}
