package runtimes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const instancePollInterval = 2 * time.Second

// InstanceMonitor is the FailureSource for the mounts and containers that keep a damaged file after the store's repair: those of
// "wisp run", "wisp mount" and the snapshotter.
type InstanceMonitor struct {
	manager  *rootfs.Manager
	store    *store.Store
	failures atomic.Pointer[map[string]string]
}

// NewInstanceMonitor returns the monitor of the existing store in dataDirectory.
func NewInstanceMonitor(dataDirectory string) (*InstanceMonitor, error) {
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return nil, err
	}
	manager, err := rootfs.NewManager(dataDirectory)
	return &InstanceMonitor{manager: manager, store: imageStore}, err
}

// Run calls CheckInstances until ctx ends.
func (m *InstanceMonitor) Run(ctx context.Context, logger *slog.Logger) {
	for lastFailure := ""; ; {
		err := m.CheckInstances(ctx)
		if err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			logger.Warn("check the mounts and containers", "error", err)
		}
		if lastFailure = fmt.Sprint(err); notify.Sleep(ctx, instancePollInterval) != nil {
			return
		}
	}
}

// ListFailures returns the result of the latest CheckInstances.
func (m *InstanceMonitor) ListFailures(context.Context) map[string]string {
	if failures := m.failures.Load(); failures != nil {
		return *failures
	}
	return nil
}

// ListDamagedInstances reads them anew, unless the latest CheckInstances has found none. That also reports any error.
func (m *InstanceMonitor) ListDamagedInstances(ctx context.Context) (instances []store.DamagedInstance) {
	if m.failures.Load() != nil {
		instances, _ = m.manager.ListDamagedInstances(ctx)
	}
	return instances
}

// CheckInstances fails if an instance is damaged.
func (m *InstanceMonitor) CheckInstances(ctx context.Context) error {
	instances, err := m.manager.ListDamagedInstances(ctx)
	if len(instances) == 0 {
		if err == nil {
			m.failures.Store(nil)
		}
		return err
	}
	statuses, listErr := m.store.ListCheckedReferences(ctx)
	err = errors.Join(err, listErr)

	failures := map[string]string{}
	for _, instance := range instances {
		failure := fmt.Errorf("the container or mount %s may read a damaged file: create it again", rootfs.DescribeInstance(instance))
		err = errors.Join(err, failure)
		for reference, status := range statuses {
			if hasManifest(status, instance.Manifest) {
				failures[reference] = failure.Error()
			}
		}
	}
	m.failures.Store(&failures)
	return err
}

func hasManifest(status store.ReferenceStatus, root object.Digest) bool {
	images := append([]store.Image{status.Current, status.Previous, status.Active, status.Fallback}, status.PassedImages...)
	return slices.ContainsFunc(images, func(image store.Image) bool { return image.Manifest == root })
}
