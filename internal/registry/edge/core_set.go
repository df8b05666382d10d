package edge

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/standby"
)

const (
	pollInterval, pollTimeout = 250 * time.Millisecond, 2 * time.Second
	// nodesFileName keeps the latest list of nodes, because all that the configuration names may have been replaced since.
	nodesFileName = "nodes.v1"
	// keyNumberFileName keeps coreSet.maxKeyNumber.
	keyNumberFileName = "max-key-number.v1"
)

var errLatePoll = protocol.Errorf(protocol.CodeOverloaded, "the node sends data, but has not answered a poll within %s", pollTimeout)

// coreSet follows the list of nodes, and polls each core node. It is safe for concurrent use.
type coreSet struct {
	config    Config
	processID lease.ProcessID
	lifetime  context.Context
	polls     sync.WaitGroup
	// alerts is nil until the edge has started it.
	alerts       atomic.Pointer[standby.Service]
	segmentLimit *segmentLimit
	// saveMutex orders the calls of saveNodes.
	saveMutex sync.Mutex

	mutex     sync.Mutex
	nodes     metadata.Topology
	upstreams map[upstreamKey]*upstream
	// maxKeyNumber is the highest of all core nodes that the configuration or a poll has ever listed.
	maxKeyNumber     int
	registrationTime time.Time
}

// upstreamKey has the fields of a metadata.Node on which its connections depend.
type upstreamKey struct {
	name, endpoint string
	keyNumber      int
}

// startCoreSet polls the stored and the configured nodes, either of which may be outdated, until ctx ends.
func startCoreSet(ctx context.Context, config Config, processID lease.ProcessID) *coreSet {
	s := &coreSet{config: config, processID: processID, lifetime: ctx}
	s.segmentLimit = &segmentLimit{logger: config.Logger, closeIdleConnections: s.closeIdleConnections}
	var stored metadata.Topology
	s.readFile(nodesFileName, &stored)
	s.readFile(keyNumberFileName, &s.maxKeyNumber)

	nodes := slices.Clone(stored)
	for _, configured := range config.Nodes {
		if configured.Role == protocol.RoleCore {
			s.maxKeyNumber = max(s.maxKeyNumber, configured.KeyNumber)
		}
		if known, _ := metadata.FindNode(stored, configured.Name); known.Endpoint != configured.Endpoint {
			configured.KeyNumber = known.KeyNumber // The node may not have started with the directory that was written with the edge's.
			nodes = append(nodes, configured)
		}
	}
	s.replaceNodes(nodes)
	return s
}

// readFile leaves value unchanged if the file is absent or damaged.
func (s *coreSet) readFile(name string, value any) {
	err := durable.ReadChecksummed(filepath.Join(s.config.Directory, name), func(content []byte) error { return protocol.Unmarshal(content, value) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("ignoring stored information about the nodes", "error", err)
	}
}

// waitForPolls returns once the polls have noticed the end of s.lifetime.
func (s *coreSet) waitForPolls() {
	s.listNodes() // A running adoptNode has then started its poll, and a later one starts none.
	s.polls.Wait()
}

func (s *coreSet) closeIdleConnections() {
	for _, core := range s.listUpstreams() {
		core.closeIdleConnections(classBulk, classSessions)
	}
}

// listNodes returns the nodes of all roles. The caller must not modify the result.
func (s *coreSet) listNodes() metadata.Topology {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nodes
}

func (s *coreSet) listUpstreams() []*upstream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.upstreams))
}

func (s *coreSet) replaceNodes(nodes metadata.Topology) (isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(s.nodes, nodes) {
		return false
	}
	for _, node := range nodes.ListCoreNodes() {
		s.maxKeyNumber = max(s.maxKeyNumber, node.KeyNumber)
	}
	s.replaceNodesLocked(nodes)
	return true
}

func (s *coreSet) replaceNodesLocked(nodes metadata.Topology) {
	previous := s.upstreams
	s.nodes, s.upstreams = nodes, map[upstreamKey]*upstream{}
	for _, node := range nodes.ListCoreNodes() {
		key := upstreamKey{node.Name, node.Endpoint, node.KeyNumber}
		if s.upstreams[key] = previous[key]; previous[key] == nil {
			s.upstreams[key] = s.startUpstream(node)
		}
		delete(previous, key)
	}
	for _, removed := range previous {
		removed.stopPolls()
	}
}

func (s *coreSet) startUpstream(node metadata.Node) *upstream {
	core := newUpstream(node, s.config.TLS, s.processID, s.segmentLimit)
	ctx, cancel := context.WithCancel(s.lifetime)
	core.stopPolls = cancel
	s.polls.Go(func() {
		defer core.closeConnections()
		for s.pollNode(ctx, core); notify.Sleep(ctx, pollInterval) == nil; {
			s.pollNode(ctx, core)
		}
	})
	return core
}

func (s *coreSet) pollNode(ctx context.Context, core *upstream) {
	pollTime := time.Now()
	pollContext, cancel := notify.WithPausableTimeout(ctx, pollTimeout)
	defer cancel()
	nodes, err := listNodes.Invoke(pollContext, core.getTransport(classControl), core.node.Endpoint, protocol.Empty{})
	if err != nil {
		if pollContext.Err() != nil && (!core.isSilent() || s.hasRecentHeartbeat(core)) {
			err = errLatePoll
		}
		if ctx.Err() == nil {
			s.handlePollFailure(core, err, pollTime)
		}
		return
	}

	core.recordAnswer(pollTime)
	if s.replaceNodes(nodes) {
		s.polls.Go(s.saveNodes) // A slow disk must not delay the next poll.
	}
	s.registerIfOutdated(ctx, core, nodes)
}

