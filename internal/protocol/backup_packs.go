package protocol

import (
	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
)

// MaxPackSize exceeds the size of every pack.
const MaxPackSize = 256 << 20

// Routes that copy packs to and from a backup.
var (
	// ExportPack takes a PackInfo.ID. It responds with an ExportedPack frame, and then the file that this describes.
	ExportPack = NewRoute[uuid.UUID, Stream]("backup/pack", ScopeAdmin)
	// ImportPack takes a PackInfo frame, and then the file. It fails with CodeConflict unless a restore is unfinished.
	ImportPack = NewRoute[Stream, Empty]("backup/import-pack", ScopeAdmin)
)

// PackInfo describes a pack file.
type PackInfo struct {
	// ID is the pack's key in the catalog of its cluster. The other fields depend only on its content.
	ID   uuid.UUID `cbor:"1,keyasint,omitzero"`
	Size int64     `cbor:"2,keyasint"`
	// Checksum is the CRC-32C of the file.
	Checksum    uint32        `cbor:"3,keyasint"`
	TableOffset int64         `cbor:"4,keyasint"`
	TableDigest object.Digest `cbor:"5,keyasint"`
}

// ExportedPack answers ExportPack. If the registry has lost some objects of the pack, Info describes a pack of the others.
// If it has lost all, or IsRemoved is set, Info is zero.
type ExportedPack struct {
	Info PackInfo `cbor:"1,keyasint,omitzero"`
	// IsRemoved reports that a collection has removed the pack.
	IsRemoved bool `cbor:"2,keyasint,omitempty"`
}
