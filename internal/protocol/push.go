package protocol

import "github.com/wisp-registry/wisp/internal/object"

const (
	// MaxDigestCount is the limit on DigestList.Digests, MissingRequest.Digests and CommitResponse.Missing.
	MaxDigestCount = 1 << 16
	// MaxDigestListSize is the limit on the encoding of MaxDigestCount digests.
	MaxDigestListSize = 40 * MaxDigestCount
	// MaxStatedSizeCount entries of MissingRequest.Sizes, of up to 12 bytes each, fit beside those digests of 34 bytes.
	MaxStatedSizeCount = 30_000
	// MaxUploadWindow is the limit on the zstd window of an upload.
	MaxUploadWindow = 8 << 20
	// UploadChunkSize is the size of each of JoinRequest.Chunks but the last.
	UploadChunkSize = 1 << 20
)

// Routes of a push. All are idempotent and keep no session, so each call may go to any node.
var (
	// FindMissing returns those of the given objects that a push must upload.
	FindMissing = NewRoute[MissingRequest, DigestList]("push/missing", ScopePush).WithRequestLimit(MaxDigestListSize)
	// UploadObjects takes a zstd-compressed object stream. Once it succeeds, the objects are durable, but
	// garbage collection may remove them until a version references them.
	UploadObjects = NewRoute[Stream, Empty]("push/upload", ScopePush)
	// JoinChunks stores an object whose chunks were uploaded as objects, as if it had been uploaded itself. It does
	// nothing if a chunk is missing.
	JoinChunks = NewRoute[JoinRequest, Empty]("push/join", ScopePush).WithRequestLimit(MaxDigestListSize)
	// PrepareCommit has the holders of a similar version read it, so that the commit need not. It is optional and changes
	// no metadata. It returns when they have finished.
	PrepareCommit = NewRoute[PrepareRequest, Empty]("push/prepare", ScopePush)
	// CommitVersion atomically adds a version to a repository and moves a tag to it.
	CommitVersion = NewRoute[CommitRequest, CommitResponse]("push/commit", ScopePush).WithRequestLimit(1 << 20)
)

// DigestList names objects.
type DigestList struct {
	Digests []object.Digest `cbor:"1,keyasint,omitempty"`
}

// MissingRequest names the objects of a push.
type MissingRequest struct {
	Digests []object.Digest `cbor:"1,keyasint,omitempty"`
	// Target is as in CommitRequest, and optional.
	Target Reference `cbor:"2,keyasint,omitzero"`
	// Sizes has the sizes of large files, by index in Digests. The registry searches more versions of a limited token for them.
	Sizes map[int]int64 `cbor:"21,keyasint,omitempty"`
}

// JoinRequest names an object that is the concatenation of at most MaxDigestCount chunks.
type JoinRequest struct {
	Object object.Info     `cbor:"1,keyasint"`
	Chunks []object.Digest `cbor:"2,keyasint"`
}

// PrepareRequest announces a CommitRequest with the same fields.
type PrepareRequest struct {
	RequestID string    `cbor:"1,keyasint"`
	Target    Reference `cbor:"2,keyasint"`
	// Version, unless zero, has all its pages uploaded. The node then reads no replica, but validates it while its files
	// arrive, and returns when it has started to encode its updates.
	Version object.Digest `cbor:"3,keyasint,omitzero"`
}

// CommitRequest completes a push.
type CommitRequest struct {
	// RequestID comes from GenerateRequestID, and is the same in every attempt of one push.
	RequestID string `cbor:"1,keyasint"`
	// Target is the tag to move. A reference by digest must name Version, and moves no tag.
	Target  Reference     `cbor:"2,keyasint"`
	Version object.Digest `cbor:"3,keyasint"`
	// Layers has the diff ID and stored size of each layer of the source's first platform. It only serves to
	// report what layer pulls would have cost.
	Layers []object.Info `cbor:"4,keyasint,omitempty"`
	// IsForced moves the tag even if robots that follow it lose their platform.
	IsForced bool `cbor:"5,keyasint,omitempty"`
	// Members are those of a release. A token with repository patterns may use their files without uploading them.
	Members []Reference `cbor:"6,keyasint,omitempty"`
	// AllowsLargeXattrs accepts a version with xattrs that robots may omit. It is off because ext4 cannot store them; use it if the
	// application does not need them. See journal/bugs/mount-omits-large-xattr.md.
	AllowsLargeXattrs bool `cbor:"7,keyasint,omitempty"`
	// CheckNumber limits the reads of replicas that attempts share to those with the same number. PrepareCommit has number 0.
	CheckNumber int `cbor:"8,keyasint,omitempty"`
}

// CommitResponse answers a CommitRequest. The version is committed if Missing is empty.
type CommitResponse struct {
	// Missing names objects to upload before the next attempt. Others may be missing too.
	Missing []object.Digest `cbor:"1,keyasint,omitempty"`
	// Sequence is that of the tag record, or zero for a reference by digest.
	Sequence uint64 `cbor:"2,keyasint,omitempty"`
}
