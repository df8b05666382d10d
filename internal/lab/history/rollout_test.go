package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const followedTag = "rollouts:stable"

func newCommand(second int64, action string, sequence uint64, digest string, command Command) Operation {
	return withInterval(second, second, Operation{Kind: KindCommand, Reference: followedTag, RolloutAction: action, Sequence: sequence, Digest: digest, Command: command})
}

// newEvent describes a tag that names version, and whose candidate "b" goes to selected.
func newEvent(sequence uint64, version, stageState string, stageIndex int, selected ...string) Operation {
	event := Event{Selected: selected, Versions: map[string]string{"canary": version, "peer": version}, StageState: stageState, StageIndex: stageIndex}
	for _, robot := range selected {
		event.Candidate, event.Versions[robot] = "b", "b"
	}
	return withInterval(100, 101, Operation{Kind: KindTagEvent, Reference: followedTag, Sequence: sequence, Digest: version, Event: event})
}

func newRobotOperation(second int64, kind Kind, robot string, sequence uint64, digest string) Operation {
	return withInterval(second, second, Operation{Kind: kind, Reference: followedTag, Client: robot, Site: "site1", Sequence: sequence, Digest: digest, ProcessID: 1})
}

func newWatch(second int64, sequence uint64) Operation {
	return withInterval(second, second, Operation{Kind: KindWatchTag, Reference: followedTag, Sequence: sequence})
}

// newCanaryHistory starts "b" on the canary at second 10, with a soak of 10 s that is to be followed by the tag's move.
func newCanaryHistory(allowsUnchecked bool) History {
	stages := []Stage{{Robots: []string{"canary", "peer"}, RobotsPerSite: 1}, {MovesTag: true}}
	return History{
		withInterval(1, 1, Operation{Kind: KindEnroll, Client: "canary", Site: "site1", HasPublisherKeys: true}),
		withInterval(1, 1, Operation{Kind: KindEnroll, Client: "peer", Site: "site1"}),
		withInterval(1, 1, Operation{Kind: KindLimitRestarts, Site: "site1", RestartLimit: 1}),
		withInterval(1, 1, Operation{Kind: KindSign, Digest: "a"}),
		newCommand(2, "set", 1, "a", Command{}), newEvent(1, "a", "", 0),
		newRobotOperation(3, KindHook, "canary", 1, "a"), newRobotOperation(3, KindHook, "peer", 1, "a"),
		newRobotOperation(4, KindHealthCheck, "canary", 1, "a"), newRobotOperation(4, KindHealthCheck, "peer", 1, "a"),
		newCommand(10, "start", 2, "b", Command{Stages: stages, Soak: 10 * time.Second, MinActivePercent: 100, AllowsUnchecked: allowsUnchecked}),
	}
}

