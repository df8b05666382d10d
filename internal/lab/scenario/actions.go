package scenario

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// stepAction defines one value of a step's action key.
type stepAction struct {
	requiredKeys, optionalKeys []string
	// minReleaseCount is how many releases must precede the action.
	minReleaseCount int
	// isRelease is set if the action moves followedReference.
	isRelease bool
	// isUpdate is set if the step lasts until all robots hold the current release, and then verifies them.
	isUpdate bool
	// prepare is optional and runs before the measurement.
	prepare func(*runner, context.Context, Step) error
	// execute returns the command output to include in the report, if any.
	execute func(*runner, context.Context, Step) (string, error)
}

const actionPush = "push"

var stepActions = map[string]stepAction{
	actionRelease:       {requiredKeys: []string{"tag"}, optionalKeys: []string{"seconds"}, isRelease: true, isUpdate: true, prepare: (*runner).stageImage, execute: (*runner).releaseImage},
	actionPush:          {requiredKeys: []string{"tag"}, isRelease: true, isUpdate: true, execute: (*runner).pushToFollowedTag},
	"rollback":          {minReleaseCount: 2, isRelease: true, isUpdate: true, execute: (*runner).releasePreviousImage},
	"join":              {minReleaseCount: 1, isUpdate: true, prepare: (*runner).addEmptyRobots, execute: (*runner).startNewestRobots},
	"run":               {optionalKeys: []string{"command", "output_pattern"}, minReleaseCount: 1, execute: (*runner).runContainers},
	"failing-push":      {requiredKeys: []string{"tag", "defect", "output_pattern"}, minReleaseCount: 1, execute: (*runner).runFailingPush},
	actionPlainDownload: {},
	actionIdle:          {requiredKeys: []string{"seconds"}, execute: (*runner).waitForStepDuration},
}

func formatSource(layout, tag string) string { return "oci:" + layout + ":" + tag }

func (r *runner) pushImage(ctx context.Context, layoutTag, reference string) (testbed.Tag, error) {
	start := time.Now()
	tag, err := testbed.RunJSON[testbed.Tag](ctx, r.testbed.Admin, "push", formatSource(r.Layout, layoutTag), reference)
	if err != nil {
		return tag, err
	}
	r.Logger.Info("pushed an image", "tag", layoutTag, "elapsed", time.Since(start).Round(time.Millisecond))
	r.pushedDigests[layoutTag] = tag.Digest
	return tag, nil
}

// stageImage pushes the step's image, unless it was pushed before, to a tag that no robot follows.
func (r *runner) stageImage(ctx context.Context, step Step) error {
	if r.pushedDigests[step.Tag] != "" {
		return nil
	}
	if _, err := r.pushImage(ctx, step.Tag, fmt.Sprintf("%s:staged-%d", repository, len(r.pushedDigests))); err != nil {
		return err
	}
	return notify.Sleep(ctx, convertSeconds(step.Seconds))
}

func (r *runner) releaseImage(ctx context.Context, step Step) (string, error) {
	source := repository + "@" + r.pushedDigests[step.Tag]
	tag, err := testbed.RunJSON[testbed.Tag](ctx, r.testbed.Admin, "tag", "set", source, followedReference)
	r.recordRelease(step.Tag, tag)
	return "", err
}

func (r *runner) pushToFollowedTag(ctx context.Context, step Step) (string, error) {
	tag, err := r.pushImage(ctx, step.Tag, followedReference)
	r.recordRelease(step.Tag, tag)
	return "", err
}

func (r *runner) recordRelease(layoutTag string, tag testbed.Tag) {
	r.releases = append(r.releases, release{layoutTag, testbed.Image{Reference: followedReference, Tag: tag}})
}

func (r *runner) releasePreviousImage(ctx context.Context, _ Step) (string, error) {
	return r.releaseImage(ctx, Step{Tag: r.releases[len(r.releases)-2].layoutTag})
}

func (r *runner) addEmptyRobots(ctx context.Context, _ Step) error {
	return testbed.RunForEach(ctx, 1, r.sites, func(_ context.Context, s *site) error { return s.addFollower() })
}

func (r *runner) startNewestRobots(ctx context.Context, _ Step) (string, error) {
	return "", testbed.RunForEach(ctx, 1, r.sites, func(_ context.Context, s *site) error { return s.getNewestRobot().Start() })
}

func (s *site) getNewestRobot() *testbed.Robot {
	robots := s.Robots()
	return robots[len(robots)-1]
}

// runContainers runs one container to completion on the newest robot of each site.
func (r *runner) runContainers(ctx context.Context, step Step) (output string, err error) {
	arguments := append([]string{"run", followedReference, "--"}, step.Command...)
	for _, s := range r.sites {
		if output, err = s.getNewestRobot().RunCommand(ctx, arguments...); err != nil {
			return "", err
		}
		if err := step.checkOutput(output); err != nil {
			return "", err
		}
	}
	return output, nil
}

func (s Step) checkOutput(output string) error {
	if !regexp.MustCompile(s.OutputPattern).MatchString(output) {
		return fmt.Errorf("output %q does not match output_pattern %q", output, s.OutputPattern)
	}
	return nil
}

func (*runner) waitForStepDuration(ctx context.Context, step Step) (string, error) {
	return "", notify.Sleep(ctx, convertSeconds(step.Seconds))
}
