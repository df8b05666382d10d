package planner_test

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func callForError[Request, Response any](f fixture, registry *client.Client, route protocol.Route[Request, Response], request Request) error {
	openBody := func() io.Reader { return bytes.NewReader(protocol.Marshal(request)) }
	return registry.Do(f.Context(), route.Path, openBody, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	})
}

// pushTwoRepositories returns the requests for an image in acme/app, and for another that is only in app.
func (f fixture) pushTwoRepositories() (allowed, forbidden protocol.PlanRequest) {
	allowed, forbidden = f.pushBuild("public", 1), f.pushBuild("secret", 2)
	allowed.Repository = "acme/app"
	servertest.CallRoute(f.TB, f.registry, protocol.SetTag, protocol.SetTagRequest{
		RequestID: protocol.GenerateRequestID(), Source: protocol.Reference{Repository: "app", Tag: "public"}, Target: allowedTag,
	})
	return allowed, forbidden
}

var allowedTag, forbiddenTag = protocol.Reference{Repository: "acme/app", Tag: "stable"}, protocol.Reference{Repository: "app", Tag: "secret"}

func (f fixture) enrollLimitedRobot(name string, patterns ...string) client.Config {
	siteToken := f.cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "depot", Repositories: patterns})
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(f, err)
	enrollment := servertest.CallRoute(f.TB, f.cluster.NewClient(siteToken), protocol.Enroll, protocol.EnrollRequest{Robot: name}.Sign(key, siteToken))
	return f.cluster.NewClientConfig(enrollment.Token)
}

func TestRobotReadsOnlyTheRepositoriesOfItsSite(t *testing.T) {
	f := startFixture(t, 1)
	allowed, forbidden := f.pushTwoRepositories()
	robot := f.cluster.NewClient(f.enrollLimitedRobot("robot", "acme/*").Token)
	session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	epoch := session.Decision.Epoch
	allowed.Epoch, forbidden.Epoch = epoch, epoch

	descriptor, err := servertest.CallRoute(t, robot, protocol.CreatePlan, allowed).Recipe.DecodeUnverified()
	require.NoError(t, err)
	require.NoError(t, robot.ReadCredit(t.Context(), client.Credit{Epoch: epoch, Descriptor: descriptor, SegmentCount: 1}, func(int, []byte) error { return nil }))
	require.NoError(t, callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: allowed.Manifest, Manifest: allowed.Manifest}))

	own, err := manifest.Load(t.Context(), f.cluster.Nodes[0].Packs, allowed.Manifest)
	require.NoError(t, err)
	require.NoError(t, callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: own.Objects()[0].Digest, Manifest: allowed.Manifest}))

	secret, err := manifest.Load(t.Context(), f.cluster.Nodes[0].Packs, forbidden.Manifest)
	require.NoError(t, err)
	secretFile, renamed := secret.Objects()[0].Digest, forbidden
	renamed.Repository = allowed.Repository
	forbiddenPlan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, forbidden).Plan.DecodeUnverified()
	require.NoError(t, err)
	for name, err := range map[string]error{
		"tag":                        callForError(f, robot, protocol.Resolve, forbiddenTag),
		"plan":                       callForError(f, robot, protocol.CreatePlan, forbidden),
		"plan under an allowed name": callForError(f, robot, protocol.CreatePlan, renamed),
		"stored plan":                callForError(f, robot, protocol.GetPlan, protocol.DescriptorRequest{Epoch: epoch, Plan: forbiddenPlan.ID}),
		"file as a part":             servertest.ReadFirstSegment(t, robot, protocol.PartRequest{Epoch: epoch, Part: secretFile}),
		"file as a part of a plan":   servertest.ReadFirstSegment(t, robot, protocol.PartRequest{Epoch: epoch, Part: secretFile, Plan: descriptor.Plan, Index: 1}),
		"file as a page":             callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: secretFile, Manifest: allowed.Manifest}),
		"file of another manifest":   callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: secretFile, Manifest: forbidden.Manifest}),
		"diff of another manifest":   callForError(f, robot, protocol.ReadManifestDiff, protocol.ManifestDiffRequest{Epoch: epoch, Manifest: forbidden.Manifest}),
		"page of another manifest":   callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: epoch, Page: forbidden.Manifest, Manifest: forbidden.Manifest}),
	} {
		require.True(t, protocol.HasCode(err, protocol.CodeForbidden) || protocol.HasCode(err, protocol.CodeNotFound), "%s: %v", name, err)
	}

	require.NoError(t, session.Send(protocol.LeaderMessage{Watch: []protocol.TagWatch{{Reference: forbiddenTag}, {Reference: allowedTag}}}))
	require.Equal(t, allowedTag, receiveTag(t, session))

	servertest.CallRoute(t, f.registry, protocol.ChangeSiteAccess, protocol.SiteAccessChange{Site: "depot", Repositories: []string{"acme/*", "app"}})
	require.NoError(t, callForError(f, robot, protocol.CreatePlan, forbidden))
	for err == nil { // The session ends, so that the leader watches its tags with the new patterns.
		_, err = session.Receive()
	}
}

