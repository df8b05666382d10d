// Package updater makes images ready on a robot. Every robot installs the images that it needs from its own
// store, its peers and the site's plans. The site leader also downloads those plans, for all robots.
package updater

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/decoding"
	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// inventoryInterval bounds how long damage that another process detected goes unnoticed.
	inventoryInterval = 10 * time.Second
	// planRemovalInterval lets the removal of a plan be published before the next one.
	planRemovalInterval = 100 * time.Millisecond
	maxRetryInterval    = 5 * time.Minute
)

// Runtimes is the part of runtimes.Dispatcher that an Updater uses.
type Runtimes interface {
	// SetReady replaces Store.SetReady. It also prepares the image for container runtimes, which may take minutes.
	SetReady(ctx context.Context, image store.Image) error
	// PrepareLayers does that part of SetReady ahead which needs only the pages of an image.
	PrepareLayers(ctx context.Context, image store.Image, pages object.Source) (release func())
	// ListFailures returns, by reference, why a container runtime cannot start its image.
	ListFailures(ctx context.Context) map[string]string
}

// Config configures an Updater.
type Config struct {
	Coordinator *coordinator.Coordinator
	// Mesh is nil outside of a site.
	Mesh      *peer.Mesh
	Registry  *client.Client
	Objects   *Objects
	Transfers *transfer.Store
	Trust     protocol.TrustSource
	// RefreshTrust, unless nil, makes Trust read the registry's keys again.
	RefreshTrust func(context.Context) error
	// Site is the name of the robot's site, or empty.
	Site string
	// Runtimes makes images ready. It may be nil only if the updater installs none.
	Runtimes Runtimes
	// Platform selects a version's manifest, for example "linux/arm64".
	Platform string
	// PrefersBytes makes the robot list bundle.OptionPreferBytes.
	PrefersBytes bool
	// RequiresSignatures is set if the store has publisher keys.
	RequiresSignatures bool
	// Followed lists the references that Run keeps up to date.
	Followed []protocol.Reference
	// PendingDirectory holds the release that each followed tag is being updated to.
	PendingDirectory string
	// DiskProbePath names a file on the store's filesystem that is written to test the disk.
	DiskProbePath string
	Logger        *slog.Logger
}

// Updater is safe for concurrent use. Between updates it holds no manifest in memory.
type Updater struct {
	config      Config
	coordinator *coordinator.Coordinator
	store       *store.Store
	decoders    *decoding.Pool

	// inventoryMutex orders the reads of the store with their publication.
	inventoryMutex sync.Mutex
	partialImages  partialImages
	candidates     candidateList
	// evictionMutex makes a caller of evictWhile wait for a concurrent eviction. evictedPlanCount counts the deleted plans.
	evictionMutex    sync.Mutex
	evictedPlanCount atomic.Int64

	// downloadedBytes counts the stored segments from the registry, and repeatedBytes a subset of them.
	downloadedBytes, repeatedBytes atomic.Int64
	// decodedPlans maps the ID of each plan that is being decoded to its reserved spaceUsage.
	decodedPlans sync.Map
	// runningAttempts has keys of type *runningAttempt.
	runningAttempts sync.Map
}

// New publishes what this robot holds. Call it before Mesh.Run, so no leader plans without that content.
func New(ctx context.Context, config Config) (*Updater, error) {
	u := &Updater{config: config, coordinator: config.Coordinator, store: config.Objects.store, decoders: decoding.NewPool(config.Mesh, config.Logger)}
	config.Transfers.SetSpaceCheck(u.checkReplicationSpace)
	config.Transfers.SetPlanListener(u.recordReplica)
	u.coordinator.Publish(func(self *site.Member) {
		self.FollowedTags = slices.DeleteFunc(slices.Clone(config.Followed), func(reference protocol.Reference) bool { return !reference.IsTag() })
		self.Codecs = protocol.ListCodecIDs(bundle.ListCodecs(config.PrefersBytes))
		if defect.IsEnabled(defect.OlderCodecs) {
			self.Codecs = protocol.ListCodecIDs([]bundle.Codec{bundle.CodecStored, bundle.CodecZstd})
		}
	})
	err := u.publishInventory(ctx, true)
	if err == nil {
		u.recordUnknownRequests()
		u.loadPartialImages()
		u.loadCandidates()
	}
	return u, err
}

// Run follows references and, while this robot leads, downloads for the site, until ctx ends.
func (u *Updater) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { u.RunDownloads(ctx) })
	group.Go(func() { u.watchInventory(ctx) })
	group.Go(func() { u.watchSuspectObjects(ctx) })
	group.Go(func() { u.watchDisk(ctx) })
	if u.config.RequiresSignatures {
		group.Go(func() { u.fetchStoredImageSignatures(ctx) })
		group.Go(func() { u.fetchFurtherSignatures(ctx) })
	}
	for _, reference := range u.config.Followed {
		group.Go(func() { u.followReference(ctx, reference) })
	}
	group.Wait()
	u.removeObsoletePlans()
}

// RunDownloads is the part of Run that downloads and deletes the site's plans. It installs nothing.
func (u *Updater) RunDownloads(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { u.runActions(ctx) })
	group.Go(func() { u.publishRate(ctx) })
	group.Go(func() { u.watchPlans(ctx) })
	group.Go(func() { u.decoders.Run(ctx) })
	group.Wait()
}

