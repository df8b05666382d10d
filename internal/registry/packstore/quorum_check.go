package packstore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// maxPendingChecks exceeds replica.MaxConcurrentContentChecks, so that a disk is not idle for a round trip after each pack.
const maxPendingChecks = 4 * replica.MaxConcurrentContentChecks

// quorumCheck has packs read in quorum failure domains, and rarely in more. Each pack has that many primary replicas. A node
// that has read its primary replicas continues with its others whose packs still lack a quorum, so a slow node delays little.
// See journal/push-confirmation.md.
//
// holders has only nodes that have read the pack intact and have not failed since. It is constant once pendingCount is zero.
type quorumCheck struct {
	store      *Store
	layout     *layout
	quorum     int
	records    map[uuid.UUID]catalog.Record
	selections verifiedContent
	// isPrimary is keyed by replica ID.
	isPrimary map[uuid.UUID]bool
	// isComplete closes when pendingCount becomes zero.
	isComplete chan struct{}

	mutex   sync.Mutex
	holders map[uuid.UUID][]string
	// pendingCount is the number of packs without a quorum.
	pendingCount int
	// isRead is keyed by replica ID.
	isRead map[uuid.UUID]bool
}

// checkQuorums returns the nodes that read the selections of records intact. It stops once every pack has such nodes in
// quorum failure domains, and fails only if ctx ends.
func (s *Store) checkQuorums(ctx context.Context, records []catalog.Record, selections verifiedContent, quorum int) (result presence, err error) {
	check := s.newQuorumCheck(records, selections, quorum)
	// The other nodes may have skipped replicas because of the results of a node that then failed.
	filesByNode := groupFilesByNode(records)
	for needsPass := true; needsPass; {
		failures := check.runPass(ctx, filesByNode)
		for name, failure := range failures {
			delete(filesByNode, name)
			if hasLeft := protocol.HasCode(failure, protocol.CodeNotFound); !hasLeft {
				result.unreachableNodes = append(result.unreachableNodes, name)
			}
		}
		needsPass = len(failures) > 0 && ctx.Err() == nil
	}

	check.mutex.Lock()
	defer check.mutex.Unlock()
	result.holders = maps.Clone(check.holders)
	return result, ctx.Err()
}

func (s *Store) newQuorumCheck(records []catalog.Record, selections verifiedContent, quorum int) *quorumCheck {
	check := &quorumCheck{
		store: s, layout: s.cluster.getLayout(), quorum: quorum, records: map[uuid.UUID]catalog.Record{},
		selections: maps.Clone(selections), // The checks of a slow node outlive the call.
		isPrimary:  map[uuid.UUID]bool{}, isComplete: make(chan struct{}),
		holders: map[uuid.UUID][]string{}, pendingCount: len(records), isRead: map[uuid.UUID]bool{},
	}
	for _, record := range records {
		check.addPack(record)
	}
	return check
}

// addPack selects the same primary replicas on every node, so that a commit continues the reads of its preparation.
func (c *quorumCheck) addPack(record catalog.Record) {
	c.records[record.Value.ID] = record
	holders := listHolders(record.Value.Replicas)
	ranked := slices.DeleteFunc(c.store.cluster.rankNodes(catalog.Pack{ID: record.Value.ID}), func(name string) bool { return !slices.Contains(holders, name) })
	ranked = c.layout.selectOnePerDomain(ranked)
	for _, listed := range record.Value.Replicas {
		c.isPrimary[listed.ID] = slices.Contains(ranked[:min(len(ranked), c.quorum)], listed.Node)
	}
}

// runPass returns the errors of the nodes that failed, once all have answered, or nil once the check is complete.
func (c *quorumCheck) runPass(ctx context.Context, filesByNode map[string][]replica.File) map[string]error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan presenceResponse, len(filesByNode))
	for name, files := range filesByNode {
		go func() {
			err := c.store.cluster.callNode(name, func(node replica.Node) error { return c.checkNode(ctx, name, node, files) })
			responses <- presenceResponse{nodeName: name, err: err}
		}()
	}

	failures := map[string]error{}
	for range filesByNode {
		select {
		case <-c.isComplete:
			return nil
		case response := <-responses:
			if response.err != nil {
				failures[response.nodeName] = response.err
				c.removeHolder(response.nodeName)
			}
		}
	}
	return failures
}

func (c *quorumCheck) checkNode(ctx context.Context, name string, node replica.Node, files []replica.File) error {
	isSecondary := func(file replica.File) bool { return !c.isPrimary[file.ReplicaID] }
	if err := c.checkFiles(ctx, name, node, slices.DeleteFunc(slices.Clone(files), isSecondary), maxPendingChecks); err != nil {
		return err
	}

	// A slower node reaches the last files last. A check that is queued at a node runs even if it has become needless.
	secondary := slices.DeleteFunc(slices.Clone(files), func(file replica.File) bool { return !isSecondary(file) })
	slices.Reverse(secondary)
	return c.checkFiles(ctx, name, node, secondary, replica.MaxConcurrentContentChecks)
}

func (c *quorumCheck) checkFiles(ctx context.Context, name string, node replica.Node, files []replica.File, concurrency int) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(concurrency)
	for _, file := range files {
		checks.Go(func() error {
			if !c.needsCheck(file) {
				return nil
			}
			isIntact, err := c.store.checkContent(ctx, node, c.records[file.PackID], file, c.selections[file.PackID])
			if err == nil {
				c.addResult(name, file, isIntact)
			}
			return err
		})
	}
	return checks.Wait()
}

func (c *quorumCheck) hasQuorumLocked(packID uuid.UUID) bool {
	return c.layout.countDomains(c.holders[packID]) >= c.quorum
}

func (c *quorumCheck) needsCheck(file replica.File) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isRead[file.ReplicaID] && !c.hasQuorumLocked(file.PackID)
}

func (c *quorumCheck) addResult(name string, file replica.File, isIntact bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRead[file.ReplicaID] = true
	if !isIntact || c.pendingCount == 0 || slices.Contains(c.holders[file.PackID], name) {
		return
	}

	hadQuorum := c.hasQuorumLocked(file.PackID)
	if c.holders[file.PackID] = append(c.holders[file.PackID], name); hadQuorum || !c.hasQuorumLocked(file.PackID) {
		return
	}
	if c.pendingCount--; c.pendingCount == 0 {
		close(c.isComplete)
	}
}

func (c *quorumCheck) removeHolder(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingCount == 0 {
		return
	}
	for packID, holders := range c.holders {
		hadQuorum := c.hasQuorumLocked(packID)
		c.holders[packID] = slices.DeleteFunc(holders, func(holder string) bool { return holder == name })
		if hadQuorum && !c.hasQuorumLocked(packID) {
			c.pendingCount++
		}
	}
}
