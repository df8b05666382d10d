package inventory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// maxMatchCount limits the files of one image that a search may select.
	maxMatchCount = 10_000
	robotsPerPage = 20_000
)

// searchedImage is a protocol.HeldImage during a search. Only one goroutine uses it at a time.
type searchedImage struct {
	protocol.HeldImage
	record metadata.Version
	files  []protocol.FileContent
}

type imageKey struct {
	version  protocol.Reference
	platform string
}

type imageSet map[imageKey]*searchedImage

// addRobot lists robot once for each version, even if several of its references have that.
func (s imageSet) addRobot(robot *protocol.RobotStatus) {
	isActive := map[imageKey]bool{}
	for _, image := range robot.ListHeldImages() {
		ready := imageKey{protocol.Reference{Repository: image.Reference.Repository, Digest: image.Digest}, robot.Platform}
		active := ready
		active.version.Digest = cmp.Or(image.ActiveDigest, image.Digest)
		isActive[ready] = isActive[ready] || ready == active
		isActive[active] = true
	}
	if !robot.IsReported || robot.OmittedImageCount > 0 {
		isActive[imageKey{}] = true
	}

	for key, isActive := range isActive {
		if s[key] == nil {
			s[key] = &searchedImage{HeldImage: protocol.HeldImage{Version: key.version, Platform: key.platform, ActiveRobots: []string{}, ReadyRobots: []string{}}}
		}
		if image, name := s[key], robot.Site+"/"+robot.Name; isActive {
			image.ActiveRobots = append(image.ActiveRobots, name)
		} else {
			image.ReadyRobots = append(image.ReadyRobots, name)
		}
	}
}

func (s *Service) listHeldImages(ctx context.Context, search protocol.FileSearch) ([]*searchedImage, error) {
	images, query := imageSet{}, protocol.FleetQuery{Sites: search.Sites, Selector: search.Selector, PageSize: robotsPerPage}
	for {
		status, err := s.getStatus(ctx, query)
		if err != nil {
			return nil, err
		}
		for index := range status.Robots {
			images.addRobot(&status.Robots[index])
		}
		if query.AfterSite = status.LastSite; status.LastSite == "" {
			return slices.Collect(maps.Values(images)), nil
		}
	}
}

// searchImage sets the record and the files of image, or its Failure. A retryable error fails the whole search instead.
func (s *Service) searchImage(ctx context.Context, image *searchedImage, search protocol.FileSearch, pattern pathPattern) error {
	if image.Version.Digest.IsZero() {
		image.Failure = fmt.Sprintf("these robots have not reported their images, or only %d of them", protocol.MaxRobotImageCount)
		return nil
	}
	if !access.GetPrincipal(ctx).Repositories.Allows(image.Version.Repository) {
		return nil // It is the data of a site, which a pull token may not read.
	}
	record, err := s.store.Versions.Table().Get(ctx, image.Version.String())
	if err != nil {
		return err
	}
	if image.record = record.Value; !record.Exists() {
		image.Failure = "the registry does not have this version"
		return nil
	}

	err = s.visitEntries(ctx, record.Value.Content, image.Platform, pattern, func(_ string, entry *manifest.Entry) {
		if entry.Type == manifest.TypeDirectory || len(image.files) > maxMatchCount {
			return
		}
		if content := describeEntry(entry); search.Digest.IsZero() || content.Digest == search.Digest {
			image.files = append(image.files, content)
		}
	})
	switch {
	case ctx.Err() != nil || protocol.IsRetryable(err):
		return cmp.Or(err, ctx.Err())
	case err != nil:
		image.Failure = err.Error()
	case len(image.files) > maxMatchCount:
		return protocol.Errorf(protocol.CodeInvalid, "the search selects over %d files of %s: use a narrower --path", maxMatchCount, image.Version)
	}
	return nil
}

func (s *Service) findFiles(ctx context.Context, search protocol.FileSearch) (result protocol.FileSearchResult, err error) {
	pattern, err := parsePattern(search.Pattern)
	if err = cmp.Or(access.GetPrincipal(ctx).CheckScope(protocol.ScopeFleet), err); err != nil {
		return result, err
	}
	images, err := s.listHeldImages(ctx, search)
	if err != nil {
		return result, err
	}

	var doneCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxLoadCount)
	for _, image := range images {
		group.Go(func() error {
			jobs.SetProgress(ctx, "searching images", int(doneCount.Add(1))-1, len(images))
			return cmp.Or(groupContext.Err(), s.searchImage(groupContext, image, search, pattern))
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	return buildResult(images), nil
}

func buildResult(images []*searchedImage) protocol.FileSearchResult {
	slices.SortFunc(images, func(left, right *searchedImage) int {
		return cmp.Or(left.record.CompareCreation(right.record), cmp.Compare(left.Version.String(), right.Version.String()), cmp.Compare(left.Platform, right.Platform))
	})
	result := protocol.FileSearchResult{Files: []protocol.FoundFile{}, Images: []protocol.HeldImage{}, Unsearched: []protocol.HeldImage{}}
	indexes := map[protocol.FileContent][]int{}
	for _, image := range images {
		switch {
		case image.Failure != "":
			result.Unsearched = append(result.Unsearched, image.HeldImage)
		case len(image.files) > 0:
			for _, file := range image.files {
				indexes[file] = append(indexes[file], len(result.Images))
			}
			result.Images = append(result.Images, image.HeldImage)
		}
	}

	for file, imageIndexes := range indexes {
		result.Files = append(result.Files, protocol.FoundFile{FileContent: file, ImageIndexes: slices.Compact(imageIndexes)})
	}
	slices.SortFunc(result.Files, func(left, right protocol.FoundFile) int {
		return cmp.Or(cmp.Compare(left.Path, right.Path), slices.Compare(left.ImageIndexes, right.ImageIndexes), left.Digest.Compare(right.Digest), cmp.Compare(left.LinkTarget, right.LinkTarget))
	})
	return result
}
