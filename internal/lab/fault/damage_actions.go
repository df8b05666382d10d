package fault

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
)

// These are keyed by action.
var (
	corruptions       = map[string]damage.Corruption{"flip-bits": damage.FlipBits, "truncate-file": damage.TruncateFile, "remove-file": damage.RemoveFile}
	failingOperations = map[string]damage.Operation{"fail-reads": damage.Read, "fail-writes": damage.Write, "fail-syncs": damage.Sync}
)

func needsFilesystem(actionNames []string) bool {
	return slices.ContainsFunc(actionNames, func(name string) bool { return actions[name].needsFilesystem() })
}

// selectKind returns the one of kinds that the target has had least often with this action, so a run takes them in turn.
func (i *injection) selectKind(kinds []damage.Kind) damage.Kind {
	if len(kinds) == 0 {
		return ""
	}
	counts, action := i.targets[0].damageCounts, i.operation.Fault.Action
	i.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
	selected := slices.MinFunc(kinds, func(left, right damage.Kind) int {
		return cmp.Compare(counts[[2]string{action, string(left)}], counts[[2]string{action, string(right)}])
	})
	counts[[2]string{action, string(selected)}]++
	return selected
}

// corruptDrawnFile applies corrupt to one of the target's files under subdirectory.
func (i *injection) corruptDrawnFile(subdirectory string, corrupt damage.Corruption) error {
	target := i.targets[0]
	defer target.filesystem.DropCache()
	paths, err := damage.ListFiles(filepath.Join(target.diskDirectory, subdirectory))
	if err != nil || len(paths) == 0 {
		return err
	}

	kind := i.selectKind(slices.Sorted(maps.Keys(paths)))
	err = corrupt(drawElement(i.random, paths[kind]), i.random)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The running daemon has removed it.
	}
	i.operation.Fault.FileKind = string(kind)
	return err
}

// drawFailure selects a kind of the target's files. The fault names it only if an operation has failed.
func (i *injection) drawFailure(operation damage.Operation) (start, stop func()) {
	filesystem := i.targets[0].filesystem
	access := damage.Access{Operation: operation, Kind: i.selectKind(filesystem.ListKinds(operation))}
	return func() { filesystem.StartFailing(access) }, func() {
		if filesystem.StopFailing() > 0 {
			i.operation.Fault.FileKind = string(access.Kind)
		}
	}
}

func (i *injection) corruptFile(ctx context.Context) error {
	start := func(context.Context) error { return i.corruptDrawnFile(".", corruptions[i.operation.Fault.Action]) }
	return runSteps(ctx, i.drawRestarts(start), i.holdDamage, i.waitForRepair)
}

func (i *injection) failAccess(ctx context.Context) error {
	start, stop := i.drawFailure(failingOperations[i.operation.Fault.Action])
	err := runSteps(ctx, i.drawRestarts(func(context.Context) error { start(); return nil }), i.holdDamage)
	if stop(); err != nil {
		return err
	}
	return i.waitForRepair(ctx)
}

// drawRestarts returns a step that calls startDamage while the target runs, or while it or all its peers are down.
// It may then restart the peers one after another, which lets a damaged node lend its state.
func (i *injection) drawRestarts(startDamage func(context.Context) error) func(context.Context) error {
	all := slices.Concat(i.targets, i.others)
	stopped := drawElement(i.random, []machines{nil, i.targets, i.targets, all})
	steps := []func(context.Context) error{stopped.bindStep((*machine).Kill), startDamage, stopped.bindStep((*machine).restartDaemon)}

	if isRegistry := i.uplink == nil; isRegistry && len(stopped) == 0 && i.random.IntN(2) == 0 {
		for _, m := range slices.Backward(all) {
			steps = append(steps, m.Stop, m.restartDaemon, i.holdFault)
		}
	}
	return func(ctx context.Context) error { return runSteps(ctx, steps...) }
}

// holdDamage lasts until the peers have finished, so they cannot pass by waiting for the fault's end.
func (i *injection) holdDamage(ctx context.Context) error {
	if err := i.holdFault(ctx); err != nil || i.waitForPeers == nil {
		return err
	}
	return i.waitForPeers(ctx)
}

// runUpdateWithDamage damages the first robot during one update, and records when the others are ready.
func (s *site) runUpdateWithDamage(ctx context.Context, drawn siteFault) error {
	target, peers := s.robots[0], s.robots[1:]
	if drawn.isLeaderTarget {
		waitForLease := func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, maxTriggerDelay)
			defer cancel()
			_, _ = s.WaitForLeader(ctx, 0) // A robot without the lease is a valid target too.
			return nil
		}
		if err := runSteps(ctx, peers.bindStep((*machine).Stop), waitForLease, peers.bindStep((*machine).restartDaemon)); err != nil {
			return err
		}
	}

	return s.workload.RunUpdate(ctx, func(ctx context.Context, update *workload.Update) error {
		update.HasDiskFault = true
		drawn.robotIndex, drawn.waitForRepair = 0, target.observer.WaitForRepair
		drawn.operation.Fault.Phase = s.waitForTrigger(ctx, drawn, update).String()
		missingBytes := max(update.MissingBytes+update.InitialPayload-s.CountPayload(), 0)

		var peerUpdate errgroup.Group
		peerUpdate.Go(func() error {
			transferTime := time.Duration(float64(missingBytes*8) / float64(s.conditions.BitsPerSecond) * float64(time.Second))
			operation := history.Operation{Kind: history.KindPeerUpdate, Site: s.Name, TransferTime: transferTime}
			return workload.RecordWait(ctx, s.run.recorder, operation, func(ctx context.Context) error {
				return peers.checkReadiness(ctx, update.Sequence.Load())
			})
		})
		drawn.waitForPeers = func(context.Context) error { return peerUpdate.Wait() }
		return errors.Join(s.run.injectFault(ctx, drawn.injection, s.robots, 0), peerUpdate.Wait())
	})
}
