package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const evictionTimeout = 15 * time.Second

// WaitForEviction returns once the Raft leader has removed the member of a node whose record is deleted. Until
// then, a restart of all nodes would wait for that node.
func (m *Member) WaitForEviction(ctx context.Context, nodeName string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, evictionTimeout, kv.ErrUnavailable)
	defer cancel()
	for {
		instance := m.instance.Load()
		if nodeName == m.config.Self.Name && (instance == nil || isClosed(instance.StoppingNotify())) {
			return nil // An evicted member stops, and can read nothing.
		}
		if instance != nil {
			if memberIDs, err := instance.readMemberIDs(ctx); err == nil && memberIDs[nodeName] == 0 {
				return nil
			}
		}
		if err := notify.Sleep(ctx, stepInterval); err != nil {
			return fmt.Errorf("wait for the removal of member %s: %w", nodeName, err)
		}
	}
}

// EvictMember removes the Raft member of another node, if it has one. A replaced machine would otherwise keep its vote and
// receive the log until its successor joins. That is safe at any time: a node that is wrongly evicted joins again.
func (m *Member) EvictMember(ctx context.Context, nodeName string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, evictionTimeout, kv.ErrUnavailable)
	defer cancel()
	for {
		instance := m.instance.Load()
		if memberIDs, err := instance.readMemberIDs(ctx); err == nil {
			if memberIDs[nodeName] == 0 || changeMembership(ctx, instance, instance.RemoveMember, memberIDs[nodeName]) == nil {
				return nil
			}
		}
		if err := notify.Sleep(ctx, stepInterval); err != nil {
			return fmt.Errorf("remove member %s: %w", nodeName, err)
		}
	}
}

// IsRaftMember reports whether a node has a Raft member. A forced quorum leaves none to the missing nodes.
func (m *Member) IsRaftMember(ctx context.Context, nodeName string) (bool, error) {
	memberIDs, err := m.instance.Load().readMemberIDs(ctx)
	if err != nil {
		return false, fmt.Errorf("list the Raft members: %w: %w", kv.ErrUnavailable, err)
	}
	return memberIDs[nodeName] != 0, nil
}
