package raftlog

import (
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

const (
	// ForcedGenerationStep is added to the generation by each forced recovery. Releases 1 and 2 record one only in that way.
	ForcedGenerationStep = 1 << 44
	// lineageKey is the key in the database's meta bucket, so that every copy of the database has the lineage.
	lineageKey      = "wispLineage"
	lineageFileName = "lineage.json"
)

// Lineage says from which logs a log descends.
type Lineage struct {
	HistoryID checksum.HistoryID `cbor:"1,keyasint" json:"history_id"`
	// Epoch increases with each forced recovery, the only event that discards commits of a history.
	Epoch      uint64 `cbor:"2,keyasint" json:"epoch"`
	Generation uint64 `cbor:"3,keyasint" json:"generation"`
}

// AdvanceTo returns the lineage of generation, which descends from l and was started by a release that records no lineage.
func (l Lineage) AdvanceTo(generation uint64) Lineage {
	l.Epoch += max(generation, l.Generation)/ForcedGenerationStep - l.Generation/ForcedGenerationStep
	l.Generation = generation
	return l
}

// AdoptHistory returns l with id, if the history of l can become that one.
func (l Lineage) AdoptHistory(id checksum.HistoryID) Lineage {
	if l.HistoryID.CanBecome(id) {
		l.HistoryID = id
	}
	return l
}

// AcceptsHistory reports whether a log of source's history may replace that of l. Within one generation, source may not
// have applied the ID yet.
func (l Lineage) AcceptsHistory(source Lineage) bool {
	if source.Generation == l.Generation {
		source = source.AdoptHistory(l.HistoryID)
	}
	return l.AdoptHistory(source.HistoryID).HistoryID == source.HistoryID
}

// readLineage also reports whether the epoch is inferred from generation, instead of being recorded in database.
func readLineage(database checksum.Database, generation uint64) (lineage Lineage, isEpochInferred bool, err error) {
	var recorded Lineage
	if encoded := database.Settings[lineageKey]; encoded != nil {
		err = durable.DecodeJSON(encoded, &recorded)
	}
	lineage = recorded.AdvanceTo(generation).AdoptHistory(database.History.GetID())
	return lineage, lineage.Epoch != recorded.Epoch, err
}

// findCounterFloor returns the last counter floor that entries can write, or else floor.
func findCounterFloor(floor checksum.CounterFloor, entries []*raftpb.Entry) checksum.CounterFloor {
	for _, entry := range entries {
		var request etcdserverpb.InternalRaftRequest
		if !isMembershipChange(entry) && proto.Unmarshal(entry.GetData(), &request) == nil {
			floor = applyFloorWrites(floor, request.GetTxn())
		}
	}
	return floor
}

func applyFloorWrites(floor checksum.CounterFloor, transaction *etcdserverpb.TxnRequest) checksum.CounterFloor {
	for _, operation := range transaction.GetSuccess() {
		put := operation.GetRequestPut()
		floor = applyFloorWrites(floor.ApplyWrite(put.GetKey(), put.GetValue()), operation.GetRequestTxn())
	}
	return floor
}

// SaveLineage lets ReadSavedLineage return lineage while the member in path is current.
func SaveLineage(path string, lineage Lineage) error {
	return durable.WriteJSON(filepath.Join(path, lineageFileName), lineage, 0o600)
}

// ReadSavedLineage does not read the current member's log, which takes long and may be damaged.
func (d Directory) ReadSavedLineage() (lineage Lineage, isSaved bool) {
	number, err := d.findCurrentNumber()
	if err != nil || durable.ReadJSON(filepath.Join(d.getMemberPath(number), lineageFileName), &lineage) != nil {
		return Lineage{}, false
	}
	return lineage, true
}
