package runtimes

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const failurePollInterval = time.Second

// Dispatcher passes the images of a store to Mounts and to the enabled runtimes. It omits data images, which no runtime starts.
// It opens Mounts for each image, as a start does, so that no cached state of the store outlives an update.
type Dispatcher struct {
	dataDirectory string
	store         *store.Store
	// enabled has the runtimes other than Mounts, which has neither names nor failures.
	enabled Set
	others  []FailureSource
}

// FailureSource reports copies of images that belong to no enabled runtime, as Runtime.ListFailures does.
type FailureSource interface {
	ListFailures(ctx context.Context) map[string]string
}

// NewDispatcher returns the Dispatcher for imageStore, the store of dataDirectory.
func NewDispatcher(dataDirectory string, imageStore *store.Store, enabled Set, others ...FailureSource) *Dispatcher {
	return &Dispatcher{dataDirectory: dataDirectory, store: imageStore, enabled: enabled, others: others}
}

// SetReady prepares image for every runtime, and then calls Store.SetReady.
func (d *Dispatcher) SetReady(ctx context.Context, image store.Image) error {
	setReady := func() error { return d.store.SetReady(ctx, image) }
	if image.Reference == "" || d.isDataImage(ctx, image) {
		return setReady()
	}
	mounts, err := NewMounts(d.dataDirectory)
	if err != nil {
		return err
	}
	// Mounts begins, so the layers exist before the snapshotter needs them.
	return slices.Concat(d.enabled, Set{mounts}).PrepareImage(ctx, image, setReady)
}

// PrepareLayers does the part of SetReady that needs only the pages of image. The layers stay until release is called.
func (d *Dispatcher) PrepareLayers(ctx context.Context, image store.Image, pages object.Source) (release func()) {
	mounts, err := NewMounts(d.dataDirectory)
	if err != nil { // SetReady reports it.
		return func() {}
	}
	return mounts.PrepareLayers(ctx, image, pages)
}

// RegisterImage succeeds once every runtime starts the active image of reference.
func (d *Dispatcher) RegisterImage(ctx context.Context, reference string) error {
	if image, err := d.store.ResolveImage(reference); err == nil && d.isDataImage(ctx, image) {
		return nil
	}
	if err := d.enabled.RegisterImage(ctx, reference); err != nil || len(d.enabled) == 0 {
		return err
	}
	return d.store.CheckVersionNames(reference) // A hook would fail without them, which rejects the image.
}

// ListFailures returns one reason for each reference whose image any runtime cannot start, or that has a damaged copy.
func (d *Dispatcher) ListFailures(ctx context.Context) map[string]string {
	reasons := d.enabled.ListFailures(ctx)
	for _, source := range d.others {
		maps.Copy(reasons, source.ListFailures(ctx))
	}
	return reasons
}

// WatchFailures calls publish after each change of ListFailures, until ctx ends.
func (d *Dispatcher) WatchFailures(ctx context.Context, publish func(context.Context) error) {
	var published map[string]string
	for notify.Sleep(ctx, failurePollInterval) == nil {
		if reasons := d.ListFailures(ctx); !maps.Equal(reasons, published) && publish(ctx) == nil {
			published = reasons
		}
	}
}

// isDataImage reports whether image has no platform.
func (d *Dispatcher) isDataImage(ctx context.Context, image store.Image) bool {
	config, err := manifest.LoadConfig(ctx, d.store, image.Manifest)
	return err == nil && manifest.IsDataConfig(config)
}
