package cluster

// Forming a pair within a generation, so that no request waits whatever the size of the database.
//
// Both nodes first stop sending Raft messages to the silent one. From then on each commit needs both, so the removal of
// its member is safe however late it arrives. Each node then stores a raftlog.PairRecord, and makes it valid once both
// have one. Either node may drive these steps, also concurrently, and each step can be repeated.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

var (
	isolateMember   = protocol.NewRoute[isolationRequest, isolationResult]("members/isolate", protocol.ScopeNode)
	writePairRecord = protocol.NewRoute[pairRecordRequest, protocol.Empty]("members/record-pair", protocol.ScopeNode)
)

// isolationTarget names the third node, and the two that continue without it.
type isolationTarget struct {
	Name string `cbor:"1,keyasint"`
	// MemberID is 0 if the node has no member.
	MemberID  types.ID `cbor:"2,keyasint,omitempty"`
	PairNames []string `cbor:"3,keyasint"`
}

type isolationRequest struct {
	Generation uint64 `cbor:"1,keyasint"`
	// Index is a committed entry that the member applies first.
	Index  uint64          `cbor:"2,keyasint,omitempty"`
	Target isolationTarget `cbor:"3,keyasint"`
}

type isolationResult struct {
	// RemovedCount is that of the raftlog.PairRecord which follows the target's removal.
	RemovedCount int `cbor:"1,keyasint"`
	// PauseCount increases whenever the member may have sent messages to the target since its last result.
	PauseCount int `cbor:"2,keyasint"`
}

type pairRecordRequest struct {
	// Index is as in isolationRequest.
	Index  uint64             `cbor:"1,keyasint"`
	Record raftlog.PairRecord `cbor:"2,keyasint"`
}

// isolation is an instance's promise to send the target no Raft message, and to be no witness for a pair with it.
// It ends when the target's member is removed and the instance has applied the admission of any other third member, which both disks then have.
type isolation struct {
	isolationTarget
	// peer is the paused sender, or nil. etcd replaces it when it installs a snapshot from the leader.
	peer       rafthttp.Peer
	pauseCount int
}

// getIsolation returns the zero value unless the instance has an isolation that has not ended.
func (i *etcdInstance) getIsolation() isolation {
	current := i.isolation.Load()
	if current == nil {
		return isolation{}
	}
	others := slices.DeleteFunc(i.Cluster().Members(), func(member *membership.Member) bool { return slices.Contains(current.PairNames, member.Name) })
	hasTarget := slices.ContainsFunc(others, func(member *membership.Member) bool { return member.ID == current.MemberID })
	if len(others) > 0 && !hasTarget {
		return isolation{}
	}
	return *current
}

// findMemberID returns 0 if the named node has no member.
func (i *etcdInstance) findMemberID(name string) types.ID {
	for _, member := range i.Cluster().Members() {
		if member.Name == name {
			return member.ID
		}
	}
	return 0
}

// findUnfinishedIsolation returns the name of a member that the instance has isolated but not removed, or "".
func (i *etcdInstance) findUnfinishedIsolation() string {
	if current := i.getIsolation(); current.MemberID != 0 && i.Cluster().Member(current.MemberID) != nil {
		return current.Name
	}
	return ""
}

// formPair continues without the named node. Both other nodes must have memberState.CanIsolate.
func (m *Member) formPair(ctx context.Context, instance *etcdInstance, name string) error {
	ctx, cancel := context.WithTimeout(ctx, instance.disk.extendTimeout(stallTimeout))
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(m.ListNodes()), func(node metadata.Node) bool { return node.Name == name })
	target := isolationTarget{Name: name, MemberID: instance.findMemberID(name), PairNames: metadata.ListNodeNames(nodes)}
	removedCount, err := m.isolateOnBothNodes(ctx, instance, target)
	if err != nil {
		return err
	}
	if target.MemberID != 0 {
		// The other node may have removed it. Otherwise the records are refused.
		_ = changeMembership(ctx, instance, instance.RemoveMember, uint64(target.MemberID))
	}

	request := pairRecordRequest{Index: instance.CommittedIndex(), Record: raftlog.PairRecord{Generation: instance.generation, Names: target.PairNames, RemovedCount: removedCount}}
	for _, request.Record.IsValid = range []bool{false, true} {
		if _, err := callPair(ctx, m, target.PairNames, writePairRecord, m.writePairRecord, request); err != nil {
			return err
		}
	}
	return nil
}

// isolateOnBothNodes returns isolationResult.RemovedCount once neither node can send to target again. Only a snapshot ends
// a pause. Neither node needs one after both have applied an entry that was proposed while both were paused.
func (m *Member) isolateOnBothNodes(ctx context.Context, instance *etcdInstance, target isolationTarget) (removedCount int, _ error) {
	request := isolationRequest{Generation: instance.generation, Index: instance.CommittedIndex(), Target: target}
	initial, err := callPair(ctx, m, target.PairNames, isolateMember, m.isolateMember, request)
	if err == nil {
		err = instance.commitEmptyEntry(ctx)
	}
	if err != nil {
		return 0, err
	}

	request.Index = instance.CommittedIndex()
	confirmed, err := callPair(ctx, m, target.PairNames, isolateMember, m.isolateMember, request)
	if err != nil {
		return 0, err
	}
	if !slices.Equal(initial, confirmed) || initial[0].RemovedCount != initial[1].RemovedCount {
		return 0, fmt.Errorf("the isolation of node %s has changed: expected %v, actual %v", target.Name, initial, confirmed)
	}
	return initial[0].RemovedCount, nil
}

// commitEmptyEntry deletes a key that does not exist, which adds no revision.
func (i *etcdInstance) commitEmptyEntry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, i.disk.extendTimeout(quorumProbeTimeout))
	defer cancel()
	_, err := callEtcd(ctx, i, func(ctx context.Context) (any, error) { return i.client.Delete(ctx, "\x00") })
	return err
}