func receiveTag(t *testing.T, session *client.Session) protocol.Reference {
	for {
		message, err := session.Receive()
		require.NoError(t, err)
		if message.Tag != nil {
			record, err := message.Tag.Record.DecodeUnverified()
			require.NoError(t, err)
			return record.Reference()
		}
	}
}

func TestRobotOfAPausedSiteGetsNoPlan(t *testing.T) {
	f := startFixture(t, 1)
	request, config := f.pushBuild("stable", 1), f.enrollLimitedRobot("robot")
	servertest.CallRoute(t, f.registry, protocol.ChangeUplinkSettings, protocol.UplinkChange{Site: "depot", IsPaused: new(true)})
	config.RetryTimeout = 1
	robot, err := client.New(config)
	require.NoError(t, err)
	defer robot.Close()
	session, err := f.cluster.NewClient(config.Token).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()

	request.Epoch = session.Decision.Epoch
	require.ErrorContains(t, callForError(f, robot, protocol.CreatePlan, request), "paused")
	require.ErrorContains(t, callForError(f, robot, protocol.ReadPage, protocol.PageRequest{Epoch: request.Epoch, Page: request.Manifest}), "paused")
}

func (f fixture) limitClient(scope protocol.Scope) fixture {
	f.registry = f.cluster.NewClient(f.cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: scope, Repositories: []string{"acme/*"}}))
	return f
}

// describeBase returns request with the description of the stored manifest root.
func (f fixture) describeBase(request protocol.PlanRequest, root object.Digest) protocol.PlanRequest {
	target, err := manifest.Load(f.Context(), f.cluster.Nodes[0].Packs, request.Manifest)
	require.NoError(f, err)
	base, err := manifest.Load(f.Context(), f.cluster.Nodes[0].Packs, root)
	require.NoError(f, err)
	diff, _, err := manifest.EncodeDiff(base, manifest.Bases{target}, nil)
	require.NoError(f, err)
	request.Mode, request.Base = protocol.PlanContentOnly, &protocol.BaseDescription{Diff: diff}
	return request
}

func TestLimitedTokenGetsNoDeltaAgainstAnotherRepository(t *testing.T) {
	f := startFixture(t, 1)
	allowed, forbidden := f.pushTwoRepositories()
	limited := f.limitClient(protocol.ScopePull)

	named := allowed
	named.Bases = []object.Digest{forbidden.Manifest}
	response := servertest.CallRoute(t, limited.registry, protocol.CreatePlan, named)
	require.Equal(t, named.Bases, response.UnknownBases)
	named.Bases = []object.Digest{object.ComputeDigest([]byte("absent"))}
	require.Equal(t, response.Plan, servertest.CallRoute(t, limited.registry, protocol.CreatePlan, named).Plan, "a hidden base looks like an absent one")

	described := f.describeBase(allowed, forbidden.Manifest)
	_, deltaSize := f.requestPlan(described, forbidden.Manifest)
	require.Less(t, deltaSize, int64(programSize/10))
	_, limitedSize := limited.requestPlan(described, forbidden.Manifest)
	require.GreaterOrEqual(t, limitedSize, int64(programSize))

	plan, _ := f.requestPlan(forbidden)
	require.Error(t, callForError(f, limited.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1}))
}

