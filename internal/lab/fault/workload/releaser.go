package workload

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// watchInterval determines how closely a history bounds the time of a change that the registry makes by itself.
const watchInterval = 100 * time.Millisecond

// Releaser is the only operator and publisher of a tag that robots of several sites follow. It is not safe for concurrent use.
type Releaser struct {
	*worker
	Tag protocol.Reference
	// Robots must be complete before LabelRobots.
	Robots []Follower
	// version is what Tag names, and fix is the source of all pins.
	version, fix protocol.Reference
	// The robots accept key, and not otherKey.
	key, otherKey *ecdsa.PrivateKey
	// robotIDs is keyed by name. It lacks the robots of sites with an agent of release 3.
	robotIDs map[string]string
}

// NewReleaser releases a first, signed build.
func (r *Registry) NewReleaser(ctx context.Context) (_ *Releaser, err error) {
	releaser := &Releaser{worker: r.newWorker("releaser", 0), Tag: GetFollowedTag("rollouts"), robotIDs: map[string]string{}}
	if err := releaser.generateKeys(); err != nil {
		return nil, err
	}
	if releaser.fix, err = releaser.pushSignedBuild(ctx); err != nil {
		return nil, err
	}
	return releaser, releaser.moveTag(ctx)
}

func (r *Releaser) getPublicKeyPath() string { return filepath.Join(r.Directory, "publisher.pub") }

func (r *Releaser) generateKeys() (err error) {
	if r.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return err
	}
	if r.otherKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return err
	}
	encoded, err := x509.MarshalPKIXPublicKey(r.key.Public())
	if err != nil {
		return err
	}
	return os.WriteFile(r.getPublicKeyPath(), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}), 0o644)
}

func (r *Releaser) pushBuild(ctx context.Context) (protocol.Reference, error) {
	return r.pushUntilAcknowledged(ctx, r.drawImage(), nil, protocol.Reference{Repository: r.Tag.Repository, Tag: "candidate"})
}

func (r *Releaser) pushSignedBuild(ctx context.Context) (protocol.Reference, error) {
	version, err := r.pushBuild(ctx)
	if err != nil {
		return version, err
	}
	return version, r.signVersion(ctx, version)
}

func (r *Releaser) signVersion(ctx context.Context, version protocol.Reference) error {
	return r.addSignature(ctx, history.KindSign, version, r.key, r.Tag.Repository)
}

func (r *Releaser) addSignature(ctx context.Context, kind history.Kind, version protocol.Reference, key *ecdsa.PrivateKey, repository string) error {
	statement := publisher.Statement{Repository: repository, Version: version.Digest}.Encode()
	hash := sha256.Sum256(statement)
	signature, err := ecdsa.SignASN1(rand.Reader, key, hash[:])
	if err != nil {
		return err
	}
	request := protocol.AddSignatureRequest{RequestID: protocol.GenerateRequestID(), Reference: version, Statement: statement, Signature: signature}
	return requireSuccess(r.recordRequest(history.Operation{Kind: kind, Digest: version.Digest.String()}, func(*history.Operation) error {
		_, err := invokeUntilDefinite(ctx, r.worker, protocol.AddSignature, request)
		return err
	}))
}

// moveTag gives a new build to all robots at once.
func (r *Releaser) moveTag(ctx context.Context) (err error) {
	if r.version, err = r.pushSignedBuild(ctx); err != nil {
		return err
	}
	request := protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: r.version, Target: r.Tag}
	operation := history.Operation{Kind: history.KindCommand, RolloutAction: string(actionSetTag), Reference: r.Tag.String(), Digest: r.version.Digest.String()}
	return requireSuccess(r.recordRequest(operation, func(operation *history.Operation) error {
		record, err := invokeUntilDefinite(ctx, r.worker, protocol.SetTag, request)
		operation.Sequence = record.Sequence
		return err
	}))
}

// recordCommand sends change, which command describes to the checkers.
func (r *Releaser) recordCommand(ctx context.Context, change protocol.RolloutChange, command history.Command) history.Operation {
	change.RequestID, change.Tag = protocol.GenerateRequestID(), r.Tag
	operation := history.Operation{Kind: history.KindCommand, RolloutAction: string(change.Action), Reference: r.Tag.String(), Command: command}
	if !change.Source.Digest.IsZero() {
		operation.Digest = change.Source.Digest.String()
	}
	return r.recordRequest(operation, func(operation *history.Operation) error {
		record, err := invokeUntilDefinite(ctx, r.worker, protocol.ChangeRollout, change)
		operation.Sequence = record.Sequence
		return err
	})
}

// requireAnswer accepts a refusal, because the registry also changes the rollout by itself.
func requireAnswer(command history.Operation) error {
	if command.Outcome == history.OutcomeConflict || command.Outcome == history.OutcomeNotFound {
		return nil
	}
	return requireSuccess(command)
}

func (r *Releaser) changePin(ctx context.Context, change protocol.RolloutChange, robot Follower) history.Operation {
	change.Robots = []protocol.RobotRequest{{Site: robot.Site, Robot: robot.Name}}
	return r.recordCommand(ctx, change, history.Command{Robot: robot.Name})
}

