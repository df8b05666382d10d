package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"strings"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// VerifyBeforeStart registers the active images, and checks the versions of the records that the update lock keeps from moving.
// It reads no file, because each start through the snapshotter checks the store.
func (s *Service) VerifyBeforeStart(ctx context.Context) error {
	referenceErrs := map[string]error{}
	_, err := s.registerImages(ctx, func(target) bool { return true }, referenceErrs)
	if err != nil && len(referenceErrs) == 0 {
		return err
	}
	for _, err := range referenceErrs {
		if !errors.Is(err, store.ErrUpdatesLocked) {
			return err
		}
	}

	pointers, listErr := s.members.ListPointers(ctx)
	response, recordErr := imagesapi.NewImagesClient(s.containerd).List(s.addNamespace(ctx), &imagesapi.ListImagesRequest{})
	err = errors.Join(listErr, recordErr, s.members.CheckActiveVersions(pointers))
	for _, record := range response.GetImages() {
		pointer, found := pointers[strings.TrimPrefix(record.GetName(), namePrefix)]
		if label := getVersionLabel(record.GetLabels()); found && !pointer.IsVersionName && label != pointer.Active.Version.String() {
			version, versionErr := object.ParseDigest(label)
			if versionErr == nil {
				versionErr = s.snapshotter.store.CheckNamedVersion(pointer.Owner, version)
			}
			if versionErr != nil {
				err = errors.Join(err, fmt.Errorf("%s must not start: %w", record.GetName(), versionErr))
			}
		}
	}
	return err
}
