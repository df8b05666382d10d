package scenario

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/lab/reference"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const maxReportedDifferences = 5

// unspecifiedModTime marks a path of an expected tree that may have any modification time.
var unspecifiedModTime = unix.Timespec{Nsec: unix.UTIME_OMIT}

// verifyRobots checks that every robot reports the current release, and that its mounted tree equals containerd's.
func (r *runner) verifyRobots(ctx context.Context) (Verification, error) {
	current := r.getCurrentRelease()
	r.Logger.Info("verifying the robots", "tag", current.layoutTag)
	if expected := r.pushedDigests[current.layoutTag]; current.image.Digest != expected {
		return Verification{}, fmt.Errorf("%s: expected digest %s, actual digest %s", followedReference, expected, current.image.Digest)
	}
	robots, mountedRobots := r.listRobots(), r.selectMountedRobots()
	concurrency := max(runtime.GOMAXPROCS(0)/2, 1)
	err := testbed.RunForEach(ctx, concurrency, robots, func(ctx context.Context, robot *testbed.Robot) error {
		return verifyStatus(ctx, robot, current.image)
	})
	if err != nil {
		return Verification{}, err
	}
	if r.SkipsTrees {
		return Verification{RobotCount: len(robots)}, nil
	}

	expectedTree, err := r.getExpectedTree(ctx, current.layoutTag)
	if err == nil {
		err = testbed.RunForEach(ctx, concurrency, mountedRobots, func(ctx context.Context, robot *testbed.Robot) error {
			return verifyMountedTree(ctx, robot, expectedTree)
		})
	}
	if err != nil {
		return Verification{}, err
	}
	return Verification{RobotCount: len(robots), MountedTreeCount: len(mountedRobots), PathCount: len(expectedTree)}, nil
}

// selectMountedRobots returns the newest robots of each site, so that one that has just joined is included.
func (r *runner) selectMountedRobots() []*testbed.Robot {
	var selected []*testbed.Robot
	for _, s := range r.sites {
		robots := s.Robots()
		if count := r.scenario.MountedRobotCount; count > 0 {
			robots = robots[max(len(robots)-count, 0):]
		}
		selected = append(selected, robots...)
	}
	return selected
}

func verifyStatus(ctx context.Context, robot *testbed.Robot, expected testbed.Image) error {
	status, err := robot.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("%s: %w", robot.Name, err)
	}
	if !slices.Contains(status.Images, expected) {
		return fmt.Errorf("%s: expected image %v, actual images %v", robot.Name, expected, status.Images)
	}
	return nil
}

func verifyMountedTree(ctx context.Context, robot *testbed.Robot, expected treediff.Tree) error {
	actual, err := robot.ReadMountedTree(ctx, followedReference)
	if err == nil {
		err = compareTrees(expected, actual)
	}
	if err != nil {
		return fmt.Errorf("%s: compare the mounted tree with containerd's: %w", robot.Name, err)
	}
	return nil
}

// compareTrees returns an error with the first differences, if any. It modifies actual.
func compareTrees(expected, actual treediff.Tree) error {
	for path, file := range actual {
		if expected[path].ModTime == unspecifiedModTime {
			file.ModTime = unspecifiedModTime
		}
		file.LinkCount = expected[path].LinkCount // Overlayfs counts hidden links too. FirstPath covers the visible ones.
		actual[path] = file
	}
	differences := treediff.CompareTrees(expected, actual)
	if len(differences) == 0 {
		return nil
	}
	return fmt.Errorf("%d paths differ:\n%s", len(differences), strings.Join(differences[:min(len(differences), maxReportedDifferences)], "\n"))
}

// getExpectedTree returns the tree that containerd mounts for layoutTag. It keeps the description and deletes the files.
func (r *runner) getExpectedTree(ctx context.Context, layoutTag string) (treediff.Tree, error) {
	if tree, isCached := r.expectedTrees[layoutTag]; isCached {
		return tree, nil
	}
	tree, err := r.unpackTree(ctx, layoutTag)
	if err == nil {
		r.expectedTrees[layoutTag] = tree
	}
	return tree, err
}

// unpackTree is getExpectedTree without the cache. It is safe for concurrent use.
func (r *runner) unpackTree(ctx context.Context, layoutTag string) (treediff.Tree, error) {
	image, err := openImage(r.Layout, layoutTag)
	if err != nil {
		return nil, err
	}
	runtimes, err := reference.Start(ctx, r.Directory)
	if err != nil {
		return nil, err
	}

	start := time.Now().Add(-time.Second) // File timestamps come from a coarser clock.
	tree, err := runtimes.ReadContainerdTree(ctx, image)
	if err = errors.Join(err, runtimes.Close()); err != nil {
		return nil, fmt.Errorf("unpack tag %q with containerd: %w", layoutTag, err)
	}
	clearModTimesSince(tree, start)
	return tree, nil
}

// clearModTimesSince excludes modification times between start and now from
// comparison. containerd gives the current time to directories that no layer has an entry for.
func clearModTimesSince(tree treediff.Tree, start time.Time) {
	end := time.Now()
	for path, entry := range tree {
		if modTime := time.Unix(entry.ModTime.Unix()); modTime.After(start) && modTime.Before(end) {
			entry.ModTime = unspecifiedModTime
			tree[path] = entry
		}
	}
}
