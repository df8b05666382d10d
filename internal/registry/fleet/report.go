package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// refusedLeaseKey stands for the lease of robots that were refused one. It is not a valid site name.
	refusedLeaseKey = "-"
	// maxGrantCount is the number of processes that a lease remembers, to recognize one that returns.
	maxGrantCount = 6
	// maxUnenrolledCount limits the robots of a site that are reported without an enrollment.
	maxUnenrolledCount = 32
)

// siteRecord is the last reported state of a site's robots. It is written only when that state changes.
type siteRecord struct {
	Robots map[string]robotRecord `cbor:"1,keyasint,omitempty"`
	// Grants has, by lease key, the latest grant to each of the last processes, in order. Only the last one reports.
	Grants map[string][]grantRecord `cbor:"2,keyasint,omitempty"`
	// CounterFloor is that of the cluster at the latest write.
	CounterFloor uint64 `cbor:"3,keyasint,omitempty"`
	// FormerLayerPullBytes sums the LayerPullBytes of the records that Robots no longer has.
	FormerLayerPullBytes int64 `cbor:"4,keyasint,omitempty"`
	// MonthlyLayerPulls counts the growth of sumLayerPullBytes.
	MonthlyLayerPulls monthlyCounter `cbor:"30,keyasint,omitzero"`
	// CompressedRobots is set only in the stored form of a large record, instead of Robots.
	CompressedRobots compressedRobots `cbor:"110,keyasint,omitzero"`
	// UnsavedRobots names the robots whose latest report did not fit in the record. Their entries are outdated or absent.
	UnsavedRobots []string `cbor:"111,keyasint,omitempty"`
}

// adjustToFloor returns r, or if the cluster has lost writes since r was written, a copy whose robots are outdated.
func (r siteRecord) adjustToFloor(counterFloor uint64) siteRecord {
	if r.CounterFloor >= counterFloor {
		return r
	}

	r.Robots, r.CounterFloor = maps.Clone(r.Robots), counterFloor
	for name, robot := range r.Robots {
		robot.IsOutdated = true
		r.Robots[name] = robot.markOffline(0)
	}
	return r
}

type grantRecord struct {
	_            struct{} `cbor:",toarray"`
	Order        grantOrder
	TokenID      string
	ProcessNonce uint32
}

type robotRecord struct {
	State protocol.RobotState `cbor:"1,keyasint"`
	// ReadyTimes is protocol.RobotStatus.ReadyTimes.
	ReadyTimes []int64 `cbor:"2,keyasint,omitempty"`
	// ContactTime is the last contact of a robot that is offline or was refused a lease. Any other is in contact
	// through the session of its lease.
	ContactTime    int64 `cbor:"3,keyasint,omitempty"`
	LayerPullBytes int64 `cbor:"4,keyasint,omitempty"`
	// PreviousVersions were replaced by the latest update of each reference. The robot still holds them.
	PreviousVersions []protocol.Reference `cbor:"5,keyasint,omitempty"`
	// IsReported is false only in the zero value.
	IsReported bool `cbor:"6,keyasint"`
	// KeyID is zero in a record of release 1.
	KeyID protocol.KeyID     `cbor:"7,keyasint,omitempty"`
	Agent protocol.AgentInfo `cbor:"8,keyasint,omitzero"`
	// LeaseKey names the lease whose leader reported the robot. It is empty for the lease that has the site's name.
	LeaseKey string `cbor:"9,keyasint,omitempty"`
	// IsOutdated reports that later reports may have been lost, as in a restore.
	IsOutdated bool `cbor:"10,keyasint,omitempty"`
	// Template is set only in the stored form. It names the robot that has this one's State, previous versions and Agent.
	Template string `cbor:"11,keyasint,omitempty"`
	// ReplacedImages assigns PreviousVersions to references. Use listReplacedImages: nodes of release 2 do not update it.
	ReplacedImages []replacedImage `cbor:"12,keyasint,omitempty"`
	// FallbackImages has, for each reference, the versions that the robot ran before its active one, oldest first: those to
	// which it may return if that fails, or else the last. They differ from PreviousVersions if a ready version was skipped.
	FallbackImages []replacedImage `cbor:"110,keyasint,omitempty"`
	// PreviousDigests is set only in the stored form, instead of PreviousVersions, whose digests are encoded as text.
	PreviousDigests []versionDigest `cbor:"111,keyasint,omitempty"`
	// UnprovenChainLength is the TrustVersion.ChainLength of the leader that reported the robot, if the registry lacked
	// some of those key changes. The robots of a LAN relay them to each other.
	UnprovenChainLength int `cbor:"60,keyasint,omitempty"`
}

// matchesRobot reports whether r is about the key of enrolled, and not about an earlier robot with its name.
func (r robotRecord) matchesRobot(enrolled metadata.Robot) bool {
	predatesKeyIDs := r.KeyID == 0 && enrolled.FollowedTags == nil
	return r.IsReported && (r.KeyID == enrolled.KeyID || predatesKeyIDs)
}

