package fault

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

var versionReferencePattern = regexp.MustCompile(`@(sha256:[0-9a-f]{64})`)

// listLostObjects returns the objects that original has intact, and the file at path no longer. It returns none unless original is a pack.
func listLostObjects(original []byte, path string) map[object.Digest]bool {
	isLost := map[object.Digest]bool{}
	summary, err := pack.Summarize(original)
	if err != nil {
		return isLost
	}
	entries, _ := summary.ReadTable(original) // original has no damage.
	for _, entry := range entries {
		isLost[entry.Digest] = true
	}
	// An absent file or a damaged table leaves no entry.
	damaged, _ := os.ReadFile(path)
	intact, _, _ := summary.ListIntactEntries(damaged)
	for _, entry := range intact {
		delete(isLost, entry.Digest)
	}
	return isLost
}

// findMisreportedVersions returns the versions that output names, although they need no object of isLost.
func findMisreportedVersions(ctx context.Context, output string, intactBackup backup.Backup, isLost map[object.Digest]bool) (misreported []string, err error) {
	source, err := intactBackup.OpenLatestObjects(ctx)
	if err != nil {
		return nil, err
	}
	defer source.Close()

	for _, match := range versionReferencePattern.FindAllStringSubmatch(output, -1) {
		version, err := object.ParseDigest(match[1])
		if err != nil {
			return nil, err
		}
		needsLostObject := false
		checkObjects := func(ctx context.Context, digests []object.Digest) error {
			for _, digest := range digests {
				content, err := object.ReadAll(ctx, source, digest, object.MaxSize)
				if err != nil {
					return err
				}
				needsLostObject = needsLostObject || isLost[digest]
				for chunk := range slices.Chunk(content, pack.ChunkSize) {
					needsLostObject = needsLostObject || isLost[object.ComputeDigest(chunk)]
				}
			}
			return nil
		}
		walker := manifest.Walker{Source: source, VisitPages: checkObjects, VisitObjects: func(ctx context.Context, objects []object.Info) error {
			return checkObjects(ctx, object.ListDigests(objects))
		}}
		if err := walker.Walk(ctx, version); err != nil {
			return nil, fmt.Errorf("read version %s from the intact backup: %w", version, err)
		}
		if !needsLostObject {
			misreported = append(misreported, version.String())
		}
	}
	return misreported, nil
}
