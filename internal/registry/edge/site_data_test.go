package edge_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// pushFiles returns the request for the plan without bases.
func (f *fixture) pushFiles(repository string, content []byte) protocol.PlanRequest {
	directory := f.t.TempDir()
	require.NoError(f.t, os.WriteFile(filepath.Join(directory, "file"), content, 0o600))
	options := ociimage.SourceOptions{}
	if protocol.IsSiteData(repository) {
		servertest.CallRoute(f.t, f.admin, protocol.PrepareSiteData, protocol.SiteDataRequest{Repository: repository})
		options.DataRepository = repository
	}
	source, err := ociimage.OpenWithOptions(f.t.Context(), "files:"+directory, options)
	require.NoError(f.t, err)
	defer source.Close()
	result, err := push.PublishImages(f.t.Context(), f.admin, source.Images, protocol.Reference{Repository: repository, Tag: "current"}, push.Options{})
	require.NoError(f.t, err)
	version, err := manifest.LoadVersion(f.t.Context(), f.Nodes[0].Packs, result.Digest)
	require.NoError(f.t, err)
	return protocol.PlanRequest{Repository: repository, Version: result.Digest, Manifest: version.Platforms[0].Manifest, Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs())}
}

// acquireLease returns the token of a new leader of site, and its epoch.
func (f *fixture) acquireLease(site string) (token string, epoch uint64) {
	token = f.EnrollRobot(site, "leader").Token
	session, err := f.NewClient(token).OpenSession(f.t.Context(), protocol.LeaseRequest{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { session.Close() })
	return token, session.Decision.Epoch
}

func (f *fixture) createPlan(registry *client.Client, request protocol.PlanRequest) (protocol.Plan, protocol.Descriptor) {
	plan, err := servertest.CallRoute(f.t, registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
	require.NoError(f.t, err)
	part, err := servertest.CallRoute(f.t, registry, protocol.GetDescriptor, protocol.DescriptorRequest{Epoch: request.Epoch, Plan: plan.ID, Index: 1}).DecodeUnverified()
	require.NoError(f.t, err)
	return plan, part
}

func callForError[Request, Response any](t *testing.T, registry *client.Client, route protocol.Route[Request, Response], request Request) error {
	_, err := client.Call(t.Context(), registry, route, request)
	return err
}

func TestSiteDataIsHiddenFromOtherSitesAndPullTokens(t *testing.T) {
	f := startFixture(t, 1)
	ownerToken, ownerEpoch := f.acquireLease("depot")
	otherToken, otherEpoch := f.acquireLease("harbor")
	pullToken, content := f.CreateToken(protocol.ScopePull, ""), testenv.GenerateContent(2, fileSize)
	secret, own := f.pushFiles("wisp-site/depot/maps", content), f.pushFiles("wisp-site/harbor/maps", append(content, 1))
	shared, secretFile := f.pushFiles("maps", append(content, 2)), object.ComputeDigest(content)

	secret.Epoch = ownerEpoch
	owner := f.edge.NewClient(t, ownerToken)
	plan, part := f.createPlan(owner, secret)
	f.part = part
	require.NoError(t, f.readSegments(owner, ownerEpoch, 1), "the edge caches the part")

	for token, epoch := range map[string]uint64{otherToken: otherEpoch, pullToken: 0} {
		for _, registry := range []*client.Client{f.NewClient(token), f.edge.NewClient(t, token)} {
			allowed := shared
			if token == otherToken {
				allowed = own
			}
			secret.Epoch, allowed.Epoch, allowed.Bases, allowed.Mode = epoch, epoch, []object.Digest{secret.Manifest}, protocol.PlanContentOnly
			allowedPlan, allowedPart := f.createPlan(registry, allowed)
			assert.NotContains(t, allowedPlan.Bases, secret.Manifest)
			assert.Greater(t, allowedPart.Part.Size, int64(fileSize), "the bundle must not be a delta")

			renamed, byManifest := secret, allowed
			renamed.Repository, byManifest.Manifest = allowed.Repository, secret.Manifest
			tag := protocol.Reference{Repository: secret.Repository, Tag: "current"}
			for name, err := range map[string]error{
				"tag":                        callForError(t, registry, protocol.Resolve, tag),
				"digest":                     callForError(t, registry, protocol.Resolve, protocol.Reference{Repository: secret.Repository, Digest: secret.Version}),
				"digest in another name":     callForError(t, registry, protocol.Resolve, protocol.Reference{Repository: allowed.Repository, Digest: secret.Version}),
				"withdrawals":                callForError(t, registry, protocol.FindWithdrawals, protocol.WithdrawalQuery{Tag: tag}),
				"history":                    callForError(t, registry, protocol.GetTagHistory, tag),
				"plan":                       callForError(t, registry, protocol.CreatePlan, secret),
				"plan in another name":       callForError(t, registry, protocol.CreatePlan, renamed),
				"plan for the manifest":      callForError(t, registry, protocol.CreatePlan, byManifest),
				"stored plan":                callForError(t, registry, protocol.GetPlan, protocol.DescriptorRequest{Epoch: epoch, Plan: plan.ID}),
				"descriptor":                 callForError(t, registry, protocol.GetDescriptor, protocol.DescriptorRequest{Epoch: epoch, Plan: plan.ID, Index: 1}),
				"part":                       servertest.ReadFirstSegment(t, registry, protocol.PartRequest{Epoch: epoch, Part: part.Part.Digest, Plan: plan.ID, Index: 1}),
				"part without a plan":        servertest.ReadFirstSegment(t, registry, protocol.PartRequest{Epoch: epoch, Part: part.Part.Digest}),
				"part of another plan":       servertest.ReadFirstSegment(t, registry, protocol.PartRequest{Epoch: epoch, Part: part.Part.Digest, Plan: allowedPlan.ID, Index: 1}),
				"page":                       callForError(t, registry, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: secret.Manifest, Manifest: secret.Manifest}),
				"file as a page":             callForError(t, registry, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: secretFile, Manifest: allowed.Manifest}),
				"difference of the manifest": callForError(t, registry, protocol.ReadManifestDiff, protocol.ManifestDiffRequest{Epoch: epoch, Manifest: secret.Manifest}),
			} {
				assert.True(t, protocol.HasCode(err, protocol.CodeForbidden) || protocol.HasCode(err, protocol.CodeNotFound), "%s: %v", name, err)
			}
		}
	}

	for _, tag := range servertest.CallRoute(t, f.NewClient(pullToken), protocol.ListTags, protocol.ListRequest{}) {
		assert.False(t, protocol.IsSiteData(tag.Repository))
	}
	pusher := f.NewClient(f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: []string{"wisp-site/harbor/*"}}))
	lookup := protocol.MissingRequest{Digests: []object.Digest{secretFile}}
	assert.Equal(t, lookup.Digests, servertest.CallRoute(t, pusher, protocol.FindMissing, lookup).Digests)
}

