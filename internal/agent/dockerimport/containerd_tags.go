package dockerimport

import (
	"context"
	"fmt"
	"strings"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/containerd/containerd/api/types"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
)

// danglingPrefix starts the name of the record by which Docker keeps an image without a tag.
const danglingPrefix = "moby-dangling@"

// replaceRecords applies those of changes that move an existing tag in Docker's containerd store, or add a holding tag to a
// tagged image, and returns the others. Docker's tag endpoint deletes containerd's record and then creates it, so a crash leaves
// no tag, and it refuses an image with a damaged config. containerd updates a record in one transaction.
func (e engine) replaceRecords(ctx context.Context, location ContainerdStore, changes []tagChange) (remaining []tagChange, err error) {
	if location.Address == "" || len(changes) == 0 {
		return changes, nil
	}
	imageIDs, err := e.listTags(ctx)
	if err != nil {
		return nil, err
	}
	err = location.callAPI(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		var moves errgroup.Group
		for _, change := range changes {
			switch client := imagesapi.NewImagesClient(connection); {
			case change.source != "" && imageIDs[change.name] != "":
				moves.Go(func() error { return moveRecord(ctx, client, change, imageIDs) })
			case strings.HasPrefix(change.name, holdingRepository+":") && strings.HasPrefix(change.source, "sha256:") && hasOtherTag(imageIDs, change.source):
				moves.Go(func() error { return createRecord(ctx, client, change.name, imageIDs[change.source]) })
			default:
				remaining = append(remaining, change)
			}
		}
		return moves.Wait()
	})
	return remaining, err
}

func moveRecord(ctx context.Context, client imagesapi.ImagesClient, change tagChange, imageIDs map[string]string) error {
	target, err := findTarget(ctx, client, imageIDs[change.source])
	if err != nil {
		return err
	}
	if formerID := imageIDs[change.name]; !hasOtherTag(imageIDs, change.name) { // containerd would collect that image, which is a user's.
		if err := createRecord(ctx, client, danglingPrefix+formerID, formerID); err != nil && status.Code(err) != codes.AlreadyExists {
			return fmt.Errorf("keep the image that loses the tag %s: %w", change.name, err)
		}
	}

	record := &imagesapi.Image{Name: change.name, Target: target}
	if _, err := client.Update(ctx, &imagesapi.UpdateImageRequest{Image: record, UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"target"}}}); err != nil {
		return fmt.Errorf("move the tag %s: %w", change.name, err)
	}
	return nil
}

func createRecord(ctx context.Context, client imagesapi.ImagesClient, name, imageID string) error {
	target, err := findTarget(ctx, client, imageID)
	if err == nil {
		_, err = client.Create(ctx, &imagesapi.CreateImageRequest{Image: &imagesapi.Image{Name: name, Target: target}})
	}
	return err
}

// findTarget returns the descriptor in containerd's records of imageID.
func findTarget(ctx context.Context, client imagesapi.ImagesClient, imageID string) (*types.Descriptor, error) {
	response, err := client.List(ctx, &imagesapi.ListImagesRequest{Filters: []string{fmt.Sprintf("target.digest==%q", imageID)}})
	if err != nil {
		return nil, err
	}
	if len(response.GetImages()) == 0 {
		return nil, fmt.Errorf("containerd has no record of the image %q", imageID)
	}
	return response.GetImages()[0].GetTarget(), nil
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
