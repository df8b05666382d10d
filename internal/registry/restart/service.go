// Package restart serves activation policies. It tells robots the time and their site's windows, and grants the site's restart
// slots. See docs/internals/activation-policy.md.
package restart

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/window"
)

const (
	// scheduleDuration includes a weekly window that a change to daylight saving time skips once.
	scheduleDuration       = 15 * 24 * time.Hour
	maxScheduleWindowCount = 8
	maxSlotCount           = 1000
	maxRobotNameLength     = 253
)

// Fleet is the part of fleet.Service that a Service uses.
type Fleet interface {
	Now() time.Time
	CheckClocks() error
	FindRelease3Robot(ctx context.Context, site string) (string, error)
}

// Service is safe for concurrent use.
type Service struct {
	store  *metadata.Store
	fleet  Fleet
	signer protocol.Signer
	slots  *kv.Table[Slots]
}

// NewService returns the Service of one node.
func NewService(store *metadata.Store, fleet Fleet, signer protocol.Signer) *Service {
	return &Service{store: store, fleet: fleet, signer: signer, slots: kv.NewTable[Slots](store.KV, "restart-slots")}
}

// RegisterRoutes serves policies and permits.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.ChangeActivationPolicy, s.changePolicy)
	access.Register(router, protocol.ListActivationPolicies, s.listPolicies)
	access.Register(router, protocol.GetPolicyRevisions, s.getPolicyRevisions)
	access.Register(router, protocol.RequestPermit, s.IssuePermit)
}

func (s *Service) changePolicy(ctx context.Context, change protocol.ActivationChange) (_ protocol.SiteActivation, err error) {
	var policy protocol.ActivationPolicy
	if isRead := change == (protocol.ActivationChange{Site: change.Site}); isRead {
		policy, err = s.store.Activation.GetPolicy(ctx, change.Site)
		err = cmp.Or(s.checkSite(ctx, change.Site), err)
	} else {
		policy, err = s.store.Activation.ChangePolicy(ctx, change.Site, func(policy *protocol.ActivationPolicy) error { return s.applyChange(ctx, change, policy) })
	}
	if err != nil {
		return protocol.SiteActivation{}, err
	}
	return s.describeSite(ctx, policy)
}

func (s *Service) checkSite(ctx context.Context, site string) error {
	if err := s.store.Robots.SyncRobots(ctx); err != nil {
		return err
	}
	if _, found := slices.BinarySearch(s.store.Robots.ListSites(), site); !found {
		return protocol.Errorf(protocol.CodeNotFound, "site %.80q not found: 'wisp token create --site' creates a site", site)
	}
	return nil
}

func (s *Service) applyChange(ctx context.Context, change protocol.ActivationChange, policy *protocol.ActivationPolicy) error {
	if change.Windows != nil {
		policy.Windows = *change.Windows
	}
	if change.TimeZone != nil {
		if err := window.CheckTimeZone(*change.TimeZone); err != nil {
			return protocol.Errorf(protocol.CodeInvalid, "%w", err)
		}
		policy.TimeZone = *change.TimeZone
	}
	if change.MaxConcurrent != nil {
		policy.MaxConcurrent = *change.MaxConcurrent
	}
	if _, err := window.ParseSet(policy.Windows, policy.TimeZone); err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "%w", err)
	}
	if policy.MaxConcurrent < 0 || policy.MaxConcurrent > maxSlotCount {
		return protocol.Errorf(protocol.CodeInvalid, "invalid limit of %d concurrent restarts: expected 1 to %d, or 0 for no limit", policy.MaxConcurrent, maxSlotCount)
	}
	if isCleared := policy.Revision != 0 && !policy.IsRestrictive(); isCleared { // A site that no longer exists can lose its policy.
		return nil
	}

	if err := s.checkSite(ctx, change.Site); err != nil {
		return err
	}
	if err := s.store.Format.RequireUpgradedNodes(ctx, metadata.Release4FormatVersion); err != nil {
		return err
	}
	name, err := s.fleet.FindRelease3Robot(ctx, change.Site)
	if err == nil && name != "" && policy.IsRestrictive() {
		return protocol.Errorf(protocol.CodeConflict, "robot %q of site %q may run an agent of release 3, which would ignore the activation policy: upgrade or remove it first", name, change.Site)
	}
	return err
}

