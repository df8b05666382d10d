package dashboard

// What the templates show of the rollout of the page's tag.

import (
	"encoding/json"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type stageRow struct {
	Number int
	// State is from protocol.TagEvent.DescribeStage.
	Spec, State string
	IsCurrent   bool
}

// ListStages returns nothing for a manual rollout.
func (p *page) ListStages() (rows []stageRow) {
	if plan := p.Tag.Event.StagePlan; plan != nil {
		for index, spec := range plan.Stages {
			rows = append(rows, stageRow{index + 1, spec, p.Tag.Event.DescribeStage(index), plan.IsRunning() && index == plan.StageIndex})
		}
	}
	return rows
}

// CountUnnamedBlockers returns how many robots keep soak time from counting, besides protocol.SoakAssessment.Blockers.
func (p *page) CountUnnamedBlockers() int {
	return max(0, p.Soak.RobotCount-p.Soak.HealthyCount-len(p.Soak.Blockers))
}

// FormatRecipients describes the sites and single robots that get the candidate, such as "1 of its 3 sites and 2 single robots".
func (p *page) FormatRecipients() string {
	rollout := p.Tag.Event.Rollout
	var parts []string
	addScopes := func(scopes []string, noun string) {
		receivingCount := 0
		for _, scope := range scopes {
			if version, found := rollout.FindOverride(scope); found && version == rollout.Candidate {
				receivingCount++
			}
		}
		if receivingCount < len(scopes) {
			parts = append(parts, formatCount(receivingCount)+" of its "+formatPlural(len(scopes), noun))
		} else if len(scopes) > 0 {
			parts = append(parts, formatPlural(len(scopes), noun))
		}
	}
	addScopes(rollout.Sites, "site")
	addScopes(rollout.Robots, "single robot")
	if len(parts) == 0 {
		return "no site"
	}
	return strings.Join(parts, " and ")
}

// FormatPins returns "" if the tag has no pin.
func (p *page) FormatPins() string {
	siteCount, robotCount := countScopes(p.Tag.Event.Rollout.Pins)
	var parts []string
	if siteCount > 0 {
		parts = append(parts, formatPlural(siteCount, "site"))
	}
	if robotCount > 0 {
		parts = append(parts, formatPlural(robotCount, "robot"))
	}
	return strings.Join(parts, " and ")
}

func countScopes(pins map[string]object.Digest) (siteCount, robotCount int) {
	for scope := range pins {
		if protocol.IsRobotID(scope) {
			robotCount++
		}
	}
	return len(pins) - robotCount, robotCount
}

// EncodeRequest returns the body of a request that the registry refuses once the tag differs from the one on the page.
// The script does not build it, because a JavaScript number cannot hold every sequence.
func (p *page) EncodeRequest(action protocol.RolloutAction, ignoresWindow bool) (string, error) {
	request := protocol.RolloutRequest{Action: action, Tag: p.Tag.Tag, IfSequence: &p.Tag.Event.Sequence, IgnoresWindow: ignoresWindow}
	if action == protocol.RolloutResume { // A failure changes no sequence, so the request accepts only those that the dialog shows.
		request.MaxFailureCount = new(max(p.Tag.Event.Rollout.MaxFailureCount, p.Tag.FailedCount))
	}
	encoded, err := json.Marshal(request)
	return string(encoded), err
}
