package rollout

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// addRobots gives two sites three robots each, of which one is never selected or pinned by itself. Each has a siteModel from the
// tag's first change on, whereas the State forks it later.
func (m *tagModel) addRobots() {
	for _, site := range []string{"lab", "yard"} {
		for key := protocol.RobotKey(1); key <= 3; key++ {
			robotID := protocol.FormatRobotID(site, key)
			m.robotIDs, m.sites = append(m.robotIDs, robotID), append(m.sites, &siteModel{name: robotID, isWithdrawn: map[object.Digest]bool{}})
		}
	}
	m.fleet.ListRobots = func(site string) (robots []Robot) {
		for _, robotID := range m.robotIDs {
			if robotSite, key := protocol.ParseRobotID(robotID); robotSite == site {
				robot := Robot{ID: robotID, FollowsTag: true, Labels: protocol.Labels{"key": fmt.Sprint(key)}}
				if site == "yard" && key == 1 { // A pause leaves it the candidate.
					robot.Image.Digest = m.event.Rollout.Candidate
				}
				robots = append(robots, robot)
			}
		}
		return robots
	}
}

// runRobotChange is runRandomChange for single robots of sites.
func (m *tagModel) runRobotChange(action protocol.RolloutAction, source int, sites []string) protocol.RolloutAction {
	change, key := protocol.RolloutChange{Action: action}, protocol.RobotKey(1+m.random.IntN(2))
	if action.ChangesPins() {
		change.Sites = []string{protocol.FormatRobotID([]string{"lab", "yard"}[m.random.IntN(2)], key)}
	} else if action == protocol.RolloutStart || action == protocol.RolloutExpand {
		change.Selection = &protocol.Selection{Sites: sites, Selector: fmt.Sprint("key=", key)}
	}
	if m.tryChange(change, source) != nil {
		return ""
	}
	m.trace = append(m.trace, fmt.Sprint(action, " ", source, " ", change.Sites, change.Selection))
	return action
}

// isSharedWithdrawal reports whether the record of scope lists version only because that is withdrawn from a robot of its site.
func (m *tagModel) isSharedWithdrawal(scope *siteModel, version object.Digest) (isShared bool) {
	for _, other := range m.sites {
		if protocol.GetScopeSite(other.name) != protocol.GetScopeSite(scope.name) {
			continue
		}
		if slices.ContainsFunc(other.releases, func(release modelRelease) bool { return release.version == version }) {
			return false
		}
		isShared = isShared || (protocol.IsRobotID(other.name) && other.isWithdrawn[version])
	}
	return isShared
}

// checkRobotRecords checks what each robot derives from the one record of its site. previous is the event before the latest.
func (m *tagModel) checkRobotRecords(previous protocol.TagEvent, versionCount int) {
	for _, robot := range m.sites[len(m.sites)-len(m.robotIDs):] {
		site, key := protocol.ParseRobotID(robot.name)
		built, err := BuildSiteRecord(m.event, site, encodeVersion)
		require.NoError(m, err)
		var received protocol.TagRecord
		require.NoError(m, protocol.UnmarshalKnownFields(protocol.Marshal(built), &received))
		actual, content := received.ApplyOverride(key)
		if content != nil {
			actual.Version = object.Digest(content)
		}

		expected := m.event.GetSiteRecord(robot.name)
		_, hasOverride := m.event.Rollout.FindOverride(robot.name)
		conditions := map[string]bool{
			"version":               actual.Version == expected.Version && expected.Version == m.state.versions[m.state.getAssignment(m.state.findScope(robot.name)).version].digest,
			"unselected version":    key != 3 || received.Version == actual.Version,
			"sequence":              actual.Sequence == expected.Sequence && actual.Sequence > previous.GetLastSequence(),
			"site of an override":   !hasOverride || (actual.Site == site && actual.Sequence > m.event.Sequence),
			"tag's own version":     received.IsTagVersion == (received.Site != "" && received.Version == m.event.Version),
			"retry sequence":        actual.RetrySequence == expected.RetrySequence,
			"rollback sequence":     actual.RollbackSequence >= robot.cancelSequence,
			"own version is usable": !actual.Withdrawn.HasVersion(actual.Version),
		}
		for number := 1; number <= versionCount; number++ {
			version := makeVersion(number)
			if actual.Withdrawn.HasVersion(version) != (robot.isWithdrawn[version] || m.isSharedWithdrawal(robot, version)) {
				conditions[fmt.Sprint("withdrawal of version ", number)] = false
			}
		}
		for name, holds := range conditions {
			if !holds {
				require.FailNow(m, "wrong "+name, "robot %s: expected %+v, actual %+v after %q", robot.name, expected, actual, m.trace)
			}
		}
	}
}

func TestRobotsAgreeWithTheModelForRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		m := newTagModel(t, seed)
		m.addRobots()
		m.runHistory()
	}
}
