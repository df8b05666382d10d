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
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// clusterLocalTables describe one set of nodes, their disks or their caches. A backup has every other table.
var clusterLocalTables = []string{"nodes", "trust", "restore", "conversions", "packs", "pack-history", "retired-replicas", "collection", "artifacts", "latest-plan", "job-attempts", "leases", "backup-pins", lostWithdrawalTableName, eventTableName, WebhookProgressTableName, SoakTableName}

// earlierReleaseGuard is the first record of a snapshot that releases 1 and 2 would misread. They do not check its
// format version, but refuse a cluster-local record, with its key in the error.
var earlierReleaseGuard = protocol.MetadataRecord{Key: "restore/this snapshot needs release 3 or later", Value: protocol.Marshal(true)}

func isClusterLocal(key string) bool {
	table, _, _ := strings.Cut(key, "/")
	return slices.Contains(clusterLocalTables, table)
}

// BackupStore exports the records of a backup, and restores them.
type BackupStore struct {
	subject
	restores      *kv.Table[restoreState]
	restoreMirror *kv.Mirror[restoreState]
}

// ExportRecords returns the records that a backup needs. Call it with AtRevision.
func (s *BackupStore) ExportRecords(ctx context.Context) (exported []protocol.MetadataRecord, err error) {
	records, _, recordsErr := s.db.AllTables().List(ctx, "")
	versions, versionsErr := s.store.Versions.ListVersionsByCreation(ctx, "")
	creations := map[string]Instant{}
	for _, version := range versions {
		creations["versions/"+version.Key] = version.Value.Creation
	}
	isSuperseded := findSupersededEnrollments(records)
	for _, stored := range records {
		record := protocol.MetadataRecord{Key: stored.Key, Value: stored.Value}
		// A restore loses the revisions from which these creations are derived.
		if creation, isVersion := creations[record.Key]; isVersion {
			record = kv.EditRecord(record, func(version *Version) { version.Creation = creation })
		}
		if !isClusterLocal(record.Key) && !isSuperseded[record.Key] && !isTransientTokenRecord(record) {
			exported = append(exported, record)
		}
	}
	if kv.FindValue[int](exported, formatVersionRecordKey) >= Release3FormatVersion {
		exported = slices.Insert(exported, 0, earlierReleaseGuard)
	}
	return exported, errors.Join(recordsErr, versionsErr)
}

// findSupersededEnrollments returns the keys of the enrollments that release 1 left under the former names of robots.
// Only their revisions tell them from the current ones.
func findSupersededEnrollments(records []kv.Record[cbor.RawMessage]) map[string]bool {
	records = slices.DeleteFunc(slices.Clone(records), func(record kv.Record[cbor.RawMessage]) bool { return !strings.HasPrefix(record.Key, "robots/") })
	slices.SortFunc(records, func(left, right kv.Record[cbor.RawMessage]) int { return cmp.Compare(right.Revision, left.Revision) })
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
	for _, version := range kv.DecodeRecords[Version](records, "versions") {
		reference := version.Value.Reference()
		references[reference.Digest] = append(references[reference.Digest], reference)
	}
	return references
}
