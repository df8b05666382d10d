package updater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// executor performs the actions of the site's state machine. It decides nothing, and reports every result.
type executor struct {
	*Updater
	running   sync.WaitGroup
	downloads map[object.Digest]*download
	// withdrawals maps the ID of each running credit to its client.Credit.Withdrawn.
	withdrawals sync.Map
	// leaseContext ends with the lease of leaseEpoch.
	leaseContext context.Context
	leaseEpoch   uint64
}

// download holds the resources for the actions of one manifest.
type download struct {
	*Updater
	manifest object.Digest
	// lifetime ends with site.EndDownload, and cancelJob ends the running search, plan request or opening.
	lifetime          context.Context
	cancel, cancelJob context.CancelFunc
	// copyOwner repeats bases for readers without jobMutex.
	copyOwner atomic.Pointer[workspace]
	// jobMutex is held by that job, and guards the fields below.
	jobMutex sync.Mutex
	// bases keeps the bases of the plans on this robot, in case their other holders leave. It is nil before the first job.
	bases *workspace
	// restoredPageCount is the number of manifest pages that were requested singly.
	restoredPageCount int
	// isDecoded has the dropped and blocked plans whose files are in bases.
	isDecoded map[object.Digest]bool
}

// runActions performs actions until ctx ends.
func (u *Updater) runActions(ctx context.Context) {
	e := &executor{Updater: u, downloads: map[object.Digest]*download{}}
	defer e.running.Wait()

	for ctx.Err() == nil {
		for _, action := range u.coordinator.WaitForActions(ctx) {
			e.startAction(ctx, action)
		}
	}
	for manifest := range e.downloads {
		e.endDownload(manifest)
	}
}

func (e *executor) startAction(ctx context.Context, action site.Action) {
	if _, isCredit := action.Operation.(site.Credit); !isCredit {
		e.config.Logger.Debug("start action", "id", action.ID, "manifest", action.Manifest, "type", reflect.TypeOf(action.Operation), "operation", action.Operation)
	}

	switch operation := action.Operation.(type) {
	case site.CheckRegistry:
		e.runInBackground(ctx, action, func(*site.Result) error { return e.coordinator.CheckRegistry(ctx) })
	case site.Credit:
		e.startCredit(ctx, action, operation)
	case site.FetchDescriptor:
		lifetime := e.getDownload(ctx, action.Manifest).lifetime
		e.runInBackground(ctx, action, func(*site.Result) error { return e.fetchDescriptor(lifetime, operation) })
	case site.WithdrawCredit:
		if withdrawn, isRunning := e.withdrawals.LoadAndDelete(operation.ID); isRunning {
			close(withdrawn.(chan struct{}))
		}
	case site.DiscardPlan:
		e.removePlan(operation.Plan)
	case site.EndDownload:
		e.endDownload(action.Manifest)
	default:
		e.startJob(ctx, action)
	}
}

func (e *executor) getDownload(ctx context.Context, manifest object.Digest) *download {
	if e.downloads[manifest] == nil {
		lifetime, cancel := context.WithCancel(ctx)
		e.downloads[manifest] = &download{Updater: e.Updater, manifest: manifest, lifetime: lifetime, cancel: cancel, cancelJob: func() {}}
	}
	return e.downloads[manifest]
}

func (e *executor) endDownload(manifest object.Digest) {
	d := e.downloads[manifest]
	if d == nil {
		return
	}
	delete(e.downloads, manifest)
	// A peer with the bases finishes the image first. A cancellation would lose the partly copied files that the installation awaits.
	copies, owner := &e.config.Objects.copies, d.copyOwner.Load()
	if len(copies.listSuccessors(owner)) == 0 {
		d.cancel()
	}

	e.running.Go(func() {
		copies.waitForSuccessors(owner)
		d.cancel()
		d.jobMutex.Lock()
		defer d.jobMutex.Unlock()
		if d.bases != nil {
			copies.waitForSuccessors(d.bases)
			_ = d.bases.Close() // The next collection deletes what is left.
			d.updatePartialImages()
		}
	})
}

