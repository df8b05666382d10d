package planner_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

type fileContents map[string][]byte

func (f fixture) pushContents(files fileContents) protocol.PlanRequest {
	directory := f.TempDir()
	for path, content := range files {
		require.NoError(f, os.WriteFile(filepath.Join(directory, path), content, 0o600))
	}
	return f.pushDirectory(object.ComputeDigest([]byte(directory)).Hex(), directory)
}

// siteModel downloads and decodes plans as a leader does.
type siteModel struct {
	fixture
	objects   object.MemoryStore
	manifests []object.Digest
	plans     map[object.Digest]*receivedPlan
	// bundleBytes counts the received bytes of bundles.
	bundleBytes int
}

type receivedPlan struct {
	protocol.Plan
	parts    [][]byte
	received protocol.SegmentSet
}

func (p *receivedPlan) listPartSizes() (sizes []int64) {
	for _, part := range p.parts {
		sizes = append(sizes, int64(len(part)))
	}
	return sizes
}

func (p *receivedPlan) countBundleBytes() int {
	return int(protocol.NewPartSet(1, p.PartCount).CountBytes(p.listPartSizes()))
}

// openBundle fails at the first segment that has not been received.
func (p *receivedPlan) openBundle(_ context.Context, index int) (io.ReadCloser, error) {
	content := p.parts[index+1]
	for segment := range protocol.CountSegments(int64(len(content))) {
		if !p.received.HasSegment(index+1, segment) {
			return io.NopCloser(io.MultiReader(bytes.NewReader(content[:segment*protocol.SegmentSize]), iotest.ErrReader(recipe.ErrTruncated))), nil
		}
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}

func newSiteModel(f fixture, held fileContents) *siteModel {
	s := &siteModel{fixture: f, plans: map[object.Digest]*receivedPlan{}}
	s.installPlan(s.requestPlan(f.pushContents(held)))
	s.bundleBytes, s.plans = 0, map[object.Digest]*receivedPlan{}
	return s
}

func (s *siteModel) addClaims(request protocol.PlanRequest) protocol.PlanRequest {
	request.Bases = s.manifests
	for _, plan := range s.plans {
		request.Claims = append(request.Claims, protocol.Claim{Plan: plan.ID, Received: plan.received, IsRecent: true})
	}
	return request
}

func (s *siteModel) requestPlan(request protocol.PlanRequest) *receivedPlan {
	plan, err := servertest.CallRoute(s, s.registry, protocol.CreatePlan, s.addClaims(request)).Plan.DecodeUnverified()
	require.NoError(s, err)
	created := &receivedPlan{Plan: plan}
	for index := range plan.PartCount {
		descriptor, err := servertest.CallRoute(s, s.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: index}).DecodeUnverified()
		require.NoError(s, err)
		content, err := object.ReadAll(s.Context(), s.cluster.Nodes[0].Packs, descriptor.Part.Digest, descriptor.Part.Size)
		require.NoError(s, err)
		created.parts = append(created.parts, content)
	}
	s.plans[plan.ID] = created
	return created
}

func (s *siteModel) receiveSegments(plan *receivedPlan, segments protocol.SegmentSet) {
	added := segments.Intersection(protocol.NewPartSet(1, plan.PartCount)).Difference(plan.received)
	s.bundleBytes += int(added.CountBytes(plan.listPartSizes()))
	plan.received = plan.received.Union(added)
}

// receiveStart receives the inputs of plan, and the first segments of its bundles up to byteCount.
func (s *siteModel) receiveStart(plan *receivedPlan, byteCount int) {
	for _, source := range plan.Inputs.Sources {
		s.receiveSegments(s.plans[source.Plan], source.Segments)
	}
	for index := 1; index < plan.PartCount && byteCount > 0; index++ {
		size := len(plan.parts[index])
		s.receiveSegments(plan, protocol.NewSegmentSet(protocol.SegmentRange{Part: index, SegmentCount: protocol.CountSegments(int64(min(size, byteCount)))}, int64(size)))
		byteCount -= size
	}
}

