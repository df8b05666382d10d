package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

// admitLearner replaces a stopped node's Raft identity with a new learner, and returns a copy of the database
// that includes this change, and therefore every entry that the previous identity helped to commit.
var admitLearner = protocol.NewRoute[admissionRequest, protocol.Stream]("members/admit", protocol.ScopeNode)

var errSuperseded = errors.New("another node has started a later recovery")

type admissionRequest struct {
	Name       string `cbor:"1,keyasint"`
	Generation uint64 `cbor:"2,keyasint"`
	// PreviousID is the member to remove, or 0. Naming it keeps a delayed request from removing its successor.
	PreviousID uint64 `cbor:"3,keyasint"`
	MemberID   uint64 `cbor:"4,keyasint"`
	// RaftAddress replaces the recorded one, which is outdated if the node has moved.
	RaftAddress string `cbor:"5,keyasint,omitempty"`
}

// generateMemberID avoids 0 and the highest values, which Raft reserves.
func generateMemberID() uint64 { return 1 + rand.Uint64N(math.MaxInt64) }

func newRaftMember(n metadata.Node, memberID uint64, isLearner bool) membership.Member {
	return membership.Member{
		ID:             types.ID(memberID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{getRaftURL(n).String()}, IsLearner: isLearner},
		Attributes:     membership.Attributes{Name: n.Name},
	}
}

