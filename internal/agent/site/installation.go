package site

import (
	"reflect"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// maxInstallBackoff bounds how long a robot overlooks content that has returned without a change of its sources.
	maxInstallBackoff = 5 * time.Minute
	// maxInstallFailureBackoff bounds the recovery time after a local failure, such as a full disk, or after a
	// failure to reach a robot that has the image.
	maxInstallFailureBackoff = 15 * time.Second
)

// Installation is one attempt to make a requested manifest ready, from this robot's store, its peers and the usable
// plans. The caller performs it, and then removes the request or passes a failed Result with the same ID to HandleResult.
type Installation struct {
	ID uint64
	// RepeatsPlans reports that the plans of earlier attempts are decoded again, because their files may have been lost.
	RepeatsPlans bool
}

// requestState decides when this robot attempts to install a target: whenever its sources change, and after a backoff.
type requestState struct {
	Request
	// running is zero between attempts.
	running Installation
	// attemptCount restarts when the sources change. failureCount counts all local failures.
	attemptCount, failureCount int
	retryTime                  time.Duration
	// sources are those at the start of the latest attempt.
	sources sources
}

// sources is the part of a View on which the result of an Installation depends.
type sources struct {
	memberNames, holderNames []string
	usablePlans              []object.Digest
	storedPlanCount          int
	isStalled, isFoundAtSite bool
	// hasUnopenedPlan reports that the leader has yet to obtain the inputs or bases of its plan.
	hasUnopenedPlan bool
}

func (v View) describeSources(manifest object.Digest) sources {
	leader, _ := v.FindLeader()
	downloaded, _ := v.FindDownload(manifest)
	return sources{
		v.ListNames(), v.ListHolders(manifest), v.ListUsablePlans(manifest), len(v[:1].ListPlans(manifest)), v[0].IsStalled(),
		slices.Contains(leader.Lease.FoundManifests, manifest), v.IsPlanUnopened(downloaded),
	}
}

// AddRequest starts to install target. It fails if this robot already requests that manifest.
func (m *Machine) AddRequest(target Target) (isAdded bool) {
	if isAdded = m.findRequestIndex(target.Manifest) < 0; isAdded {
		m.lastID++
		m.requests = append(m.requests, &requestState{Request: Request{Target: target, ID: m.lastID}})
	}
	return isAdded
}

// QueueTarget states that target waits for the running request of its manifest, so that the leader tries it after a refusal.
// That request is attempted again at once, because the cause of its failure may be gone.
func (m *Machine) QueueTarget(target Target) {
	m.queuedTargets = append(m.queuedTargets, target)
	if index := m.findRequestIndex(target.Manifest); index >= 0 {
		m.lastID++
		r := m.requests[index]
		r.ID, r.Failure, r.retryTime = m.lastID, "", 0
	}
}

// DequeueTarget reverts one QueueTarget.
func (m *Machine) DequeueTarget(target Target) {
	index := slices.Index(m.queuedTargets, target)
	m.queuedTargets = slices.Delete(m.queuedTargets, index, index+1)
}

// RemoveRequest ends an added request. The view must already have its result, so that the leader sees one or the other.
func (m *Machine) RemoveRequest(manifest object.Digest) {
	index := m.findRequestIndex(manifest)
	m.requests = slices.Delete(m.requests, index, index+1)
}

// HandleDecodingStart reports that a running Installation has its bases and disk space, which ends its earlier failure.
func (m *Machine) HandleDecodingStart(manifest object.Digest) {
	m.requests[m.findRequestIndex(manifest)].Failure = ""
}

func (m *Machine) findRequestIndex(manifest object.Digest) int {
	return slices.IndexFunc(m.requests, func(r *requestState) bool { return r.Target.Manifest == manifest })
}

// stepRequests starts the attempts that are due, and publishes the requests.
func (m *Machine) stepRequests() {
	m.view[0].Requests, m.decision.Installations = nil, map[object.Digest]Installation{}
	for _, r := range m.requests {
		if manifest := r.Target.Manifest; r.running.ID == 0 {
			current := m.view.describeSources(manifest)
			// A local failure ends the download. Taking that for a change would restart it at once, without end.
			isPostponed := r.Failure != "" && len(current.holderNames)+len(current.usablePlans) == 0
			if isUnchanged := reflect.DeepEqual(current, r.sources); (!isUnchanged && !isPostponed) || m.isDue(r.retryTime) {
				m.lastID++
				r.running, r.sources, r.ExhaustedPlans = Installation{m.lastID, isUnchanged}, current, nil
				if !isUnchanged {
					r.attemptCount = 0
				}
			}
		}

		r.QueuedTargets = slices.DeleteFunc(slices.Clone(m.queuedTargets), func(queued Target) bool { return queued.Manifest != r.Target.Manifest })
		if m.view[0].Requests = append(m.view[0].Requests, r.Request); r.running.ID != 0 {
			m.decision.Installations[r.Target.Manifest] = r.running
		}
	}
}

func (m *Machine) finishInstallation(r *requestState, result Result) {
	r.running, r.Failure, r.HasDecoderFailure = Installation{}, result.Failure, result.HasDecoderFailure

	limit := maxInstallFailureBackoff
	if result.Outcome == ContentMissing {
		if r.Failure, r.ExhaustedPlans = "", result.ExhaustedPlans; len(r.sources.holderNames) == 0 {
			limit = maxInstallBackoff
		}
		if !result.MissingObject.IsZero() {
			r.MissingObject = result.MissingObject
		}
	}
	if r.attemptCount++; r.Failure != "" {
		r.failureCount++
		r.attemptCount = max(r.attemptCount, r.failureCount)
	}
	r.retryTime = m.now + m.computeBackoff(r.attemptCount, limit)
}
