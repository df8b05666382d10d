package collection

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
)

// PhaseNames has all phases in their usual order. Pushes and releases run during each.
var PhaseNames = []string{"baseline", "keep-all", "first-backup", "next-backup", "delete-half", "fsck"}

const (
	// idlePhaseName is an optional phase without pushes. It lasts until etcd has compacted the history of the earlier ones.
	idlePhaseName = "idle"
	idleDuration  = 12 * time.Minute
)

type phase struct {
	name string
	// run sets the fields of its own operation.
	run func(context.Context, *PhaseResult) error
}

func (r *run) selectPhases() (phases []phase, err error) {
	operations := map[string]func(context.Context, *PhaseResult) error{
		"baseline": r.waitForBaseline, "keep-all": r.collectGarbage, "first-backup": r.createBackup, "next-backup": r.createBackup,
		"delete-half": r.collectWithRetention, "fsck": r.checkStorage,
		idlePhaseName: func(ctx context.Context, _ *PhaseResult) error { return notify.Sleep(ctx, idleDuration) },
	}
	for _, name := range r.Phases {
		if operations[name] == nil {
			return nil, fmt.Errorf("invalid phase %q: expected %s or %s", name, strings.Join(PhaseNames, ", "), idlePhaseName)
		}
		phases = append(phases, phase{name, operations[name]})
	}
	return phases, nil
}

func (r *run) waitForBaseline(ctx context.Context, _ *PhaseResult) error {
	return notify.Sleep(ctx, r.BaselineDuration)
}

func (r *run) collectGarbage(ctx context.Context, result *PhaseResult) (err error) {
	result.Collection, err = testbed.RunJSON[protocol.CollectionReport](ctx, r.admin, "gc")
	return err
}

func (r *run) collectWithRetention(ctx context.Context, result *PhaseResult) error {
	registry, err := r.newClient(0)
	if err != nil {
		return err
	}
	defer registry.Close()
	for index, versionCount := range distributeVersions(r.VersionCount, r.RepositoryCount) {
		policy := protocol.RetentionPolicy{Pattern: r.histories[index].repository, KeepLast: uint32(versionCount / 2)}
		if _, err := client.Call(ctx, registry, protocol.SetRetentionPolicy, policy); err != nil {
			return err
		}
	}
	return r.collectGarbage(ctx, result)
}

func (r *run) createBackup(ctx context.Context, result *PhaseResult) (err error) {
	result.Backup, err = testbed.RunJSON[backup.Result](ctx, r.admin, "backup", "create", filepath.Join(r.Directory, "backup"))
	return err
}

func (r *run) checkStorage(ctx context.Context, result *PhaseResult) (err error) {
	result.Check, err = testbed.RunJSON[protocol.CheckReport](ctx, r.admin, "fsck")
	return err
}
