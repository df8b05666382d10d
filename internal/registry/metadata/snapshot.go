package metadata

import (
	"cmp"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const formatVersionRecordKey = "format/" + formatVersionKey

// GetSnapshotFormatVersion returns the format version that the nodes of a restore need, or 0.
func GetSnapshotFormatVersion(records []protocol.MetadataRecord) int {
	return kv.FindValue[int](records, formatVersionRecordKey)
}

// CheckRestorable fails with protocol.CodeInvalid if this release cannot restore records.
func CheckRestorable(records []protocol.MetadataRecord) error {
	if version := GetSnapshotFormatVersion(records); version > FormatVersion {
		return protocol.Errorf(protocol.CodeInvalid, "the snapshot needs a later release: expected format version %d, actual format version %d", FormatVersion, version)
	}
	for _, record := range records {
		if err := cbor.Wellformed(record.Value); err != nil {
			return protocol.Errorf(protocol.CodeInvalid, "metadata record %.200q cannot be restored: %w", record.Key, err)
		}
	}
	return nil
}

// SnapshotSummary relates a snapshot to others by records that every release exports.
type SnapshotSummary struct {
	// tokenTimes maps the ID of each token to its creation time.
	tokenTimes   map[string]int64
	counterFloor uint64
	uptime       time.Duration
	// changeCount increases with each move of a tag, and with each creation or revocation of a token.
	changeCount uint64
}

// SummarizeSnapshot takes the concatenation of all frames of a snapshot.
func SummarizeSnapshot(content protocol.MetadataSnapshot) SnapshotSummary {
	records, counterFloor := content.Records, content.CounterFloor
	summary := SnapshotSummary{tokenTimes: map[string]int64{}, counterFloor: counterFloor, uptime: kv.FindValue[time.Duration](records, "uptime/"+uptimeKey)}
	for _, tag := range kv.DecodeRecords[tagState](records, "tags") {
		summary.changeCount += tag.Value.Event.Sequence - min(tag.Value.Event.Sequence, counterFloor)
	}
	for _, token := range kv.DecodeRecords[tokenState](records, "tokens") {
		if summary.changeCount++; token.Value.Info.IsRevoked {
			summary.changeCount++
		}
		if !token.Value.Hash.IsZero() {
			summary.tokenTimes[token.Value.Info.ID] = token.Value.Info.UnixTime
		}
	}
	return summary
}

// SharesHistory reports whether both snapshots descend from one first start of a cluster, directly or through restores.
// That start creates a token whose record is never deleted. A start on empty disks creates it with another time.
func (s SnapshotSummary) SharesHistory(other SnapshotSummary) bool {
	for id, unixTime := range s.tokenTimes {
		if otherTime, exists := other.tokenTimes[id]; exists && otherTime == unixTime {
			return true
		}
	}
	return false
}

// Compare orders the snapshots of one history from the oldest to the newest, without a clock.
func (s SnapshotSummary) Compare(other SnapshotSummary) int {
	return cmp.Or(cmp.Compare(s.counterFloor, other.counterFloor), cmp.Compare(s.uptime, other.uptime), cmp.Compare(s.changeCount, other.changeCount))
}
