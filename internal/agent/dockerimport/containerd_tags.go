package dockerimport

import (
	"context"
	"io"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

// replaceRecords applies those of changes that move an existing tag in Docker's containerd store, and returns the
// others, or all after an error. Docker's tag endpoint deletes containerd's record and then creates it, so a crash
// leaves no tag. A load of an index updates each record in one transaction.
func (e engine) replaceRecords(ctx context.Context, root containerdRoot, changes []tagChange) (remaining []tagChange, err error) {
	if root == "" || len(changes) == 0 {
		return changes, nil
	}
	imageIDs, err := e.listTags(ctx)
	if err != nil {
		return changes, err
	}
	manifests := map[string]v1.Descriptor{}
	for _, change := range changes {
		// A load deletes an image that loses its only tag, which would be a user's. The tag endpoint keeps it.
		if change.source == "" || !hasOtherTag(imageIDs, change.name) {
			remaining = append(remaining, change)
		} else if manifests[change.name], err = root.readManifestDescriptor(imageIDs[change.source]); err != nil {
			return changes, err
		}
	}
	if len(manifests) == 0 {
		return changes, nil
	}

	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	e.loads = &loadMonitor{} // A concurrent import keeps its deadline.

	for range 2 { // The first load after an interrupted one can fail. See indexSizeUnit.
		if err = e.loadArchive(ctx, func(output io.Writer) error { return newImageArchive(output).finishLayout(manifests) }); err == nil {
			return remaining, nil
		}
	}
	return changes, err
}

// hasOtherTag reports whether name exists in the result of listTags, and its image has a second tag.
func hasOtherTag(imageIDs map[string]string, name string) bool {
	for otherName, imageID := range imageIDs {
		if imageID == imageIDs[name] && otherName != name && otherName != imageID {
			return true
		}
	}
	return false
}