func (e *executor) startJob(ctx context.Context, action site.Action) {
	d := e.getDownload(ctx, action.Manifest)
	d.cancelJob()
	jobContext, cancel := context.WithCancel(d.lifetime)
	d.cancelJob = cancel

	e.runInBackground(ctx, action, func(result *site.Result) error {
		d.jobMutex.Lock()
		defer d.jobMutex.Unlock()
		if err := context.Cause(jobContext); err != nil {
			return err
		}
		return d.runJob(jobContext, action.Operation, result)
	})
}

func (d *download) runJob(ctx context.Context, operation any, result *site.Result) (err error) {
	if d.bases == nil {
		bases, err := d.openWorkspace(d.manifest)
		if err != nil {
			return err
		}
		d.bases, d.isDecoded = bases, map[object.Digest]bool{}
		d.copyOwner.Store(bases)
	}

	switch operation := operation.(type) {
	case site.SearchSite:
		result.Request, result.SearchedPeers, err = d.completeRequest(ctx, operation)
	case site.CreatePlan:
		err = d.createPlan(ctx, operation.Request, result)
	case site.OpenPlan:
		err = d.openPlan(ctx, operation.Plan)
	case site.CopyPlan:
		err = d.copyPlan(ctx, operation.Plan)
	case site.DecodeInputs:
		err = d.decodeInputs(ctx, operation.Plan, result)
	case site.ReviewPlan:
		err = d.reviewPlan(ctx, operation, result)
	default:
		panic(fmt.Sprintf("unknown operation %T", operation))
	}
	return err
}

// runInBackground reports the result of perform, unless the agent is stopping.
func (e *executor) runInBackground(ctx context.Context, action site.Action, perform func(*site.Result) error) {
	e.running.Go(func() {
		result, evictedPlanCount := site.Result{ID: action.ID}, e.evictedPlanCount.Load()
		err := perform(&result)
		if errors.Is(err, protocol.ErrBadSignature) && e.config.RefreshTrust != nil { // The keys may have been rotated.
			if err = e.config.RefreshTrust(ctx); err == nil {
				err = perform(&result)
			}
		}
		if ctx.Err() != nil {
			return
		}

		if result.Outcome = classifyError(err); err != nil {
			result.Failure = err.Error()
		}
		switch result.Outcome {
		case site.DiskFull:
			e.evictPlans(ctx, action.Manifest, cmp.Or(e.checkRequestedUpdateSpace(action.Manifest), err))
			// A DiskFailure makes a leader yield. If an eviction, also for a concurrent action, has freed the space, the machine only retries.
			if e.evictedPlanCount.Load() == evictedPlanCount || e.ensureDownloadSpace(ctx, e.coordinator.Snapshot().View) != nil {
				e.publishDiskFailure(result.Failure)
			}
		case site.ContentMissing, site.PlanExpired:
			e.config.Logger.Warn("plan is unusable", "manifest", action.Manifest, "error", err)
		case site.Succeeded:
		default:
			e.config.Logger.Debug("action failed", "id", action.ID, "error", err)
		}
		e.coordinator.ReportResult(result)
	})
}

func classifyError(err error) site.Outcome {
	switch {
	case err == nil:
		return site.Succeeded
	case errors.Is(err, errNothingMissing):
		return site.NothingMissing
	case errors.Is(err, errPlanUnusable) && !isContentUnavailable(err):
		return site.PlanExpired
	case errors.Is(err, errPlanUnusable):
		return site.ContentMissing
	case isDiskFull(err):
		return site.DiskFull
	case protocol.HasCode(err, protocol.CodeStaleEpoch):
		return site.EpochRefused
	case protocol.IsRetryable(err):
		return site.RegistryFailed
	case errors.As(err, new(*protocol.Error)):
		return site.RegistryRefused
	default:
		return site.RobotFailed
	}
}
