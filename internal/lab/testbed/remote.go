package testbed

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

// RemoteRegistry describes a registry cluster on other machines.
type RemoteRegistry struct {
	// Endpoints have the form https://IPV4:PORT, because emulated hosts have no DNS.
	Endpoints []string
	// EdgeEndpoints have the same form. If there are any, sites dial only them.
	EdgeEndpoints []string
	CAFile        string
	AdminToken    string
	// GatewayPort is where link.ServeGateway listens on the machine of each endpoint.
	GatewayPort uint16
}

// ListSiteEndpoints returns the endpoints that sites dial.
func (r RemoteRegistry) ListSiteEndpoints() []string {
	if len(r.EdgeEndpoints) > 0 {
		return r.EdgeEndpoints
	}
	return r.Endpoints
}

// Configure returns the client of a robot with the registry's endpoints and trust root.
func (r RemoteRegistry) Configure(client Client) Client {
	return r.configureEndpoints(client, r.ListSiteEndpoints())
}

func (r RemoteRegistry) configureEndpoints(client Client, endpoints []string) Client {
	return client.WithEnvironment("WISP_REGISTRY="+strings.Join(endpoints, ","), "WISP_CA_FILE="+r.CAFile)
}

// NewAdminClient returns a client with the admin token on this machine's own network.
func (r RemoteRegistry) NewAdminClient(executable string) Client {
	return r.configureEndpoints(NewLocalClient(executable), r.Endpoints).WithEnvironment("WISP_TOKEN=" + r.AdminToken)
}

// LoadClientConfig returns the configuration of a client in this process, with the admin token.
func (r RemoteRegistry) LoadClientConfig() (client.Config, error) {
	authorities, err := os.ReadFile(r.CAFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorities)
	return client.Config{Endpoints: r.Endpoints, Token: r.AdminToken, Roots: roots, SelectProxy: http.ProxyURL(nil)}, err
}

// Attach is like Start, but the uplinks lead to registry and Nodes is empty. config.Directory must be
// absolute. The caller applies registry.Configure to the Client of each robot.
func Attach(ctx context.Context, config Config, registry RemoteRegistry) (*Testbed, error) {
	t := &Testbed{Network: link.NewNetwork(config.Seed), config: config, Admin: registry.NewAdminClient(config.Executable), AdminToken: registry.AdminToken}
	if err := os.MkdirAll(t.getPath(LogDirectory), 0o755); err != nil {
		return nil, err
	}
	t.lifetime, t.cancel = context.WithCancelCause(ctx)
	if err := registry.ConnectGateways(t.lifetime, t.Network); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// DescribeRegistry returns the cluster of Start. Only the hosts of t.Network reach it.
func (t *Testbed) DescribeRegistry() RemoteRegistry {
	return RemoteRegistry{Endpoints: ListEndpoints(t.Nodes), EdgeEndpoints: ListEndpoints(t.Edges), CAFile: t.getPath(credentialsDirectory, "ca.pem"), AdminToken: t.AdminToken}
}

// ConnectGateways calls network.ConnectGateway for the machine of each endpoint that sites dial.
func (r RemoteRegistry) ConnectGateways(ctx context.Context, network *link.Network) error {
	for _, endpoint := range r.ListSiteEndpoints() {
		address, err := netip.ParseAddrPort(strings.TrimPrefix(endpoint, "https://"))
		if err == nil {
			err = network.ConnectGateway(ctx, netip.AddrPortFrom(address.Addr(), r.GatewayPort))
		}
		if err != nil {
			return fmt.Errorf("registry endpoint %q (https://IPV4:PORT): %w", endpoint, err)
		}
	}
	return nil
}
