package client

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startMiddlebox runs a program until the test ends, and waits until it listens at address.
func startMiddlebox(t *testing.T, address, program string, arguments ...string) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	testenv.WaitUntil(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

func TestProxyVariablesSelectTinyproxy(t *testing.T) {
	t.Parallel()
	tinyproxy := testenv.RequireProgram(t, "tinyproxy")
	if !testenv.EnterNetworkNamespace(t, []string{"address add 10.9.0.1/24 dev lo"}, "HTTPS_PROXY=http://robot:secret@127.0.0.1:8888", "NO_PROXY=10.9.0.2") {
		return
	}
	startMiddlebox(t, "127.0.0.1:8888", tinyproxy, "-d", "-c", writeTemporaryFile(t, "Port 8888\nListen 127.0.0.1\nBind 10.9.0.77\nTimeout 60\nMaxClients 10\nBasicAuth robot secret\n"))

	for address, isProxied := range map[string]bool{"10.9.0.1": true, "10.9.0.2": false} {
		server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = writer.Write(protocol.Marshal(request.RemoteAddr)) // Call reports a failure.
		}), address+":0")
		source, err := Call(t.Context(), newTestClient(t, server, server.URL), echoRoute, "")
		require.NoError(t, err)
		require.Equal(t, isProxied, strings.HasPrefix(source, "10.9.0.77:"), source)
	}
}

func TestCallsCrossMTUBlackHole(t *testing.T) {
	t.Parallel()
	nft := testenv.RequireProgram(t, "nft")
	if !testenv.EnterNetworkNamespace(t, []string{"link set lo mtu 1500 gso_max_segs 1"}) {
		return
	}
	testenv.RunCommand(t, exec.Command(nft, "table inet test { chain input { type filter hook input priority 0; meta length > 1400 drop; }; }"))

	large := strings.Repeat("x", 20_000)
	server := startServer(t, echoRoute.NewHandler(func(context.Context, string) (string, error) { return large, nil }), "127.0.0.1:0")
	for _, request := range []string{"small", large} {
		actual, err := Call(t.Context(), newTestClient(t, server, server.URL), echoRoute, request)
		require.NoError(t, err)
		require.Equal(t, large, actual)
	}
}

func TestDualStackNameWorksOnIPv6OnlyUplink(t *testing.T) {
	t.Parallel()
	if !testenv.EnterNetworkNamespace(t, []string{"address add fd00::1/64 dev lo nodad"}) {
		return
	}
	client := newTestClient(t, startServer(t, echoHandler, "[fd00::1]:7000"), "https://example.com:7000")
	client.endpoints.lookupHost = func(context.Context, string) ([]string, error) {
		return []string{"10.9.0.1", "10.9.0.2", "fd00::1"}, nil
	}
	requireEcho(t, client, "text")
}

const haproxyConfig = `defaults
  mode http
  timeout connect 5s
  timeout client 9s
  timeout server 9s
listen registry
  bind 127.0.0.1:7443 ssl crt %s alpn h2
  server node 127.0.0.1:7000 ssl verify none alpn h2
`

func serveIdleSession(ctx context.Context, input io.Reader, output *protocol.ResponseStream) error {
	if err := protocol.ReadFrame(bufio.NewReader(input), &protocol.LeaderMessage{}); err != nil {
		return err
	}
	if err := output.SendFrame(protocol.RegistryMessage{Decision: &protocol.LeaseDecision{IsGranted: true}, Version: protocol.SessionVersion}); err != nil {
		return err
	}
	return notify.RunWatcher(ctx, new(transport.Heartbeats).NewCheck(func() error { return output.SendFrame(protocol.RegistryMessage{}) }))
}

func TestSessionOutlastsIdleTimeoutOfHAProxy(t *testing.T) {
	t.Parallel()
	haproxy := testenv.RequireProgram(t, "haproxy")
	if !testenv.EnterNetworkNamespace(t, nil) {
		return
	}
	server := startServer(t, protocol.NewRawHandler(serveIdleSession), "127.0.0.1:7000")
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	credentials := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	startMiddlebox(t, "127.0.0.1:7443", haproxy, "-db", "-f", writeTemporaryFile(t, fmt.Sprintf(haproxyConfig, writeTemporaryFile(t, string(credentials)))))

	client := newTestClient(t, server, "https://127.0.0.1:7443")
	for range 4 {
		session, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
		require.NoError(t, err)
		for heartbeatCount := 0; err == nil && heartbeatCount < 2; heartbeatCount++ {
			_, err = session.Receive()
		}
		if session.Close(); err == nil {
			return
		}
	}
	require.Fail(t, "no session received two heartbeats")
}
