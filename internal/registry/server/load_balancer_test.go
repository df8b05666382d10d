package server_test

import (
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// writeBalancerCredentials writes a key and a self-signed certificate for 127.0.0.1, which it adds to roots.
func writeBalancerCredentials(t *testing.T, roots *x509.CertPool) (path string) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	roots.AddCert(server.Certificate())
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "wisp.pem")
	content := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestDocumentedLoadBalancerGivesAnEdgeNoAdminToken(t *testing.T) {
	t.Parallel()
	haproxy, cluster := testenv.RequireProgram(t, "haproxy"), servertest.Start(t, 1)
	var seenHeaders sync.Map
	edge := startModifiedEdge(t, cluster, func(_ *credentials.Node, proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			seenHeaders.Store(request.Header.Get("Authorization"), true)
			proxy.ServeHTTP(writer, request)
		})
	})
	page, err := os.ReadFile("../../../docs/proxies.md")
	require.NoError(t, err)
	roots, coreAddress, edgeAddress := cluster.Roots.Clone(), servertest.FindFreeAddress(t), servertest.FindFreeAddress(t)
	config := strings.NewReplacer(
		"bind :443", "bind "+coreAddress, "bind :8443", "bind "+edgeAddress,
		"registry-1:7443", strings.TrimPrefix(cluster.Endpoints[0], "https://"), "edge-1:7443", strings.TrimPrefix(edge, "https://"),
		"/etc/haproxy/wisp.pem", writeBalancerCredentials(t, roots), "/etc/haproxy/wisp-ca.pem", cluster.Directory.CAPath(),
	).Replace(regexp.MustCompile("(?m)^listen wisp[^`]+").FindString(string(page)))
	require.Contains(t, config, edgeAddress)
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))

	command := exec.CommandContext(t.Context(), haproxy, "-db", "-f", configPath)
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	testenv.WaitUntil(t, func() bool {
		connection, err := net.Dial("tcp", edgeAddress)
		return err == nil && connection.Close() == nil
	})
	listTags := func(token, address string) error {
		registry, err := client.New(client.Config{Endpoints: []string{"https://" + address}, Token: token, Roots: roots, ProtectsAdminToken: true, IsCommand: true})
		require.NoError(t, err)
		defer registry.Close()
		_, err = client.Call(t.Context(), registry, protocol.ListTags, protocol.ListRequest{})
		return err
	}

	for range 4 { // The backends of a listener take turns.
		require.NoError(t, listTags(cluster.AdminToken, coreAddress))
	}
	require.ErrorContains(t, listTags(cluster.AdminToken, edgeAddress), "must not see an admin token")
	require.NoError(t, listTags(cluster.CreateToken(protocol.ScopePush, ""), edgeAddress))
	_, isSeen := seenHeaders.Load("Bearer " + cluster.AdminToken)
	require.False(t, isSeen)
}
