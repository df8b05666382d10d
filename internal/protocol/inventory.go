package protocol

import (
	"math"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes that search the files of images.
var (
	ListFiles = NewRoute[FileQuery, []FileInfo]("images/files", ScopeInspect).WithResponseLimit(math.MaxInt32)
	// FindFilesJob also needs ScopeFleet.
	FindFilesJob = NewJobRoute(NewRoute[FileSearch, FileSearchResult]("fleet/find", ScopeInspect))
)

// FileQuery selects all entries of all platforms of Reference, except for its nonempty fields.
type FileQuery struct {
	Reference Reference `cbor:"1,keyasint"`
	Platform  string    `cbor:"2,keyasint,omitempty"`
	// Pattern is as in FileSearch.
	Pattern string `cbor:"3,keyasint,omitempty"`
}

// ListRepositories implements RepositoryRequest.
func (q FileQuery) ListRepositories() []string { return q.Reference.ListRepositories() }

// FileContent is what an entry of an image has at Path, which is absolute.
type FileContent struct {
	Path string `cbor:"1,keyasint" json:"path"`
	Type string `cbor:"2,keyasint" json:"type"`
	// Size and Digest are set for a regular file, and LinkTarget for a symlink.
	Size       int64         `cbor:"3,keyasint,omitempty" json:"size"`
	Digest     object.Digest `cbor:"4,keyasint,omitzero" json:"digest,omitzero"`
	LinkTarget string        `cbor:"5,keyasint,omitempty" json:"link_target,omitempty"`
}

// FileInfo is one entry of an image.
type FileInfo struct {
	FileContent
	Platform string `cbor:"10,keyasint" json:"platform"`
	Mode     uint32 `cbor:"11,keyasint" json:"mode"`
	UID      uint32 `cbor:"12,keyasint,omitempty" json:"uid"`
	GID      uint32 `cbor:"13,keyasint,omitempty" json:"gid"`
}

// FileSearch asks which robots have a file in an image that they have reported as ready or active.
type FileSearch struct {
	// Pattern is that of path.Match. It applies to the whole path if it has a slash, and otherwise to the name. It also selects
	// the entries below a directory that it matches.
	Pattern string `cbor:"1,keyasint,omitempty"`
	// Digest, unless zero, is the content that a file must have.
	Digest object.Digest `cbor:"2,keyasint,omitzero"`
	// Sites and Selector are as in FleetQuery.
	Sites    []string `cbor:"3,keyasint,omitempty"`
	Selector string   `cbor:"4,keyasint,omitempty"`
}

// FileSearchResult is sorted by paths, and by sites and names.
type FileSearchResult struct {
	Files []FoundFile `cbor:"1,keyasint" json:"files"`
	// Images has those with one of Files, oldest first.
	Images []HeldImage `cbor:"2,keyasint" json:"images"`
	// Unsearched has the images that could not be read, and one without a version for the robots that have not reported.
	Unsearched []HeldImage `cbor:"3,keyasint" json:"unsearched"`
}

// FoundFile is one content at one path.
type FoundFile struct {
	FileContent
	// ImageIndexes are positions in FileSearchResult.Images, in ascending order.
	ImageIndexes []int `cbor:"10,keyasint" json:"image_indexes"`
}

// HeldImage is one version, and the robots of one platform that have it.
type HeldImage struct {
	Version Reference `cbor:"1,keyasint" json:"version"`
	// Platform is empty for robots that have not reported theirs, for which all platforms count.
	Platform string `cbor:"2,keyasint,omitempty" json:"platform"`
	// ActiveRobots start the version, and ReadyRobots start another. Each is SITE/NAME.
	ActiveRobots []string `cbor:"3,keyasint" json:"active_robots"`
	ReadyRobots  []string `cbor:"4,keyasint" json:"ready_robots"`
	// Failure is why the image was not searched.
	Failure string `cbor:"5,keyasint,omitempty" json:"failure,omitempty"`
}
