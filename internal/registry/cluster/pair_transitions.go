package cluster

import (
	"context"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// stopPreparationTimeout is below the 90 seconds after which systemd kills a service.
	stopPreparationTimeout = time.Minute
	// stopPreparationAttemptCount outlasts an election, but does not let a full disk delay the stop for long.
	stopPreparationAttemptCount = 5
)

// PrepareStop forms a pair if the third node is down, so that this one can restart without it. The stop ends the
// quorum anyway, so neither the size of the database nor the exclusion delay applies. The routes must still be served.
func (m *Member) PrepareStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopPreparationTimeout)
	defer cancel()
	rule, previous := m.getRecoveryRule(), m.instance.Load()
	if len(rule.nodeNames) != pairedNodeCount || !previous.isServing() || !previous.needsPair(ctx) {
		return
	}
	states := m.queryStatesUntil(ctx, func([]memberState) bool { return false })
	names := rule.choosePair(states).Names
	absentNames, _ := classifyNodes(rule.nodeNames, states)
	// A node that is only briefly silent may return with its vote, which a pair would discard.
	if len(names) == 0 || (m.getSilentName() == "" && !errors.Is(m.probeNode(ctx, absentNames[0]), syscall.ECONNREFUSED)) {
		return
	}

	for _, name := range names {
		if name != m.config.Self.Name {
			go m.cancelWhenNodeIsDown(ctx, cancel, name)
		}
	}
	if canIsolate(states) {
		for range stopPreparationAttemptCount {
			if m.formPair(ctx, previous, absentNames[0]) == nil || notify.Sleep(ctx, electionTimeout) != nil {
				break
			}
		}
		return
	}
	if !previous.canStartPairGeneration(ctx, math.MaxInt64) {
		return
	}

	m.config.Logger.Warn("continuing as a pair before this node stops, so that it can restart while the third is down", "silent_node", absentNames[0])
	m.fenceNodes(ctx, rule, states)
	for notify.Sleep(ctx, stepInterval) == nil && m.probeNode(ctx, names[0]) == nil && m.probeNode(ctx, names[1]) == nil {
		if instance := m.instance.Load(); instance.isServing() {
			return
		}
	}
}

// cancelWhenNodeIsDown calls cancel once the named node refuses a connection, or has failed all probes for hungProbeDuration.
// A node that has exited may refuse nothing, because a pod's address disappears with its process. It returns when ctx ends.
func (m *Member) cancelWhenNodeIsDown(ctx context.Context, cancel context.CancelFunc, name string) {
	timer := time.AfterFunc(hungProbeDuration, cancel)
	defer timer.Stop()
	for notify.Sleep(ctx, stepInterval) == nil {
		switch err := m.probeNode(ctx, name); {
		case err == nil:
			timer.Reset(hungProbeDuration)
		case errors.Is(err, syscall.ECONNREFUSED):
			cancel()
		}
	}
}

// checkPairEnd refuses the admission of a third node that the pair would exclude again at once.
func (m *Member) checkPairEnd(ctx context.Context, instance *etcdInstance, name string) error {
	if names := instance.getPairState().Names; len(names) == 0 || slices.Contains(names, name) {
		return nil
	}
	if err := m.probeNode(ctx, name); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s cannot reach node %s: %v", m.config.Self.Name, name, err)
	}
	return nil
}

// probeNode returns nil if the named node answers at one of its addresses, and does not hang.
func (m *Member) probeNode(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	_, err := callAnyNode(m.listAddressesOf(name), func(node metadata.Node) (protocol.MetadataStatus, error) {
		status, err := callNode(ctx, m, node, getChecksum, m.getChecksum, checksumRequest{})
		if status.StallDuration >= hungProbeDuration {
			err = ErrStalled
		}
		return status, err
	})
	return err
}
