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
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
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

// Config configures an Importer. Its JSON form lets a command verify the engine's images while no agent runs.
type Config struct {
	// SocketPath is the socket of the Docker Engine API. The engine may start later.
	SocketPath string `json:"socket_path"`
	// Containerd replaces the search for Docker's containerd image store.
	Containerd ContainerdStore `json:"containerd,omitzero"`
	// Followed is the argument of store.NewMemberView.
	Followed []string `json:"followed,omitempty"`
	// Directory holds the importer's records. One Importer at a time may use it and the engine.
	Directory string `json:"-"`
	// TemporaryDirectory is where podman keeps the archives that it loads. Empty means /var/tmp.
	TemporaryDirectory string       `json:"-"`
	Store              *store.Store `json:"-"`
	Logger             *slog.Logger `json:"-"`
}

// Importer is safe for concurrent use.
type Importer struct {
	config Config
	images *store.MemberView
	engine engine
	state  atomic.Pointer[state]
	// generation is the result of loadGeneration.
	generation string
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
	// unverifiable has, by manifest, the latest error that wraps errUnverifiable. It requires importMutex.
	unverifiable map[object.Digest]failedVerification
	// failedRepairs has, by manifest, the latest errRepairDamaged. It requires importMutex.
	failedRepairs map[object.Digest]failedVerification
	// nextArchiveCheck delays restoreArchives. It requires importMutex.
	nextArchiveCheck time.Time
	// imageDirectory and engineDirectory are those of the latest locateStorage.
	imageDirectory, engineDirectory atomic.Pointer[string]
	// failures is the result of the latest Reconcile.
	failures atomic.Pointer[failureMap]
}

// New returns an Importer without contacting the engine.
func New(config Config) (*Importer, error) {
	if err := durable.MakeDirectory(filepath.Join(config.Directory, indexDirectory), 0o700); err != nil {
		return nil, err
	}
	i := &Importer{config: config, images: store.NewMemberView(config.Store, config.Followed), engine: newEngine(config.SocketPath)}
	i.engine.containerd, i.unverifiable = config.Containerd, map[object.Digest]failedVerification{}
	i.failedRepairs, i.generation = map[object.Digest]failedVerification{}, i.loadGeneration()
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
	if err := i.verifyOncePerMount(ctx, members...); err != nil && !errors.Is(err, errUnverifiable) {
		return i.wrapError(image.Reference, err)
	}
	for _, member := range members {
		if err := i.ensureImported(ctx, member); err != nil && !i.canDeferRepair(ctx, member.Manifest, err) {
			return i.wrapError(member.Reference, err)
		}
	}
	lacksFiles, err := i.images.LacksFiles(image)
	if err != nil {
		return err
	}
	if len(members) > 0 && members[0] != image && !lacksFiles { // Otherwise moveTags adds the names.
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

	if _, err := i.moveTags(ctx, image.Reference); err != nil && !errors.Is(err, store.ErrUpdatesLocked) {
		i.config.Logger.Warn("the tag will be moved later", "error", i.wrapError(image.Reference, err))
	}
	return nil
}

// canDeferRepair reports whether importErr is a lack of space or an unconfirmed repair, and the engine has an import of the
// manifest root that is not known to be corrupt. That import is usable until Reconcile has repaired it.
func (i *Importer) canDeferRepair(ctx context.Context, root object.Digest, importErr error) bool {
	isUnconfirmed := errors.Is(importErr, errUnverifiable) || errors.Is(importErr, errRepairDamaged)
	if !isUnconfirmed && !errors.Is(importErr, store.ErrInsufficientSpace) && !isEngineFull(importErr) {
		return false
	}
	imageIDs, err := i.engine.listTags(ctx)
	return err == nil && i.isStartable(root, imageIDs)
}

// RegisterImage durably points the engine's tag of reference, or of each of its members, to the active image, and
// removes the tags that the active image does not have. After a mount, it first verifies that image. If the engine's
// copy is corrupt and cannot be repaired, it fails and leaves no tag. The error wraps store.ErrUpdatesLocked if a tag must stay for that reason.
func (i *Importer) RegisterImage(ctx context.Context, reference string) error {
	for absent := (*store.Image)(nil); ; {
		var err error
		if absent != nil || i.needsVerification(ctx, reference) {
			err = i.verifyAndImport(ctx, absent)
		}
		if err == nil {
			absent, err = i.moveTags(ctx, reference)
		}
		if err != nil || absent == nil {
			return i.wrapError(reference, err)
		}
	}
}

// needsVerification reports whether an active image of reference has not been verified since the latest mount.
func (i *Importer) needsVerification(ctx context.Context, reference string) bool {
	pointers, _ := i.images.ListPointers(ctx) // moveTags reports an unreadable image.
	var images []store.Image
	for _, pointer := range pointers {
		if pointer.Owner == reference {
			images = append(images, pointer.Active)
		}
	}
	return len(i.listUnverified(images)) > 0
}

// verifyAndImport imports absent unless it is nil. Otherwise it succeeds even if the verification is impossible, because a
// rollback must work on a full disk. Reconcile reports that.
func (i *Importer) verifyAndImport(ctx context.Context, absent *store.Image) error {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	switch err := i.verifyOncePerMount(ctx); {
	case absent == nil:
		return ctx.Err()
	case err != nil && !errors.Is(err, errUnverifiable):
		return err
	}
	if err := i.ensureImported(ctx, *absent); err != nil && !i.canDeferRepair(ctx, absent.Manifest, err) {
		return err
	}
	return nil
}

func (i *Importer) wrapError(reference string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("import %s into the engine at %s: %w", reference, i.config.SocketPath, err)
}