// robotReport is one report about one robot.
type robotReport struct {
	state       protocol.RobotState
	agent       protocol.AgentInfo
	keyID       protocol.KeyID
	contactTime int64
	// unprovenChainLength becomes robotRecord.UnprovenChainLength.
	unprovenChainLength int
	// isAbsent adds to state that the robot went out of contact after that report.
	isAbsent bool
	// hasReturned reports that the robot was removed before the report arrived.
	hasReturned bool
}

// leaseReport is what the sessions of one lease have reported since the last write.
type leaseReport struct {
	grants []grantRecord
	// order is that of the session which reported robots.
	order  grantOrder
	robots map[string]robotReport
	// isComplete means that the lease's other robots were last in contact at previousContactTime.
	isComplete          bool
	previousContactTime int64
}

// mergeReports returns the report with the effect of earlier followed by later. It may modify the maps of both.
func mergeReports(earlier, later leaseReport) leaseReport {
	merged := earlier
	switch order := later.order.compare(earlier.order); {
	case len(later.robots) == 0 || order < 0:
	case order > 0 || len(earlier.robots) == 0:
		merged = later
		for name, robot := range earlier.robots {
			if _, found := later.robots[name]; !found && len(later.robots) < maxReportedRobotCount {
				robot.isAbsent = true
				merged.robots[name] = robot
			}
		}
	default:
		for name, robot := range later.robots {
			previous, found := merged.robots[name]
			if robot.state.IsOffline && found && !previous.state.IsOffline {
				robot.state, robot.isAbsent = previous.state, true
			}
			if robot.hasReturned = robot.hasReturned || previous.hasReturned; found || len(merged.robots) < maxReportedRobotCount {
				merged.robots[name] = robot
			}
		}
	}
	merged.grants = mergeGrants(earlier.grants, later.grants)
	return merged
}

func mergeGrants(left, right []grantRecord) (merged []grantRecord) {
	grants := slices.Concat(left, right)
	slices.SortFunc(grants, func(left, right grantRecord) int { return left.Order.compare(right.Order) })
	for _, grant := range grants {
		merged = slices.DeleteFunc(merged, func(other grantRecord) bool {
			return other.TokenID == grant.TokenID && other.ProcessNonce == grant.ProcessNonce
		})
		merged = append(merged, grant)
	}
	return merged[max(0, len(merged)-maxGrantCount):]
}

// applyReports returns stored after reports, without the entries that no longer describe a robot of site.
func (s *Service) applyReports(site string, stored siteRecord, reports siteReports, findLayers layerLookup, findRecords recordLookup) siteRecord {
	record := siteRecord{Robots: map[string]robotRecord{}, Grants: map[string][]grantRecord{}, CounterFloor: stored.CounterFloor, FormerLayerPullBytes: stored.FormerLayerPullBytes}
	maps.Copy(record.Robots, stored.Robots)
	maps.Copy(record.Grants, stored.Grants)
	enrolled, unenrolledCount := s.store.Robots.ListRobots(site), 0
	for _, leaseKey := range slices.Sorted(maps.Keys(reports)) {
		record.applyReport(site, leaseKey, s.excludeNamesakes(reports[leaseKey], stored, enrolled), findLayers)
	}
	record.inheritPreviousVersions(stored, findRecords)
	record.UnsavedRobots = slices.DeleteFunc(slices.Clone(stored.UnsavedRobots), func(name string) bool {
		_, isEnrolled := findRobot(enrolled, name)
		return !isEnrolled || (record.Robots[name].IsReported && !record.Robots[name].IsOutdated)
	})

	for _, name := range slices.Sorted(maps.Keys(record.Robots)) {
		robot := record.Robots[name]
		if enrollment, found := findRobot(enrolled, name); found && robot.matchesRobot(enrollment) {
			continue
		}
		if s.store.Robots.IsKeyEnrolled(robot.KeyID) && stored.Robots[name].KeyID == robot.KeyID && len(findRecords(robot.KeyID)) == 1 {
			continue // The robot was renamed or moved, and its first report inherits from this record.
		}
		if !s.isUnenrolled(robot) || unenrolledCount == maxUnenrolledCount {
			delete(record.Robots, name)
		} else {
			unenrolledCount++
		}
	}
	for name, former := range stored.Robots {
		if robot := record.Robots[name]; !robot.IsReported || robot.KeyID != cmp.Or(former.KeyID, robot.KeyID) {
			record.FormerLayerPullBytes += former.LayerPullBytes
		}
	}
	record.MonthlyLayerPulls = stored.MonthlyLayerPulls
	if addedBytes := record.sumLayerPullBytes() - stored.sumLayerPullBytes(); addedBytes > 0 {
		record.MonthlyLayerPulls.addToMonth(formatMonth(s.Now()), addedBytes)
		record.MonthlyLayerPulls.pruneMonths(s.getArchiveUptime())
	}
	return record
}