func TestLimitedTokenGetsNoManifestDiffAgainstAnotherRepository(t *testing.T) {
	f := startFixture(t, 1)
	allowed, forbidden := f.pushTwoRepositories()
	limited := f.limitClient(protocol.ScopePull)
	readDiff := func(base object.Digest) protocol.ManifestDiff {
		return servertest.CallRoute(t, limited.registry, protocol.ReadManifestDiff, protocol.ManifestDiffRequest{Manifest: allowed.Manifest, Bases: []object.Digest{base}})
	}
	require.Equal(t, readDiff(object.ComputeDigest([]byte("absent"))), readDiff(forbidden.Manifest), "a hidden base looks like an absent one")

	servertest.CallRoute(t, f.registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: forbiddenTag, Target: allowedTag})
	require.Equal(t, forbidden.Manifest, readDiff(forbidden.Manifest).Base)
}

func TestDeletedVersionRemainsABaseForLimitedTokens(t *testing.T) {
	f := startFixture(t, 1)
	previous, next := f.pushTwoRepositories()
	next.Repository = previous.Repository
	servertest.CallRoute(t, f.registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: forbiddenTag, Target: allowedTag})
	require.NoError(t, f.cluster.Nodes[0].Metadata.Versions.DeleteVersion(t.Context(), protocol.DeleteRequest{
		RequestID: protocol.GenerateRequestID(), Reference: protocol.Reference{Repository: previous.Repository, Digest: previous.Version},
	}))
	f.cluster.StopNode(0)
	f.cluster.StartStoppedNodes()

	_, deltaSize := f.limitClient(protocol.ScopePull).requestPlan(next, previous.Manifest)
	require.Less(t, deltaSize, int64(programSize/10))
}

func TestLimitedTokenFinishesPlanWhoseBaseNoVersionHas(t *testing.T) {
	f := startFixture(t, 1)
	previous, next := f.pushTwoRepositories()
	next.Repository = previous.Repository
	for _, target := range []protocol.Reference{allowedTag, {Repository: "shared/app", Tag: "stable"}} {
		servertest.CallRoute(t, f.registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: forbiddenTag, Target: target})
	}
	plan, _ := f.limitClient(protocol.ScopePull).requestPlan(next, previous.Manifest)

	f.expireVersionAndRestart(previous)
	f.limitClient(protocol.ScopePull).requireReadableBundle(plan)
	other := f.cluster.NewClient(f.cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePull, Repositories: []string{"shared/*"}}))
	require.ErrorContains(t, callForError(f, other, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1}), "plan has expired")
}

// expireVersionAndRestart deletes the version of request as retention does, and restarts the only node.
func (f fixture) expireVersionAndRestart(request protocol.PlanRequest) {
	store, version := f.cluster.Nodes[0].Metadata, protocol.Reference{Repository: request.Repository, Digest: request.Version}
	_, err := store.KV.Commit(f.Context(), kv.Transaction{Then: []kv.Operation{store.Versions.Table().Delete(version.String())}})
	require.NoError(f, err)
	f.cluster.StopNode(0)
	f.cluster.StartStoppedNodes()
}

// removeReaders gives all artifact records the form that a new record, or one of release 2, has.
func (f fixture) removeReaders() {
	const readersField = 6
	f.removeField("artifacts", readersField)
}

// removeField deletes the field with fieldKey from all records of a table.
func (f fixture) removeField(tableName string, fieldKey int) {
	table := kv.NewTable[map[int]any](f.cluster.Nodes[0].Metadata.KV, tableName)
	records, _, err := table.List(f.Context(), "")
	require.NoError(f, err)
	for _, record := range records {
		delete(record.Value, fieldKey)
		_, err := f.cluster.Nodes[0].Metadata.KV.Commit(f.Context(), kv.Transaction{Then: []kv.Operation{table.Put(record.Key, record.Value)}})
		require.NoError(f, err)
	}
}

