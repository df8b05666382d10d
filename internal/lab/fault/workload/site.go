package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// releaseFileSize is several download windows, so restarting that file exceeds the allowance of a fault.
	releaseFileSize  = 4 << 20
	releaseFileCount = 40

	readinessPollInterval = 20 * time.Millisecond
)

// GetFollowedTag returns the tag that the agents of site must follow.
func GetFollowedTag(site string) protocol.Reference {
	return protocol.Reference{Repository: "lab/" + site, Tag: "stable"}
}

// SiteProbe measures a site.
type SiteProbe interface {
	// CountPayload returns the TCP payload that the uplink has carried to the site.
	CountPayload() int64
	// CheckReadiness returns nil if every robot has the followed tag ready at sequence.
	CheckReadiness(ctx context.Context, sequence uint64) error
	// PollReadiness is a cheap check for sequence without side effects. It may return false if it cannot tell.
	PollReadiness(sequence uint64) (isAnyReady, areAllReady bool)
}

// Update describes a running update of a site.
type Update struct {
	// Sequence is that of the update's last release. It is math.MaxUint64 until that is acknowledged.
	Sequence atomic.Uint64
	// ChangedBytes is the difference from the current release. MissingBytes excludes a release that the robots store.
	ChangedBytes, MissingBytes int64
	InitialPayload             int64
	// HasDiskFault is set by the injector if a robot may have lost its previous image.
	HasDiskFault bool
}

// Site rolls out builds to one site, one update at a time.
type Site struct {
	*worker
	probe SiteProbe
	shell []byte
	// releases lists the undeleted versions in order of release. Every robot holds the last.
	releases []pushedVersion
	// current and previous, unless zero, are versions that every robot stores.
	current, previous protocol.Reference
	rollout           rolloutModel
}

// NewSite returns the workload of a site whose robots are empty. It needs a static busybox on PATH.
func (r *Registry) NewSite(name string, probe SiteProbe) (*Site, error) {
	path, err := exec.LookPath(shellName)
	if err != nil {
		return nil, err
	}
	shell, err := os.ReadFile(path)
	return &Site{worker: r.newWorker(name, 0), probe: probe, shell: shell}, err
}

// RunUpdate moves the followed tag, calls injectFaults, and then waits until every robot is ready.
func (s *Site) RunUpdate(ctx context.Context, injectFaults func(context.Context, *Update) error) error {
	targets, changedBytes, err := s.prepareTargets(ctx)
	if err != nil {
		return err
	}
	update := &Update{ChangedBytes: changedBytes, InitialPayload: s.probe.CountPayload()}
	if targets[0].reference != s.previous {
		update.MissingBytes = changedBytes
	}
	update.Sequence.Store(math.MaxUint64)
	operation := history.Operation{Kind: history.KindUpdate, Site: s.name, MissingBytes: update.MissingBytes}
	err = requireSuccess(s.recordCall(operation, func(operation *history.Operation) error {
		defer func() { operation.PayloadBytes = s.probe.CountPayload() - update.InitialPayload }()
		defer s.watchReadiness(ctx, update, operation)()
		return s.rollOutTargets(ctx, targets, update, injectFaults)
	}))
	if s.previous, s.current = s.current, s.releases[len(s.releases)-1].reference; update.HasDiskFault {
		s.previous = protocol.Reference{}
	}
	for ; err == nil && len(s.releases) > 2; s.releases = s.releases[1:] {
		s.deleteReference(ctx, s.releases[0].reference)
	}
	return err
}

// watchReadiness sets operation.FirstReady and operation.AllReady until stop is called.
func (s *Site) watchReadiness(ctx context.Context, update *Update, operation *history.Operation) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for operation.AllReady.IsZero() && notify.Sleep(ctx, readinessPollInterval) == nil {
			isAnyReady, areAllReady := s.probe.PollReadiness(update.Sequence.Load())
			if isAnyReady && operation.FirstReady.IsZero() {
				operation.FirstReady = time.Now()
			}
			if areAllReady {
				operation.AllReady = time.Now()
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (s *Site) rollOutTargets(ctx context.Context, targets []pushedVersion, update *Update, injectFaults func(context.Context, *Update) error) error {
	sequence, err := s.releaseVersion(ctx, targets[0].reference)
	if err != nil {
		return err
	}
	var faults errgroup.Group
	faults.Go(func() error { return injectFaults(ctx, update) })
	if len(targets) > 1 && notify.Sleep(ctx, DrawDuration(s.random, 2*time.Second)) == nil {
		sequence, err = s.releaseVersion(ctx, targets[1].reference)
	} else if s.HasRetention && len(s.releases) > 1 && s.waitForPayload(ctx, update, s.random.Int64N(update.MissingBytes+1)) == nil {
		sequence, err = s.supersedeAndCollect(ctx)
	}
	update.Sequence.Store(sequence)
	if err := errors.Join(err, faults.Wait()); err != nil {
		return err
	}
	return waitForRecovery(ctx, func(ctx context.Context) error { return s.probe.CheckReadiness(ctx, sequence) })
}

// prepareTargets draws a rollback, one new build, or two builds of which the second is released mid-update.
func (s *Site) prepareTargets(ctx context.Context) (targets []pushedVersion, missingBytes int64, err error) {
	choice, count := s.random.IntN(10), len(s.releases)
	if choice == 0 && count == 2 && !s.HasRetention {
		s.releases[0], s.releases[1] = s.releases[1], s.releases[0]
		return s.releases[1:], s.releases[1].files.countBytesMissingFrom(s.releases[0].files), nil
	}
	missingBytes, err = s.pushBuild(ctx)
	if (choice == 1 || s.HasOverlap) && err == nil {
		secondBytes, err := s.pushBuild(ctx)
		return s.releases[count:], missingBytes + secondBytes, err
	}
	return s.releases[count:], missingBytes, err
}

// pushBuild appends a release that replaces the large file and about half of the small ones.
func (s *Site) pushBuild(ctx context.Context) (missingBytes int64, err error) {
	base := image{}
	if len(s.releases) > 0 {
		base = s.releases[len(s.releases)-1].files
	} else {
		missingBytes = int64(len(s.shell))
		for index := range s.ConstantFileCount {
			base[fmt.Sprintf("constant%d", index)] = file{}
		}
	}
	files := maps.Clone(base)
	files["model"] = drawFile(s.random, releaseFileSize)
	for range releaseFileCount * 2 / 3 {
		files[fmt.Sprintf("library%d", s.random.IntN(releaseFileCount))] = drawFile(s.random, smallFileSize)
	}
	if s.HasEdits {
		files.editFiles(s.random)
	}
	return missingBytes + files.countBytesMissingFrom(base), s.pushCandidate(ctx, files)
}

func (s *Site) pushCandidate(ctx context.Context, files image) error {
	reference, err := s.pushUntilAcknowledged(ctx, files, s.shell, protocol.Reference{Repository: GetFollowedTag(s.name).Repository, Tag: "candidate"})
	s.releases = append(s.releases, pushedVersion{files, reference})
	return err
}

// RunPlainUpdate is RunUpdate without a fault of its own.
func (s *Site) RunPlainUpdate(ctx context.Context) error {
	return s.RunUpdate(ctx, func(context.Context, *Update) error { return nil })
}