func (s *siteModel) loadUpdate(plan *receivedPlan) *recipe.Update {
	for _, source := range plan.Inputs.Sources {
		yielding := s.plans[source.Plan]
		update := s.loadUpdate(yielding)
		update.SelectReceivedFiles(func(index int) bool { return yielding.received.HasSegment(index+1, 0) }, func(fileIndex int, size int64) int64 {
			for _, prefix := range plan.Inputs.Prefixes {
				if prefix.Plan == source.Plan && prefix.FileIndex == fileIndex {
					return prefix.Object.Size
				}
			}
			return size
		})
		_, err := update.Apply(s.Context(), yielding.openBundle, &s.objects, &s.objects)
		require.ErrorIs(s, err, object.ErrCorrupt)
	}

	listing, err := recipe.BuildInputManifest(plan.Inputs.ListObjects())
	require.NoError(s, err)
	_, err = manifest.Store(s.Context(), &s.objects, listing)
	require.NoError(s, err)
	update, err := recipe.Load(s.Context(), plan.parts[0], plan.Manifest, manifest.Loader{Source: &s.objects}, plan.Bases)
	require.NoError(s, err)
	return update
}

// installPlan checks that plan yields every file of its manifest.
func (s *siteModel) installPlan(plan *receivedPlan) {
	s.receiveStart(plan, plan.countBundleBytes())
	target, err := s.loadUpdate(plan).Apply(s.Context(), plan.openBundle, &s.objects, &s.objects)
	require.NoError(s, err)
	for _, info := range target.Objects() {
		_, openErr := s.objects.OpenObject(s.Context(), info.Digest)
		err = errors.Join(err, openErr)
	}
	require.NoError(s, err)
	s.manifests = append(s.manifests, plan.Manifest)
}

func editContent(content []byte, text string) []byte {
	for _, offset := range []int{100, len(content) / 4, len(content) / 2} {
		content = slices.Concat(content[:offset], []byte(text), content[offset:])
	}
	return content
}

// In each case, the cancelled builds have further files after "map", in its bundles. The site downloads none of those, and no
// byte of "map" twice.
func TestCancelledBuildsCostNoMoreThanTheLastOneAlone(t *testing.T) {
	f := startFixture(t, 1)
	noise, text := archivetest.GenerateNoise(1, 1_500_000), archivetest.GenerateText(1, 1_200_000)
	held := fileContents{"readme.txt": {1}}
	for name, testCase := range map[string]struct {
		held     fileContents
		buildMap func(edit string) []byte
	}{
		"equal stored file":     {held, func(string) []byte { return noise }},
		"edited stored file":    {held, func(edit string) []byte { return editContent(noise, edit) }},
		"equal compressed file": {held, func(string) []byte { return text }},
		"edited text":           {held, func(edit string) []byte { return editContent(text, edit) }},
		"delta below 1 MiB":     {fileContents{"map": archivetest.GenerateNoise(2, 900_000), "tile0": {1}}, func(string) []byte { return noise[:900_000] }},
		"grown file":            {fileContents{"map": noise[:700_000]}, func(edit string) []byte { return editContent(noise, edit) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixture{t, f.cluster, f.registry}
			last := f.pushContents(fileContents{"map": testCase.buildMap("last")})
			aloneBytes := newSiteModel(f, testCase.held).requestPlan(last).countBundleBytes()

			s := newSiteModel(f, testCase.held)
			for build, percentage := range []int{40, 25} {
				files := fileContents{"map": testCase.buildMap(fmt.Sprint(build))}
				for index := range 3 {
					files[fmt.Sprint("tile", index)] = archivetest.GenerateText(uint64(10*build+10+index), 100_000)
				}
				plan := s.requestPlan(f.pushContents(files))
				if build == 0 || plan.OutputSize > 400_000 {
					s.receiveStart(plan, min(aloneBytes*percentage/100, plan.countBundleBytes()/2))
				}
			}
			s.installPlan(s.requestPlan(last))
			t.Logf("%d bytes, and %d bytes without the cancelled builds", s.bundleBytes, aloneBytes)
			require.LessOrEqual(t, s.bundleBytes, aloneBytes+4*protocol.SegmentSize)
		})
	}
}

