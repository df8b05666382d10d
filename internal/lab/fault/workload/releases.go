package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	soakDuration = 3 * time.Second
	// maxCommandDelay spreads the operator's commands over the first stages of a rollout.
	maxCommandDelay = 2 * soakDuration
)

// releaseFunc releases one build. Afterward the tag has no rollout and no pin.
type releaseFunc func(r *Releaser, ctx, load context.Context) error

// ReleaseMix selects the releases of a Releaser.
type ReleaseMix int

// The values of ReleaseMix.
const (
	AllReleases ReleaseMix = iota
	// OnlyTagMoves gives each build to all robots at once, so that they compete for restart slots.
	OnlyTagMoves
	OnlyStages
)

// releaseFuncs are used in rotation, so that a short run has one of each of the first. Repeating an element raises its weight.
var releaseFuncs = map[ReleaseMix][]releaseFunc{
	AllReleases: {
		(*Releaser).releaseInStages, (*Releaser).releaseUnsigned, (*Releaser).releaseDefect,
		(*Releaser).releaseWithCommands, (*Releaser).releaseToAll, (*Releaser).releaseWithCommands,
	},
	OnlyTagMoves: {(*Releaser).releaseToAll},
	OnlyStages:   {(*Releaser).releaseInStages},
}

// minReleaseCount releases run even after the end of the load.
const minReleaseCount = 2

// RunReleases releases one build after another until load ends. After each, all robots must run the tag's version.
func (r *Releaser) RunReleases(ctx, load context.Context) error {
	releases := releaseFuncs[r.ReleaseMix]
	for index := 0; index < minReleaseCount || load.Err() == nil; index++ {
		if err := releases[index%len(releases)](r, ctx, load); err != nil {
			return err
		}
		if err := r.waitForRobots(ctx, load, r.Robots, r.version); err != nil {
			return err
		}
	}
	return nil
}

// waitUntil starts the recovery timeout only at the end of load, because faults can interrupt any number of soaks.
func (r *Releaser) waitUntil(ctx, load context.Context, check func(context.Context) error) error {
	if testbed.WaitUntil(load, retryInterval, func() error { return check(ctx) }) == nil {
		return nil
	}
	return RecordWait(ctx, r.Recorder, history.Operation{Kind: history.KindRecovery, Client: r.name}, check)
}

func (r *Releaser) waitForRobots(ctx, load context.Context, robots []Follower, version protocol.Reference) error {
	return r.waitUntil(ctx, load, func(context.Context) error { return r.checkRunning(robots, version.Digest) })
}

func (r *Releaser) releaseToAll(ctx, _ context.Context) error { return r.moveTag(ctx) }

// startSignedBuild pushes a build without a defect, and starts its stages.
func (r *Releaser) startSignedBuild(ctx context.Context) error {
	candidate, err := r.pushSignedBuild(ctx)
	if err != nil {
		return err
	}
	return r.startStages(ctx, candidate, true)
}

func (r *Releaser) releaseInStages(ctx, load context.Context) error {
	if err := r.startSignedBuild(ctx); err != nil {
		return err
	}
	return r.finishStages(ctx, load)
}

// releaseDefect starts a build that can pass no soak.
func (r *Releaser) releaseDefect(ctx, load context.Context) error {
	candidate, err := r.pushSignedBuild(ctx)
	if err == nil {
		err = r.addDefect(candidate.Digest, drawElement(r.random, failingHook, failingCheck, failingCheck))
	}
	if err == nil {
		err = r.startStages(ctx, candidate, false)
	}
	if err != nil {
		return err
	}
	return r.finishStages(ctx, load)
}

// releaseWithCommands pins a robot, and pauses or rolls back, while the registry advances the stages.
func (r *Releaser) releaseWithCommands(ctx, load context.Context) error {
	if err := r.startSignedBuild(ctx); err != nil {
		return err
	}

	robot := drawElement(r.random, r.Robots...)
	pin := protocol.RolloutChange{Action: protocol.RolloutPin, Source: r.fix, PinDuration: drawElement(r.random, 0, time.Second)}
	for _, action := range []protocol.RolloutAction{protocol.RolloutPin, protocol.RolloutPause, protocol.RolloutUnpin, protocol.RolloutResume} {
		_ = notify.Sleep(load, DrawDuration(r.random, maxCommandDelay)) // The request checks ctx.
		var command history.Operation
		switch change := (protocol.RolloutChange{Action: action}); action {
		case protocol.RolloutPin:
			command = r.changePin(ctx, pin, robot)
		case protocol.RolloutUnpin:
			command = r.changePin(ctx, change, robot)
		case protocol.RolloutResume:
			if r.random.IntN(3) == 0 {
				continue // finishStages rolls a paused rollout back.
			}
			fallthrough
		default:
			command = r.recordCommand(ctx, change, history.Command{})
		}
		if err := requireAnswer(command); err != nil {
			return err
		}
	}
	return r.finishStages(ctx, load)
}

