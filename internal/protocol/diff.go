package protocol

import "math"

// MaxDiffFileCount is the limit on DiffRequest.FileLimit.
const MaxDiffFileCount = 100_000

// DiffImages blocks until the registry has encoded the update that it describes.
var DiffImages = NewRoute[DiffRequest, ImageDiff]("diff", ScopeInspect)

// DiffJob is DiffImages as a job. It needs no checkpoint, because the registry keeps what it has encoded.
var DiffJob = NewJobRoute(DiffImages)

// DiffRequest asks what New costs a site that holds only Old.
type DiffRequest struct {
	Old Reference `cbor:"1,keyasint"`
	New Reference `cbor:"2,keyasint"`
	// Platform defaults to the first platform of New.
	Platform string `cbor:"3,keyasint,omitempty"`
	// FileLimit limits ImageDiff.Files and ImageDiff.Directories.
	FileLimit int `cbor:"4,keyasint,omitempty"`
}

// ImageDiff is the cost of one update.
type ImageDiff struct {
	Platform string `cbor:"1,keyasint" json:"platform"`
	// DownloadBytes is the size of all parts of the plan, of which the recipe has MetadataBytes.
	DownloadBytes int64 `cbor:"2,keyasint" json:"download_bytes"`
	MetadataBytes int64 `cbor:"3,keyasint" json:"metadata_bytes"`
	// ImageBytes is the size of the new image's files.
	ImageBytes int64 `cbor:"4,keyasint" json:"image_bytes"`
	// ChangedBytes and ChangedFileCount describe the distinct contents that the old image lacks.
	ChangedBytes     int64 `cbor:"5,keyasint" json:"changed_bytes"`
	ChangedFileCount int   `cbor:"6,keyasint" json:"changed_file_count"`
	// Files lists the most expensive of those contents, in descending order.
	Files []FileCost `cbor:"7,keyasint" json:"files"`
	// Directories lists the most expensive totals of all those contents, in descending order.
	Directories []DirectoryCost `cbor:"8,keyasint" json:"directories"`
	// Savings lists the options of a push that would reduce DownloadBytes by at least 1%, in descending order.
	Savings []Saving `cbor:"9,keyasint,omitempty" json:"savings"`
}

// Saving is what one kind of content adds to an update.
type Saving struct {
	// Option is the argument of "wisp push" that removes Content from an image.
	Option        string `cbor:"1,keyasint" json:"option"`
	Content       string `cbor:"2,keyasint" json:"content"`
	DownloadBytes int64  `cbor:"3,keyasint" json:"download_bytes"`
}

// DirectoryCost totals the changed files of one directory. One at the third level includes those below it.
type DirectoryCost struct {
	Path          string `cbor:"1,keyasint" json:"path"`
	FileCount     int    `cbor:"2,keyasint" json:"file_count"`
	Size          int64  `cbor:"3,keyasint" json:"size"`
	DownloadBytes int64  `cbor:"4,keyasint" json:"download_bytes"`
}

// FileCost is the cost of one file content, at its first path.
type FileCost struct {
	Path          string   `cbor:"1,keyasint" json:"path"`
	Size          int64    `cbor:"2,keyasint" json:"size"`
	DownloadBytes int64    `cbor:"3,keyasint" json:"download_bytes"`
	Codecs        []string `cbor:"4,keyasint" json:"codecs"`
	// BasePath is the file, of the old image or else of the new one, that the codecs reference, or empty.
	BasePath string `cbor:"5,keyasint,omitempty" json:"base_path,omitempty"`
	// Reason says why the file is expensive, or is empty.
	Reason string `cbor:"6,keyasint,omitempty" json:"reason,omitempty"`
}

// DescribeTagHistory is GetTagHistory with the description of each move.
var DescribeTagHistory = NewRoute[Reference, []DescribedTagEvent]("tags/describe", ScopeInspect).WithResponseLimit(math.MaxInt32)

// DescribedTagEvent has a zero MoveDescription unless the event changes the tag's newest version.
type DescribedTagEvent struct {
	TagEvent        `cbor:"1,keyasint"`
	MoveDescription `cbor:"2,keyasint,omitzero"`
}

// MoveDescription describes the change from a tag's previous version to the next.
type MoveDescription struct {
	// Revision is the image's label org.opencontainers.image.revision.
	Revision string `cbor:"1,keyasint,omitempty" json:"revision,omitempty"`
	// DownloadBytes is the largest ImageDiff.DownloadBytes among the platforms, or nil if it is not known.
	DownloadBytes *int64 `cbor:"2,keyasint,omitempty" json:"download_bytes,omitempty"`
}