// joinAsLearner keeps the previous log on disk until the copy from source is durable.
func (m *Member) joinAsLearner(ctx context.Context, source memberState) error {
	rule := m.getRecoveryRule()
	promised, err := m.stopForJoin(source)
	if err != nil {
		return fmt.Errorf("join through node %s: %w", source.Node.Name, err)
	}
	request := admissionRequest{
		Name: m.config.Self.Name, RaftAddress: m.config.Self.RaftAddress, Generation: source.Position.Generation,
		PreviousID: source.MemberIDs[m.config.Self.Name], MemberID: generateMemberID(),
	}
	if !source.IsEstablished && request.Generation < promised {
		return errSuperseded
	}
	var staged raftlog.StagedMember
	database, err := admitLearner.Open(ctx, transport.RequirePeer(m.config.Transport, source.Node.Name), source.Node.Endpoint, request)
	if err == nil {
		defer database.Close()
		if staged, err = m.directory.StageCopy(database, request.Generation, request.MemberID); err != nil {
			err = fmt.Errorf("%w: %w", errStaging, err)
		}
	}
	if err != nil {
		return fmt.Errorf("join through node %s: %w", source.Node.Name, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.confirmForcedQuorumByCopy(staged)
	if err := m.checkSource(staged.Lineage); err != nil {
		return fmt.Errorf("%w of node %s: %w", errStaging, source.Node.Name, err)
	}
	if !m.hasNodeSource {
		m.storeNodes(source.Nodes)
	}
	if m.stored.PromisedGeneration != promised || m.hasForcedQuorumEnded(rule) {
		return errSuperseded
	}
	if err := m.keepUnrelatedLog(staged.Lineage); err != nil {
		return fmt.Errorf("%w: %w", errStaging, err)
	}
	m.config.Logger.Info("joining as a learner", "through", source.Node.Name)
	isForcedMinority := !source.RequiresWriteQuorum && staged.Lineage.Epoch != 0 // Only a forced quorum raises the epoch.
	return m.startStagedInstance(staged, generationStatus{isEstablished: source.IsEstablished, isForcedMinority: isForcedMinority, requiredNames: source.RequiredNames})
}

// stopForJoin stops the member and returns its promise, unless the log of source must not replace its own.
func (m *Member) stopForJoin(source memberState) (promisedGeneration uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkSource(source.getLineage()); err != nil {
		return 0, err
	}
	m.stopInstance()
	if !source.IsEstablished && len(source.Pair.Names) == 0 && slices.Contains(source.RequiredNames, m.config.Self.Name) {
		_ = m.directory.EndPair() // Otherwise the generation waits until this node has installed its log.
	}
	return m.stored.PromisedGeneration, nil
}

func (m *Member) admitLearner(ctx context.Context, request admissionRequest, output *protocol.ResponseStream) error {
	node, isListed := metadata.FindNode(m.ListNodes(), request.Name)
	if !isListed {
		return metadata.NewUnknownNodeError(request.Name)
	}
	node.RaftAddress = cmp.Or(request.RaftAddress, node.RaftAddress)

	instance := m.instance.Load()
	if instance == nil || instance.generation != request.Generation {
		return kv.ErrUnavailable
	}
	if err := cmp.Or(m.checkForcedQuorumAdmission(instance, request.Name), m.checkPairEnd(ctx, instance, request.Name)); err != nil {
		return err
	}
	if err := m.replaceMember(ctx, instance, request.PreviousID, newRaftMember(node, request.MemberID, true)); err != nil {
		return err
	}
	return instance.sendDatabase(ctx, output)
}

// sendDatabase verifies the database meanwhile, and fails if it is damaged. The receiver verifies its copy too, but this
// member must learn of the damage, or the receiver would ask it again and again.
func (i *etcdInstance) sendDatabase(ctx context.Context, output io.Writer) error {
	// The pipe lets etcd stop even if the receiver does not read.
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := callEtcd(ctx, i, func(ctx context.Context) (struct{}, error) {
			defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
			var verification errgroup.Group
			verification.Go(func() error { return i.runCheck(ctx, i.verifyDatabase) })

			_, err := i.copyDatabase(writer)
			if errors.Is(err, syscall.EIO) {
				i.requestScrub()
			}
			return struct{}{}, errors.Join(err, verification.Wait())
		})
		writer.CloseWithError(err)
	}()

	if _, err := io.Copy(output, reader); err != nil {
		// Damage stops the instance, which may close the pipe before the verification returns.
		return cmp.Or(i.getDamage(), err)
	}
	return nil
}

// copyDatabase writes the database with every applied entry: Backend.Snapshot commits them. It must not call
// KV.Commit, whose exclusive lock deadlocks with a concurrent write and watch progress request.
func (i *etcdInstance) copyDatabase(output io.Writer) (int64, error) {
	i.copyLock.RLock()
	defer i.copyLock.RUnlock()
	database, unlock := checksum.LockBackend(i.EtcdServer)
	defer unlock()
	snapshot := database.Snapshot()
	defer snapshot.Close()
	unlock()
	return snapshot.WriteTo(output)
}

func (m *Member) replaceMember(ctx context.Context, instance *etcdInstance, previousID uint64, learner membership.Member) error {
	m.admissionLock.Lock()
	defer m.admissionLock.Unlock()
	for {
		// The read waits for the syncs of the previous change.
		memberIDs, err := instance.readMemberIDsWithin(ctx, instance.disk.extendTimeout(quorumProbeTimeout))
		if err != nil {
			return fmt.Errorf("%w: %s", kv.ErrUnavailable, err.Error())
		}
		switch actualID := memberIDs[learner.Name]; actualID {
		case uint64(learner.ID):
			return nil
		case 0:
			switch holder := instance.findMemberAt(learner.PeerURLs); {
			case holder == nil || holder.Name == learner.Name:
				err = changeMembership(ctx, instance, instance.AddMember, learner)
			case m.isMemberRunning(ctx, holder):
				return protocol.Errorf(protocol.CodeConflict, "node %s runs at the Raft address %s of node %s", holder.Name, learner.PeerURLs[0], learner.Name)
			default:
				err = changeMembership(ctx, instance, instance.RemoveMember, uint64(holder.ID))
			}
		case previousID:
			// A node stops its member before it joins.
			if previous := instance.Cluster().Member(types.ID(previousID)); previous != nil && !slices.Equal(previous.PeerURLs, learner.PeerURLs) && m.isMemberRunning(ctx, previous) {
				return protocol.Errorf(protocol.CodeConflict, "another node with the name %s runs at the Raft address %s", learner.Name, previous.PeerURLs[0])
			}
			err = changeMembership(ctx, instance, instance.RemoveMember, previousID)
		default:
			return protocol.Errorf(protocol.CodeConflict, "node %s: expected Raft ID %x, actual Raft ID %x", learner.Name, previousID, actualID)
		}
		if err != nil {
			m.config.Logger.Debug("repeating a membership change", "peer", learner.Name, "error", err)
		}
	}
}

// findMemberAt returns the member that has peerURLs, or nil. etcd admits no second one, even if that member has stopped.
func (i *etcdInstance) findMemberAt(peerURLs []string) *membership.Member {
	for _, member := range i.Cluster().Members() {
		if slices.Equal(member.PeerURLs, peerURLs) {
			return member
		}
	}
	return nil
}

// isMemberRunning asks each address of the member's name, because a second machine with that name may answer at one.
func (m *Member) isMemberRunning(ctx context.Context, member *membership.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	var isRunning atomic.Bool
	var queries sync.WaitGroup
	for _, node := range m.listAddressesOf(member.Name) {
		queries.Go(func() {
			if state, err := callNode(ctx, m, node, getMemberState, m.getState, m.getCallerInfo()); err == nil && state.RunningID == member.ID {
				isRunning.Store(true)
				cancel()
			}
		})
	}
	queries.Wait()
	return isRunning.Load()
}