// callPair invokes route on the other node of pairNames, and after its success on this one.
func callPair[Request, Response any](ctx context.Context, m *Member, pairNames []string, route protocol.Route[Request, Response],
	handle func(context.Context, Request) (Response, error), request Request,
) ([]Response, error) {
	failures := fmt.Errorf("%s: the other node of the pair %v does not agree", route.Path, pairNames)
	for _, node := range m.listPeerAddresses() {
		if !slices.Contains(pairNames, node.Name) {
			continue
		}
		other, err := callNode(ctx, m, node, route, handle, request)
		if err == nil {
			own, err := handle(ctx, request)
			return []Response{other, own}, err
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// appliedMembers is a consistent view of the members in an instance's database.
type appliedMembers struct {
	members      map[types.ID]*membership.Member
	removedCount int
}

// hasOnly reports whether both pairNames vote, and no member other than extraID exists.
func (a appliedMembers) hasOnly(pairNames []string, extraID types.ID) bool {
	var voterNames []string
	for _, member := range a.members {
		if member.ID == extraID {
			continue
		}
		if member.IsLearner {
			return false
		}
		voterNames = append(voterNames, member.Name)
	}
	slices.Sort(voterNames)
	return len(pairNames) == 2 && slices.Equal(voterNames, pairNames)
}

// readMembers must run inside callEtcd.
func (i *etcdInstance) readMembers() appliedMembers {
	database, unlock := checksum.LockBackend(i.EtcdServer)
	defer unlock()
	members, removed := schema.NewMembershipBackend(i.Logger(), database).MustReadMembersFromBackend()
	return appliedMembers{members: members, removedCount: len(removed)}
}

// runPairStep runs step once the serving instance of generation has applied index. A stop waits for step, so the next report has its effect.
func runPairStep[Result any](ctx context.Context, m *Member, generation, index uint64, step func(*etcdInstance, appliedMembers) (Result, error)) (result Result, _ error) {
	instance := m.instance.Load()
	if !instance.isServing() || instance.generation != generation || len(m.ListNodes()) != pairedNodeCount {
		return result, kv.ErrUnavailable
	}
	return callEtcd(ctx, instance, func(ctx context.Context) (Result, error) {
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-instance.ApplyWait(index):
		}
		instance.pairLock.Lock()
		defer instance.pairLock.Unlock()
		return step(instance, instance.readMembers())
	})
}

func (m *Member) isolateMember(ctx context.Context, request isolationRequest) (isolationResult, error) {
	return runPairStep(ctx, m, request.Generation, request.Index, func(instance *etcdInstance, applied appliedMembers) (isolationResult, error) {
		target, current := request.Target, instance.getIsolation()
		isInOtherPair := current.PairNames != nil && !slices.Equal(current.PairNames, target.PairNames)
		if isInOtherPair || !applied.hasOnly(target.PairNames, target.MemberID) || !slices.Contains(target.PairNames, m.config.Self.Name) {
			return isolationResult{}, protocol.Errorf(protocol.CodeConflict, "node %s cannot continue as the pair %v: it has the members %v, and has isolated node %q",
				m.config.Self.Name, target.PairNames, instance.listMemberNames(), current.Name)
		}

		next, removedCount := isolation{isolationTarget: target, pauseCount: current.pauseCount}, applied.removedCount
		if applied.members[target.MemberID] != nil {
			if next.peer = instance.getTransport().Get(target.MemberID); next.peer == nil {
				return isolationResult{}, kv.ErrUnavailable // etcd is applying its admission or a snapshot.
			}
			next.peer.(rafthttp.Pausable).Pause()
			if removedCount++; next.peer != current.peer {
				next.pauseCount++
			}
		}
		instance.isolation.Store(&next)
		return isolationResult{RemovedCount: removedCount, PauseCount: next.pauseCount}, nil
	})
}

// getTransport returns the sender of Raft messages. etcd does not export it.
func (i *etcdInstance) getTransport() *rafthttp.Transport {
	field := reflect.ValueOf(i.EtcdServer).Elem().FieldByName("r").FieldByName("transport").Elem()
	return (*rafthttp.Transport)(field.Convert(reflect.TypeFor[*rafthttp.Transport]()).UnsafePointer())
}

func (m *Member) writePairRecord(ctx context.Context, request pairRecordRequest) (protocol.Empty, error) {
	record := request.Record
	return runPairStep(ctx, m, record.Generation, request.Index, func(instance *etcdInstance, applied appliedMembers) (none protocol.Empty, _ error) {
		isolated := instance.getIsolation()
		if !applied.hasOnly(record.Names, 0) || applied.removedCount != record.RemovedCount || !slices.Equal(isolated.PairNames, record.Names) {
			return none, protocol.Errorf(protocol.CodeConflict, "node %s: expected the members %v after %d removals, actual members %v after %d removals",
				m.config.Self.Name, record.Names, record.RemovedCount, instance.listMemberNames(), applied.removedCount)
		}
		if stored := instance.pairRecord.Load(); stored != nil && stored.RemovedCount == record.RemovedCount && (stored.IsValid || !record.IsValid) {
			return none, nil
		}

		// A stopped member's record counts only if its database has the removal.
		err := instance.recoverFromPanic(func() error {
			instance.checksums.CommitDatabase()
			return raftlog.WritePairRecord(instance.path, record)
		})
		if err != nil {
			return none, err
		}
		if instance.pairRecord.Store(&record); record.IsValid {
			m.config.Logger.Warn("continuing as a pair, so that both nodes can restart while the third is down", "silent_node", isolated.Name)
		}
		return none, nil
	})
}