func TestReviewReplacesAPlanOnlyIfThatSavesBytes(t *testing.T) {
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	shared := archivetest.GenerateNoise(1, 300_000)
	request := f.pushContents(fileContents{"a-model": archivetest.GenerateNoise(2, 1_500_000), "shared": shared})
	current := s.requestPlan(request)
	s.receiveStart(current, 700_000)
	reviewPlan := func() protocol.ReviewVerdict {
		review := s.addClaims(request)
		review.Current, review.IsReview = current.ID, true
		return servertest.CallRoute(t, f.registry, protocol.CreatePlan, review).Verdict
	}

	unrelated := s.requestPlan(f.pushContents(fileContents{"video.mp4": archivetest.GenerateNoise(3, 300_000)}))
	s.receiveStart(unrelated, 300_000)
	require.Equal(t, protocol.VerdictKeep, reviewPlan())

	s.receiveStart(s.requestPlan(f.pushContents(fileContents{"copy": shared})), 300_000)
	require.Equal(t, protocol.VerdictReplace, reviewPlan())
	s.installPlan(s.requestPlan(request))
	require.Less(t, s.bundleBytes, 2_100_000+1000)
}

func TestLostInputIsSentAgain(t *testing.T) {
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	files := fileContents{"first": archivetest.GenerateNoise(1, 100_000), "second": archivetest.GenerateNoise(2, 200_000)}
	s.receiveStart(s.requestPlan(f.pushContents(files)), 400_000)
	files["added"] = []byte{1}
	request := f.pushContents(files)
	plan := s.requestPlan(request)
	require.Len(t, plan.Inputs.Objects, 2)

	request.LostInputs = map[object.Digest]protocol.IndexSet{plan.ID: {0, 1}}
	require.Equal(t, plan.Inputs.Objects[1:], s.requestPlan(request).Inputs.Objects)
}

func TestLimitedSiteClaimsOnlyThePlansOfItsRepositories(t *testing.T) {
	f := startFixture(t, 1)
	robot := f.cluster.NewClient(f.enrollLimitedRobot("robot", "acme/*").Token)
	session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	epoch, shared := session.Decision.Epoch, archivetest.GenerateNoise(1, 200_000)

	pushAllowed := func(name string) protocol.PlanRequest {
		request := f.pushContents(fileContents{"shared": shared, name: {1}})
		servertest.CallRoute(t, f.registry, protocol.SetTag, protocol.SetTagRequest{
			RequestID: protocol.GenerateRequestID(), Source: protocol.Reference{Repository: "app", Digest: request.Version}, Target: allowedTag,
		})
		request.Repository, request.Epoch = allowedTag.Repository, epoch
		return request
	}
	createPlan := func(caller *client.Client, request protocol.PlanRequest, claimed ...object.Digest) protocol.Plan {
		for _, planID := range claimed {
			request.Claims = append(request.Claims, protocol.Claim{Plan: planID, Received: protocol.NewFullSegmentSet(), IsRecent: true})
		}
		plan, err := servertest.CallRoute(t, caller, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan
	}
	hidden := createPlan(f.registry, f.pushContents(fileContents{"shared": shared, "secret": {2}}))
	visible, request := createPlan(robot, pushAllowed("first")), pushAllowed("second")

	require.Equal(t, createPlan(robot, request), createPlan(robot, request, hidden.ID))
	plan := createPlan(robot, request, visible.ID)
	require.NotEmpty(t, plan.Inputs.Objects)
	require.NoError(t, callForError(f, robot, protocol.GetDescriptor, protocol.DescriptorRequest{Epoch: epoch, Plan: plan.ID}))
}

func TestMalformedClaimsFailNoRequest(t *testing.T) {
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	request := f.pushContents(fileContents{"map": archivetest.GenerateNoise(1, 1_200_000)})
	planID := s.requestPlan(request).ID
	for _, segments := range []protocol.SegmentSet{{9 << 20, 1<<20 + 3, 5}, {1<<20 + 900, 1<<20 + 901}, {1<<20 + 2}, {math.MaxUint64}, {2 << 20, 2 << 20}} {
		request.Claims, request.Current = []protocol.Claim{{Plan: planID, Received: segments, Scheduled: segments}, {Plan: request.Manifest}}, planID
		require.NoError(t, callForError(f, f.registry, protocol.CreatePlan, request), segments)
	}

	request.Claims = make([]protocol.Claim, protocol.MaxClaims+1)
	require.True(t, protocol.HasCode(callForError(f, f.registry, protocol.CreatePlan, request), protocol.CodeInvalid))
}

func TestFileIsContinuedFromTheStoppedPlanThatHasMostOfIt(t *testing.T) {
	f := startFixture(t, 1)
	content := archivetest.GenerateNoise(1, 1_500_000)
	for _, receivedSizes := range [][2]int{{300_000, 900_000}, {900_000, 300_000}} {
		s := newSiteModel(f, fileContents{"readme.txt": {1}})
		var stopped []*receivedPlan
		for index := range receivedSizes { // Neither plan has received a segment when the other is requested.
			stopped = append(stopped, s.requestPlan(f.pushContents(fileContents{"map": content, "tile": archivetest.GenerateNoise(byte(2+index), 100_000)})))
		}
		for index, size := range receivedSizes {
			s.receiveStart(stopped[index], size)
		}

		s.bundleBytes = 0
		s.installPlan(s.requestPlan(f.pushContents(fileContents{"map": content})))
		require.LessOrEqual(t, s.bundleBytes, len(content)-900_000+2*protocol.SegmentSize, receivedSizes)
	}
}

func TestStoppedPlanIsNoSourceOfAFileThatHasNotBegun(t *testing.T) {
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	content := archivetest.GenerateNoise(1, 1_500_000)
	s.receiveStart(s.requestPlan(f.pushContents(fileContents{"a-model": archivetest.GenerateNoise(2, 2_000_000), "map": content})), 300_000)
	require.Empty(t, s.requestPlan(f.pushContents(fileContents{"map": editContent(content, "edit")})).Inputs.Sources)
}

// The registry's samples miss a file with many insertions.
func TestReceivedFileIsABaseOfACopyWithManyInsertions(t *testing.T) {
	f := startFixture(t, 1)
	s := newSiteModel(f, fileContents{"readme.txt": {1}})
	shared, content := archivetest.GenerateNoise(1, 300_000), archivetest.GenerateNoise(2, 1_500_000)
	s.receiveStart(s.requestPlan(f.pushContents(fileContents{"library": shared, "map": content})), 2_000_000)

	s.bundleBytes = 0
	s.installPlan(s.requestPlan(f.pushContents(fileContents{"library": shared, "map": bytes.Join(slices.Collect(slices.Chunk(content, 2000)), []byte("edit"))})))
	require.Less(t, s.bundleBytes, len(content)/10)
}

func TestEstimateReplacesOnlyAPlanWithManyInputs(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount, fileSize, maxResponseSize = 500, 500, 300
	files, running, claim := f.startLargeDownload(fileCount, fileSize)
	files["version"], claim.IsRecent = []byte("2"), true
	request := f.pushContents(files)
	request.AllowsEstimate = true
	require.Nil(t, servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Estimate)

	request.Claims = []protocol.Claim{claim}
	response := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request)
	require.Less(t, len(protocol.Marshal(response)), maxResponseSize)
	require.EqualValues(t, fileCount*fileSize, response.Estimate.InputSize)
	require.Less(t, response.Estimate.MaxSize, int64(fileCount*fileSize/10))
	require.NotEmpty(t, protocol.FindSourceSegments(response.Estimate.Sources, running.ID))
}