// excludeNamesakes returns report with an absence in place of each robot that has an enrolled robot's name, but not its key.
// After a restore, an unknown key may instead be the successor of the enrolled one.
func (s *Service) excludeNamesakes(report leaseReport, stored siteRecord, enrolled []metadata.Robot) leaseReport {
	report.robots = maps.Clone(report.robots)
	for name, robot := range report.robots {
		holder, _ := findRobot(enrolled, name)
		if record := stored.Robots[name]; holder.KeyID != robot.keyID && record.matchesRobot(holder) && (!record.IsOutdated || s.store.Robots.IsKeyEnrolled(robot.keyID)) {
			report.robots[name] = robotReport{state: protocol.RobotState{IsOffline: true}, contactTime: robot.contactTime}
		}
	}
	return report
}

// sumLayerPullBytes includes the robots that have left the site, as its uplink bytes do.
func (r siteRecord) sumLayerPullBytes() int64 {
	sum := r.FormerLayerPullBytes
	for _, robot := range r.Robots {
		sum += robot.LayerPullBytes
	}
	return sum
}

// isUnenrolled reports whether robot is present with a key that the registry does not know, as after a restore.
func (s *Service) isUnenrolled(robot robotRecord) bool {
	return !robot.State.IsOffline && robot.KeyID != 0 && !s.store.Robots.IsKeyEnrolled(robot.KeyID)
}

func (r siteRecord) applyReport(site, leaseKey string, report leaseReport, findLayers layerLookup) {
	if grants := mergeGrants(r.Grants[leaseKey], report.grants); len(grants) > 0 {
		if r.Grants[leaseKey] = grants; report.order.compare(grants[len(grants)-1].Order) < 0 {
			return // A node has delayed the report until after the start of a later session.
		}
	}
	if leaseKey == site {
		leaseKey = ""
	}

	for name, robot := range r.Robots {
		if _, isListed := report.robots[name]; report.isComplete && !isListed && robot.LeaseKey == leaseKey {
			r.Robots[name] = robot.markOffline(report.previousContactTime)
		}
	}
	for name, reported := range report.robots {
		robot := r.Robots[name]
		switch {
		case reported.state.IsOffline:
			if robot.IsReported && robot.LeaseKey == leaseKey {
				r.Robots[name] = robot.markOffline(reported.contactTime)
			}
		case leaseKey == refusedLeaseKey && robot.IsReported && robot.LeaseKey != refusedLeaseKey && !robot.State.IsOffline && robot.KeyID == reported.keyID:
			// A leader reports the robot too, and would not repeat its state.
		default:
			r.Robots[name] = robot.applyReport(reported, leaseKey, findLayers)
		}
	}
}

func (r robotRecord) markOffline(contactTime int64) robotRecord {
	if !r.State.IsOffline {
		r.State.IsOffline, r.ContactTime = true, contactTime
	}
	return r
}

func (r robotRecord) applyReport(report robotReport, leaseKey string, findLayers layerLookup) robotRecord {
	if r.KeyID != cmp.Or(report.keyID, r.KeyID) && r.KeyID != 0 {
		r = robotRecord{} // Another robot had the name.
	}
	state := report.state
	if state.IsTransient {
		state.SetFollowedTags(r.State.ListFollowedTags())
	}

	next := r.applyState(state, report.contactTime, findLayers)
	next.KeyID, next.Agent, next.LeaseKey, next.ContactTime, next.IsOutdated = report.keyID, report.agent, leaseKey, 0, false
	next.UnprovenChainLength = report.unprovenChainLength
	if leaseKey == refusedLeaseKey {
		next.ContactTime = report.contactTime
	}
	if report.isAbsent {
		return next.markOffline(report.contactTime)
	}
	return next
}

func (r robotRecord) applyState(state protocol.RobotState, now int64, findLayers layerLookup) robotRecord {
	next := r
	next.State, next.ReadyTimes, next.IsReported = state, slices.Repeat([]int64{now}, len(state.Images)), true
	for index, image := range state.Images {
		old, found := r.State.FindImage(image.Reference)
		if !found || r.State.Images[old].Digest != image.Digest {
			continue
		}
		if hasBecomeReady := image.IsReady() && !r.State.Images[old].IsReady(); !hasBecomeReady {
			next.ReadyTimes[index] = r.ReadyTimes[old]
		}
	}

	// The images of a first report may come from a seed archive, so they are not counted.
	if before, after := listVersions(r.State), listVersions(state); r.IsReported && !slices.Equal(before, after) {
		next.LayerPullBytes += measureLayerPull(slices.Concat(before, r.PreviousVersions), after, findLayers)
		next.derivePreviousVersions(r)
	}
	next.deriveFallbackImages(r)
	return next
}
