package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// describeEntryLocked returns the robot of entry with IsRevoked and IsSuperseded, but under its stored name.
func (x *identityIndex) describeEntryLocked(entry *robotEntry) Robot {
	robot := *entry.Value
	_, robot.IsRevoked = x.revokedTokens[robot.TokenID]
	robot.IsSuperseded = entry.storeSuccessor != nil || robot.IsDisplaced || x.robots.findNameHolder(robot.Site, robot.Name) != entry
	return robot
}

// describeRecordLocked is describeEntryLocked with the record's key and revision. entry may be nil.
func (x *identityIndex) describeRecordLocked(entry *robotEntry) kv.Record[Robot] {
	if entry == nil {
		return kv.Record[Robot]{}
	}
	return kv.Record[Robot]{Key: entry.Key, Value: x.describeEntryLocked(entry), Revision: entry.Revision}
}

// findRecord returns the current record of a key, or zero.
func (x *identityIndex) findRecord(publicKey []byte) kv.Record[Robot] {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.describeRecordLocked(x.robots.findEntry(publicKey))
}

// listRecords returns the current record of a key and its outdated ones, latest first.
func (x *identityIndex) listRecords(publicKey []byte) (records []kv.Record[Robot]) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, entry := range x.robots.listEntries(publicKey) {
		records = append(records, x.describeRecordLocked(entry))
	}
	slices.SortFunc(records, func(left, right kv.Record[Robot]) int { return compareRecordsOfKey(right, left) })
	return records
}

// findNameHolder returns the record, in any state, that holds a name, or zero.
func (x *identityIndex) findNameHolder(site, name string) kv.Record[Robot] {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.describeRecordLocked(x.robots.findNameHolder(site, name))
}

// listRecordsAtStore returns the records of the other keys that currently claim the store of robot.
func (x *identityIndex) listRecordsAtStore(robot Robot) (records []kv.Record[Robot]) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, entry := range x.robots.byLocation[robot.StoreLocation] {
		if entry.Value.hasStoreOf(robot) && !entry.Value.hasKeyOf(robot) {
			records = append(records, x.describeRecordLocked(entry))
		}
	}
	return records
}

func (x *identityIndex) listRobotsLocked(site string) []Robot {
	robots := make([]Robot, 0, len(x.robots.bySite[site]))
	var namesakes []Robot
	for _, entry := range x.robots.bySite[site] {
		if robot := x.describeEntryLocked(entry); robot.IsSuperseded && x.robots.findNameHolder(site, robot.Name) != entry {
			namesakes = append(namesakes, robot)
		} else {
			robots = append(robots, robot)
		}
	}

	slices.SortFunc(namesakes, func(left, right Robot) int { return slices.Compare(left.PublicKey, right.PublicKey) })
	for _, namesake := range namesakes {
		namesake.Name = namesake.findSuffixedName(func(name string) bool {
			return !slices.ContainsFunc(robots, func(robot Robot) bool { return robot.Name == name })
		})
		robots = append(robots, namesake)
	}
	slices.SortFunc(robots, func(left, right Robot) int { return cmp.Compare(left.Name, right.Name) })
	return robots
}

// SyncRobots makes the listings reflect every change that completed before the call.
func (s *RobotStore) SyncRobots(ctx context.Context) error {
	if err := s.robotMirror.Sync(ctx); err != nil {
		return err
	}
	return s.store.Tokens.tokenMirror.Sync(ctx)
}

// ListRobots returns the robots of site, also the inactive ones, sorted by their names, which are distinct.
func (s *RobotStore) ListRobots(site string) []Robot {
	s.identities.mutex.RLock()
	defer s.identities.mutex.RUnlock()
	return s.identities.listRobotsLocked(site)
}

// SelectRobots returns the results of ListRobots, of all sites and sorted by site, that isSelected accepts. isSelected sees
// only the stored fields, and must not call s. The cost is linear in the size of the fleet.
func (s *RobotStore) SelectRobots(isSelected func(Robot) bool) (robots []Robot) {
	x := s.identities
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	for site, entries := range x.robots.bySite {
		selectedKeys := map[string]bool{}
		for _, entry := range entries {
			if isSelected(*entry.Value) {
				selectedKeys[string(entry.Value.PublicKey)] = true
			}
		}
		if len(selectedKeys) > 0 {
			robots = append(robots, slices.DeleteFunc(x.listRobotsLocked(site), func(robot Robot) bool { return !selectedKeys[string(robot.PublicKey)] })...)
		}
	}
	slices.SortStableFunc(robots, func(left, right Robot) int { return cmp.Compare(left.Site, right.Site) })
	return robots
}

// SubscribeToRobots wakes watcher whenever the result of ListRobots may have changed.
func (s *RobotStore) SubscribeToRobots(watcher *notify.Watcher, site string) {
	watcher.Subscribe(s.identities.siteChanged.Get(site))
}

// IsKeyEnrolled reports whether any site has an enrollment, in any state, of a key with the given ID.
func (s *RobotStore) IsKeyEnrolled(id protocol.KeyID) bool {
	s.identities.mutex.RLock()
	defer s.identities.mutex.RUnlock()
	return len(s.identities.robots.byKeyID[id]) > 0
}

// ListSites returns the sorted names of the sites that have an active robot or an unrevoked site token.
func (s *RobotStore) ListSites() []string {
	x := s.identities
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	if sites := x.sortedSites.Load(); sites != nil {
		return slices.Clone(*sites)
	}
	sites := slices.Collect(maps.Values(x.siteTokens))
	for site, entries := range x.robots.bySite {
		if slices.ContainsFunc(entries, x.isActiveLocked) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	sites = slices.Compact(sites)
	x.sortedSites.Store(&sites)
	return slices.Clone(sites)
}

// IsRobotActive reports whether site has an active robot with the given name.
func (s *RobotStore) IsRobotActive(site, name string) bool {
	holder := s.identities.findNameHolder(site, name)
	return holder.Exists() && holder.Value.IsActive()
}

func (x *identityIndex) isActiveLocked(entry *robotEntry) bool {
	return x.describeEntryLocked(entry).IsActive()
}

// IsTokenSuperseded reports, by this node's possibly stale state, whether the robot with the given token must renew its
// identity before it acts under the token's name.
func (s *RobotStore) IsTokenSuperseded(site, name, tokenID string) bool {
	x := s.identities
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.ContainsFunc(x.robots.byName[[2]string{site, name}], func(entry *robotEntry) bool {
		return entry.Value.TokenID == tokenID && x.describeEntryLocked(entry).IsSuperseded
	})
}

// GetLatestKeyID returns the key that has taken over the store of the key id, directly or through others, or else id.
func (s *RobotStore) GetLatestKeyID(id protocol.KeyID) protocol.KeyID {
	x := s.identities
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	for _, stored := range x.robots.byKeyID[id] {
		var chain []*robotEntry
		for entry := x.robots.findEntry(stored.Value.PublicKey); entry != nil && !slices.Contains(chain, entry); {
			chain = append(chain, entry)
			entry = cmp.Or(entry.storeSuccessor, x.robots.findEntry(entry.Value.SuccessorKey))
		}
		if len(chain) > 1 {
			return chain[len(chain)-1].Value.KeyID
		}
	}
	return id
}
