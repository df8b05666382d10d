package fleet

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/dashboard"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestReadyTimeIsTheEndOfAWaitOrHealthCheck(t *testing.T) {
	var record robotRecord
	for index, step := range []struct {
		isLocked, isPending bool
		expectedTime        int64
	}{{true, true, 1}, {false, true, 1}, {false, false, 3}, {true, false, 3}} {
		state := buildState(1)
		state.Images[0].IsUpdateLocked, state.Images[0].IsHealthCheckPending = step.isLocked, step.isPending
		record = record.applyState(state, int64(index+1), nil)
		require.Equal(t, []int64{step.expectedTime}, record.ReadyTimes, index)
	}
}

func TestDownloadHasTheTimeOfItsReport(t *testing.T) {
	f := newTestFleet(t)
	robot, startTime := f.addRobot("picker"), f.Now().Unix()
	report := buildReport(buildState(1), robot)
	report.Progress = &protocol.DownloadProgress{IsRunning: true, Percent: 51}
	f.openSession(robot, 1).HandleMessage(report)
	require.GreaterOrEqual(t, f.getStatus().Sites[0].Download.ReportTime, startTime)
}

func TestEventForOneSiteKeepsOnlyItsOwnPinsAndRobots(t *testing.T) {
	event := protocol.TagEvent{StagePlan: &protocol.StagePlan{Stages: []string{"site=depot-2"}}, Rollout: protocol.Rollout{
		Robots: []string{"depot-2/01", "depot/02"}, ReachedRobots: []string{"depot-2/01", "depot/02"}, PauseReason: "failed at depot-2",
		Pins: map[string]object.Digest{"depot": {1}, "depot/03": {2}, "depot-2": {3}, "depot-2/04": {4}},
	}}
	expected := protocol.Rollout{Robots: []string{"depot/02"}, ReachedRobots: []string{"depot/02"}, Pins: map[string]object.Digest{"depot": {1}, "depot/03": {2}}}
	require.Equal(t, protocol.TagEvent{Rollout: expected}, omitOtherSites(event, "depot"))
	require.Len(t, event.Rollout.Pins, 4)
}

// BenchmarkPage renders the fleet page for 100,000 robots in 50,000 sites, during a stage that selects half of them.
func BenchmarkPage(b *testing.B) {
	backend := metadatatest.StartBackend(b)
	storeTargetFleet(b, backend)
	f := rolloutFleet{testFleet: openTestFleet(b, metadatatest.OpenStore(b, backend, "node"), "node")}
	tag, admin := formatTargetTag(0), access.Principal{Scope: protocol.ScopeAdmin}
	_, err := f.store.Tags.SetTag(b.Context(), protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: f.pushVersion("v1", ""), Target: tag})
	require.NoError(b, err)
	_, err = f.changeRollout(access.WithPrincipal(b.Context(), admin), protocol.RolloutChange{
		RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: tag, Source: f.pushVersion("v2", ""),
		StagePlan: &protocol.StagePlan{Stages: []string{"percent=99"}, FailurePolicy: protocol.PauseOnFailure, SoakPolicy: protocol.SoakPolicy{MinActivePercent: 100}},
	})
	require.NoError(b, err)

	router := access.NewRouter(func(*http.Request) (access.Principal, error) { return admin, nil })
	dashboard.RegisterRoutes(router, f.Service, nil)
	for name, query := range map[string]string{"overview": "", "site": "site=" + formatTargetSite(0), "selector": "selector=!role", "search": "search=picker-49999"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				response := httptest.NewRecorder()
				router.ServeHTTP(response, httptest.NewRequestWithContext(b.Context(), http.MethodGet, "/fleet?"+query, nil))
				require.Equal(b, http.StatusOK, response.Code)
				b.ReportMetric(float64(response.Body.Len())/1000, "kB")
			}
		})
	}
}
