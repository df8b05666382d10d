package server_test

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// testWrite is a write, and a later change after which a second execution of that write would have an effect.
type testWrite struct {
	send            func() error
	supersede       func()
	expectedRefusal string
}

// writeCases prepares a write of each mutating route. A key is the route's name, optionally followed by a variant.
var writeCases = map[string]func(*writeFixture) testWrite{
	"push/commit": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.CommitVersion, f.uploadImage("one", "stable")), supersede: func() { f.pushImage("two", "stable") }}
	},
	"tags/set": func(f *writeFixture) testWrite {
		return testWrite{send: f.bindTagMove(), supersede: func() { f.pushImage("two", "stable") }}
	},
	"tags/set during a protected rollout": func(f *writeFixture) testWrite {
		f.CreateToken(protocol.ScopeSite, f.getName())
		bindChange(f, protocol.ChangeRollout, f.prepareRolloutStart())()
		f.token = f.CreateToken(protocol.ScopePush, "")
		completion := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutExpand, Tag: f.getTag("stable"), Percent: 100}
		return testWrite{f.bindTagMove(), bindChange(f, protocol.ChangeRollout, completion), "only an admin token"}
	},
	"tags/delete": func(f *writeFixture) testWrite {
		f.pushImage("one", "stable")
		return testWrite{send: bindWrite(f, protocol.DeleteTag, newDeletion(f.getTag("stable"))), supersede: func() { f.pushImage("one", "stable") }}
	},
	"images/delete": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.DeleteImage, newDeletion(f.pushImage("one", ""))), supersede: func() { f.pushImage("one", "") }}
	},
	"signatures/add": func(f *writeFixture) testWrite {
		version := f.pushImage("one", "")
		statement := publisher.Statement{Repository: version.Repository, Version: version.Digest}
		request := protocol.AddSignatureRequest{
			RequestID: protocol.GenerateRequestID(), Reference: version, Statement: statement.Encode(), Signature: publishertest.NewSigner(f.t).SignStatement(statement),
		}
		return testWrite{send: bindWrite(f, protocol.AddSignature, request), supersede: func() {
			bindChange(f, protocol.DeleteImage, newDeletion(version))()
			f.pushImage("one", "")
		}}
	},
	"rollout/change": func(f *writeFixture) testWrite {
		f.CreateToken(protocol.ScopeSite, f.getName())
		return testWrite{send: bindWrite(f, protocol.ChangeRollout, f.prepareRolloutStart()), supersede: func() { f.pushImage("three", "stable") }}
	},
	"rollout/change for an unknown site": func(f *writeFixture) testWrite {
		return testWrite{bindWrite(f, protocol.ChangeRollout, f.prepareRolloutStart()), func() { f.CreateToken(protocol.ScopeSite, f.getName()) }, "not found"}
	},
	"retention/set": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: f.getName()}), supersede: f.setPolicy}
	},
	"retention/delete": func(f *writeFixture) testWrite {
		f.setPolicy()
		return testWrite{send: bindWrite(f, protocol.DeleteRetentionPolicy, f.getName()), supersede: f.setPolicy}
	},
	"retention/delete without a policy": func(f *writeFixture) testWrite {
		return testWrite{bindWrite(f, protocol.DeleteRetentionPolicy, f.getName()), f.setPolicy, "no retention policy"}
	},
	"webhooks/set": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.SetWebhook, f.prepareWebhook()), supersede: bindChange(f, protocol.DeleteWebhook, f.getName())}
	},
	"webhooks/delete": func(f *writeFixture) testWrite {
		setWebhook := bindChange(f, protocol.SetWebhook, f.prepareWebhook())
		setWebhook()
		return testWrite{send: bindWrite(f, protocol.DeleteWebhook, f.getName()), supersede: setWebhook}
	},
	"oidc/set": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.SetLoginRule, f.prepareLoginRule()), supersede: bindChange(f, protocol.DeleteLoginRule, f.getName())}
	},
	"oidc/delete": func(f *writeFixture) testWrite {
		setRule := bindChange(f, protocol.SetLoginRule, f.prepareLoginRule())
		setRule()
		return testWrite{send: bindWrite(f, protocol.DeleteLoginRule, f.getName()), supersede: setRule}
	},
	"gc/schedule": func(f *writeFixture) testWrite {
		return bindPair(f, protocol.UpdateCollectionSchedule, new(time.Hour), new(time.Duration))
	},
	"uplink": func(f *writeFixture) testWrite { // The first change leaves the settings as they are.
		f.CreateToken(protocol.ScopeSite, f.getName())
		return bindPair(f, protocol.ChangeUplinkSettings, protocol.UplinkChange{Site: f.getName(), IsPaused: new(false)}, protocol.UplinkChange{Site: f.getName(), IsPaused: new(true)})
	},
	"activation/change": func(f *writeFixture) testWrite {
		f.CreateToken(protocol.ScopeSite, f.getName())
		return bindPair(f, protocol.ChangeActivationPolicy,
			protocol.ActivationChange{Site: f.getName(), MaxConcurrent: new(2)}, protocol.ActivationChange{Site: f.getName(), MaxConcurrent: new(1)})
	},
	"site/access": func(f *writeFixture) testWrite {
		f.CreateToken(protocol.ScopeSite, f.getName())
		return bindPair(f, protocol.ChangeSiteAccess,
			protocol.SiteAccessChange{Site: f.getName(), Repositories: []string{"*"}}, protocol.SiteAccessChange{Site: f.getName(), Repositories: []string{"app"}})
	},
	"labels/change": func(f *writeFixture) testWrite {
		f.CreateToken(protocol.ScopeSite, f.getName())
		return bindPair(f, protocol.ChangeLabels,
			protocol.LabelChange{Site: f.getName(), Added: protocol.Labels{"region": "eu"}}, protocol.LabelChange{Site: f.getName(), Added: protocol.Labels{"region": "us"}})
	},
	"tokens/create": func(f *writeFixture) testWrite {
		token := protocol.GenerateToken()
		creation := protocol.CreateTokenRequest{Hash: protocol.HashToken(token), Scope: protocol.ScopeAdmin}
		return testWrite{send: bindWrite(f, protocol.CreateToken, creation), supersede: bindChange(f, protocol.RevokeToken, newRevokeRequest(token))}
	},
	"tokens/revoke": func(f *writeFixture) testWrite {
		token := protocol.GenerateToken()
		creation := protocol.CreateTokenRequest{Hash: protocol.HashToken(token), Scope: protocol.ScopePull}
		return testWrite{bindWrite(f, protocol.RevokeToken, newRevokeRequest(token)), bindChange(f, protocol.CreateToken, creation), "not found"}
	},
	"enroll": func(f *writeFixture) testWrite {
		key := generateKey(f.t)
		f.token = f.CreateToken(protocol.ScopeSite, "former-site")
		return testWrite{send: bindWrite(f, protocol.Enroll, protocol.EnrollRequest{Robot: "picker"}.Sign(key, f.token)), supersede: func() { f.enrollKey(key) }}
	},
	"identity/renew": func(f *writeFixture) testWrite {
		key := generateKey(f.t)
		enrollment := f.enrollKey(key)
		signer := protocol.Signer{ClusterID: f.Configs[0].ClusterID, Key: key}
		renewal := protocol.Sign(signer, protocol.RenewalRequest{Certificate: enrollment.Certificate, TokenHash: protocol.HashToken(enrollment.Token), AcceptsChanges: true})
		return testWrite{send: bindWrite(f, protocol.RenewIdentity, renewal), supersede: bindChange(f, protocol.RemoveRobot, f.getRobot())}
	},
	"robots/remove": func(f *writeFixture) testWrite {
		key := generateKey(f.t)
		f.enrollKey(key)
		return testWrite{send: bindWrite(f, protocol.RemoveRobot, f.getRobot()), supersede: func() { f.enrollKey(key) }}
	},
	"robots/revoke": func(f *writeFixture) testWrite {
		f.enrollKey(generateKey(f.t))
		return testWrite{send: bindWrite(f, protocol.RevokeRobot, f.getRobot()), supersede: func() { f.enrollKey(generateKey(f.t)) }}
	},
	"cluster/add": func(f *writeFixture) testWrite {
		return testWrite{send: bindWrite(f, protocol.AddNode, f.reserveNode()), supersede: func() {
			f.drainNode()
			bindChange(f, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: f.getName()})()
		}}
	},
	"cluster/drain": func(f *writeFixture) testWrite {
		bindChange(f, protocol.AddNode, f.reserveNode())()
		return bindPair(f, protocol.DrainNode, protocol.DrainNodeRequest{Name: f.getName(), IsDraining: true}, protocol.DrainNodeRequest{Name: f.getName()})
	},
	"cluster/zones": func(f *writeFixture) testWrite {
		zoned, unzoned := protocol.NodeZones{"node1": "a", "node2": "b", "node3": "c"}, protocol.NodeZones{"node1": "", "node2": "", "node3": ""}
		return bindPair(f, protocol.SetZones, zoned, unzoned)
	},
	"cluster/remove": func(f *writeFixture) testWrite {
		addNode := func() { bindChange(f, protocol.AddNode, f.reserveNode())() }
		addNode()
		f.drainNode()
		return testWrite{send: bindWrite(f, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: f.getName()}), supersede: func() {
			addNode()
			f.drainNode()
		}}
	},
	"cluster/replace": func(f *writeFixture) testWrite {
		added := f.reserveNode()
		bindChange(f, protocol.AddNode, added)()
		return bindPair(f, protocol.ReplaceNode, protocol.ReplaceNodeRequest{Name: added.Name, KeyNumber: added.KeyNumber + 1},
			protocol.ReplaceNodeRequest{Name: added.Name, KeyNumber: added.KeyNumber + 2})
	},
}