// LabelRobots first waits until all robots run the first build.
func (r *Releaser) LabelRobots(ctx context.Context) error {
	err := RecordWait(ctx, r.Recorder, history.Operation{Kind: history.KindRecovery, Client: r.name}, func(ctx context.Context) error {
		status, err := r.readStatus(ctx)
		if err == nil && status.RobotCount < len(r.Robots) {
			err = fmt.Errorf("%d of %d robots have reported that they follow the tag", status.RobotCount, len(r.Robots))
		}
		return cmp.Or(err, r.checkRunning(r.Robots, r.version.Digest))
	})
	if err != nil {
		return err
	}
	for _, robot := range r.Robots {
		if err := r.describeRobot(ctx, robot); err != nil {
			return err
		}
	}
	return nil
}

// LimitRestarts must precede the start of the site's robots, because the registry refuses it for a site with an agent of release 3.
func (r *Releaser) LimitRestarts(ctx context.Context, site string, limit int) error {
	return requireSuccess(r.recordCall(history.Operation{Kind: history.KindLimitRestarts, Site: site, RestartLimit: limit}, func(*history.Operation) error {
		_, err := r.Admin.RunCommand(ctx, "activation", "set", site, "--max-concurrent", fmt.Sprint(limit))
		return err
	}))
}

// describeRobot labels robot, and pins it for a moment to the version that it runs, because the status names the IDs of pins.
func (r *Releaser) describeRobot(ctx context.Context, robot Follower) error {
	r.Recorder.RecordOperation(history.Operation{
		Kind: history.KindEnroll, Client: robot.Name, Site: robot.Site, Start: time.Now(), Outcome: history.OutcomeOK,
		HasPublisherKeys: robot.HasPublisherKeys, IsRelease3: robot.IsRelease3,
	})
	if _, err := r.Admin.RunCommand(ctx, "robot", "label", robot.Name, "--site", robot.Site, fmt.Sprint("ring=", robot.Ring)); err != nil {
		return err
	}
	if r.hasRelease3Agent(robot.Site) {
		return nil
	}
	if err := requireSuccess(r.changePin(ctx, protocol.RolloutChange{Action: protocol.RolloutPin, Source: r.version}, robot)); err != nil {
		return err
	}
	status, err := invokeUntilDefinite(ctx, r.worker, protocol.GetRolloutStatus, r.Tag)
	for _, named := range status.NamedRobots {
		r.robotIDs[named.Name] = named.ID
	}
	return cmp.Or(err, requireSuccess(r.changePin(ctx, protocol.RolloutChange{Action: protocol.RolloutUnpin}, robot)))
}

func (r *Releaser) hasRelease3Agent(site string) bool {
	return slices.ContainsFunc(r.Robots, func(robot Follower) bool { return robot.Site == site && robot.IsRelease3 })
}

func (r *Releaser) readStatus(ctx context.Context) (protocol.RolloutStatus, error) {
	r.selectNextNode()
	return invokeOnce(ctx, r.worker, protocol.GetRolloutStatus, r.Tag)
}

// WatchTag reads the tag through one node until ctx ends. It may run beside the other methods.
func (r *Releaser) WatchTag(ctx context.Context, nodeIndex int) error {
	watcher := r.newWorker(fmt.Sprintf("watcher%d", nodeIndex+1), nodeIndex)
	return RepeatUntilDone(ctx, watcher.random, 2*watchInterval, func() error {
		watcher.recordRequest(history.Operation{Kind: history.KindWatchTag, Reference: r.Tag.String()}, func(operation *history.Operation) error {
			resolution, err := invokeOnce(ctx, watcher, protocol.Resolve, r.Tag)
			if err != nil {
				return err
			}
			record, err := resolution.Record.DecodeUnverified()
			operation.Sequence = record.Sequence
			return err
		})
		return nil
	})
}

// RecordLogs records the robots' hooks and health checks, and the tag's history. Call it once, also after a failure.
func (r *Releaser) RecordLogs(ctx context.Context) (err error) {
	for _, robot := range r.Robots {
		steps, readErr := r.readSteps(robot)
		for _, step := range steps {
			r.Recorder.RecordOperation(step)
		}
		err = errors.Join(err, readErr)
	}

	start := time.Now()
	events, readErr := invokeUntilDefinite(ctx, r.worker, protocol.GetTagHistory, r.Tag)
	for _, event := range events {
		r.Recorder.RecordOperation(history.Operation{
			Kind: history.KindTagEvent, Start: start, Outcome: history.OutcomeOK, Reference: r.Tag.String(),
			Sequence: event.Sequence, Digest: event.Version.String(), Event: r.describeEvent(event),
		})
	}
	return errors.Join(err, readErr)
}

// describeEvent applies the rules of docs/rollouts.md to the stored fields of event, without the product's methods.
func (r *Releaser) describeEvent(event protocol.TagEvent) history.Event {
	rollout := event.Rollout
	described := history.Event{Versions: map[string]string{}, PinCount: len(rollout.Pins), IsPaused: rollout.IsPaused}
	if !rollout.Candidate.IsZero() {
		described.Candidate = rollout.Candidate.String()
	}
	if event.StagePlan != nil {
		described.StageState, described.StageIndex = string(event.StagePlan.State), event.StagePlan.StageIndex
	}

	for _, robot := range r.Robots {
		id, version := r.robotIDs[robot.Name], event.Version
		isSelected := slices.Contains(rollout.Sites, robot.Site) || slices.Contains(rollout.Robots, id)
		isReached := slices.Contains(rollout.ReachedSites, robot.Site) || slices.Contains(rollout.ReachedRobots, id)
		if isSelected {
			described.Selected = append(described.Selected, robot.Name)
		}
		if isReached || (isSelected && !rollout.IsPaused) {
			version = rollout.Candidate
		}
		described.Versions[robot.Name] = cmp.Or(rollout.Pins[id], version).String()
	}
	return described
}
