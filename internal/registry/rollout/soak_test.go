package rollout

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestParseStageSpec(t *testing.T) {
	for text, expected := range map[string]StageSpec{
		"percent=100":                              {Stage: Stage{Percent: 100}},
		"site=lab, site=depot":                     {Sites: []string{"lab", "depot"}},
		"robots-per-site=2,selector=a=b,percent=5": {Stage: Stage{RobotsPerSite: 2, Selector: "a=b,percent=5"}},
	} {
		actual, err := ParseStageSpec(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{
		"", "5", "percent=0", "percent=101", "percent=5%", "percent=5,", "percent=5,percent=6", "robots-per-site=-1", "site=", "site=a b", "selector=", "selector=a in (",
		"selector= ", strings.Repeat("site=a,", 1000),
	} {
		_, err := ParseStageSpec(text)
		require.True(t, protocol.HasCode(err, protocol.CodeInvalid), "%q: %v", text, err)
	}
}

func TestSoakNeedsAReportAnAnswerAndACheckOfEachRobot(t *testing.T) {
	const interval = 30 * time.Second
	checked, healthy := SoakRobot{Site: "lab", Name: "canary", CheckInterval: interval}, protocol.RobotHealth{Name: "canary", HealthySeconds: 3600}
	buildAnswer := func(robots ...protocol.RobotHealth) *SiteAnswer {
		return &SiteAnswer{RobotNames: []string{"canary"}, Health: &robots}
	}
	for name, test := range map[string]struct {
		robot           SoakRobot
		answer          *SiteAnswer
		allowsUnchecked bool
		isCounted       bool
		expectedMissing time.Duration
	}{
		"healthy":                       {robot: checked, answer: buildAnswer(healthy), isCounted: true},
		"no answer":                     {robot: checked, isCounted: true, expectedMissing: maxUnnoticedAbsence},
		"absent from the answer":        {robot: checked, answer: buildAnswer(), isCounted: true, expectedMissing: maxUnnoticedAbsence},
		"restarted":                     {robot: checked, answer: buildAnswer(protocol.RobotHealth{Name: "canary", HealthySeconds: 600}), isCounted: true, expectedMissing: 50 * time.Minute},
		"latest check failed":           {robot: checked, answer: buildAnswer(protocol.RobotHealth{Name: "canary", HealthySeconds: 3600, IsFailing: true}), isCounted: true, expectedMissing: time.Second},
		"leader of release 3 took over": {robot: checked, answer: &SiteAnswer{RobotNames: []string{"canary"}}, isCounted: true, expectedMissing: time.Hour},
		"offline":                       {robot: SoakRobot{Site: "lab", Name: "canary", Blocker: "offline"}, answer: buildAnswer(healthy), allowsUnchecked: true},
		"unchecked":                     {robot: SoakRobot{Site: "lab", Name: "canary"}, answer: buildAnswer(healthy)},
		"unchecked, allowed":            {robot: SoakRobot{Site: "lab", Name: "canary"}, answer: &SiteAnswer{RobotNames: []string{"canary"}}, allowsUnchecked: true, isCounted: true},
	} {
		soak := Soak{protocol.SoakPolicy{SoakSeconds: 3600, MinActivePercent: 1, AllowsUnchecked: test.allowsUnchecked}, []SoakRobot{test.robot}}
		require.Equal(t, test.isCounted, soak.AssessReports().IsMet(), name)
		answers := map[string]SiteAnswer{}
		if test.answer != nil {
			answers["lab"] = *test.answer
		}
		actual := soak.AssessAnswers(answers, 0)
		require.Equal(t, test.isCounted && test.expectedMissing == 0, actual.IsMet(), name)
		require.Equal(t, test.expectedMissing, actual.MissingDuration, name)
	}

	require.False(t, Soak{SoakPolicy: protocol.SoakPolicy{MinActivePercent: 1}}.AssessReports().IsMet(), "a stage without robots")

	soak := Soak{protocol.SoakPolicy{SoakSeconds: 60, MinActivePercent: 50}, []SoakRobot{checked, {Site: "lab", Name: "other", CheckInterval: time.Hour}}}
	require.Equal(t, interval, soak.AssessReports().CheckInterval)
	answers := map[string]SiteAnswer{"lab": *buildAnswer(healthy, protocol.RobotHealth{Name: "other", IsFailing: true})}
	require.False(t, soak.AssessAnswers(answers, 0).IsMet(), "a failure that is not yet reported")
	require.True(t, soak.AssessAnswers(answers, 1).IsMet())
}
