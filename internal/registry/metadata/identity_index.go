package metadata

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// maxListedTokenCount limits protocol.RevocationList.TokenIDs, and so a site's list to about 9 KB.
	maxListedTokenCount = 1024
	// revocationPushCount is the number of a node's sessions that receive another site's revocation at once, to keep it
	// for a restore. All others receive it when they next reconnect.
	revocationPushCount = 16
)

// multimap maps a key to a set of values.
type multimap[Key, Value comparable] map[Key][]Value

// setMember adds value to the set of key, or removes it. It never modifies a slice that a reader may hold.
func (m multimap[Key, Value]) setMember(key Key, value Value, isMember bool) {
	switch index := slices.Index(m[key], value); {
	case isMember && index < 0:
		m[key] = append(m[key], value)
	case !isMember && index >= 0 && len(m[key]) == 1:
		delete(m, key)
	case !isMember && index >= 0:
		m[key] = slices.Delete(slices.Clone(m[key]), index, index+1)
	}
}

// identityIndex indexes the mirrors of tokens and robots. It is safe for concurrent use.
type identityIndex struct {
	// trustChanged concerns all sites. siteChanged reports a change of the robots or revocations of one.
	trustChanged notify.Signal
	siteChanged  notify.KeyedSignal

	mutex  sync.RWMutex
	robots robotIndex
	// siteTokens maps the IDs of the unrevoked tokens that enroll robots to their sites.
	siteTokens map[string]string
	// revokedTokens maps token IDs to the revisions of their revocations. latestRevoked has the latest IDs, oldest first.
	revokedTokens map[string]int64
	latestRevoked []string
	// revokedKeys has the creation time of the latest revoked token of each robot key.
	revokedKeys       map[object.Digest]int64
	revokedKeysBySite multimap[string, object.Digest]
	// revokedNames has the protocol.RevocationList.Names of each site.
	revokedNames map[string]map[string]kv.Record[nameRevocation]
	counterFloor uint64
	// sortedSites is the result of ListSites, or nil after a change. Readers set it under the read lock.
	sortedSites atomic.Pointer[[]string]
	// listingObservers are those of ObserveListings.
	listingObservers []func(site string)
}

func (s *RobotStore) openIdentityIndex(ctx context.Context) (err error) {
	s.identities = &identityIndex{
		robots: newRobotIndex(), siteTokens: map[string]string{}, revokedTokens: map[string]int64{},
		revokedKeys: map[object.Digest]int64{}, revokedKeysBySite: multimap[string, object.Digest]{},
		revokedNames: map[string]map[string]kv.Record[nameRevocation]{},
	}
	if s.robotMirror, err = kv.NewMirror(ctx, kv.NewView[*Robot](s.robots)); err != nil {
		return err
	}
	counterMirror, err := kv.NewMirror(ctx, s.store.Counters.counters)
	if err != nil {
		return err
	}
	nameMirror, err := kv.NewMirror(ctx, s.getNameRevocationTable())
	if err != nil {
		return err
	}

	nameMirror.Observe(s.identities.observeNameRevocation)
	s.store.Tokens.tokenMirror.Observe(s.identities.observeToken)
	s.robotMirror.Observe(s.identities.observeRobot)
	counterMirror.Observe(s.identities.observeCounter)
	return nil
}

func (x *identityIndex) observeRobot(record kv.Record[*Robot]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, site := range x.robots.applyChange(record) {
		x.siteChanged.Get(site).Broadcast()
		x.reportListingChangeLocked(site)
	}
}

// ObserveListings calls observe after each change of a site's ListRobots, or of its presence in ListSites, and before
// SyncRobots reflects it. An empty site stands for all. observe must not block or call s.
func (s *RobotStore) ObserveListings(observe func(site string)) {
	s.identities.mutex.Lock()
	defer s.identities.mutex.Unlock()
	s.identities.listingObservers = append(s.identities.listingObservers, observe)
}

func (x *identityIndex) reportListingChangeLocked(site string) {
	x.sortedSites.Store(nil)
	for _, observe := range x.listingObservers {
		observe(site)
	}
}