// bindChange returns a function that requires a successful call of route with the admin token.
func bindChange[Request, Response any](f *writeFixture, route protocol.Route[Request, Response], request Request) func() {
	return func() { servertest.CallRoute(f.t, f.NewClient(f.AdminToken), route, request) }
}

func bindPair[Request, Response any](f *writeFixture, route protocol.Route[Request, Response], earlier, later Request) testWrite {
	return testWrite{send: bindWrite(f, route, earlier), supersede: bindChange(f, route, later)}
}

func newDeletion(reference protocol.Reference) protocol.DeleteRequest {
	return protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: reference}
}

// getName returns the name of the test's own repository, site and node.
func (f *writeFixture) getName() string { return object.ComputeDigest([]byte(f.t.Name())).Hex()[:12] }

func (f *writeFixture) getTag(tag string) protocol.Reference {
	return protocol.Reference{Repository: f.getName(), Tag: tag}
}

func (f *writeFixture) getRobot() protocol.RobotRequest {
	return protocol.RobotRequest{Site: f.getName(), Robot: "picker"}
}

// uploadImage stores an image, and returns the request that commits it. tag may be empty.
func (f *writeFixture) uploadImage(content, tag string) protocol.CommitRequest {
	image := gctest.NewImage(f.t, nil, []byte(content))
	testenv.WaitUntil(f.t, func() bool { return image.StoreObjects(f.t.Context(), f.Nodes[0].Packs, image.Digests) == nil })
	request := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: f.getTag(tag), Version: image.Version}
	if tag == "" {
		request.Target.Digest = image.Version
	}
	return request
}

