package metadata

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// robotEntry is an indexed record. Its KeyID is set.
type robotEntry struct {
	kv.Record[*Robot]
	// storeSuccessor, unless nil, has had the robot's store with a higher generation.
	storeSuccessor *robotEntry
}

// robotIndex indexes the table of robots. Only byRecordKey and byKeyID have the outdated records of a key, which earlier
// releases have left. It is not safe for concurrent use.
type robotIndex struct {
	byRecordKey map[string]*robotEntry
	byKeyID     multimap[protocol.KeyID, *robotEntry]
	bySite      multimap[string, *robotEntry]
	// byName and byLocation have a robot under each of its claims, also the former ones.
	byName     multimap[[2]string, *robotEntry]
	byLocation multimap[object.Digest, *robotEntry]
}

func newRobotIndex() robotIndex {
	return robotIndex{
		byRecordKey: map[string]*robotEntry{}, byKeyID: multimap[protocol.KeyID, *robotEntry]{}, bySite: multimap[string, *robotEntry]{},
		byName: multimap[[2]string, *robotEntry]{}, byLocation: multimap[object.Digest, *robotEntry]{},
	}
}

// applyChange applies a write or a deletion, and returns the sites whose listing may have changed.
func (x robotIndex) applyChange(record kv.Record[*Robot]) (sites []string) {
	if previous := x.byRecordKey[record.Key]; previous != nil {
		delete(x.byRecordKey, record.Key)
		sites = x.setEntryStored(previous, false)
	}
	if record.Exists() {
		record.Value.KeyID = protocol.ComputeKeyID(record.Value.PublicKey)
		x.byRecordKey[record.Key] = &robotEntry{Record: record}
		sites = append(sites, x.setEntryStored(x.byRecordKey[record.Key], true)...)
	}
	return sites
}

func (x robotIndex) setEntryStored(entry *robotEntry, isStored bool) (sites []string) {
	if previous := x.findEntry(entry.Value.PublicKey); previous != nil {
		sites = x.setEntryCurrent(previous, false)
	}
	x.byKeyID.setMember(entry.Value.KeyID, entry, isStored)
	if current := x.findEntry(entry.Value.PublicKey); current != nil {
		sites = append(sites, x.setEntryCurrent(current, true)...)
	}
	return sites
}

func (x robotIndex) setEntryCurrent(entry *robotEntry, isCurrent bool) (sites []string) {
	x.bySite.setMember(entry.Value.Site, entry, isCurrent)
	for _, claim := range entry.Value.listClaims() {
		x.byName.setMember([2]string{claim.Site, claim.Name}, entry, isCurrent)
		if !claim.StoreLocation.IsZero() {
			x.byLocation.setMember(claim.StoreLocation, entry, isCurrent)
			sites = append(sites, x.updateSuccessors(claim.StoreLocation, entry, isCurrent)...)
		}
	}
	return append(sites, entry.Value.Site)
}

// updateSuccessors sets the storeSuccessor of the entries at location after changed was added to it or removed from it.
// It returns the sites of those that it has modified.
func (x robotIndex) updateSuccessors(location object.Digest, changed *robotEntry, isAdded bool) (sites []string) {
	for _, entry := range x.byLocation[location] {
		previous := entry.storeSuccessor
		switch {
		case entry == changed || previous == changed:
			entry.storeSuccessor = x.findStoreSuccessor(entry)
		case isAdded && previous == nil && changed.supersedesStoreOf(entry):
			entry.storeSuccessor = changed
		}
		if entry.storeSuccessor != previous {
			sites = append(sites, entry.Value.Site)
		}
	}
	return sites
}

func (x robotIndex) findStoreSuccessor(entry *robotEntry) *robotEntry {
	for _, other := range x.byLocation[entry.Value.StoreLocation] {
		if other.supersedesStoreOf(entry) {
			return other
		}
	}
	return nil
}

func (e *robotEntry) supersedesStoreOf(other *robotEntry) bool {
	generation, _ := e.Value.findStoreGeneration(*other.Value)
	return e != other && generation > other.Value.StoreGeneration
}

// listEntries returns all records of a key.
func (x robotIndex) listEntries(publicKey []byte) (entries []*robotEntry) {
	for _, entry := range x.byKeyID[protocol.ComputeKeyID(publicKey)] {
		if bytes.Equal(entry.Value.PublicKey, publicKey) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// findEntry returns the current record of a key, or nil.
func (x robotIndex) findEntry(publicKey []byte) *robotEntry {
	entries := x.listEntries(publicKey)
	if len(entries) == 0 {
		return nil
	}
	return slices.MaxFunc(entries, func(left, right *robotEntry) int { return compareRecordsOfKey(left.Record, right.Record) })
}

// listClaimants returns the robots, except that with excludedKey, that have or had the name or the store location of
// claim. The result may have duplicates.
func (x robotIndex) listClaimants(claim robotClaim, excludedKey []byte) (robots []Robot) {
	for _, entry := range slices.Concat(x.byName[[2]string{claim.Site, claim.Name}], x.byLocation[claim.StoreLocation]) {
		if !bytes.Equal(entry.Value.PublicKey, excludedKey) {
			robots = append(robots, *entry.Value)
		}
	}
	return robots
}

// findNameHolder returns the robot, in any state, that holds a name, or nil.
func (x robotIndex) findNameHolder(site, name string) (holder *robotEntry) {
	for _, entry := range x.byName[[2]string{site, name}] {
		if entry.Value.Site != site || entry.Value.Name != name {
			continue
		}
		if holder == nil || cmp.Or(cmp.Compare(entry.Value.NameGeneration, holder.Value.NameGeneration), cmp.Compare(entry.Key, holder.Key)) > 0 {
			holder = entry
		}
	}
	return holder
}
