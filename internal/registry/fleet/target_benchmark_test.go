package fleet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// The scale target: most sites have one robot, and every 250th has 251.
const (
	targetSiteCount, targetTagCount = 50_000, 50
	largeSiteInterval               = 250
)

func formatTargetSite(siteIndex int) string { return fmt.Sprintf("warehouse-%05d", siteIndex) }

func formatTargetTag(siteIndex int) protocol.Reference {
	return protocol.Reference{Repository: "robot/application", Tag: fmt.Sprint("channel-", siteIndex%targetTagCount)}
}

// buildTargetSite returns the writes that enroll the robots of a site, and store their reports.
func buildTargetSite(store *metadata.Store, siteIndex int) (writes []kv.Operation) {
	site, tag, robotCount := formatTargetSite(siteIndex), formatTargetTag(siteIndex), 1
	if siteIndex%largeSiteInterval == 0 {
		robotCount += largeSiteInterval
	}
	version := byte(siteIndex % (2 * targetTagCount))
	record := siteRecord{Robots: map[string]robotRecord{}, Grants: map[string][]grantRecord{site: {{TokenID: "0123456789abcdef"}}}}
	for index := range robotCount {
		name := fmt.Sprintf("picker-%05d-%03d", siteIndex, index)
		key := object.ComputeDigest([]byte(name))
		robot := metadata.NewRobot(site, protocol.EnrollRequest{Robot: name, PublicKey: key[:], StoreLocation: key, FollowedTags: []protocol.Reference{tag}})
		robot.TokenID = key.Hex()[:protocol.TokenIDLength]
		token := map[int]any{1: protocol.TokenInfo{ID: robot.TokenID, Scope: protocol.ScopeSite, Site: site, Robot: name}, 2: key, 3: robot.KeyDigest()}
		writes = append(writes, kv.NewTable[metadata.Robot](store.KV, "robots").Put(robot.KeyDigest().Hex()[:32], robot), kv.NewTable[any](store.KV, "tokens").Put(robot.TokenID, token))
		record.Robots[name] = robotRecord{
			State:      protocol.RobotState{Images: []protocol.ImageStatus{{Reference: tag, Digest: object.Digest{1, version}, Sequence: 1}}},
			ReadyTimes: []int64{time.Now().Unix()}, LayerPullBytes: int64(siteIndex), IsReported: true, KeyID: protocol.ComputeKeyID(key[:]),
			Agent:            protocol.AgentInfo{Version: "4.0.0", Platform: "linux/arm64", Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs())},
			PreviousVersions: []protocol.Reference{{Repository: tag.Repository, Digest: object.Digest{2, version}}},
		}
	}
	return append(writes, kv.NewTable[siteRecord](store.KV, "site-status").Put(site, record.shortenRecord(true)))
}

func storeTargetFleet(b *testing.B, backend kv.Backend) {
	store := metadatatest.OpenStore(b, backend, "writer")
	defer store.Close()
	require.NoError(b, store.Format.CompleteUpgrade(b.Context()))
	var writes []kv.Operation
	for siteIndex := range targetSiteCount {
		writes = append(writes, buildTargetSite(store, siteIndex)...)
	}
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		_, err := store.KV.Commit(b.Context(), kv.Transaction{Then: batch})
		require.NoError(b, err)
	}
}

func measureHeapMegabytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

// recordTargetActivity gives each site a session on one of five nodes, and traffic on two. They save checkpoints, and f polls them.
func recordTargetActivity(f *testFleet) {
	const nodeCount = 5
	for nodeIndex := range nodeCount {
		node := f.Service
		if nodeIndex > 0 {
			name := fmt.Sprint("node-", nodeIndex)
			node = &Service{config: Config{NodeName: name}, store: f.store, checkpoints: f.checkpoints, activity: newActivityTable(name)}
		}
		for siteIndex := range targetSiteCount {
			if site := formatTargetSite(siteIndex); (siteIndex+nodeIndex)%nodeCount < 2 {
				node.activity.updateSite(site, func(activity *siteActivity) {
					activity.addBytes(1000, formatMonth(time.Now()))
					activity.setSession(site, sessionActivity{Order: grantOrder{Epoch: uint64(nodeIndex)}, IsOpen: true})
				})
			}
		}
		node.saveCheckpoint(f.Context())
		require.NoError(f, f.checkpoints.mirror.Sync(f.Context()))
		if nodeIndex > 0 {
			var changes activityChanges
			sent, _ := node.activity.answerPoll(f.Context(), activityCursor{AcceptsEncodedSites: true})
			require.NoError(f, protocol.Unmarshal(protocol.Marshal(sent), &changes))
			f.activity.finishPoll(f.activity.nodes[node.config.NodeName], changes, nil)
			f.activity.nodes[node.config.NodeName].pollTime = time.Now().Add(time.Hour) // No further poll runs.
		}
	}
}

