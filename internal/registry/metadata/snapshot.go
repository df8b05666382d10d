package metadata

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const formatVersionRecordKey = "format/" + formatVersionKey

// findValue returns the value of the record with the given key, or zero if it is absent or has another type.
func findValue[V any](records []protocol.MetadataRecord, key string) (value V) {
	if index := slices.IndexFunc(records, func(record protocol.MetadataRecord) bool { return record.Key == key }); index >= 0 {
		_ = protocol.Unmarshal(records[index].Value, &value) // The zero value stands for the error.
	}
	return value
}

// DecodeRecords returns, without revisions, those records of a snapshot that belong to the named table and have type V.
func DecodeRecords[V any](records []protocol.MetadataRecord, table string) (decoded []Record[V]) {
	prefix := table + "/"
	for _, record := range records {
		var value V
		if key, isInTable := strings.CutPrefix(record.Key, prefix); isInTable && protocol.Unmarshal(record.Value, &value) == nil {
			decoded = append(decoded, Record[V]{Key: key, Value: value})
		}
	}
	return decoded
}

// editRecord applies edit to the value of record, if that has type V, and keeps its unknown fields.
func editRecord[V any](record protocol.MetadataRecord, edit func(*V)) protocol.MetadataRecord {
	var value V
	if protocol.Unmarshal(record.Value, &value) == nil {
		known := protocol.Marshal(value)
		edit(&value)
		record.Value = mergeFields(record.Value, known, protocol.Marshal(value))
	}
	return record
}

// CheckRestorable fails with protocol.CodeInvalid if this release cannot restore records.
func CheckRestorable(records []protocol.MetadataRecord) error {
	if version := findValue[int](records, formatVersionRecordKey); version > FormatVersion {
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
	summary := SnapshotSummary{tokenTimes: map[string]int64{}, counterFloor: counterFloor, uptime: findValue[time.Duration](records, "uptime/"+uptimeKey)}
	for _, tag := range DecodeRecords[tagState](records, "tags") {
		summary.changeCount += tag.Value.Event.Sequence - min(tag.Value.Event.Sequence, counterFloor)
	}
	for _, token := range DecodeRecords[tokenState](records, "tokens") {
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