// hasRecentHeartbeat does not depend on the scheduling of this process, whose own saturation delays every read.
func (s *coreSet) hasRecentHeartbeat(core *upstream) bool {
	alerts := s.alerts.Load()
	return alerts != nil && alerts.HasRecentHeartbeat(core.node.Endpoint)
}

func (s *coreSet) handlePollFailure(core *upstream, err error, pollTime time.Time) {
	wasSlow := core.getHealth().state == upstreamSlow
	if core.recordFailure(err, s.getLatestAnswerTime()) {
		s.config.Logger.Warn("a core node has failed", "core_node", core.node.Name, "error", err)
	} else if !wasSlow && core.getHealth().state == upstreamSlow {
		s.config.Logger.Warn("a core node is slow", "core_node", core.node.Name, "error", err)
	}
	s.drainIfSlow(core, time.Since(pollTime)+pollInterval)
}

func (s *coreSet) saveNodes() {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	nodes, maxKeyNumber := s.nodes, s.maxKeyNumber
	s.mutex.Unlock()
	writeFile := func(name string, value any) error {
		return durable.WriteChecksummed(filepath.Join(s.config.Directory, name), protocol.Marshal(value), 0o644)
	}
	if err := errors.Join(writeFile(keyNumberFileName, maxKeyNumber), writeFile(nodesFileName, nodes)); err != nil {
		s.config.Logger.Warn("cannot store the list of nodes", "error", err)
	}
}

func (s *coreSet) getLatestAnswerTime() (latest time.Time) {
	for _, core := range s.listUpstreams() {
		if answerTime := core.getHealth().answerTime; answerTime.After(latest) {
			latest = answerTime
		}
	}
	return latest
}

// checkHealth fails with protocol.CodeUnavailable unless a core node is healthy or only slow.
func (s *coreSet) checkHealth() error {
	var reason string
	for _, core := range s.listUpstreams() {
		health := core.getHealth()
		if health.state == upstreamHealthy || health.state == upstreamSlow {
			return nil
		}
		reason = core.node.Name + ": " + health.err.Error()
	}
	return protocol.Errorf(protocol.CodeUnavailable, "edge %s reaches no core node that serves it: %s", s.config.NodeName, reason)
}

// rankUpstreams returns the nodes that have not failed: the healthy ones first, in the rendezvous order of key.
func (s *coreSet) rankUpstreams(key string) []*upstream {
	return s.rankUpstreamsByLoad(key, func(*upstream) int64 { return 0 })
}

// rankUpstreamsByLoad is rankUpstreams, except that the lower result of getLoad precedes among nodes in the same state.
func (s *coreSet) rankUpstreamsByLoad(key string, getLoad func(*upstream) int64) (ranked []*upstream) {
	type candidate struct {
		core  *upstream
		state upstreamState
		load  int64
		rank  object.Digest
	}
	var candidates []candidate
	for _, core := range s.listUpstreams() {
		if state := core.getHealth().state; state != upstreamFailed {
			candidates = append(candidates, candidate{core, state, getLoad(core), object.ComputeDigest([]byte(core.node.Name + "/" + key))})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(left.state, right.state), cmp.Compare(left.load, right.load), left.rank.Compare(right.rank))
	})
	for _, current := range candidates {
		ranked = append(ranked, current.core)
	}
	return ranked
}

// tryUpstreams calls attempt for one node after another, until one succeeds or refuses for a reason that all would have.
// Every error is a *protocol.Error.
func (s *coreSet) tryUpstreams(ctx context.Context, key string, attempt func(*upstream) error) error {
	return s.tryRankedUpstreams(ctx, s.rankUpstreams(key), attempt)
}

func (s *coreSet) tryRankedUpstreams(ctx context.Context, ranked []*upstream, attempt func(*upstream) error) error {
	var lastErr error
	for _, core := range ranked {
		lastErr = attempt(core)
		_, isRefusal := errors.AsType[*protocol.Error](lastErr)
		if lastErr == nil || (isRefusal && !protocol.HasCode(lastErr, protocol.CodeUnavailable)) {
			return lastErr
		}
		if ctx.Err() != nil {
			break
		}
	}
	return protocol.Errorf(protocol.CodeUnavailable, "edge %s: %w", s.config.NodeName, cmp.Or(lastErr, s.checkHealth(), errNotPolled))
}

// callCore calls a route that may be repeated, on the first node in the order of key that serves it.
func callCore[Request, Response any](ctx context.Context, cores *coreSet, key string, route protocol.Route[Request, Response], request Request) (response Response, err error) {
	err = cores.tryUpstreams(ctx, key, func(core *upstream) (err error) {
		response, err = callUpstream(ctx, core, route, request)
		return err
	})
	return response, err
}

func callUpstream[Request, Response any](ctx context.Context, core *upstream, route protocol.Route[Request, Response], request Request) (Response, error) {
	ctx, cancel := core.withLifetime(ctx, classControl)
	defer cancel()
	return route.Invoke(ctx, core.getTransport(classControl), core.node.Endpoint, request)
}