func (s *Service) listPolicies(ctx context.Context, _ protocol.Empty) ([]protocol.SiteActivation, error) {
	policies, err := s.store.Activation.ListPolicies(ctx)
	if err != nil {
		return nil, err
	}
	sites := []protocol.SiteActivation{}
	for _, policy := range policies {
		if !policy.IsRestrictive() {
			continue
		}
		site, err := s.describeSite(ctx, policy)
		if err != nil {
			return nil, err
		}
		sites = append(sites, site)
	}
	return sites, nil
}

func (s *Service) describeSite(ctx context.Context, policy protocol.ActivationPolicy) (site protocol.SiteActivation, err error) {
	site = protocol.SiteActivation{ActivationPolicy: policy, IsWindowOpen: true}
	if !policy.IsRestrictive() {
		return site, nil
	}
	schedule, scheduleErr := s.buildSchedule(policy)
	if len(policy.Windows) > 0 && len(schedule.Windows) > 0 {
		site.NextWindow = &schedule.Windows[0]
		site.IsWindowOpen = site.NextWindow.Start*1000 <= schedule.UnixMilliseconds
	}

	slots, slotErr := s.slots.Get(ctx, policy.Site)
	uptime, uptimeErr := s.store.Clock.GetUptime(ctx)
	for _, holder := range slots.Value.ListHolders(uptime) {
		site.RestartingRobots = append(site.RestartingRobots, holder.Robot)
	}
	site.OutdatedRobot, err = s.fleet.FindRelease3Robot(ctx, policy.Site)
	return site, errors.Join(scheduleErr, slotErr, uptimeErr, err)
}

func (s *Service) buildSchedule(policy protocol.ActivationPolicy) (protocol.Schedule, error) {
	set, err := window.ParseSet(policy.Windows, policy.TimeZone)
	if err != nil {
		return protocol.Schedule{}, err
	}
	now := s.fleet.Now()
	windows := set.ListIntervals(now, scheduleDuration)
	return protocol.Schedule{UnixMilliseconds: now.UnixMilli(), Windows: windows[:min(len(windows), maxScheduleWindowCount)]}, nil
}

// IssuePermit implements protocol.RequestPermit.
func (s *Service) IssuePermit(ctx context.Context, request protocol.PermitRequest) (response protocol.PermitResponse, err error) {
	caller := access.GetPrincipal(ctx)
	if caller.Robot == "" {
		return response, protocol.Errorf(protocol.CodeForbidden, "a permit needs the token of an enrolled robot")
	}
	if request.SlotDuration < 0 || request.SlotDuration > protocol.MaxSlotDuration || len(request.Robot) > maxRobotNameLength {
		return response, protocol.Errorf(protocol.CodeInvalid, "invalid restart slot of %s for robot %.80q: expected at most %s", request.SlotDuration, request.Robot, protocol.MaxSlotDuration)
	}
	if err := s.store.Backups.CheckConfirmedInCache(); err != nil { // The snapshot may lack a window, a limit or a slot's holder.
		return response, err
	}
	policy, err := s.store.Activation.GetPolicy(ctx, caller.Site)
	if err != nil {
		return response, err
	}

	permit := protocol.Permit{RequestHash: request.ComputeHash(caller.Site)}
	if response.Policy, permit.PolicyRevision, err = s.store.Activation.SignPolicy(ctx, policy, request.PolicyRevision); err != nil {
		return response, err
	}
	if usesSlots := request.SlotID != 0 || request.ReleasedSlotID != 0; usesSlots && policy.Revision != 0 {
		if permit.IsSlotGranted, err = s.updateSlots(ctx, request, policy); err != nil {
			return response, err
		}
	}
	if request.NeedsSchedule {
		if err := s.fleet.CheckClocks(); err != nil && len(policy.Windows) > 0 {
			return response, err
		}
		schedule, err := s.buildSchedule(policy)
		if err != nil {
			return response, err
		}
		permit.Schedule = &schedule
	}
	response.Permit = protocol.Sign(s.signer, permit)
	return response, nil
}

func (s *Service) updateSlots(ctx context.Context, request protocol.PermitRequest, policy protocol.ActivationPolicy) (isGranted bool, err error) {
	uptime, uptimeErr := s.store.Clock.GetUptime(ctx)
	floor, floorErr := s.store.Counters.GetCounterFloor(ctx)
	if err := errors.Join(uptimeErr, floorErr); err != nil {
		return false, err
	}
	_, err = s.slots.Update(ctx, policy.Site, func(slots Slots) Slots {
		slots, isGranted = slots.ApplyRequest(request, Cluster{Policy: policy, Uptime: uptime, CounterFloor: floor})
		return slots
	})
	return isGranted, err
}
