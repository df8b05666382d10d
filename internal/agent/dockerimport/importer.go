// Package dockerimport keeps a robot's images in Docker or podman, as chains of thin layers above shared bases.
//
// Neither engine syncs a layer before it records it. So an image is loaded under a holding tag, then synced and recorded
// here, and only then given the tag that users start. See docs/reference/runtimes.md.
package dockerimport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// namePrefix keeps a client that tries to pull an imported name from leaving the robot.
	namePrefix = "localhost/"
	// holdingRepository has one tag for each imported manifest.
	holdingRepository = namePrefix + "wisp-imports"
	// flushName is added and removed to make the engine store all of its tags.
	flushName = holdingRepository + ":flush"

	pollInterval  = time.Second
	retryInterval = 5 * time.Second
	// recheckInterval bounds how long a deleted tag, or an image whose last container is gone, goes unnoticed.
	recheckInterval = 30 * time.Second
)

// Config configures an Importer.
type Config struct {
	// SocketPath is the socket of the Docker Engine API. The engine may start later.
	SocketPath string
	// Directory holds the importer's records. One Importer at a time may use it and the engine.
	Directory string
	// TemporaryDirectory is where podman keeps the archives that it loads. Empty means /var/tmp.
	TemporaryDirectory string
	Store              *store.Store
	// Followed is the argument of store.NewMemberView.
	Followed []string
	Logger   *slog.Logger
}

// Importer is safe for concurrent use.
type Importer struct {
	config Config
	images *store.MemberView
	engine engine
	state  atomic.Pointer[state]
	// importMutex serializes imports and removals.
	importMutex sync.Mutex
	// tagMutex keeps an older active image from overwriting the tag of a newer one. A rollback needs only this mutex.
	tagMutex sync.Mutex
	// areTagsStored is false at first and after a failed change, which an engine lists although it has not stored it.
	// It requires tagMutex.
	areTagsStored bool
	// exhaustedLoad is the latest load that seemed to fit, but ran out of inodes or temporary space. Smaller layers are
	// preferred until its size is free in addition. It requires importMutex.
	exhaustedLoad struct{ freeBytes, diskBytes int64 }
}

// New returns an Importer without contacting the engine.
func New(config Config) (*Importer, error) {
	if err := durable.MakeDirectory(filepath.Join(config.Directory, indexDirectory), 0o700); err != nil {
		return nil, err
	}
	i := &Importer{config: config, images: store.NewMemberView(config.Store, config.Followed), engine: newEngine(config.SocketPath)}
	return i, i.loadState()
}

func formatHoldingName(root object.Digest) string { return holdingRepository + ":" + root.Hex() }

// formatName returns the engine's name for a reference. "repository@sha256:HEX" gets the tag "sha256-HEX".
func formatName(reference string) string {
	return namePrefix + strings.Replace(reference, "@sha256:", ":sha256-", 1)
}

// PrepareImage imports image, calls setReady, and moves the tag if that has activated the image. If it fails because
// a load is overdue, those steps continue until ctx ends.
func (i *Importer) PrepareImage(ctx context.Context, image store.Image, setReady func() error) error {
	return i.engine.loads.runUntilOverdue(func() error { return i.importAndSetReady(ctx, image, setReady) })
}

func (i *Importer) importAndSetReady(ctx context.Context, image store.Image, setReady func() error) error {
	if err := i.engine.checkResponse(ctx); err != nil {
		return i.wrapError(image.Reference, err)
	}
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	members, err := i.images.Expand(ctx, image)
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := i.ensureImported(ctx, member); err != nil && !i.canDeferRepair(ctx, member.Manifest, err) {
			return i.wrapError(member.Reference, err)
		}
	}
	if members[0] != image {
		if err := i.addVersionTags(ctx, members); err != nil {
			return i.wrapError(image.Reference, err)
		}
	}
	if err := i.recordNames(members); err != nil {
		return err
	}
	if err := setReady(); err != nil {
		return err
	}

	if _, err := i.moveTags(ctx, image.Reference); err != nil {
		i.config.Logger.Warn("the tag will be moved later", "error", i.wrapError(image.Reference, err))
	}
	return nil
}

// RegisterImage durably points the engine's tag of reference, or of each of its members, to the active image, and
// removes the tags that the active image does not have.
func (i *Importer) RegisterImage(ctx context.Context, reference string) error {
	for {
		absent, err := i.moveTags(ctx, reference)
		if err == nil && absent != nil {
			i.importMutex.Lock()
			err = i.ensureImported(ctx, *absent)
			i.importMutex.Unlock()
		}
		if err != nil || absent == nil {
			return i.wrapError(reference, err)
		}
	}
}

func (i *Importer) wrapError(reference string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("import %s into the engine at %s: %w", reference, i.config.SocketPath, err)
}

// Run keeps the engine consistent with the store until ctx ends. It logs a failure only when it differs from the last.
func (i *Importer) Run(ctx context.Context) {
	var previousErr error
	var previousKey string
	var nextCheck time.Time
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, pollInterval) {
		pointers, err := i.config.Store.ListReferences()
		key := fmt.Sprint(pointers)
		if key == previousKey && time.Now().Before(nextCheck) {
			continue
		}
		if err == nil {
			err = i.Reconcile(ctx)
		}

		previousKey, nextCheck = key, time.Now().Add(recheckInterval)
		if err != nil {
			nextCheck = time.Now().Add(retryInterval)
			if ctx.Err() == nil && err.Error() != fmt.Sprint(previousErr) {
				i.config.Logger.Warn("image import failed and will be retried", "error", err)
			}
		}
		previousErr = err
	}
}

// Reconcile tags the active image of each reference, imports the ready and fallback ones, and removes what is obsolete.
func (i *Importer) Reconcile(ctx context.Context) error {
	pointers, err := i.images.ListPointers(ctx)
	err = errors.Join(err, i.registerOwners(ctx, pointers))
	previousState := i.state.Load()
	if err = errors.Join(err, i.importAll(ctx, pointers)); i.state.Load() != previousState {
		err = errors.Join(err, i.registerOwners(ctx, pointers)) // An active image may have been repaired.
	}

	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	return errors.Join(err, i.removeObsoleteImages(ctx))
}

func (i *Importer) registerOwners(ctx context.Context, pointers map[string]store.NamedPointer) (err error) {
	isRegistered := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		if owner := pointers[name].Owner; !isRegistered[owner] {
			isRegistered[owner], err = true, errors.Join(err, i.RegisterImage(ctx, owner))
		}
	}
	return err
}

func (i *Importer) importAll(ctx context.Context, pointers map[string]store.NamedPointer) (err error) {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	isAttempted := map[object.Digest]bool{}
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		for _, image := range pointers[name].ListImages() {
			if !isAttempted[image.Manifest] {
				isAttempted[image.Manifest], err = true, errors.Join(err, i.wrapError(name, i.ensureImported(ctx, image)))
			}
		}
	}
	return err
}
