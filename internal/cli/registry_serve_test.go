package cli

import (
	"log/slog"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpproxy"

	"github.com/wisp-registry/wisp/internal/registry/server"
)

// etcd's Raft transport takes its proxy from the environment, and exempts only loopback addresses.
func TestNodeUsesNoProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid:3128")
	t.Setenv("NO_PROXY", "other.invalid")
	t.Setenv("GOMEMLIMIT", "off")
	require.ErrorContains(t, runNode(t.Context(), server.Config{}, t.TempDir(), slog.Default()), "load node credentials")

	proxy, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: "node.invalid:7444"})
	require.NoError(t, err)
	require.Nil(t, proxy)
}
