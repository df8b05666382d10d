package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

var (
	errSlowDisk    = errors.New("this node's disk is slow, so another node with the same log starts the generation")
	errNoPromotion = errors.New("no other node has caught up with the generation that this node started: check its Raft port and its disk")
)

// hasFasterEqual reports whether a majority has saved the fence much faster than this node, and one of them has the same log.
func (r recoveryRule) hasFasterEqual(fenced []memberState) bool {
	own, _ := findState(fenced, r.selfName)
	fasterCount, hasEqual := 0, false
	for _, state := range fenced {
		if state.SaveDuration > 0 && state.Position.Generation != 0 && own.SaveDuration >= max(quorumProbeTimeout, slowCommitFactor*state.SaveDuration) {
			fasterCount, hasEqual = fasterCount+1, hasEqual || state.Position == own.Position
		}
	}
	return hasEqual && fasterCount > len(r.nodeNames)/2
}

// promotionTimer measures for how long the only voter of a new generation has had a learner with a copy of its log.
type promotionTimer struct {
	instance  *etcdInstance
	startTime time.Time
	// expiryCount doubles the timeout, so that nodes which are all slow do not take turns forever.
	expiryCount int
}

// isExpired is false unless the other nodes of states are a majority.
func (t *promotionTimer) isExpired(instance *etcdInstance, states []memberState, nodeCount int) bool {
	if !instance.isFirstVoter() {
		return false
	}
	if t.instance != instance && slices.ContainsFunc(states, func(state memberState) bool {
		return state.Position.Generation == instance.generation && state.RunningID != 0 && state.RunningID != instance.MemberID()
	}) {
		t.instance, t.startTime = instance, time.Now()
	}
	if t.instance != instance || len(states)-1 <= nodeCount/2 || time.Since(t.startTime) < stallTimeout<<t.expiryCount {
		return false
	}
	t.expiryCount++
	return true
}

// establishmentTimer measures for how long a member has led a generation that is not established, with the same voters.
type establishmentTimer struct {
	instance   *etcdInstance
	term       uint64
	voterCount int
	startTime  time.Time
}

// rotateLeadership hands a generation that gains no voter to another of its voters. Only the leader's links decide which
// learners catch up, and the node with the newest log may reach no majority.
func (t *establishmentTimer) rotateLeadership(ctx context.Context, instance *etcdInstance) {
	if !instance.hasLeader() || instance.isEstablished.Load() || instance.Leader() != instance.MemberID() {
		return
	}
	successorIDs := slices.DeleteFunc(instance.listVoterIDs(), func(id types.ID) bool { return id == instance.MemberID() })
	if current := (establishmentTimer{instance, instance.Term(), len(successorIDs), t.startTime}); current != *t {
		*t = current
		t.startTime = time.Now()
	}
	if len(successorIDs) == 0 || time.Since(t.startTime) < stallTimeout/2 {
		return
	}

	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_ = instance.MoveLeader(ctx, uint64(instance.MemberID()), uint64(successorIDs[rand.N(len(successorIDs))])) // It is repeated.
	t.startTime = time.Now()
}

// abandonGeneration lets another node start the next generation from its copy. Nothing was acknowledged in this one.
func (m *Member) abandonGeneration(instance *etcdInstance) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.instance.Load() != instance {
		return
	}
	m.stopInstance()
	if log, _ := m.getStoppedLog(); len(log.VoterNames) == 1 {
		m.handOverLog(errNoPromotion, log, raftlog.Position{Epoch: log.Position.Epoch, Generation: log.Position.Generation})
	}
}

// handOverLog withholds an intact log in favor of any that reaches position. That is no disk fault, so another disk
// may still be rolled back: no older log may start a generation, and the log's pair must end. It needs m.mutex.
func (m *Member) handOverLog(reason error, log raftlog.Log, position raftlog.Position) {
	if len(log.Pair.Names) == 0 || m.directory.EndPair() == nil {
		m.withholdLog(handoverError{error: reason, position: position}, time.Now().Add(fenceTimeout))
	}
}

type handoverError struct {
	error
	position raftlog.Position
}
