package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// clusterLocalTables describe one set of nodes, their disks or their caches. A backup has every other table.
var clusterLocalTables = []string{"nodes", "trust", "restore", "packs", "pack-history", "retired-replicas", "collection", "artifacts", "latest-plan", "job-attempts", "leases", "backup-pins"}

// earlierReleaseGuard is the first record of a snapshot that releases 1 and 2 would misread. They do not check its
// format version, but refuse a cluster-local record, with its key in the error.
var earlierReleaseGuard = protocol.MetadataRecord{Key: "restore/this snapshot needs release 3 or later", Value: protocol.Marshal(true)}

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

// ExportRecords returns the records that a backup needs. Call it with AtRevision.
func (s *Store) ExportRecords(ctx context.Context) (exported []protocol.MetadataRecord, err error) {
	records, _, recordsErr := s.getAllTables().List(ctx, "")
	versions, versionsErr := s.ListVersionsByCreation(ctx, "")
	creations := map[string]Instant{}
	for _, version := range versions {
		creations["versions/"+version.Key] = version.Value.Creation
	}
	isSuperseded := findSupersededEnrollments(records)
	for _, stored := range records {
		record := protocol.MetadataRecord{Key: stored.Key, Value: stored.Value}
		// A restore loses the revisions from which these creations are derived.
		if creation, isVersion := creations[record.Key]; isVersion {
			record = editRecord(record, func(version *Version) { version.Creation = creation })
		}
		if !isClusterLocal(record.Key) && !isSuperseded[record.Key] {
			exported = append(exported, record)
		}
	}
	if findValue[int](exported, formatVersionRecordKey) >= Release3FormatVersion {
		exported = slices.Insert(exported, 0, earlierReleaseGuard)
	}
	return exported, errors.Join(recordsErr, versionsErr)
}

// findSupersededEnrollments returns the keys of the enrollments that release 1 left under the former names of robots.
// Only their revisions tell them from the current ones.
func findSupersededEnrollments(records []Record[cbor.RawMessage]) map[string]bool {
	records = slices.DeleteFunc(slices.Clone(records), func(record Record[cbor.RawMessage]) bool { return !strings.HasPrefix(record.Key, "robots/") })
	slices.SortFunc(records, func(left, right Record[cbor.RawMessage]) int { return cmp.Compare(right.Revision, left.Revision) })
	isSuperseded, latestRevisions := map[string]bool{}, map[string]int64{}
	for _, record := range records {
		var robot Robot
		if protocol.Unmarshal(record.Value, &robot) == nil {
			publicKey := string(robot.PublicKey)
			latestRevisions[publicKey] = max(latestRevisions[publicKey], record.Revision)
			isSuperseded[record.Key] = record.Revision < latestRevisions[publicKey]
		}
	}
	return isSuperseded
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
	for _, version := range DecodeRecords[Version](records, "versions") {
		reference := version.Value.Reference()
		references[reference.Digest] = append(references[reference.Digest], reference)
	}
	return references
}
