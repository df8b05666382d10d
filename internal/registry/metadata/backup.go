package metadata

import (
	"context"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// clusterLocalTables describe one set of nodes, their disks or their caches. A backup has every other table.
var clusterLocalTables = []string{"nodes", "trust", "restore", "packs", "pack-history", "retired-replicas", "collection", "artifacts", "latest-plan", "job-attempts", "leases"}

type revisionKey struct{}

// AtRevision returns a context in which Table.Get and Table.List read the given revision, until it is compacted.
func AtRevision(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, revisionKey{}, revision)
}

// getReadRevision returns 0 for the current revision.
func getReadRevision(ctx context.Context) int64 {
	revision, _ := ctx.Value(revisionKey{}).(int64)
	return revision
}

// getAllTables returns a view of every table, keyed by "table/key".
func (s *Store) getAllTables() *Table[cbor.RawMessage] {
	return &Table[cbor.RawMessage]{store: s, keyPrefix: s.keyPrefix + "tables/"}
}

func isClusterLocal(key string) bool {
	table, _, _ := strings.Cut(key, "/")
	return slices.Contains(clusterLocalTables, table)
}

// ExportRecords returns the records that a backup needs.
func (s *Store) ExportRecords(ctx context.Context) (exported []protocol.MetadataRecord, err error) {
	records, _, err := s.getAllTables().List(ctx, "")
	for _, record := range records {
		if !isClusterLocal(record.Key) {
			exported = append(exported, protocol.MetadataRecord{Key: record.Key, Value: record.Value})
		}
	}
	return exported, err
}

// SplitTokenRecords separates the tokens, which a restore writes last because they admit clients. The record of
// callerToken is the very last, because the backup may revoke it.
func SplitTokenRecords(records []protocol.MetadataRecord, callerToken string) (others, tokens []protocol.MetadataRecord) {
	var caller []protocol.MetadataRecord
	for _, record := range records {
		switch {
		case !isTokenRecord(record.Key):
			others = append(others, record)
		case record.Key == GetTokenRecordKey(callerToken):
			caller = append(caller, record)
		default:
			tokens = append(tokens, record)
		}
	}
	return others, append(tokens, caller...)
}

func isTokenRecord(key string) bool { return strings.HasPrefix(key, "tokens/") }

// GetTokenRecordKey returns the protocol.MetadataRecord.Key of token.
func GetTokenRecordKey(token string) string { return "tokens/" + getTokenID(protocol.HashToken(token)) }

// ListVersionReferences returns the references of the versions among records, by version digest.
func ListVersionReferences(records []protocol.MetadataRecord) map[object.Digest][]protocol.Reference {
	references := map[object.Digest][]protocol.Reference{}
	for _, record := range records {
		var version Version
		if strings.HasPrefix(record.Key, "versions/") && protocol.Unmarshal(record.Value, &version) == nil {
			reference := version.Reference()
			references[reference.Digest] = append(references[reference.Digest], reference)
		}
	}
	return references
}