func TestUpdateWaitsForScatteredFilesOnlyIfTheyExceedWhatPlansMayShare(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount, fileSize = 200, 10_000
	files, _, claim := f.startLargeDownload(fileCount, fileSize)
	for sharedCount, expectedCount := range map[int]int{6: 0, 7: 7} {
		update := fileContents{"own": testenv.GenerateContent("own", 100_000)}
		for index := range sharedCount {
			name := fmt.Sprintf("file%04d", index*fileCount/sharedCount)
			update[name] = files[name]
		}
		request := f.pushContents(update)
		request.Claims = []protocol.Claim{claim}
		plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		require.Len(t, plan.Inputs.Objects, expectedCount)
	}
}

// startLargeDownload returns files of fileSize bytes, and the claim of a site that is going to download them.
func (f fixture) startLargeDownload(fileCount, fileSize int) (fileContents, *receivedPlan, protocol.Claim) {
	files := fileContents{}
	for index := range fileCount {
		files[fmt.Sprintf("file%04d", index)] = testenv.GenerateContent(index, fileSize)
	}
	plan := (&siteModel{fixture: f, plans: map[object.Digest]*receivedPlan{}}).requestPlan(f.pushContents(files))
	claim := protocol.Claim{Plan: plan.ID}
	for index, size := range plan.listPartSizes()[1:] {
		claim.Scheduled = claim.Scheduled.Union(protocol.NewSegmentSet(protocol.SegmentRange{Part: index + 1, SegmentCount: protocol.CountSegments(size)}, size))
	}
	return files, plan, claim
}
