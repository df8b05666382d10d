package server

// Which keys of an external etcd a node uses.
//
// "init --keys-from" writes a new instance ID, but cannot know whether it serves a restore, which needs empty metadata,
// or a change of addresses, which keeps the metadata. The first node that starts with that ID decides for all.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const instanceQueryTimeout = 2 * time.Second

var getUsedInstanceID = protocol.NewRoute[protocol.Empty, string]("members/instance-id", protocol.ScopeNode)

func (n *Node) getInstancePath() string { return filepath.Join(n.dataDirectory, "etcd-instance") }

// resolveInstanceID returns metadata.Options.InstanceID, and saves it for the next change of addresses.
func (n *Node) resolveInstanceID(ctx context.Context) (string, error) {
	if n.config.ExternalEtcd == nil || n.config.InstanceID == "" {
		return "", nil
	}
	id, err := metadata.ResolveInstanceID(ctx, n.backend, n.config.ClusterID, n.config.InstanceID, func() string { return n.proposeInstanceID(ctx) })
	if err != nil {
		return "", err
	}
	if err := durable.WriteJSON(n.getInstancePath(), savedInstance{ID: id}, 0o644); err != nil {
		n.logger.Warn("saving the instance ID failed; the next start repeats it", "error", err)
	}
	return id, nil
}

type savedInstance struct {
	ID string `json:"id"`
}

// getUsedInstanceID returns the instance ID with which the data directory was used, and fails for an unused one.
func (n *Node) getUsedInstanceID(context.Context, protocol.Empty) (string, error) {
	var saved savedInstance
	err := durable.ReadJSON(n.getInstancePath(), &saved)
	if errors.Is(err, os.ErrNotExist) {
		_, err = os.Stat(filepath.Join(n.dataDirectory, "packs", "replicas"))
	}
	if err != nil {
		return "", protocol.Errorf(protocol.CodeNotFound, "node %s has no instance ID: %w", n.config.Name, err)
	}
	return saved.ID, nil
}

// proposeInstanceID returns the configured ID unless this node, or one that answers, has a used data directory.
func (n *Node) proposeInstanceID(ctx context.Context) string {
	if id, err := n.getUsedInstanceID(ctx, protocol.Empty{}); err == nil {
		return id
	}
	ctx, cancel := context.WithTimeout(ctx, instanceQueryTimeout)
	defer cancel()
	ids, failures := make([]string, len(n.config.Nodes)), make([]error, len(n.config.Nodes))
	var queries sync.WaitGroup
	for index, node := range n.config.Nodes {
		queries.Go(func() {
			ids[index], failures[index] = getUsedInstanceID.Invoke(ctx, transport.RequirePeer(n.transport, node.Name), node.Endpoint(), protocol.Empty{})
		})
	}
	queries.Wait()
	// Releases 1 and 2 lack the route, and use the empty ID.
	if index := slices.IndexFunc(failures, func(err error) bool { return err == nil || errors.Is(err, protocol.ErrUnknownRoute) }); index >= 0 {
		return ids[index]
	}
	return n.config.InstanceID
}
