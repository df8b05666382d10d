package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	startupRetryInterval = 100 * time.Millisecond
	startupLogInterval   = 5 * time.Second
)

// launchEtcd decides how the member starts. With a write-ahead log, it resumes. Without one, it has lost its
// votes and must not reuse its Raft identity, so it waits until it can bootstrap or join as a new learner.
func (m *EmbeddedMember) launchEtcd(ctx context.Context) (*embed.Etcd, error) {
	logLimit := rate.Sometimes{Interval: startupLogInterval}
	for !wal.Exist(datadir.ToWALDir(m.config.Directory)) {
		config, err := m.configureEmptyMember(ctx)
		if err == nil {
			var etcd *embed.Etcd
			// A join fails, and is repeated, if another node changes the membership at the same time.
			if etcd, err = embed.StartEtcd(config); err == nil || config.IsNewCluster() {
				return etcd, err
			}
		}
		logLimit.Do(func() { m.config.Logger.Info("waiting for other registry nodes", "reason", err) })
		if cause := notify.Sleep(ctx, startupRetryInterval); cause != nil {
			return nil, errors.Join(cause, err)
		}
	}
	return embed.StartEtcd(m.buildEtcdConfig(m.listMembers()))
}

func (m *EmbeddedMember) listMembers() []Member {
	return append([]Member{m.config.Self}, m.config.Peers...)
}

// configureEmptyMember joins through a peer that has quorum, or bootstraps if every peer is known to be empty.
func (m *EmbeddedMember) configureEmptyMember(ctx context.Context) (*embed.Config, error) {
	states, queryErr := m.queryPeers(ctx)
	for index, state := range states {
		if len(state.MemberIDs) > 0 {
			return m.requestReadmission(ctx, m.config.Peers[index], state.MemberIDs[m.config.Self.Name])
		}
	}
	if slices.ContainsFunc(states, func(state memberState) bool { return state.HasHistory }) {
		return nil, errors.New("this node has no metadata, and the other nodes have no quorum")
	}
	return m.buildEtcdConfig(m.listMembers()), queryErr
}

// queryPeers returns the state of each peer, which is zero for a peer that failed to answer.
func (m *EmbeddedMember) queryPeers(ctx context.Context) ([]memberState, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	states, failures := make([]memberState, len(m.config.Peers)), make([]error, len(m.config.Peers))
	var queries sync.WaitGroup
	for index, peer := range m.config.Peers {
		queries.Go(func() {
			var err error
			if states[index], err = getMemberState.Invoke(ctx, m.config.Transport, peer.Endpoint, protocol.Empty{}); err != nil {
				failures[index] = fmt.Errorf("query node %s: %w", peer.Name, err)
			}
		})
	}
	queries.Wait()
	return states, errors.Join(failures...)
}

func (m *EmbeddedMember) requestReadmission(ctx context.Context, peer Member, previousID uint64) (*embed.Config, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	state, err := readmitMember.Invoke(ctx, m.config.Transport, peer.Endpoint, readmitRequest{Name: m.config.Self.Name, PreviousID: previousID})
	if err != nil {
		return nil, fmt.Errorf("rejoin through node %s: %w", peer.Name, err)
	}
	// etcd reads the membership from any peer. A query makes each reachable peer apply the change first.
	_, _ = m.queryPeers(ctx)
	m.config.Logger.Info("joining as a learner", "through", peer.Name)
	config := m.buildEtcdConfig(slices.DeleteFunc(m.listMembers(), func(member Member) bool { return state.MemberIDs[member.Name] == 0 }))
	config.ClusterState = embed.ClusterStateFlagExisting
	return config, nil
}

// waitUntilVoter waits for a quorum and, if the member is a learner, until it has caught up and is promoted.
func (m *EmbeddedMember) waitUntilVoter(ctx context.Context) error {
	server := m.etcd.Server
	for ready := server.ReadyNotify(); ready != nil || server.IsLearner(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-server.StopNotify():
			return errors.New("etcd member stopped")
		case <-ready:
			ready = nil
		case <-time.After(startupRetryInterval):
		}
		if ready == nil && server.IsLearner() {
			attemptContext, cancel := context.WithTimeout(ctx, quorumTimeout)
			_, _ = server.PromoteMember(attemptContext, uint64(server.MemberID())) // Refused until the learner has caught up.
			cancel()
		}
	}
	return nil
}
