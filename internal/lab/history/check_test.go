package history

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	tag       = "app:stable"
	mebibytes = 1 << 20
)

// withInterval completes an operation that lasts from start to end, in seconds.
func withInterval(start, end int64, operation Operation) Operation {
	operation.Start, operation.End = time.Unix(start, 0), time.Unix(end, 0)
	if operation.Kind == KindFault {
		operation.Fault.ActiveStart, operation.Fault.ActiveEnd = operation.Start, operation.End
	}
	if operation.Outcome == "" {
		operation.Outcome = OutcomeOK
	}
	if operation.Reference == "" {
		operation.Reference = tag
	}
	return operation
}

// newResponse returns a successful operation on the image with the given name.
func newResponse(start, end int64, kind Kind, sequence uint64, image string) Operation {
	return withInterval(start, end, Operation{Kind: kind, Client: "robot1", Node: "node1", Sequence: sequence, Digest: image, Content: "files of " + image})
}

func newFault(start, end int64, target string, effects Effects) Operation {
	return withInterval(start, end, Operation{Kind: KindFault, Fault: Fault{Action: "test", Targets: []string{target}, Effects: effects}})
}

func listFailedCheckers(clockSkew time.Duration, operations ...Operation) (names []string) {
	prefix := History{newResponse(1, 2, KindPush, 1, "a"), newResponse(3, 4, KindPush, 2, "b")}
	for _, verdict := range slices.Concat(prefix, operations).RunCheckers(clockSkew) {
		if len(verdict.Violations) > 0 {
			names = append(names, verdict.Checker)
		}
	}
	return names
}

