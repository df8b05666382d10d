package protocol

import "github.com/wisp-registry/wisp/internal/object"

// Routes of backup and restore. All are idempotent.
var (
	// ExportMetadata responds with MetadataSnapshot frames, whose lists are to be concatenated.
	ExportMetadata = NewRoute[ExportRequest, Stream]("backup/metadata", ScopeAdmin)
	// UpdateBackupPin renews or releases the pin of an ExportRequest, if it exists.
	UpdateBackupPin = NewRoute[BackupPinRequest, Empty]("backup/pin", ScopeAdmin)
	// ExportObjects responds with an object stream. It leaves out objects of which the registry has no intact copy.
	ExportObjects = NewRoute[DigestList, Stream]("backup/objects", ScopeAdmin).WithRequestLimit(MaxDigestListSize)
	// ConfirmObjects returns those of the given objects that are not durable in live packs.
	ConfirmObjects = NewRoute[DigestList, DigestList]("backup/confirm", ScopeAdmin).WithRequestLimit(MaxDigestListSize)
	// ApplyRestoreStep fails with CodeConflict unless the cluster is empty or has an unfinished restore.
	ApplyRestoreStep = NewRoute[RestoreStep, RestoreStepResponse]("backup/restore", ScopeAdmin).WithRequestLimit(MaxMessageSize)
	// ConfirmRestore lets robots and pull tokens have tags and downloads again. It has no effect unless a restore awaits it.
	ConfirmRestore = NewRoute[ConfirmRestoreRequest, ConfirmRestoreResponse]("backup/confirm-restore", ScopeAdmin)
	// ConfirmTokens clears TokenInfo.IsSuspended of the tokens with the given IDs, and returns those tokens.
	ConfirmTokens = NewRoute[ConfirmTokensRequest, []TokenInfo]("tokens/confirm", ScopeAdmin).WithRequestLimit(MaxDigestListSize)
)

// RestoreAwaitedReason states why an empty cluster from "wisp registry init --keys-from" accepts no version.
const RestoreAwaitedReason = `the nodes have the keys of an earlier cluster, but started with empty data directories: ` +
	`restart them with their disks mounted, run "wisp backup restore", or run "wisp registry start-empty" on a node to begin anew`

// RestoreHoldReason states why robots and pull tokens get no tag or download between a restore and ConfirmRestore.
const RestoreHoldReason = `the registry was restored, and releases nothing until an admin runs "wisp backup confirm"`

// ExportRequest asks for a MetadataSnapshot.
type ExportRequest struct {
	// PinID, unless zero, names a pin that keeps the snapshot's objects from collections until it is released or expires.
	// With HasPacks, it keeps the packs that are written after its first request instead.
	PinID object.Digest `cbor:"1,keyasint,omitzero"`
	// AcceptsPacks asks for a snapshot with HasPacks. It is ignored while a node may run release 3.
	AcceptsPacks bool `cbor:"2,keyasint,omitempty"`
}

// BackupPinRequest names the pin of an ExportRequest.
type BackupPinRequest struct {
	PinID      object.Digest `cbor:"1,keyasint"`
	IsReleased bool          `cbor:"2,keyasint,omitempty"`
}

// MetadataRecord is one encoded record.
type MetadataRecord struct {
	// Key is the table's name, a slash and the record's key.
	Key   string `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
}

// MetadataSnapshot is a cluster's metadata at one revision, with the roots of the objects that it references.
type MetadataSnapshot struct {
	ClusterID    string           `cbor:"1,keyasint,omitempty"`
	CounterFloor uint64           `cbor:"2,keyasint,omitempty"`
	Records      []MetadataRecord `cbor:"3,keyasint,omitempty"`
	// Versions reference further objects. Objects do not.
	Versions []object.Digest `cbor:"4,keyasint,omitempty"`
	Objects  []object.Digest `cbor:"5,keyasint,omitempty"`
	// UnreadableRecipes are the roots of the layer recipes whose references the registry could not add to Objects.
	UnreadableRecipes []object.Digest `cbor:"6,keyasint,omitempty"`
	// TrustNumber is the cluster's Trust.Number. Releases 1 and 2 omit it.
	TrustNumber int `cbor:"7,keyasint,omitempty"`
	// TrustSignature is that of the last change of the cluster's TrustChain. Release 3 omits it.
	TrustSignature []byte `cbor:"60,keyasint,omitempty"`
	// HasPacks reports that Packs contain every referenced object, and that Objects omits those of Recipes.
	HasPacks bool            `cbor:"70,keyasint,omitempty"`
	Packs    []PackInfo      `cbor:"71,keyasint,omitempty"`
	Recipes  []object.Digest `cbor:"72,keyasint,omitempty"`
}

// RestoreStep writes records atomically. Steps apply once each, in order; index 0 supersedes an unfinished restore.
type RestoreStep struct {
	RestoreID string           `cbor:"1,keyasint"`
	Index     int              `cbor:"2,keyasint"`
	Records   []MetadataRecord `cbor:"3,keyasint,omitempty"`
	// CounterFloor, unless 0, is a number that all tag sequences and lease epochs exceed after this step.
	CounterFloor uint64 `cbor:"4,keyasint,omitempty"`
	IsLast       bool   `cbor:"5,keyasint,omitempty"`
	// CallerKey is the key of the caller's token. Step 0 deletes all other records of an unfinished restore.
	CallerKey string `cbor:"6,keyasint,omitempty"`
	// DamagedVersions are deleted, except those that are in use.
	DamagedVersions []Reference `cbor:"7,keyasint,omitempty"`
}

// RestoreStepResponse answers a RestoreStep.
type RestoreStepResponse struct {
	// MinCounterFloor is the lowest RestoreStep.CounterFloor that the nodes' clocks and records allow.
	MinCounterFloor uint64 `cbor:"1,keyasint,omitempty"`
}

// ConfirmRestoreRequest asks to end the hold of a restore.
type ConfirmRestoreRequest struct {
	IsDryRun bool `cbor:"1,keyasint,omitempty"`
}

// ConfirmRestoreResponse answers a ConfirmRestoreRequest.
type ConfirmRestoreResponse struct {
	// WasHeld reports that a restore awaited its confirmation before the request.
	WasHeld bool `cbor:"1,keyasint,omitempty"`
}

// ConfirmTokensRequest names tokens by TokenInfo.ID.
type ConfirmTokensRequest struct {
	IDs []string `cbor:"1,keyasint"`
}