func (f *writeFixture) pushImage(content, tag string) protocol.Reference {
	request := f.uploadImage(content, tag)
	require.Empty(f.t, servertest.CallRoute(f.t, f.NewClient(f.AdminToken), protocol.CommitVersion, request).Missing)
	return request.Target
}

func (f *writeFixture) bindTagMove() func() error {
	return bindWrite(f, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: f.pushImage("source", ""), Target: f.getTag("stable")})
}

func (f *writeFixture) prepareRolloutStart() protocol.RolloutChange {
	return protocol.RolloutChange{
		RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: f.pushImage("one", "stable"), Source: f.pushImage("two", ""), Sites: []string{f.getName()},
	}
}

func (f *writeFixture) setPolicy() {
	bindChange(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: f.getName(), KeepLast: 100})()
}

func (f *writeFixture) enrollKey(key ed25519.PrivateKey) protocol.Enrollment {
	return newEnroller(f.t, f.Cluster, f.getName()).enrollRobot(key, protocol.EnrollRequest{Robot: "picker"})
}

// reserveNode describes a node that never starts. Its addresses belong to the test, and its record is deleted at the end.
func (f *writeFixture) reserveNode() protocol.AddNodeRequest {
	reserveAddress := func() string {
		placeholder := httptest.NewServer(http.NotFoundHandler())
		f.t.Cleanup(placeholder.Close)
		return placeholder.Listener.Addr().String()
	}
	request := protocol.AddNodeRequest{Name: f.getName(), Address: reserveAddress(), RaftAddress: reserveAddress()}
	require.Eventually(f.t, func() bool { // A status has the number only with a quorum, which a slow node may fail to confirm.
		status := getClusterStatus(f.t, f.Cluster)
		request.KeyNumber = status.MaxKeyNumber + 1
		return status.HasQuorum
	}, time.Minute, 10*time.Millisecond)
	f.t.Cleanup(func() {
		require.NoError(f.t, f.Nodes[0].Metadata.Nodes.UpdateNodes(context.Background(), func(nodes []metadata.Node) ([]metadata.Node, error) {
			return slices.DeleteFunc(nodes, func(node metadata.Node) bool { return node.Name == request.Name }), nil
		}))
	})
	return request
}

func (f *writeFixture) drainNode() {
	bindChange(f, protocol.DrainNode, protocol.DrainNodeRequest{Name: f.getName(), IsDraining: true})()
}

// prepareWebhook selects an event that no case causes.
func (f *writeFixture) prepareWebhook() protocol.SetWebhookRequest {
	return protocol.SetWebhookRequest{Name: f.getName(), URL: f.proxy.URL, Patterns: []string{"robot.failed"}, Format: protocol.WebhookJSON, Secret: make([]byte, 32)}
}

// prepareLoginRule names an issuer that no case contacts.
func (f *writeFixture) prepareLoginRule() protocol.SetLoginRuleRequest {
	return protocol.SetLoginRuleRequest{Rule: protocol.LoginRule{
		Name: f.getName(), Issuer: f.proxy.URL, Audience: "wisp", Claims: []string{"sub=job"}, Scope: protocol.ScopePull, MaxDuration: time.Hour,
	}}
}
