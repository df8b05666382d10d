package server

// Which keys of an external etcd a node uses.
//
// "init --keys-from" writes a new instance ID, but cannot know whether it serves a restore, which needs empty metadata,
// or a change of addresses, which keeps the metadata. A node that starts with that ID decides for all: empty metadata
// needs an unused data directory on every node.

import (
	"context"
	"errors"
	"fmt"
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

// resolveInstanceID sets n.instanceID. A used data directory keeps its ID until the pack store has accepted the metadata.
func (n *Node) resolveInstanceID(ctx context.Context) (err error) {
	if !n.hasInstanceID() {
		return nil
	}
	n.instanceID, err = metadata.ResolveInstanceID(ctx, n.backend, n.config.ClusterID, n.config.InstanceID, func() (string, error) { return n.proposeInstanceID(ctx) })
	if _, unusedErr := n.getUsedInstanceID(ctx, protocol.Empty{}); err == nil && unusedErr != nil {
		n.saveInstanceID()
	}
	return err
}

func (n *Node) hasInstanceID() bool { return n.config.ExternalEtcd != nil && n.config.InstanceID != "" }

// saveInstanceID stores n.instanceID for the next change of addresses.
func (n *Node) saveInstanceID() {
	if !n.hasInstanceID() {
		return
	}
	if err := durable.WriteJSON(n.getInstancePath(), savedInstance{ID: n.instanceID}, 0o644); err != nil {
		n.logger.Warn("saving the instance ID failed; the next start repeats it", "error", err)
	}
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
	if errors.Is(err, os.ErrNotExist) {
		return "", protocol.Errorf(protocol.CodeNotFound, "node %s has no instance ID: %w", n.config.Name, err)
	}
	return saved.ID, err
}

// proposeInstanceID returns the ID of a used data directory, or the configured ID if every node answers that it has none.
func (n *Node) proposeInstanceID(ctx context.Context) (string, error) {
	if id, err := n.getUsedInstanceID(ctx, protocol.Empty{}); err == nil {
		return id, nil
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
		return ids[index], nil
	}
	for index, err := range failures {
		if !protocol.HasCode(err, protocol.CodeNotFound) {
			return "", fmt.Errorf("waiting for node %s, which may have data: %w", n.config.Nodes[index].Name, err)
		}
	}
	return n.config.InstanceID, nil
}
