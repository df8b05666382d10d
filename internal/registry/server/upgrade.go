package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const ownRecordCheckInterval = time.Second

// detectRelease1Nodes corrects the format versions in nodes while an upgrade is incomplete. Release 1 does not write its
// version, so a machine that runs it in place of an upgraded node keeps that node's. A node that does not answer counts
// as one of release 1 until its maintainOwnRecord, unless the cluster is so new that no node has served.
func (n *Node) detectRelease1Nodes(ctx context.Context, nodes []metadata.Node) error {
	if version, err := n.Metadata.Format.GetMinFormatVersion(ctx); err != nil || version >= metadata.Release2FormatVersion {
		return err
	}
	// A node records the admin token before it serves, and after the format version, which is therefore read again.
	tokens, tokenErr := n.Metadata.Tokens.ListTokens(ctx)
	version, versionErr := n.Metadata.Format.GetMinFormatVersion(ctx)
	if err := errors.Join(tokenErr, versionErr); err != nil || version >= metadata.Release2FormatVersion {
		return err
	}
	isNewCluster := len(tokens) == 0

	var queries sync.WaitGroup
	for index, node := range nodes {
		if node.Name == n.config.Name || node.FormatVersion < metadata.Release3FormatVersion {
			continue
		}
		queries.Go(func() {
			// Release 2 reports no version either, but records its own before it serves.
			if status := n.queryNodeStatus(ctx, node); status.FormatVersion == 0 && (!isNewCluster || status.State != protocol.NodeUnreachable) {
				nodes[index].FormatVersion = 0
			}
		})
	}
	queries.Wait()
	return nil
}

// maintainOwnRecord repeats recordNode whenever another node has lowered this one's format version, until stop is called.
// It also polls the added nodes.
func (n *Node) maintainOwnRecord() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		var err error
		for notify.Sleep(ctx, ownRecordCheckInterval) == nil {
			if err != nil || n.isOwnRecordOutdated() {
				err = n.recordNode(ctx)
			}
			n.recordStartedNodes(ctx)
		}
	})
	return func() { cancel(); task.Wait() }
}

func (n *Node) isOwnRecordOutdated() bool {
	nodes := n.nodes.Load()
	if nodes == nil {
		return false
	}
	self, isListed := metadata.FindNode(*nodes, n.config.Name)
	return isListed && self.FormatVersion < metadata.FormatVersion
}
