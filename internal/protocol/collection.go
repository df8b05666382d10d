package protocol

import (
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes that maintain the registry's storage.
var (
	// CollectGarbage returns when the collection is complete.
	CollectGarbage = NewRoute[CollectionRequest, CollectionReport]("gc/run", ScopeAdmin)
	// UpdateCollectionSchedule returns the schedule, after setting its interval unless the request is nil.
	UpdateCollectionSchedule = NewRoute[*time.Duration, CollectionSchedule]("gc/schedule", ScopeAdmin).WithRequestIDHeader()
	CheckStorage             = NewRoute[Empty, CheckReport]("fsck", ScopeAdmin)
	SetRetentionPolicy       = NewRoute[RetentionPolicy, Empty]("retention/set", ScopeAdmin).WithRequestIDHeader()
	// DeleteRetentionPolicy takes a RetentionPolicy.Pattern.
	DeleteRetentionPolicy = NewRoute[string, Empty]("retention/delete", ScopeAdmin).WithRequestIDHeader()
	ListRetentionPolicies = NewRoute[Empty, []RetentionPolicy]("retention/list", ScopeAdmin)

	// CollectionJob and StorageCheckJob continue from a checkpoint.
	CollectionJob   = NewJobRoute(CollectGarbage).WithCheckpoints()
	StorageCheckJob = NewJobRoute(CheckStorage).WithCheckpoints()
)

// DefaultMinGarbagePercent is the CollectionRequest.MinGarbagePercent of scheduled collections.
const DefaultMinGarbagePercent = 10

// CollectionRequest starts one collection.
type CollectionRequest struct {
	// IsDryRun computes the report and changes nothing.
	IsDryRun bool `cbor:"1,keyasint,omitempty"`
	// MinGarbagePercent is the share of garbage from which a pack is rewritten.
	MinGarbagePercent int `cbor:"2,keyasint"`
}

// CollectionReport is the result of a collection. Sizes count one replica of each pack.
type CollectionReport struct {
	IsDryRun bool `cbor:"1,keyasint" json:"is_dry_run"`
	// DeletedVersions were deleted by retention policies.
	DeletedVersions  []Reference `cbor:"2,keyasint" json:"deleted_versions"`
	KeptVersionCount int         `cbor:"3,keyasint" json:"kept_version_count"`
	KeptObjectCount  int         `cbor:"4,keyasint" json:"kept_object_count"`
	RemovedPackCount int         `cbor:"5,keyasint" json:"removed_pack_count"`
	CopiedBytes      int64       `cbor:"6,keyasint" json:"copied_bytes"`
	// FreedBytes is the size of the removed packs minus CopiedBytes.
	FreedBytes int64 `cbor:"7,keyasint" json:"freed_bytes"`
	// RemainingGarbageBytes is the garbage in packs below CollectionRequest.MinGarbagePercent.
	RemainingGarbageBytes int64 `cbor:"8,keyasint" json:"remaining_garbage_bytes"`
	// DamagedPackCount counts the packs that were kept because a referenced object in them is unreadable.
	DamagedPackCount int `cbor:"9,keyasint" json:"damaged_pack_count"`
	// MergedPackCount counts the small packs that were copied into large ones. RemovedPackCount and CopiedBytes include
	// them. A dry run omits merges.
	MergedPackCount int `cbor:"70,keyasint,omitempty" json:"merged_pack_count"`
}

// CollectionSchedule describes the collections that the registry starts by itself.
type CollectionSchedule struct {
	// Interval is zero if scheduled collections are disabled.
	Interval time.Duration `cbor:"1,keyasint" json:"interval_nanoseconds"`
	// NextUnixTime is when the next collection is due.
	NextUnixTime int64 `cbor:"2,keyasint" json:"next_unix_time"`
	// LastUnixTime is when the last scheduled collection ended, or zero. LastError is empty if it succeeded.
	LastUnixTime   int64  `cbor:"3,keyasint,omitempty" json:"last_unix_time,omitempty"`
	LastFreedBytes int64  `cbor:"4,keyasint,omitempty" json:"last_freed_bytes,omitempty"`
	LastError      string `cbor:"5,keyasint,omitempty" json:"last_error,omitempty"`
}

// RetentionPolicy lets collections delete the untagged versions that neither of its limits keeps.
type RetentionPolicy struct {
	// Pattern is a repository, "prefix/*" or "*". The most specific matching policy applies to a repository.
	Pattern string `cbor:"1,keyasint" json:"pattern"`
	// KeepLast is the number of newest untagged versions that are kept in each repository.
	KeepLast uint32 `cbor:"2,keyasint" json:"keep_last"`
	// KeepDays is the number of days for which a version is kept after it was pushed.
	KeepDays uint32 `cbor:"3,keyasint" json:"keep_days"`
}

// CheckReport is the result of reading every referenced object.
type CheckReport struct {
	VersionCount int   `cbor:"1,keyasint" json:"version_count"`
	ObjectCount  int   `cbor:"2,keyasint" json:"object_count"`
	ContentBytes int64 `cbor:"3,keyasint" json:"content_bytes"`
	// CorruptReplicaCount counts pack files that failed verification. Repair replaces them from other replicas.
	CorruptReplicaCount int              `cbor:"4,keyasint" json:"corrupt_replica_count"`
	DamagedVersions     []DamagedVersion `cbor:"5,keyasint" json:"damaged_versions"`
	// DamagedBlobs are unreadable objects that are referenced outside versions, such as OCI artifacts.
	DamagedBlobs []object.Digest `cbor:"6,keyasint" json:"damaged_blobs"`
	// UncheckedNodes did not verify all their replicas.
	UncheckedNodes []UncheckedNode `cbor:"20,keyasint,omitempty" json:"unchecked_nodes,omitempty"`
}

// DamagedVersion is a version with an unreadable object, which Error names.
type DamagedVersion struct {
	Reference Reference `cbor:"1,keyasint" json:"reference"`
	Error     string    `cbor:"2,keyasint" json:"error"`
}