func TestRecreatedPlanRecordGetsItsReaderAgain(t *testing.T) {
	f := startFixture(t, 1)
	previous, next := f.pushTwoRepositories()
	next = f.copyToAllowedRepository(next)
	f.limitClient(protocol.ScopePull).requestPlan(next, previous.Manifest)
	f.removeReaders()
	plan, _ := f.limitClient(protocol.ScopePull).requestPlan(next, previous.Manifest)

	f.expireVersionAndRestart(previous)
	f.limitClient(protocol.ScopePull).requireReadableBundle(plan)
}

// copyToAllowedRepository sets allowedTag to the version of request, and returns the request for that repository.
func (f fixture) copyToAllowedRepository(request protocol.PlanRequest) protocol.PlanRequest {
	source := protocol.Reference{Repository: request.Repository, Digest: request.Version}
	servertest.CallRoute(f.TB, f.registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: source, Target: allowedTag})
	request.Repository = allowedTag.Repository
	return request
}

func TestPlanWithDescribedBaseAndNoReadersNeedsOnlyItsBaseFiles(t *testing.T) {
	f := startFixture(t, 1)
	previous, next := f.pushBuild("previous", 1), f.copyToAllowedRepository(f.pushBuild("next", 2))
	directory := f.writeBuild(1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "local"), []byte("local"), 0o600))
	adopted := f.pushDirectory("adopted", directory).Manifest
	described, _ := f.requestPlan(f.describeBase(next, adopted), adopted)
	complete, _ := f.requestPlan(next, adopted)
	requireRefusal := func(plan protocol.Plan) {
		request := protocol.DescriptorRequest{Plan: plan.ID, Index: 1}
		require.ErrorContains(t, callForError(f, f.limitClient(protocol.ScopePull).registry, protocol.GetDescriptor, request), "plan has expired")
	}
	requireRefusal(described)

	previous = f.copyToAllowedRepository(previous)
	f.limitClient(protocol.ScopePull).requireReadableBundle(described)
	requireRefusal(complete) // Its recipe is a diff against the hidden manifest.

	f.expireVersionAndRestart(previous)
	f.limitClient(protocol.ScopePull).requireReadableBundle(described)
}

func TestPinGrantsNoPlanWithAHiddenBase(t *testing.T) {
	f := startFixture(t, 1)
	previous, next := f.pushTwoRepositories()
	plan, _ := f.requestPlan(f.copyToAllowedRepository(next), previous.Manifest) // An admin's request records no readers.
	leader, successor := f.enrollLimitedRobot("leader", "acme/*").Token, f.enrollLimitedRobot("successor", "acme/*").Token
	var epoch, updateID uint64
	pinAndRead := func(token string, pinned object.Digest) error {
		robot := f.cluster.NewClient(token)
		session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{Epoch: epoch})
		require.NoError(t, err)
		defer session.Close()
		require.True(t, session.Decision.IsGranted)
		epoch, updateID = session.Decision.Epoch, updateID+1
		transfers := []protocol.Transfer{{Manifest: plan.Manifest, Plan: pinned, Sent: protocol.NewPartSet(0, int(updateID))}}
		require.NoError(t, session.Send(protocol.LeaderMessage{Transfers: &protocol.TransferUpdate{ID: updateID, Transfers: transfers}}))
		for message := (protocol.RegistryMessage{}); message.TransfersSaved != updateID; {
			message, err = session.Receive()
			require.NoError(t, err)
		}
		return callForError(f, robot, protocol.GetDescriptor, protocol.DescriptorRequest{Epoch: epoch, Plan: plan.ID, Index: 1})
	}
	require.NoError(t, pinAndRead(leader, plan.ID))
	f.expireVersionAndRestart(previous)

	for _, token := range []string{leader, successor} {
		require.ErrorContains(t, pinAndRead(token, plan.ID), "plan has expired")
	}
	for _, pinned := range []object.Digest{{}, plan.ID} {
		require.ErrorContains(t, pinAndRead(successor, pinned), "plan has expired")
	}
}