func (u *Updater) watchInventory(ctx context.Context) {
	for {
		select {
		case <-time.After(inventoryInterval):
		case <-u.config.Objects.corruptionReports:
		case <-ctx.Done():
			return
		}
		u.evictPlansBelowMinFree()
		u.evictPlansBeyondBudget()
		u.updateCancellations()
		if err := u.publishInventory(ctx, true); err != nil && ctx.Err() == nil {
			u.config.Logger.Warn("read the store's inventory", "error", err)
		}
	}
}

// PublishImages publishes a change of the store that u has not made, without waiting for inventoryInterval.
func (u *Updater) PublishImages(ctx context.Context) error { return u.publishInventory(ctx, false) }

// publishInventory publishes the store's images. The store overstates HasUnreferencedContent between an
// update and its collection, so that field is published only if includeUnreferenced is set.
func (u *Updater) publishInventory(ctx context.Context, includeUnreferenced bool) error {
	u.inventoryMutex.Lock()
	defer u.inventoryMutex.Unlock()
	images, damagedImages, err := ListImages(ctx, u.store)
	if err != nil {
		return err
	}
	images = slices.DeleteFunc(images, func(image site.Image) bool { return u.hasWrongPlatform(ctx, image) })
	u.addRuntimeFailures(ctx, images)
	inventory, err := u.store.GetInventory(ctx)
	if err != nil {
		return err
	}
	manifests := make([]object.Digest, len(inventory.Manifests))
	for index, held := range inventory.Manifests {
		manifests[index] = held.Manifest
	}
	u.coordinator.Publish(func(self *site.Member) {
		self.Images, self.DamagedImages, self.Manifests, self.DamagedManifests = images, damagedImages, manifests, inventory.DamagedManifests
		if includeUnreferenced {
			self.HasUnreferencedContent = inventory.HasUnreferencedContent
		}
	})
	u.updatePartialImages()
	return nil
}

// ListImages returns the ready images of a store, and the references whose ready image awaits a repair.
func ListImages(ctx context.Context, imageStore *store.Store) (images []site.Image, damagedImages []protocol.ImageStatus, err error) {
	complete, err := imageStore.ListImages(ctx)
	if err != nil {
		return nil, nil, err
	}
	pointers, err := imageStore.ListReferences()
	if err != nil {
		return nil, nil, err
	}
	for _, ready := range complete {
		image, err := DescribeImage(imageStore, ready, pointers[ready.Reference])
		if err != nil {
			return nil, nil, err
		}
		images = append(images, image)
		delete(pointers, ready.Reference)
	}
	for _, reference := range slices.Sorted(maps.Keys(pointers)) {
		if pointer := pointers[reference]; pointer.IsDamaged {
			image, err := DescribeImage(imageStore, pointer.Current, pointer)
			if err != nil {
				return nil, nil, err
			}
			damagedImages = append(damagedImages, image.Status)
		}
	}
	return images, damagedImages, nil
}

// DescribeImage returns the ready image of a reference with the state of its activation.
func DescribeImage(imageStore *store.Store, ready store.Image, pointer store.ReferenceStatus) (site.Image, error) {
	image, err := convertImage(ready)
	status := &image.Status
	// A zero ActiveDigest would mean that the ready image is active, so a refused start reports Active.
	if started := cmp.Or(pointer.StartImage, pointer.Active); started.Version != pointer.Current.Version || started.Manifest != pointer.Current.Manifest {
		status.ActiveDigest = started.Version
	}
	status.IsHealthCheckPending, status.HealthFailure = pointer.IsHealthCheckPending, pointer.HealthFailure
	status.IsUpdateLocked, status.WaitReason = pointer.DescribeWait()
	status.IsDeferred = pointer.IsDeferred()
	status.ActiveFailure, status.OmittedXattrs = pointer.ActiveFailure, imageStore.DescribeXattrOmissions(pointer.Pointer)
	return image, err
}

func convertImage(image store.Image) (site.Image, error) {
	reference, err := protocol.ParseReference(image.Reference)
	status := protocol.ImageStatus{Reference: reference, Digest: image.Version, Sequence: image.Sequence}
	return site.Image{Status: status, Manifest: image.Manifest}, err
}

// watchPlans deletes the plans that the site no longer needs, until ctx ends.
func (u *Updater) watchPlans(ctx context.Context) {
	for notify.Sleep(ctx, planRemovalInterval) == nil {
		// Sleep reports the end of ctx.
		_, _ = u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
			_, isChanged := u.computeCandidates(snapshot)
			obsolete, _ := u.partitionFinishedPlans(snapshot)
			return isChanged || len(obsolete) > 0
		})
		u.saveCandidates(u.coordinator.Snapshot())
		u.removeObsoletePlans()
	}
}

func (u *Updater) removeObsoletePlans() {
	obsolete, _ := u.partitionFinishedPlans(u.coordinator.Snapshot())
	for _, plan := range obsolete {
		u.removePlan(plan.ID)
	}
}

func (u *Updater) removePlan(planID object.Digest) {
	u.decoders.Release(planID)
	if err := u.config.Transfers.Remove(planID); err != nil {
		u.config.Logger.Warn("remove plan", "plan", planID, "error", err)
	}
}

func newBackoff(maxInterval time.Duration) *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: time.Second, RandomizationFactor: 0.25, Multiplier: 2, MaxInterval: maxInterval}
}