func TestSitesWithOwnDataShareOnePlanAndItsRecord(t *testing.T) {
	f := startFixture(t, 1)
	content := testenv.GenerateContent(2, fileSize)
	previous, next := f.pushFiles("tool", content), f.pushFiles("tool", append(content, 1))
	planIDs := map[object.Digest]bool{}
	for _, site := range []string{"depot", "harbor", "mine"} {
		token, epoch := f.acquireLease(site)
		// The site's data would be a perfect base.
		next.Epoch, next.Bases = epoch, []object.Digest{previous.Manifest, f.pushFiles("wisp-site/"+site+"/maps", append(content, 1)).Manifest}
		response := servertest.CallRoute(t, f.edge.NewClient(t, token), protocol.CreatePlan, next)
		plan, err := response.Plan.DecodeUnverified()
		require.NoError(t, err)
		require.Empty(t, response.UnknownBases)
		require.Equal(t, []object.Digest{previous.Manifest}, plan.Bases)
		planIDs[plan.ID] = true
	}
	require.Len(t, planIDs, 1)

	records, _, err := f.Nodes[0].Metadata.KV.AllTables().List(t.Context(), "artifacts/")
	require.NoError(t, err)
	require.NotEmpty(t, records)
	for _, record := range records {
		require.NotContains(t, string(record.Value), protocol.SiteDataPrefix)
	}
}

func TestSiteDataIsRefusedWithoutItsPreparation(t *testing.T) {
	f := startFixture(t, 1)
	request := protocol.SetTagRequest{
		RequestID: protocol.GenerateRequestID(), Source: protocol.Reference{Repository: "app", Tag: "stable"}, Target: protocol.Reference{Repository: "wisp-site/depot/maps", Tag: "current"},
	}
	require.ErrorContains(t, callForError(t, f.admin, protocol.SetTag, request), "wisp push --site")
}

