package fleet

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// minCompressedRecordSize keeps ordinary sites uncompressed, because every node decodes every write.
	minCompressedRecordSize = 32 << 10
	// maxExpandedRecordSize exceeds the states of maxReportedRobotCount robots with the longest names and reasons.
	maxExpandedRecordSize = 1 << 30
)

// compressedRobots is encoded as one compressed block. The robots of a large record repeat most references and digests.
type compressedRobots map[string]robotRecord

// MarshalCBOR implements cbor.Marshaler.
func (r compressedRobots) MarshalCBOR() ([]byte, error) {
	var block wire.Writer
	block.WriteBlock(protocol.Marshal(map[string]robotRecord(r)), nil)
	return protocol.Marshal([]byte(block)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *compressedRobots) UnmarshalCBOR(data []byte) error {
	var block []byte
	if err := protocol.Unmarshal(data, &block); err != nil {
		return err
	}
	reader := wire.NewReader(block)
	encoded := reader.ReadBlock(maxExpandedRecordSize, nil)
	if err := reader.CheckEnd(); err != nil {
		return err
	}
	return protocol.Unmarshal(encoded, (*map[string]robotRecord)(r))
}

// storedRecord is the form in which a siteRecord is written.
type storedRecord struct {
	value siteRecord
	// encoded is the encoding of value, and uncompressed that before compressRobots.
	encoded, uncompressed []byte
}

// shortenRecord returns r in the stored form of metadata format 5 or of an earlier one, but not compressed.
func (r siteRecord) shortenRecord(hasFormat5 bool) siteRecord {
	if r = r.deduplicateRobots(); hasFormat5 {
		r.shortenPreviousVersions()
	}
	return r
}

func buildStoredRecord(record siteRecord, hasFormat5 bool) storedRecord {
	record = record.shortenRecord(hasFormat5)
	encoded := protocol.Marshal(record)
	stored := storedRecord{value: record, encoded: encoded, uncompressed: encoded}
	if hasFormat5 && len(encoded) >= minCompressedRecordSize {
		stored.value = record.compressRobots()
		stored.encoded = protocol.Marshal(stored.value)
	}
	return stored
}

func (r siteRecord) compressRobots() siteRecord {
	r.Robots, r.CompressedRobots = nil, r.Robots
	return r
}

// markUnsaved returns r with the fact that reports did not fit in it.
func (r siteRecord) markUnsaved(reports siteReports) siteRecord {
	r.Robots, r.UnsavedRobots = maps.Clone(r.Robots), slices.Clone(r.UnsavedRobots)
	for _, report := range reports {
		for name := range report.robots {
			if robot, found := r.Robots[name]; found {
				robot.IsOutdated = true
				r.Robots[name] = robot.markOffline(0)
			}
			r.UnsavedRobots = append(r.UnsavedRobots, name)
		}
	}
	slices.Sort(r.UnsavedRobots)
	r.UnsavedRobots = slices.Compact(r.UnsavedRobots)
	return r
}