func TestCheckersClassifyHistories(t *testing.T) {
	t.Parallel()
	absent := withInterval(20, 21, Operation{Kind: KindFetch, Reference: "app@a", Outcome: OutcomeNotFound})
	newDeletion := func(outcome Outcome) Operation {
		return withInterval(10, 11, Operation{Kind: KindDeleteVersion, Reference: "app@a", Outcome: outcome})
	}
	lostPush := withInterval(5, 6, Operation{Kind: KindPush, Outcome: OutcomeFailed})
	ready, failedRun := newResponse(5, 6, KindStatus, 2, "b"), withInterval(11, 12, Operation{Kind: KindRun, Client: "robot1", Outcome: OutcomeFailed})
	repeatedWindow := withInterval(5, 30, Operation{Kind: KindUpdate, Site: "site1", MissingBytes: 4 * mebibytes, PayloadBytes: 5 * mebibytes})
	repeatedWindow.FirstReady, repeatedWindow.AllReady = time.Unix(10, 0), time.Unix(20, 0)
	newSiteFault := func(start int64, site string) Operation {
		return withInterval(start, start+1, Operation{Kind: KindFault, Site: site})
	}
	nodeFailure := withInterval(10, 30, Operation{Kind: KindFault, Fault: Fault{StallLimit: 5 * time.Second}})
	damage, current, behind := newFault(10, 20, "robot1", Effects{IsDamage: true}), RobotState{Digest: "b"}, RobotState{Digest: "a", Reason: "offline"}
	newPeerUpdate := func(seconds int64) Operation {
		return withInterval(5, 5+seconds, Operation{Kind: KindPeerUpdate, TransferTime: 2 * time.Second})
	}
	newComparison := func(kind Kind, listed []RobotState, actual ...RobotState) Operation {
		return withInterval(5, 6, Operation{Kind: kind, Digest: "b", Listed: listed, Actual: actual})
	}
	newRestore := func(outcome Outcome, restore Restore) Operation {
		return withInterval(5, 6, Operation{Kind: KindRestore, Outcome: outcome, Restore: restore})
	}
	for name, testCase := range map[string]struct {
		operations History
		expected   []string
	}{
		"deleted version is absent":         {operations: History{newDeletion(OutcomeOK), absent}},
		"indeterminate deletion":            {operations: History{newDeletion(OutcomeFailed), absent}},
		"absent after a refused deletion":   {History{newDeletion(OutcomeConflict), absent}, []string{DurablePush}},
		"fetch returns other files":         {History{withInterval(5, 6, Operation{Kind: KindFetch, Reference: "app@a", Content: "files of b"})}, []string{DurablePush}},
		"acknowledged blob is absent":       {History{withInterval(5, 6, Operation{Kind: KindOCIPush, Reference: "oci:1", Outcome: OutcomeNotFound})}, []string{DurablePush}},
		"audit fails":                       {History{withInterval(5, 6, Operation{Kind: KindAudit, Outcome: OutcomeFailed})}, []string{DurablePush}},
		"read overlaps a write":             {operations: History{newResponse(3, 9, KindGetTag, 1, "a")}},
		"stale read":                        {History{newResponse(5, 6, KindGetTag, 1, "a")}, []string{LinearizableTags}},
		"read has another digest":           {History{newResponse(5, 6, KindGetTag, 2, "a")}, []string{LinearizableTags}},
		"write is applied twice":            {History{newResponse(5, 6, KindSetTag, 4, "a")}, []string{LinearizableTags}},
		"sequence is reused":                {History{newResponse(5, 6, KindSetTag, 2, "a")}, []string{LinearizableTags}},
		"lost write takes effect later":     {operations: History{lostPush, newResponse(7, 8, KindSetTag, 3, "a"), newResponse(9, 10, KindGetTag, 4, "c")}},
		"lost write has no effect":          {operations: History{lostPush, newResponse(7, 8, KindGetTag, 2, "b")}},
		"lost write is seen, then unseen":   {History{lostPush, newResponse(7, 8, KindGetTag, 3, "c"), newResponse(9, 10, KindGetTag, 2, "b")}, []string{LinearizableTags}},
		"rollout skips a sequence":          {operations: History{withInterval(5, 6, Operation{Kind: KindSetTag, Sequence: 4, RolloutAction: "pin"})}},
		"rollout reuses a sequence":         {History{withInterval(5, 6, Operation{Kind: KindSetTag, Sequence: 2, RolloutAction: "pin"})}, []string{LinearizableTags}},
		"condition is ignored":              {History{withInterval(5, 6, Operation{Kind: KindSetTag, Sequence: 3, IfSequence: new(uint64(1))})}, []string{LinearizableTags}},
		"matching condition is refused":     {History{withInterval(5, 6, Operation{Kind: KindSetTag, Outcome: OutcomeConflict, IfSequence: new(uint64(2))})}, []string{LinearizableTags}},
		"sequence survives deletion":        {operations: History{withInterval(5, 6, Operation{Kind: KindDeleteTag}), newResponse(7, 8, KindSetTag, 3, "a")}},
		"deleted tag is read":               {History{withInterval(5, 6, Operation{Kind: KindDeleteTag}), newResponse(7, 8, KindGetTag, 2, "b")}, []string{LinearizableTags}},
		"container has mixed files":         {History{withInterval(5, 6, Operation{Kind: KindRun, Content: "mixed"})}, []string{AtomicImage}},
		"export has the previous files":     {History{withInterval(5, 6, Operation{Kind: KindExport, Digest: "b", Content: "files of a"})}, []string{AtomicImage}},
		"empty robot cannot start":          {operations: History{failedRun}},
		"robot loses its image":             {History{ready, failedRun}, []string{AtomicImage}},
		"wiped robot cannot start":          {operations: History{ready, newFault(7, 8, "robot1", Effects{IsDiskLoss: true}), failedRun}},
		"wipe of another robot":             {History{ready, newFault(7, 8, "robot2", Effects{IsDiskLoss: true}), failedRun}, []string{AtomicImage}},
		"start fails during a partition":    {History{ready, newFault(10, 20, "robot1", Effects{IsPartition: true}), failedRun}, []string{AtomicImage, PartitionSafety}},
		"isolated node answers":             {History{newFault(10, 20, "node1", Effects{IsPartition: true, IsIsolation: true}), newResponse(11, 12, KindGetTag, 2, "b")}, []string{PartitionSafety}},
		"robot reverts after a power loss":  {History{ready, newFault(7, 8, "robot1", Effects{IsPowerLoss: true}), newResponse(9, 10, KindExport, 1, "a")}, []string{MonotonicRobots}},
		"window is repeated after a fault":  {operations: History{repeatedWindow, newFault(7, 8, "node1", Effects{})}},
		"window is repeated without faults": {History{repeatedWindow, newFault(31, 32, "node1", Effects{})}, []string{SingleTransfer}},
		"window is repeated after a delay":  {History{repeatedWindow, newFault(7, 8, "node1", Effects{IsDelay: true})}, []string{SingleTransfer}},
		"node fails after the download":     {History{repeatedWindow, newFault(11, 12, "node1", Effects{})}, []string{SingleTransfer}},
		"robot fails before all are ready":  {operations: History{repeatedWindow, newSiteFault(11, "site1")}},
		"robot fails after all are ready":   {History{repeatedWindow, newSiteFault(21, "site1")}, []string{SingleTransfer}},
		"robot of another site fails":       {History{repeatedWindow, newSiteFault(7, "site2")}, []string{SingleTransfer}},
		"stale epoch gets a plan":           {History{newResponse(5, 6, KindAcquireLease, 2, ""), newResponse(7, 8, KindRequestPlan, 1, "")}, []string{LeaseFencing}},
		"epoch has two holders":             {History{newResponse(5, 6, KindAcquireLease, 2, ""), withInterval(5, 6, Operation{Kind: KindAcquireLease, Client: "robot2", Sequence: 2})}, []string{LeaseFencing}},
		"push stalls for 5 s":               {operations: History{nodeFailure, newResponse(10, 16, KindPush, 3, "c")}},
		"push stalls for 6 s":               {History{nodeFailure, newResponse(10, 17, KindPush, 3, "c")}, []string{BoundedStall}},
		"robot stays behind":                {History{newResponse(5, 6, KindStatus, 1, "a")}, []string{Convergence}},
		"damaged robot cannot start":        {operations: History{ready, damage, failedRun}},
		"damaged robot exports other files": {History{damage, withInterval(11, 12, Operation{Kind: KindExport, Client: "robot1", Content: "corrupt"})}, []string{ContainedDamage}},
		"peers wait for 15 s":               {operations: History{newPeerUpdate(17)}},
		"peers wait for 16 s":               {History{newPeerUpdate(18)}, []string{ContainedDamage}},
		"wait ignores a robot":              {History{newComparison(KindRolloutWait, nil, current, behind)}, []string{TruthfulFleet}},
		"wait ignores an unknown robot":     {operations: History{newComparison(KindRolloutWait, nil, current, RobotState{IsUnknown: true})}},
		"status lags":                       {operations: History{newComparison(KindFleetStatus, []RobotState{behind}, current)}},
		"status is ahead":                   {History{newComparison(KindFleetStatus, []RobotState{current, current, behind}, current, behind)}, []string{TruthfulFleet}},
		"status omits a robot":              {History{newComparison(KindFleetStatus, []RobotState{current}, current, behind)}, []string{TruthfulFleet}},
		"status has no reason":              {History{newComparison(KindFleetStatus, []RobotState{{Digest: "a"}}, behind)}, []string{TruthfulFleet}},
		"restore names its loss":            {operations: History{newRestore(OutcomeFailed, Restore{IsDamaged: true, LostVersions: []string{"a"}, Output: "lost a"})}},
		"restore hides its loss":            {History{newRestore(OutcomeOK, Restore{IsDamaged: true, LostVersions: []string{"a"}})}, []string{RestorableBackup}},
		"restore loses more than it names":  {History{newRestore(OutcomeFailed, Restore{IsDamaged: true, LostVersions: []string{"a", "b"}, Output: "lost a"})}, []string{RestorableBackup}},
		"restore names an intact version":   {History{newRestore(OutcomeFailed, Restore{IsDamaged: true, LostVersions: []string{"a"}, MisreportedVersions: []string{"a"}, Output: "lost a"})}, []string{RestorableBackup}},
		"verified backup is not restored":   {History{newRestore(OutcomeFailed, Restore{IsDamaged: true, IsVerified: true})}, []string{RestorableBackup}},
		"daemon crashes":                    {History{withInterval(5, 6, Operation{Kind: KindCrash, Outcome: OutcomeFailed})}, []string{Convergence}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, testCase.expected, listFailedCheckers(0, testCase.operations...))
		})
	}
}

