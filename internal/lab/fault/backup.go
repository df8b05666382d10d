package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
)

// replaceCluster starts an empty cluster with the old keys and addresses.
func (r *run) replaceCluster(ctx context.Context) error {
	wipeDisk := func(m *machine, ctx context.Context) error { return m.powerOff(ctx, (*disk.Disk).WipeFilesystem) }
	err := runSteps(ctx, r.nodes.bindStep(wipeDisk), r.testbed.ReplaceCredentials, r.nodes.bindStep((*machine).restartDaemon), r.testbed.WaitForRegistry)
	r.registry.ReplaceToken(r.testbed.AdminToken)
	return err
}

// restoreAndConfirm restores the latest snapshot of directory, and confirms the restore and its tokens.
func (r *run) restoreAndConfirm(ctx context.Context, directory string) error {
	if _, err := r.testbed.Admin.RunCommand(ctx, "backup", "restore", directory); err != nil {
		return err
	}
	if _, err := r.testbed.Admin.RunCommand(ctx, "backup", "confirm"); err != nil {
		return err
	}
	_, err := r.testbed.Admin.RunCommand(ctx, "token", "confirm", "--all")
	return err
}

// backupCase is one backup directory with one fault. It ends with a restore.
type backupCase struct {
	*run
	*injection
	operator *workload.Operator
	// storage holds the backup directory. It runs no daemon.
	storage *machine
	// versions are those that the latest successful backup has added to the anchors.
	versions []protocol.Reference
	// lostObjects are those that the corruption has destroyed.
	lostObjects map[object.Digest]bool
}

// runBackupOperator makes two snapshots in a new directory, damages it during or after the second, and restores it.
func (r *run) runBackupOperator(ctx, load context.Context) error {
	random := workload.NewRandom(r.Seed, "backup-faults")
	storage := &machine{diskDirectory: filepath.Join(r.registry.Directory, "backup-disk"), damageCounts: map[[2]string]int{}}
	mountPoint := filepath.Join(r.Directory, "backup")
	err := os.Mkdir(storage.diskDirectory, 0o755)
	if err == nil {
		storage.filesystem, err = damage.Mount(storage.diskDirectory, mountPoint)
	}
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, storage.filesystem.Unmount)

	operator, err := r.registry.NewOperator(ctx, "backup")
	if err != nil {
		return err
	}
	actionNames := damageActions
	if r.schedule.corruptedSubdirectory != "" {
		actionNames = slices.Sorted(maps.Keys(corruptions))
	}
	return workload.RepeatUntilDone(load, random, time.Millisecond, func() error {
		c := &backupCase{run: r, injection: r.schedule.drawInjection(random, actionNames), operator: operator, storage: storage}
		c.targets = machines{storage}
		return c.runCase(ctx, mountPoint)
	})
}

func (c *backupCase) runCase(ctx context.Context, mountPoint string) error {
	directory, intactDirectory := filepath.Join(mountPoint, "wisp"), filepath.Join(c.registry.Directory, "intact-backup")
	if err := errors.Join(os.RemoveAll(filepath.Join(c.storage.diskDirectory, "wisp")), os.RemoveAll(intactDirectory)); err != nil {
		return err
	}
	createBackup := func(ctx context.Context) error {
		_, err := c.registry.Admin.RunCommand(ctx, "backup", "create", directory)
		if err == nil && !slices.Contains(c.versions, c.operator.Version) {
			c.versions = append(c.versions, c.operator.Version)
		}
		return err
	}
	if err := runSteps(ctx, c.operator.ReleaseBuild, createBackup, c.operator.ReleaseBuild); err != nil {
		return err
	}
	if _, err := c.registry.Admin.RunCommand(ctx, "backup", "create", intactDirectory); err != nil {
		return err
	}

	isDamaged, err := c.damageBackup(ctx, createBackup)
	if err != nil {
		return err
	}
	if err := runSteps(ctx, c.operator.CreateTag, c.replaceCluster, func(ctx context.Context) error { return c.recordRestore(ctx, directory, intactDirectory, isDamaged) }); err != nil {
		return err
	}

	// The next case and the final audit need every acknowledged version.
	if err := c.replaceCluster(ctx); err != nil {
		return err
	}
	if err := c.restoreAndConfirm(ctx, intactDirectory); err != nil {
		return err
	}
	return c.operator.RecordRestoredTags(ctx, c.operator.Version)
}

// damageBackup reports whether a file was corrupted after the last successful backup.
func (c *backupCase) damageBackup(ctx context.Context, createBackup func(context.Context) error) (isDamaged bool, err error) {
	c.operation.Kind, c.operation.Outcome, c.operation.Start = history.KindFault, history.OutcomeOK, time.Now()
	defer func() { c.recorder.RecordOperation(c.operation) }()

	name := c.operation.Fault.Action
	if operation, found := failingOperations[name]; found {
		startFailing, stopFailing := c.drawFailure(operation)
		startFailing()
		_ = createBackup(ctx) // The previous snapshot must survive a failure.
		stopFailing()
	} else {
		if err := createBackup(ctx); err != nil {
			return false, err
		}
		err := c.corruptDrawnFile(c.schedule.corruptedSubdirectory, func(path string, random *rand.Rand) error {
			original, readErr := os.ReadFile(path)
			corruptionErr := corruptions[name](path, random)
			c.lostObjects = listLostObjects(original, path)
			return errors.Join(readErr, corruptionErr)
		})
		if err != nil {
			return false, err
		}
		isDamaged = true
	}

	if c.schedule.corruptedSubdirectory == "" && c.random.IntN(2) == 0 {
		return false, createBackup(ctx) // A further backup must repair the directory.
	}
	return isDamaged, nil
}

func (c *backupCase) recordRestore(ctx context.Context, directory, intactDirectory string, isDamaged bool) error {
	operation := history.Operation{Kind: history.KindRestore, Start: time.Now(), Outcome: history.OutcomeOK}
	_, verifyErr := c.registry.Admin.RunCommand(ctx, "backup", "verify", directory)
	operation.Restore = history.Restore{IsDamaged: isDamaged, IsVerified: verifyErr == nil}
	// Standard output lists every damaged version, and the error only the first.
	if report, err := c.registry.Admin.RunCommand(ctx, "backup", "restore", directory); err != nil {
		operation.Outcome, operation.Restore.Output = history.OutcomeFailed, report+"\n"+err.Error()
	}

	listing, err := c.registry.Admin.RunCommand(ctx, "image", "list", "--json")
	if err != nil {
		return fmt.Errorf("list the restored versions: %w", err)
	}
	for _, version := range c.versions {
		// A damaged version stays listed if a tag names it.
		if !strings.Contains(listing, version.Digest.String()) || strings.Contains(operation.Restore.Output, version.Digest.String()) {
			operation.Restore.LostVersions = append(operation.Restore.LostVersions, version.Digest.String())
		} else if err := c.operator.AuditVersion(ctx, version); err != nil {
			return err
		}
	}
	operation.Restore.MisreportedVersions, err = findMisreportedVersions(ctx, operation.Restore.Output, backup.OpenDirectory(intactDirectory), c.lostObjects)
	c.recorder.RecordOperation(operation)
	return err
}
