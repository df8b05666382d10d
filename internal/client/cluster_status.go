package client

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// quorumSearchTimeout exceeds the time for which a node waits for the statuses of silent nodes.
const quorumSearchTimeout = 10 * time.Second

// GetClusterStatus asks every endpoint before it returns a status without a quorum, which may be that of an isolated node.
func GetClusterStatus(ctx context.Context, config Config) (protocol.ClusterStatus, error) {
	status, err := requestClusterStatus(ctx, config, config.Endpoints...)
	if err != nil || status.HasQuorum || len(config.Endpoints) == 1 {
		return status, err
	}

	ctx, cancel := context.WithTimeout(ctx, quorumSearchTimeout)
	defer cancel()
	statuses := make(chan protocol.ClusterStatus, len(config.Endpoints))
	for _, endpoint := range config.Endpoints {
		go func() {
			other, _ := requestClusterStatus(ctx, config, endpoint) // A failed call shows no quorum.
			statuses <- other
		}()
	}
	for range config.Endpoints {
		if other := <-statuses; other.HasQuorum {
			return other, nil
		}
	}
	return status, nil
}

func requestClusterStatus(ctx context.Context, config Config, endpoints ...string) (protocol.ClusterStatus, error) {
	config.Endpoints = endpoints
	client, err := New(config)
	if err != nil {
		return protocol.ClusterStatus{}, err
	}
	defer client.Close()
	return Call(ctx, client, protocol.GetClusterStatus, protocol.Empty{})
}