func TestRolloutDoesNotPublishSiteData(t *testing.T) {
	f := startFixture(t, 1)
	f.acquireLease("depot")
	f.acquireLease("harbor")
	secret := protocol.Reference{Repository: "wisp-site/depot/maps", Digest: f.pushFiles("wisp-site/depot/maps", []byte("secret")).Version}

	for repository, isAllowed := range map[string]bool{"maps": false, "wisp-site/harbor/maps": false, "wisp-site/depot/routes": true} {
		f.pushFiles(repository, []byte(repository))
		for _, action := range []protocol.RolloutAction{protocol.RolloutStart, protocol.RolloutPin} {
			err := callForError(t, f.admin, protocol.ChangeRollout, protocol.RolloutChange{
				RequestID: protocol.GenerateRequestID(), Action: action, Tag: protocol.Reference{Repository: repository, Tag: "current"}, Source: secret, Sites: []string{"depot"},
			})
			if isAllowed {
				assert.NoError(t, err, action)
				continue
			}
			assert.ErrorContains(t, err, "would publish it", "%s of %s", action, repository)
			assert.ErrorContains(t, callForError(t, f.admin, protocol.Resolve, protocol.Reference{Repository: repository, Digest: secret.Digest}), "not found")
		}
	}
}

func TestLimitedTokenLearnsNoOtherSiteOrRepositoryFromARollout(t *testing.T) {
	f := startFixture(t, 1)
	f.acquireLease("depot")
	f.acquireLease("harbor")
	const repository = "wisp-site/depot/maps"
	source := protocol.Reference{Repository: repository, Digest: f.pushFiles(repository, []byte("one")).Version}
	f.pushFiles(repository, []byte("two"))
	tag := protocol.Reference{Repository: repository, Tag: "current"}
	servertest.CallRoute(t, f.admin, protocol.ChangeRollout, protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: tag, Source: source, Percent: 99})
	require.Equal(t, []string{"depot"}, servertest.CallRoute(t, f.admin, protocol.GetRolloutStatus, tag).Tag.Rollout.Sites)

	shared := protocol.Reference{Repository: "acme/app", Tag: "current"}
	f.pushFiles(shared.Repository, []byte("three"))
	siteToken := f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "quarry", Repositories: protocol.RepositoryPatterns{"rival/launch"}})
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	servertest.CallRoute(t, f.NewClient(siteToken), protocol.Enroll, protocol.EnrollRequest{Robot: "crane", FollowedTags: []protocol.Reference{shared}}.Sign(key, siteToken))
	limited := f.NewClient(f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePull, Repositories: protocol.RepositoryPatterns{"acme/*"}}))
	require.Contains(t, fmt.Sprint(servertest.CallRoute(t, f.admin, protocol.GetRolloutStatus, shared).Behind), "rival/launch")
	require.NotContains(t, fmt.Sprint(servertest.CallRoute(t, limited, protocol.GetRolloutStatus, shared).Behind), "rival")
}

func TestLimitedTokenSelectsByPercentNoSiteOfAnotherCustomer(t *testing.T) {
	f := startFixture(t, 1)
	f.acquireLease("depot")
	f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "quarry", Repositories: protocol.RepositoryPatterns{"acme/*"}})
	tag := protocol.Reference{Repository: "acme/app", Tag: "current"}
	source := protocol.Reference{Repository: tag.Repository, Digest: f.pushFiles(tag.Repository, []byte("one")).Version}
	f.pushFiles(tag.Repository, []byte("two"))
	limited := f.NewClient(f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: protocol.RepositoryPatterns{"acme/*"}}))
	servertest.CallRoute(t, limited, protocol.ChangeRollout, protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: tag, Source: source, Percent: 99})
	require.Equal(t, []string{"quarry"}, servertest.CallRoute(t, f.admin, protocol.GetRolloutStatus, tag).Tag.Rollout.Sites)
}

func TestSiteDataResponseReportsASiteThatCannotReadIt(t *testing.T) {
	f := startFixture(t, 1)
	f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "quarry", Repositories: protocol.RepositoryPatterns{"maps"}})
	for name, expected := range map[string]bool{"maps": false, "routes": true} {
		require.Equal(t, expected, servertest.CallRoute(t, f.admin, protocol.PrepareSiteData, protocol.SiteDataRequest{Repository: "wisp-site/quarry/" + name}).IsUnreadable)
	}
}