// releaseUnsigned gives a build without a valid signature to a site where some robots have keys. Once the others run it, so
// that peers offer it, it is either rolled back, or signed and completed.
func (r *Releaser) releaseUnsigned(ctx, load context.Context) error {
	candidate, err := r.pushBuild(ctx)
	if err == nil {
		err = r.addSignature(ctx, history.KindSignInvalidly, candidate, r.otherKey, r.Tag.Repository)
	}
	if err == nil {
		err = r.addSignature(ctx, history.KindSignInvalidly, candidate, r.key, sharedRepository)
	}
	if err != nil {
		return err
	}

	site := r.selectRobots(func(robot Follower) bool { return robot.HasPublisherKeys })[0].Site
	start := protocol.RolloutChange{Action: protocol.RolloutStart, Source: candidate, Sites: []string{site}}
	if err := requireSuccess(r.recordCommand(ctx, start, history.Command{Stages: []history.Stage{r.newSiteStage(site)}})); err != nil {
		return err
	}
	withoutKeys := r.selectRobots(func(robot Follower) bool { return robot.Site == site && !robot.HasPublisherKeys })
	if err := r.waitForRobots(ctx, load, withoutKeys, candidate); err != nil {
		return err
	}
	_ = notify.Sleep(load, DrawDuration(r.random, maxCommandDelay)) // The request checks ctx.

	if load.Err() != nil || r.random.IntN(2) == 0 {
		return r.rollBack(ctx)
	}
	if err := r.signVersion(ctx, candidate); err != nil {
		return err
	}
	return r.completeRollout(ctx, candidate)
}

func (r *Releaser) rollBack(ctx context.Context) error {
	return requireSuccess(r.recordCommand(ctx, protocol.RolloutChange{Action: protocol.RolloutRollBack}, history.Command{}))
}

// completeRollout rolls back instead if the candidate has failed meanwhile, as after three interruptions of its hook.
func (r *Releaser) completeRollout(ctx context.Context, candidate protocol.Reference) error {
	expansion := r.recordCommand(ctx, protocol.RolloutChange{Action: protocol.RolloutExpand, Percent: 100}, history.Command{})
	if expansion.Outcome == history.OutcomeConflict {
		return r.rollBack(ctx)
	}
	r.version = candidate
	return requireSuccess(expansion)
}

// startStages draws two stages and, in most cases, one that completes the rollout.
func (r *Releaser) startStages(ctx context.Context, candidate protocol.Reference, mayReachRelease3 bool) error {
	first := []history.Stage{r.newRingStage(1), r.newCanaryStage(1)}
	second := []history.Stage{r.newRingStage(2), r.newCanaryStage(2), r.newSiteStage(drawElement(r.random, r.Robots...).Site)}
	command := history.Command{
		Stages: []history.Stage{drawElement(r.random, first...), drawElement(r.random, second...)},
		Soak:   soakDuration, MinActivePercent: drawElement(r.random, 100, 100, 60),
	}
	if r.random.IntN(4) > 0 {
		command.Stages = append(command.Stages, history.Stage{Spec: "percent=100", MovesTag: true})
	}
	command.AllowsUnchecked = mayReachRelease3 && slices.ContainsFunc(r.Robots, func(robot Follower) bool {
		return robot.IsRelease3 && slices.Contains(command.Stages[1].Robots, robot.Name)
	})

	plan := &protocol.StagePlan{
		SoakPolicy:    protocol.SoakPolicy{SoakSeconds: int64(command.Soak / time.Second), MinActivePercent: command.MinActivePercent, AllowsUnchecked: command.AllowsUnchecked},
		FailurePolicy: drawElement(r.random, protocol.PauseOnFailure, protocol.RollBackOnFailure),
	}
	for _, stage := range command.Stages {
		plan.Stages = append(plan.Stages, stage.Spec)
	}
	return requireSuccess(r.recordCommand(ctx, protocol.RolloutChange{Action: protocol.RolloutStart, Source: candidate, StagePlan: plan}, command))
}

// finishStages waits until the registry stops advancing the rollout, and ends what remains of it.
func (r *Releaser) finishStages(ctx, load context.Context) error {
	var event protocol.TagEvent
	err := r.waitUntil(ctx, load, func(ctx context.Context) error {
		status, err := r.readStatus(ctx)
		if event = status.Tag; err == nil && event.StagePlan.IsRunning() && !event.Rollout.IsPaused {
			return fmt.Errorf("stage %d is still soaking: %+v", event.StagePlan.StageIndex+1, status.Soak)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case event.Rollout.IsPaused:
		return r.rollBack(ctx)
	case event.Rollout.Candidate.IsZero():
		r.version.Digest = event.Version
		return nil
	default:
		return r.completeRollout(ctx, protocol.Reference{Repository: r.Tag.Repository, Digest: event.Rollout.Candidate})
	}
}

func (r *Releaser) selectRobots(isSelected func(Follower) bool) []Follower {
	return slices.DeleteFunc(slices.Clone(r.Robots), func(robot Follower) bool { return !isSelected(robot) })
}

func (r *Releaser) newStage(spec string, isMatch func(Follower) bool) history.Stage {
	stage := history.Stage{Spec: spec}
	for _, robot := range r.selectRobots(isMatch) {
		stage.Robots = append(stage.Robots, robot.Name)
	}
	return stage
}

func (r *Releaser) newRingStage(ring int) history.Stage {
	return r.newStage(fmt.Sprint("selector=ring=", ring), func(robot Follower) bool { return robot.Ring == ring })
}

func (r *Releaser) newSiteStage(site string) history.Stage {
	return r.newStage("site="+site, func(robot Follower) bool { return robot.Site == site })
}

// newCanaryStage omits the sites with an agent of release 3, which would refuse it.
func (r *Releaser) newCanaryStage(robotsPerSite int) history.Stage {
	isEligible := func(robot Follower) bool { return !r.hasRelease3Agent(robot.Site) }
	var settings []string
	for _, robot := range r.selectRobots(isEligible) {
		settings = append(settings, "site="+robot.Site)
	}
	stage := r.newStage(fmt.Sprintf("robots-per-site=%d,%s", robotsPerSite, strings.Join(slices.Compact(settings), ",")), isEligible)
	stage.RobotsPerSite = robotsPerSite
	return stage
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
