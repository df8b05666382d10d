package cluster_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/wisp-registry/wisp/internal/registry/cluster"
)

// versionServer reports an etcd version, or an error if version is empty.
type versionServer struct {
	etcdserverpb.UnimplementedMaintenanceServer
	version string
}

func (s *versionServer) Status(ctx context.Context, request *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	if s.version == "" {
		return s.UnimplementedMaintenanceServer.Status(ctx, request)
	}
	return &etcdserverpb.StatusResponse{Version: s.version}, nil
}

func startVersionServer(t *testing.T, version string) (endpoint string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterMaintenanceServer(server, &versionServer{version: version})
	go func() { _ = server.Serve(listener) }() // It returns when the server is stopped.
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

func TestExternalEtcdNeedsSupportedVersion(t *testing.T) {
	t.Parallel()
	beginAttempt := func(versions ...string) error {
		var endpoints []string
		for _, version := range versions {
			endpoints = append(endpoints, startVersionServer(t, version))
		}
		backend, err := cluster.ConnectExternal(endpoints, cluster.TLSFiles{})
		require.NoError(t, err)
		defer backend.Close()
		const timeoutCount = 5 // It selects a timeout of about one minute.
		_, _, err = backend.BeginAttempt(t.Context(), timeoutCount)
		return err
	}
	for _, version := range []string{"3.4.23", "3.5.9", "3.5.27", "3.6.0-rc.0", "3.6.8"} {
		require.ErrorContains(t, beginAttempt("3.7.5", version), version)
	}
	require.NoError(t, beginAttempt("3.5.28", "3.6.9", "3.10.0", ""))
	require.ErrorContains(t, beginAttempt(""), "get the version")
}
