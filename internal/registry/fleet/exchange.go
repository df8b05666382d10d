package fleet

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	pollInterval = time.Second
	// nodeTimeout is how long the sessions of a node that does not answer count as open.
	nodeTimeout        = 10 * time.Second
	checkpointInterval = time.Minute
	// A site with minIncrementBytes of unsaved traffic is saved before the next checkpoint. A crash loses the byte counts of one
	// pollInterval, and less than that many more if no other node has them.
	minIncrementBytes = 1 << 20
	// checkpointShardCount keeps each record of a node's checkpoint near 50 KB at 12,500 sites.
	checkpointShardCount = 16
	// maxIncrementSiteCount does the same for an increment.
	maxIncrementSiteCount = 800
)

// activityRoute returns the activity of a node that has changed since a cursor.
var activityRoute = protocol.NewRoute[activityCursor, activityChanges]("node/fleet-activity", protocol.ScopeNode)

type activityCursor struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	Version     uint64 `cbor:"2,keyasint"`
	// PreviousCounts, in the second poll of a restarted node, returns the byte counts of its previous process, by site.
	PreviousCounts map[string]siteCounts `cbor:"3,keyasint,omitempty"`
	// AcceptsEncodedSites is false for a node of release 4 or earlier.
	AcceptsEncodedSites bool `cbor:"4,keyasint,omitempty"`
}

type activityChanges struct {
	Cursor    activityCursor          `cbor:"1,keyasint"`
	UnixMilli int64                   `cbor:"2,keyasint"`
	Sites     map[string]siteActivity `cbor:"3,keyasint,omitempty"`
	// EncodedSites, unless nil, is the result of encodeActivity, and replaces Sites.
	EncodedSites []byte `cbor:"4,keyasint,omitempty"`
}

func (t *activityTable) answerPoll(ctx context.Context, cursor activityCursor) (activityChanges, error) {
	changes, err := t.listChanges(ctx, cursor)
	if cursor.AcceptsEncodedSites {
		changes.Sites, changes.EncodedSites = nil, encodeActivity(changes.Sites)
	}
	return changes, err
}

func (t *activityTable) listChanges(_ context.Context, cursor activityCursor) (activityChanges, error) {
	if cursor.Incarnation == t.self.incarnation {
		for site, previous := range cursor.PreviousCounts {
			t.updateSite(site, func(activity *siteActivity) { activity.recoverBytes(previous) })
		}
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()

	changes := activityChanges{Cursor: activityCursor{Incarnation: t.self.incarnation, Version: t.self.version}, UnixMilli: time.Now().UnixMilli()}
	changes.Sites = make(map[string]siteActivity, min(uint64(len(t.self.sites)), t.self.version-cursor.Version))
	for site, activity := range t.self.sites {
		if cursor.Incarnation != t.self.incarnation || activity.version > cursor.Version {
			changes.Sites[site] = activity
		}
	}
	return changes, nil
}

func (t *activityTable) setNodes(nodes metadata.Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()

	for _, node := range t.nodes {
		node.endpoint = ""
	}
	for _, node := range nodes.ListCoreNodes() {
		t.getNodeLocked(node.Name).endpoint = node.Endpoint
	}
}

// pollNodes starts a poll of each other node that has none running, so that a slow node delays no other.
func (s *Service) pollNodes(ctx context.Context, running *sync.WaitGroup) {
	t := s.activity
	t.mutex.Lock()
	defer t.mutex.Unlock()

	for name, node := range t.nodes {
		if node == t.self || node.endpoint == "" || node.isPolling {
			continue
		}
		node.isPolling = true
		endpoint, cursor := node.endpoint, activityCursor{Incarnation: node.incarnation, Version: node.version, PreviousCounts: node.previousCounts, AcceptsEncodedSites: true}
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
			defer cancel()
			changes, err := activityRoute.Invoke(ctx, transport.RequirePeer(s.config.Transport, name), endpoint, cursor)
			t.finishPoll(node, changes, err)
		})
	}
}