func TestRolloutCheckersClassifyHistories(t *testing.T) {
	t.Parallel()
	signature := withInterval(9, 9, Operation{Kind: KindSign, Digest: "b"})
	start := newEvent(2, "a", stagesRunning, 0, "canary")
	newCheck := func(second int64) Operation { return newRobotOperation(second, KindHealthCheck, "canary", 3, "b") }
	restarting := History{signature, start, newRobotOperation(11, KindHook, "canary", 3, "b")}
	active := slices.Concat(restarting, History{newCheck(12)})
	soaked := slices.Concat(active, History{newCheck(22)})
	completion := History{newWatch(22, 2), newWatch(23, 4), newEvent(4, "b", "completed", 1)}

	checkAfterRestart, failedCheck := newCheck(22), newCheck(12)
	checkAfterRestart.ProcessID, failedCheck.Outcome = 2, OutcomeFailed
	paused, pinned := newEvent(4, "a", stagesRunning, 0, "canary"), newEvent(4, "a", stagesRunning, 0, "canary")
	paused.Event.IsPaused = true
	pinned.Event.Versions["peer"], pinned.Event.PinCount = "c", 1
	laterCompletion := History{newWatch(24, 8), newEvent(8, "b", "completed", 1)}
	peerHook := newRobotOperation(13, KindHook, "peer", 3, "a")

	for name, testCase := range map[string]struct {
		operations      History
		allowsUnchecked bool
		expected        []string
	}{
		"stage advances after its soak": {operations: slices.Concat(soaked, completion, History{newRobotOperation(24, KindHook, "peer", 4, "b")})},

		"unselected robot runs its hook":     {operations: History{start, newRobotOperation(11, KindHook, "peer", 3, "b")}, expected: []string{SelectedRobots}},
		"hook precedes its event":            {operations: slices.Concat(soaked, completion, History{newRobotOperation(21, KindHook, "peer", 4, "b")}), expected: []string{SelectedRobots}},
		"stage selects too many robots":      {operations: History{newEvent(2, "a", stagesRunning, 0, "canary", "peer")}, expected: []string{SelectedRobots}},
		"start moves the tag":                {operations: History{newEvent(2, "b", stagesRunning, 0)}, expected: []string{SelectedRobots}},
		"robot is pinned":                    {operations: History{start, newCommand(11, "pin", 4, "c", Command{Robot: "peer"}), pinned}},
		"pin applies to another robot":       {operations: History{start, newCommand(11, "pin", 4, "c", Command{Robot: "canary"}), pinned}, expected: []string{SelectedRobots}},
		"robots pull their own versions":     {operations: History{signature, start, newRobotOperation(11, KindPull, "canary", 3, "b"), newRobotOperation(12, KindPull, "peer", 3, "a")}},
		"canary pulls its site's version":    {operations: History{start, newRobotOperation(11, KindPull, "canary", 3, "a")}, expected: []string{RobotViews}},
		"pull is stale":                      {operations: History{start, newRobotOperation(11, KindPull, "canary", 1, "a")}, expected: []string{RobotViews}},
		"status lags":                        {operations: History{start, newRobotOperation(11, KindStatus, "canary", 1, "a")}},
		"acknowledged command has no event":  {expected: []string{RobotViews}},
		"export precedes the ready image":    {operations: History{start, newRobotOperation(11, KindStatus, "peer", 3, "a"), newExport(12, 1)}},
		"checks cover too little time":       {operations: slices.Concat(active, History{newCheck(21)}, completion), expected: []string{SoakedStages}},
		"agent restarts during the soak":     {operations: slices.Concat(active, History{checkAfterRestart}, completion), expected: []string{SoakedStages}},
		"unchecked robot is allowed":         {operations: slices.Concat(active, completion), allowsUnchecked: true},
		"unchecked robot is never healthy":   {operations: slices.Concat(restarting, completion), allowsUnchecked: true, expected: []string{SoakedStages}},
		"stage begins twice":                 {operations: slices.Concat(soaked, completion, History{newEvent(5, "b", "completed", 1)}), expected: []string{SoakedStages}},
		"registry pauses by itself":          {operations: History{start, paused}},
		"paused rollout advances":            {operations: slices.Concat(soaked, History{paused}, laterCompletion), expected: []string{SoakedStages}},
		"resumption does not restart a soak": {operations: slices.Concat(soaked, History{paused, newCommand(20, "resume", 6, "", Command{}), newEvent(6, "a", stagesRunning, 0, "canary")}, laterCompletion), expected: []string{SoakedStages}},

		"restarts follow each other":       {operations: slices.Concat(active, History{peerHook})},
		"restarts overlap":                 {operations: slices.Concat(restarting, History{peerHook}), expected: []string{RestartLimit}},
		"agent of release 3 restarts":      {operations: slices.Concat(active, History{withInterval(2, 2, Operation{Kind: KindEnroll, Client: "peer", Site: "site1", IsRelease3: true}), peerHook}), expected: []string{RestartLimit}},
		"restart follows a failed check":   {operations: slices.Concat(restarting, History{failedCheck, peerHook}), expected: []string{RestartLimit}},
		"robot with keys runs unsigned":    {operations: restarting[1:], expected: []string{SignedImages}},
		"signature follows the hook":       {operations: slices.Concat(restarting[1:], History{withInterval(12, 13, signature)}), expected: []string{SignedImages}},
		"signature is of another key":      {operations: slices.Concat(restarting[1:], History{withInterval(9, 9, Operation{Kind: KindSignInvalidly, Digest: "b"})}), expected: []string{SignedImages}},
		"robot without keys runs unsigned": {operations: History{newEvent(2, "a", stagesRunning, 0, "peer"), newRobotOperation(11, KindHook, "peer", 3, "b")}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, testCase.expected, listFailedCheckers(0, slices.Concat(newCanaryHistory(testCase.allowsUnchecked), testCase.operations)...))
		})
	}
}

func newExport(second int64, sequence uint64) Operation {
	export := newRobotOperation(second, KindExport, "peer", sequence, "a")
	export.Content = "files of a"
	return export
}
