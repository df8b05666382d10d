package updater

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// diskProbeDelay is how long a download may store nothing before the disk is tested.
	diskProbeDelay = 2 * time.Second
	// diskRetryDelay separates the tests of a failed disk, each of which may run a collection.
	diskRetryDelay = 5 * time.Second
)

var repeatedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "wisp_agent_repeated_bytes_total", Help: "Payload downloaded after a holder timeout, which an unreachable robot may already hold.",
})

// watchDisk keeps the published DiskFailure current until ctx ends. It tests the disk only while a download
// makes no progress or a failure is published.
func (u *Updater) watchDisk(ctx context.Context) {
	for {
		_, _ = u.coordinator.WaitUntil(ctx, needsDiskProbe) // Sleep reports the end of ctx.
		downloadedBytes := u.downloadedBytes.Load()
		if notify.Sleep(ctx, diskProbeDelay) != nil {
			return
		}
		hasProgressed := func() bool { return u.downloadedBytes.Load() != downloadedBytes }
		isWritingWithoutFailure := hasProgressed() && u.coordinator.Snapshot().View[0].DiskFailure == ""
		if isWritingWithoutFailure || !needsDiskProbe(u.coordinator.Snapshot()) {
			continue
		}
		if err := u.probeDisk(ctx, hasProgressed); err == nil {
			u.publishDiskFailure("")
		} else if ctx.Err() == nil {
			u.publishDiskFailure(err.Error())
			_ = notify.Sleep(ctx, diskRetryDelay) // The next iteration checks ctx.
		}
	}
}

func needsDiskProbe(snapshot coordinator.Snapshot) bool {
	return snapshot.View[0].DiskFailure != "" || snapshot.Decision.IsDownloading
}

func (u *Updater) probeDisk(ctx context.Context, hasProgressed func() bool) error {
	stopTimer := u.coordinator.WatchDiskWrite(func(self *site.Member, reason string) {
		if !hasProgressed() {
			self.DiskFailure = reason
		}
	})
	err := durable.WriteFile(u.config.DiskProbePath, []byte{0}, 0o600)
	stopTimer()
	view := u.coordinator.Snapshot().View
	if err != nil || view[0].DiskFailure == "" || !slices.ContainsFunc(view, func(member site.Member) bool { return len(member.Requests) > 0 }) {
		return err
	}
	return u.ensureDownloadSpace(ctx, view)
}

// recheckDiskSpace ends a DiskFailure for lack of space ahead of the next probe, if space has been freed.
func (u *Updater) recheckDiskSpace(ctx context.Context) {
	failure := u.coordinator.Snapshot().View[0].DiskFailure
	isShortage := strings.Contains(failure, store.ErrInsufficientSpace.Error()) || strings.Contains(failure, syscall.ENOSPC.Error())
	if isShortage && u.probeDisk(ctx, func() bool { return false }) == nil {
		u.publishDiskFailure("")
	}
}

// ensureDownloadSpace checks the space for the downloads that the site needs. A manifest that no robot has space to install
// is not among them, so it does not keep this robot from downloading the others.
func (u *Updater) ensureDownloadSpace(ctx context.Context, view site.View) error {
	for _, stored := range u.config.Transfers.List() {
		if !view.NeedsDownload(stored.Plan().Manifest) {
			continue
		}
		if err := u.ensureSegmentSpace(ctx, stored); err != nil {
			return err
		}
	}
	var requested []object.Digest
	for _, request := range view[0].Requests {
		requested = append(requested, request.Target.Manifest)
	}
	return u.store.EnsureFreeSpace(ctx, site.WindowSize, requested...)
}

func (u *Updater) publishDiskFailure(reason string) {
	u.coordinator.Publish(func(self *site.Member) { self.DiskFailure = reason })
}

// GetRepeatedBytes returns the payload that this process downloaded after a holder timeout. It is an upper
// bound on the bytes that crossed the uplink twice for that reason.
func (u *Updater) GetRepeatedBytes() int64 { return u.repeatedBytes.Load() }
