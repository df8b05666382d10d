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
	if n.config.ExternalEtcd == nil || n.config.InstanceID == "" {
		return nil
	}
	n.instanceID, err = metadata.ResolveInstanceID(ctx, n.backend, n.config.ClusterID, n.config.InstanceID, func() (string, error) { return n.proposeInstanceID(ctx) })
	if _, unusedErr := n.getUsedInstanceID(ctx, protocol.Empty{}); err == nil && unusedErr != nil {
		n.saveInstanceID()
	}
	return err
}

// saveInstanceID stores n.instanceID for the next change of addresses.
func (n *Node) saveInstanceID() {
	if n.config.ExternalEtcd == nil {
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
	ids, failures := n.queryInstanceIDs(ctx, n.config.listNodes())
	if index := slices.Index(failures, nil); index >= 0 {
		return ids[index], nil
	}
	for index, err := range failures {
		if !protocol.HasCode(err, protocol.CodeNotFound) {
			return "", fmt.Errorf("waiting for node %s, which may have data: %w", n.config.Nodes[index].Name, err)
		}
	}
	return n.config.InstanceID, nil
}

// queryInstanceIDs returns the result of getUsedInstanceID for each of nodes.
func (n *Node) queryInstanceIDs(ctx context.Context, nodes []metadata.Node) (ids []string, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, instanceQueryTimeout)
	defer cancel()
	ids, failures = make([]string, len(nodes)), make([]error, len(nodes))
	var queries sync.WaitGroup
	for index, node := range nodes {
		queries.Go(func() {
			ids[index], failures[index] = getUsedInstanceID.Invoke(ctx, transport.RequirePeer(n.transport, node.Name), node.Endpoint, protocol.Empty{})
			if errors.Is(failures[index], protocol.ErrUnknownRoute) {
				failures[index] = nil // Releases 1 and 2 lack the route, and use the empty ID.
			}
		})
	}
	queries.Wait()
	return ids, failures
}

// applyRestoreStep does not begin a restore that would disable a running cluster in the same external etcd.
func (n *Node) applyRestoreStep(ctx context.Context, step protocol.RestoreStep) (protocol.RestoreStepResponse, error) {
	if step.Index == 0 {
		if err := n.requireStoppedPredecessor(ctx); err != nil {
			return protocol.RestoreStepResponse{}, err
		}
	}
	return n.Metadata.ApplyRestoreStep(ctx, step)
}

func (n *Node) requireStoppedPredecessor(ctx context.Context) error {
	nodes, err := n.Metadata.ListReplaceableNodes(ctx)
	ids, failures := n.queryInstanceIDs(ctx, nodes)
	for index, node := range nodes {
		// A node of this cluster may have the name and the address of a previous one.
		if failures[index] == nil && ids[index] != n.instanceID || protocol.HasCode(failures[index], protocol.CodeForbidden) {
			return protocol.Errorf(protocol.CodeConflict, "node %s of the previous cluster is running at %s, and a restore would disable it: "+
				"stop it first, or restore into another etcd", node.Name, node.Endpoint)
		}
	}
	return err
}
