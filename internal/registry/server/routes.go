package server

import (
	"context"
	"net"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
)

const maxRobotAddressLength = 300

// registerRoutes serves tags, versions, tokens, enrollment and the cluster status.
func (n *Node) registerRoutes(router *access.Router) {
	store := n.Metadata
	access.Register(router, protocol.Resolve, func(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
		return store.ResolveForSite(ctx, reference, access.GetPrincipal(ctx).Site)
	})
	access.Register(router, protocol.SetTag, store.SetTag)
	access.Register(router, protocol.GetTagHistory, store.GetTagHistory)
	access.Register(router, protocol.DeleteTag, withEmptyResponse(store.DeleteTag))
	access.Register(router, protocol.DeleteImage, withEmptyResponse(store.DeleteVersion))
	access.Register(router, protocol.ListTags, func(ctx context.Context, request protocol.ListRequest) ([]protocol.TagEvent, error) {
		return store.ListTags(ctx, request.Repository)
	})
	access.Register(router, protocol.ListImages, func(ctx context.Context, request protocol.ListRequest) ([]protocol.ImageInfo, error) {
		return store.ListImages(ctx, request.Repository)
	})
	access.Register(router, protocol.CreateToken, store.CreateToken)
	access.Register(router, protocol.RevokeToken, withEmptyResponse(store.RevokeToken))
	access.Register(router, protocol.ListTokens, func(ctx context.Context, _ protocol.Empty) ([]protocol.TokenInfo, error) {
		return store.ListTokens(ctx)
	})
	access.Register(router, protocol.GetTrust, n.getTrust)
	access.Register(router, protocol.RenewIdentity, n.renewIdentity)
	access.Register(router, protocol.RevokeRobot, store.RevokeRobot)
	access.Register(router, protocol.AddNode, withEmptyResponse(n.addNode))
	access.Register(router, protocol.DrainNode, withEmptyResponse(n.drainNode))
	access.Register(router, protocol.RemoveNode, withEmptyResponse(n.removeNode))
	access.Register(router, protocol.ApplyRestoreStep, withEmptyResponse(store.ApplyRestoreStep))
	access.Register(router, protocol.Enroll, n.enrollRobot)
	access.Register(router, protocol.GetClusterStatus, n.getClusterStatus)
	access.Register(router, GetReadiness, getReadiness)
}

func withEmptyResponse[Request any](handle func(context.Context, Request) error) func(context.Context, Request) (protocol.Empty, error) {
	return func(ctx context.Context, request Request) (protocol.Empty, error) {
		return protocol.Empty{}, handle(ctx, request)
	}
}

func (n *Node) enrollRobot(ctx context.Context, request protocol.EnrollRequest) (protocol.Enrollment, error) {
	principal := access.GetPrincipal(ctx)
	if err := validateEnrollRequest(principal, request); err != nil {
		return protocol.Enrollment{}, err
	}
	publicKey, err := credentials.ParseRobotKey(request.PublicKey)
	if err != nil {
		return protocol.Enrollment{}, err
	}
	robot, token, err := n.Metadata.EnrollRobot(ctx, principal.Site, request)
	if err != nil {
		return protocol.Enrollment{}, err
	}
	enrollment := protocol.Enrollment{Site: robot.Site, Robot: robot.Name, Token: token, Update: n.Metadata.GetTrustUpdate(robot.Site)}
	enrollment.Trust = n.credentials.Trust.ApplyChain(enrollment.Update.Chain)
	if enrollment.Certificate, err = n.credentials.IssueRobotCertificate(robot.Site, robot.Name, publicKey); err != nil {
		return protocol.Enrollment{}, err
	}
	peers, err := n.Metadata.ListRobots(ctx, robot.Site)
	for _, peer := range peers {
		if peer.Name != robot.Name && peer.Address != "" {
			enrollment.PeerAddresses = append(enrollment.PeerAddresses, peer.Address)
		}
		if peer.Name != robot.Name && peer.StoreLocation == robot.StoreLocation && !robot.StoreLocation.IsZero() {
			enrollment.FormerNames = append(enrollment.FormerNames, peer.Name)
		}
	}
	return enrollment, err
}

func validateEnrollRequest(principal access.Principal, request protocol.EnrollRequest) error {
	if principal.Robot != "" {
		// Otherwise a robot could create identities that outlive its revocation.
		return protocol.Errorf(protocol.CodeForbidden, "enrollment needs a site token, but this token belongs to robot %s", principal.Robot)
	}
	if _, _, err := net.SplitHostPort(request.Address); request.Address != "" && (err != nil || len(request.Address) > maxRobotAddressLength) {
		return protocol.Errorf(protocol.CodeInvalid, "invalid robot address %.*q: expected HOST:PORT", maxRobotAddressLength, request.Address)
	}
	return protocol.ValidateName("robot", request.Robot)
}