func TestClockSkewAppliesOnlyToPulls(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{LinearizableTags}, listFailedCheckers(0, newResponse(5, 6, KindPull, 1, "a")))
	require.Empty(t, listFailedCheckers(2*time.Second, newResponse(5, 6, KindPull, 1, "a")))
	require.Equal(t, []string{LinearizableTags}, listFailedCheckers(2*time.Second, newResponse(5, 6, KindGetTag, 1, "a")))
}

func TestRecorderAppendsAndLoadFilesSorts(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	for _, operation := range []Operation{newResponse(3, 4, KindGetTag, 2, "b"), newResponse(1, 2, KindPush, 1, "a")} {
		recorder, err := OpenRecorder(path)
		require.NoError(t, err)
		recorder.RecordOperation(operation)
		require.NoError(t, recorder.Close())
	}
	actual, err := LoadFiles(path)
	require.NoError(t, err)
	require.Len(t, actual, 2)
	require.Equal(t, []string{"a", "b"}, []string{actual[0].Digest, actual[1].Digest})

	require.NoError(t, os.WriteFile(path, []byte(`{"version": 2}`), 0o644))
	_, err = LoadFiles(path)
	require.ErrorContains(t, err, "operation 1: expected version 1, actual version 2")
}

func FuzzDecodeOperations(f *testing.F) {
	f.Add([]byte(`{"version":1,"kind":"push","outcome":"ok","reference":"a:b","sequence":1}` + "\n" + `{"version":1,"kind":"fault","fault":{"stall_limit_ns":1}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if operations, err := decodeOperations(bytes.NewReader(data)); err == nil {
			require.Len(t, operations.RunCheckers(0), len(checkers))
		}
	})
}
