package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MergeRevocations returns restored with the revocations of later, the records of a newer snapshot.
func MergeRevocations(restored, later []protocol.MetadataRecord) []protocol.MetadataRecord {
	var revocations []protocol.MetadataRecord
	isRevoked := map[string]bool{}
	for _, record := range later {
		var token tokenState
		if isTokenRecord(record.Key) && protocol.Unmarshal(record.Value, &token) == nil && token.Info.IsRevoked {
			revocations, isRevoked[record.Key] = append(revocations, record), true
		}
	}

	kept := slices.DeleteFunc(slices.Clone(restored), func(record protocol.MetadataRecord) bool { return isRevoked[record.Key] })
	return append(kept, revocations...)
}