// releaseTargetTags sets every tag, and records its baseline.
func releaseTargetTags(f *testFleet) {
	var objects object.MemoryStore
	digest, err := manifest.StoreVersion(f.Context(), &objects, &manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: "linux/arm64", Manifest: object.Digest{1}}}})
	require.NoError(f, err)
	content, err := object.ReadAll(f.Context(), &objects, digest, manifest.MaxVersionSize)
	require.NoError(f, err)
	releaseCount := 0
	f.recordBaselines(f.Context(), func(ctx context.Context) (protocol.TagEvent, error) {
		if releaseCount++; releaseCount > targetTagCount {
			return protocol.TagEvent{}, io.EOF
		}
		tag := formatTargetTag(releaseCount)
		_, err := f.store.Versions.CommitVersion(ctx, metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: tag.Repository, Tag: tag.Tag, Content: content})
		require.NoError(f, err)
		return f.store.Tags.GetTag(ctx, tag)
	})
}

// listAllPages reads and encodes what "wisp fleet status" requests, and returns the number of robots.
func listAllPages(f *testFleet) (robotCount int) {
	for query := (protocol.FleetQuery{PageSize: 20_000}); ; {
		status, err := f.GetStatus(f.Context(), query)
		require.NoError(f, err)
		protocol.Marshal(status)
		if robotCount, query.AfterSite = robotCount+len(status.Robots), status.LastSite; status.LastSite == "" {
			return robotCount
		}
	}
}

// runWithCPUTime is b.Run for a loop over operation. It also reports the CPU time of the process.
func runWithCPUTime(b *testing.B, name string, operation func()) {
	readCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	b.Run(name, func(b *testing.B) {
		startSeconds := readCPUSeconds()
		for b.Loop() {
			operation()
		}
		b.ReportMetric(1000*(readCPUSeconds()-startSeconds)/float64(b.N), "CPU-ms/op")
	})
}

// BenchmarkTargetFleet measures what 100,000 robots in 50,000 sites cost a node without connections.
func BenchmarkTargetFleet(b *testing.B) {
	backend := metadatatest.StartBackend(b)
	storeTargetFleet(b, backend)

	emptyHeap, startTime := measureHeapMegabytes(), time.Now()
	store := metadatatest.OpenStore(b, backend, "node")
	identityDuration, identityHeap := time.Since(startTime), measureHeapMegabytes()
	startTime = time.Now()
	f := openTestFleet(b, store, "node")
	statusDuration, statusHeap := time.Since(startTime), measureHeapMegabytes()
	recordTargetActivity(f)
	activityHeap := measureHeapMegabytes()
	startTime = time.Now()
	releaseTargetTags(f)
	releaseDuration, baselineHeap := time.Since(startTime), measureHeapMegabytes()

	for _, view := range []struct {
		name  string
		query protocol.FleetQuery
		// changedSiteCount sites report before each query.
		changedSiteCount int
	}{
		{"totals/all-changed", protocol.FleetQuery{Detail: protocol.DetailTotals}, targetSiteCount},
		{"totals/5000-changed", protocol.FleetQuery{Detail: protocol.DetailTotals}, 5000},
		{"totals/unchanged", protocol.FleetQuery{Detail: protocol.DetailTotals}, 0},
		{"page-of-1000", protocol.FleetQuery{PageSize: 1000}, 0},
	} {
		runWithCPUTime(b, view.name, func() {
			for siteIndex := range view.changedSiteCount {
				f.summaries.recordChange(formatTargetSite(siteIndex), false)
			}
			status, err := f.GetStatus(b.Context(), view.query)
			require.NoError(b, err)
			require.Equal(b, 100_000, status.Totals.RobotCount)
		})
	}
	runWithCPUTime(b, "all-pages", func() { require.Equal(b, 100_000, listAllPages(f)) })
	runWithCPUTime(b, "metrics", func() {
		request := httptest.NewRequestWithContext(b.Context(), http.MethodGet, "/metrics", nil)
		request.Header.Set("Accept-Encoding", "gzip")
		response := httptest.NewRecorder()
		telemetry.NewMetricsHandler(f.ReadGauges).ServeHTTP(response, request)
		require.Greater(b, response.Body.Len(), targetSiteCount)
	})
	runWithCPUTime(b, "activity-poll", func() {
		var changes activityChanges
		sent, _ := f.activity.answerPoll(b.Context(), activityCursor{AcceptsEncodedSites: true})
		require.NoError(b, protocol.Unmarshal(protocol.Marshal(sent), &changes))
		f.activity.finishPoll(&nodeActivity{sites: map[string]siteActivity{}}, changes, nil)
	})
	b.Run("tag-counts", func(b *testing.B) {
		for b.Loop() {
			fleet, err := f.summarizeFleet(b.Context())
			require.NoError(b, err)
			require.Len(b, fleet.totals, targetTagCount)
		}
		b.ReportMetric(releaseDuration.Seconds(), "release-s")
		b.ReportMetric(identityHeap-emptyHeap, "identity-MB")
		b.ReportMetric(statusHeap-identityHeap, "records-MB")
		b.ReportMetric(activityHeap-statusHeap, "activity-MB")
		b.ReportMetric(baselineHeap-activityHeap, "baselines-MB")
		b.ReportMetric(measureHeapMegabytes()-baselineHeap, "summaries-MB")
		b.ReportMetric((identityDuration + statusDuration).Seconds(), "load-s")
	})
	runtime.KeepAlive(f)
}