func (x *identityIndex) observeToken(record kv.Record[tokenState]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()

	token := record.Value
	if site, found := x.siteTokens[record.Key]; found {
		delete(x.siteTokens, record.Key)
		x.reportListingChangeLocked(site)
	}
	if token.Info.Site != "" && token.RobotKey.IsZero() && !token.Info.IsRevoked {
		x.siteTokens[record.Key] = token.Info.Site
		x.reportListingChangeLocked(token.Info.Site)
	}
	if token.Info.IsRevoked {
		x.addRevocationLocked(record)
		x.reportListingChangeLocked("") // A token does not show where its robot is now.
	}
}

func (x *identityIndex) addRevocationLocked(record kv.Record[tokenState]) {
	if token := record.Value; !token.RobotKey.IsZero() {
		x.revokedKeys[token.RobotKey] = max(x.revokedKeys[token.RobotKey], cmp.Or(token.Info.UnixTime, math.MaxInt64))
		x.revokedKeysBySite.setMember(token.Info.Site, token.RobotKey, true)
	}

	x.revokedTokens[record.Key] = record.Revision
	latest := slices.DeleteFunc(x.latestRevoked, func(id string) bool { return id == record.Key })
	index, _ := slices.BinarySearchFunc(latest, record.Key, func(left, right string) int {
		return cmp.Or(cmp.Compare(x.revokedTokens[left], x.revokedTokens[right]), cmp.Compare(left, right))
	})
	latest = slices.Insert(latest, index, record.Key)
	x.latestRevoked = latest[max(0, len(latest)-maxListedTokenCount):]

	x.siteChanged.Get(record.Value.Info.Site).Broadcast()
	x.trustChanged.WakeWatchers(revocationPushCount)
}

func (x *identityIndex) observeNameRevocation(record kv.Record[nameRevocation]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()

	site, name, _ := strings.Cut(record.Key, "/")
	if x.revokedNames[site] == nil {
		x.revokedNames[site] = map[string]kv.Record[nameRevocation]{}
	}
	if x.revokedNames[site][name] = record; !record.Exists() || record.Value.PeerFloor == 0 {
		delete(x.revokedNames[site], name)
	}
	x.siteChanged.Get(site).Broadcast()
}

func (x *identityIndex) observeCounter(record kv.Record[uint64]) {
	if record.Key == counterFloorKey {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.counterFloor = record.Value
		x.trustChanged.Broadcast()
	}
}

func (x *identityIndex) buildRevocationList(site string) protocol.RevocationList {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	list := protocol.RevocationList{Site: site, CounterFloor: x.counterFloor, Names: map[string]uint64{}}
	list.Keys = slices.SortedFunc(slices.Values(x.revokedKeysBySite[site]), object.Digest.Compare)
	for _, id := range x.latestRevoked {
		if decoded, err := hex.DecodeString(id); err == nil && len(id) == protocol.TokenIDLength {
			list.TokenIDs, list.Revision = append(list.TokenIDs, [protocol.TokenIDLength / 2]byte(decoded)), x.revokedTokens[id]
		}
	}
	for name, record := range x.revokedNames[site] {
		list.Names[name], list.Revision = record.Value.PeerFloor, list.Revision+record.Revision // A sum rises with each of the two mirrors.
	}
	return list
}

// isKeyRevoked reports whether the site of robot must refuse its key. Release 1 revoked a key for one site, so the
// revocation of a former enrollment does not affect other sites while the key's later enrollment is valid.
func (s *RobotStore) isKeyRevoked(robot Robot) bool {
	x, key := s.identities, robot.KeyDigest()
	token := s.store.Tokens.tokenMirror.Get(x.findRecord(robot.PublicKey).Value.TokenID)

	x.mutex.RLock()
	defer x.mutex.RUnlock()
	revokedCreationTime, isRevoked := x.revokedKeys[key]
	hasLaterEnrollment := token.Exists() && !token.Value.Info.IsRevoked && token.Value.Info.UnixTime >= revokedCreationTime
	return isRevoked && (!hasLaterEnrollment || slices.Contains(x.revokedKeysBySite[robot.Site], key))
}