func (t *activityTable) finishPoll(node *nodeActivity, changes activityChanges, err error) {
	if err == nil && changes.EncodedSites != nil {
		changes.Sites, err = decodeActivity(changes.EncodedSites)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node.isPolling, node.previousCounts = false, nil; err != nil {
		return // After nodeTimeout, the node's sessions count as closed.
	}

	if node.incarnation != changes.Cursor.Incarnation {
		node.previousCounts, node.polledCounts = node.polledCounts, map[string]siteCounts{}
		for site, activity := range node.sites {
			node.sites[site] = activity.closeSessions()
		}
	}
	for site, activity := range changes.Sites {
		node.sites[site] = activity
		node.polledCounts[site] = siteCounts{activity.TotalBytes, activity.monthlyCounter}
	}
	node.incarnation, node.version = changes.Cursor.Incarnation, changes.Cursor.Version
	node.nodeTime, node.pollTime = time.UnixMilli(changes.UnixMilli), time.Now()
}

// observeCheckpoint decodes a record of s.checkpoints. The mirror keeps only the encoded form, which is smaller.
func (s *Service) observeCheckpoint(record kv.Record[cbor.RawMessage]) {
	if !record.Exists() {
		return
	}
	sites, err := decodeCheckpoint(record.Value)
	if err != nil {
		s.config.Logger.Warn("saved uplink usage is ignored", "key", record.Key, "error", err)
		return
	}
	s.activity.applyCheckpoint(record.Key, sites)
}

// decodeCheckpoint reads a map of sites or, from metadata format 5, a byte string of encodeActivity.
func decodeCheckpoint(value cbor.RawMessage) (sites map[string]siteActivity, err error) {
	var encoded []byte
	if protocol.Unmarshal(value, &encoded) == nil {
		return decodeActivity(encoded)
	}
	err = protocol.Unmarshal(value, &sites)
	return sites, err
}

// applyCheckpoint takes from a saved record what is newer than this node's knowledge, as at a start or after a restore.
// The key is the node's name, followed by a shard since release 2, or by an increment.
func (t *activityTable) applyCheckpoint(key string, sites map[string]siteActivity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()

	name, _, _ := strings.Cut(key, "/")
	node := t.getNodeLocked(name)
	for site, saved := range sites {
		current := node.sites[site]
		if saved.TotalBytes <= current.TotalBytes {
			continue
		}
		saved = saved.closeSessions()
		for _, session := range current.Sessions {
			saved.setSession(session.key, session.sessionActivity)
		}
		if node == t.self {
			node.version++
			saved.version = node.version
		}
		node.sites[site] = saved
	}
}

// listUnsavedShards returns the complete content of each shard that has changed, by index.
func (t *activityTable) listUnsavedShards() (shards map[uint32]map[string]siteActivity, version uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()

	computeShard := func(site string) uint32 { return crc32.ChecksumIEEE([]byte(site)) % checkpointShardCount }
	shards = map[uint32]map[string]siteActivity{}
	for site, activity := range t.self.sites {
		if activity.version > t.savedVersion {
			shards[computeShard(site)] = map[string]siteActivity{}
		}
	}
	for site, activity := range t.self.sites {
		if shard := shards[computeShard(site)]; shard != nil {
			shard[site] = activity
		}
	}
	return shards, t.self.version
}

// listBusySites returns the sites that have minIncrementBytes of unsaved traffic.
func (t *activityTable) listBusySites() map[string]siteActivity {
	t.mutex.RLock()
	defer t.mutex.RUnlock()

	sites := map[string]siteActivity{}
	for site, activity := range t.self.sites {
		if activity.TotalBytes-t.savedBytes[site] >= minIncrementBytes && len(sites) < maxIncrementSiteCount {
			sites[site] = activity.closeSessions()
		}
	}
	return sites
}

// saveActivity is called once per pollInterval, and not concurrently with saveCheckpoint. Between checkpoints it saves the
// busy sites as increments. The key of an increment is reused only after a complete checkpoint.
func (s *Service) saveActivity(ctx context.Context) {
	t := s.activity
	if t.remainingIncrementCount == 0 {
		s.saveCheckpoint(ctx)
		return
	}

	t.remainingIncrementCount--
	if sites := t.listBusySites(); len(sites) > 0 {
		s.saveSites(ctx, fmt.Sprint("increment-", t.remainingIncrementCount), sites)
	}
}

// saveCheckpoint must not run concurrently with itself.
func (s *Service) saveCheckpoint(ctx context.Context) {
	shards, version := s.activity.listUnsavedShards()
	for index, sites := range shards {
		if !s.saveSites(ctx, fmt.Sprint(index), sites) {
			return
		}
	}
	s.activity.savedVersion, s.activity.remainingIncrementCount = version, int(checkpointInterval/pollInterval)-1
}

func (s *Service) saveSites(ctx context.Context, keySuffix string, sites map[string]siteActivity) (isSaved bool) {
	if err := s.writeCheckpoint(ctx, s.config.NodeName+"/"+keySuffix, sites); err != nil {
		s.config.Logger.Warn("uplink usage was not saved", "error", err)
		return false
	}
	for site, activity := range sites {
		s.activity.savedBytes[site] = activity.TotalBytes
	}
	return true
}

func (s *Service) writeCheckpoint(ctx context.Context, key string, sites map[string]siteActivity) error {
	hasFormat5, err := s.store.Format.HasRelease5Format(ctx)
	if err != nil {
		return err
	}
	var value any = sites
	if hasFormat5 {
		value = encodeActivity(sites)
	}
	_, err = s.store.KV.Commit(ctx, kv.Transaction{Then: []kv.Operation{s.checkpoints.table.Put(key, protocol.Marshal(value))}})
	return err
}
