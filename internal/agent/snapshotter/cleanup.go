package snapshotter

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	contentapi "github.com/containerd/containerd/api/services/content/v1"
	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"google.golang.org/grpc/codes"
)

// idPrefixes start the names of records that only keep an image: the image ID under CRI, and an untagged image under Docker.
var idPrefixes = []string{"sha256:", "moby-dangling@"}

func isIDRecord(record *imagesapi.Image) bool {
	return slices.ContainsFunc(idPrefixes, func(prefix string) bool { return strings.HasPrefix(record.GetName(), prefix) })
}

// removeObsoleteRecords removes the records of removed references and members, and the ID records of versions that no longer have a
// name, which would keep each version for good. A container keeps its snapshot without a record.
// isComplete is false if kept omits the names of a damaged image.
func (s *Service) removeObsoleteRecords(ctx context.Context, kept []target, isComplete bool) error {
	client := imagesapi.NewImagesClient(s.containerd)
	response, err := client.List(ctx, &imagesapi.ListImagesRequest{})
	if err != nil {
		return err
	}
	keptVersions, isKeptSeries, isNamed := map[string]string{}, map[string]bool{}, map[string]bool{}
	for _, current := range kept {
		keptVersions[current.formatName()], isKeptSeries[current.getSeries()] = current.Version.String(), true
	}
	maps.DeleteFunc(s.measuredImages, func(series string, _ measuredImage) bool { return !isKeptSeries[series] })
	// A release keeps all of its records until the registration of its successor has moved them.
	isAwaitingMove := map[string]bool{}
	for _, record := range response.GetImages() {
		isNamed[record.GetTarget().GetDigest()] = isNamed[record.GetTarget().GetDigest()] || !isIDRecord(record)
		if expected, isKept := keptVersions[record.GetName()]; isKept && expected != getVersionLabel(record.GetLabels()) {
			isAwaitingMove[getVersionLabel(record.GetLabels())] = true
		}
	}

	for _, record := range response.GetImages() {
		isObsolete := record.GetLabels()[nameLabel] == record.GetName() && keptVersions[record.GetName()] == "" && !isAwaitingMove[getVersionLabel(record.GetLabels())] &&
			(isComplete || s.members.IsUnused(ctx, strings.TrimPrefix(record.GetName(), namePrefix)))
		if isIDRecord(record) && !isNamed[record.GetTarget().GetDigest()] {
			isObsolete = s.isRegisteredManifest(ctx, record.GetTarget().GetDigest())
		}
		if isObsolete {
			_, deleteErr := client.Delete(ctx, &imagesapi.DeleteImageRequest{Name: record.GetName()})
			err = errors.Join(err, ignoreCode(deleteErr, codes.NotFound))
		}
	}
	return err
}

// isRegisteredManifest follows the references of createImage from a manifest to an image snapshot. It is false on an error.
func (s *Service) isRegisteredManifest(ctx context.Context, digest string) bool {
	for _, targetType := range []string{configReference, snapshotReference} {
		response, err := contentapi.NewContentClient(s.containerd).Info(ctx, &contentapi.InfoRequest{Digest: digest})
		if digest = response.GetInfo().GetLabels()[referenceLabelPrefix+targetType]; err != nil || digest == "" {
			return false
		}
	}
	snapshot, err := snapshotsapi.NewSnapshotsClient(s.containerd).Stat(ctx, &snapshotsapi.StatSnapshotRequest{Snapshotter: pluginName, Key: digest})
	return err == nil && formatSnapshotName(snapshot.GetInfo().GetLabels()) == digest
}
