package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const maxRobotAddressLength = 300

func (n *Node) getTrust(ctx context.Context, _ protocol.Empty) (protocol.Trust, error) {
	err := n.Metadata.Nodes.SyncRevokedKeys(ctx)
	return n.Metadata.Trust.GetTrust(), err
}

func (n *Node) getTrustChain(context.Context, protocol.Empty) (protocol.TrustChain, error) {
	return n.Metadata.Trust.GetTrustUpdate("").Chain, nil
}

func (n *Node) enrollRobot(ctx context.Context, request protocol.EnrollRequest) (enrollment protocol.Enrollment, err error) {
	caller := access.GetPrincipal(ctx)
	if err := validateEnrollRequest(caller, request); err != nil {
		return enrollment, err
	}
	publicKey, err := request.Verify(caller.TokenID)
	if err != nil {
		return enrollment, err
	}

	if err := request.Holdings.CheckMove(caller.Site, caller.StatedRepositories); err != nil {
		return enrollment, err
	}

	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return enrollment, err
	}
	robot, token, err := n.Metadata.Robots.EnrollRobot(ctx, protocol.TokenInfo{Site: caller.Site, Repositories: caller.StatedRepositories}, request)
	if errors.Is(err, metadata.ErrKeyOfOtherMachine) {
		return protocol.Enrollment{IsKeyOfOtherMachine: true}, nil
	}
	if err != nil {
		return enrollment, err
	}
	enrollment = protocol.Enrollment{Site: robot.Site, Robot: robot.Name, Token: token, FormerNames: robot.FormerNames, Update: n.Metadata.Trust.GetTrustUpdate(robot.Site)}
	enrollment.HasStoredMachine, enrollment.HasSiteData = !robot.Machine.IsZero(), n.Metadata.Sites.HasSiteData()
	// An agent of release 3 ignores the revoked keys of a list, but not their absence from its Trust.
	enrollment.Trust = n.credentials.Trust.ApplyChain(enrollment.Update.Chain).RetireKeys(n.Metadata.Trust.ListRevokedKeys())
	for _, peer := range n.Metadata.Robots.ListRobots(robot.Site) {
		if peer.IsActive() && peer.Address != "" && peer.Name != robot.Name && !slices.Contains(robot.FormerNames, peer.Name) {
			enrollment.PeerAddresses = append(enrollment.PeerAddresses, peer.Address)
		}
	}

	if enrollment.MinSequences, err = n.Metadata.Tags.ListMinSequences(ctx, robot); err != nil {
		return enrollment, err
	}
	enrollment.Certificate, err = n.credentials.IssueRobotCertificate(robot.Site, robot.Name, robot.Repositories, robot.PatternsVersion, publicKey)
	return enrollment, err
}

func validateEnrollRequest(caller access.Principal, request protocol.EnrollRequest) error {
	if caller.Robot != "" {
		// Otherwise a robot could create identities that outlive its revocation.
		return protocol.Errorf(protocol.CodeForbidden, "enrollment needs a site token, but this token belongs to robot %s", caller.Robot)
	}
	if _, _, err := net.SplitHostPort(request.Address); request.Address != "" && (err != nil || len(request.Address) > maxRobotAddressLength) {
		return protocol.Errorf(protocol.CodeInvalid, "invalid robot address %.*q: expected HOST:PORT", maxRobotAddressLength, request.Address)
	}
	if err := validateFollowedTags(request.FollowedTags); err != nil {
		return err
	}
	return cmp.Or(request.Machine.Validate(), protocol.ValidateName("robot", request.Robot))
}

func validateFollowedTags(tags []protocol.Reference) error {
	if len(tags) > protocol.MaxRobotImageCount {
		return protocol.Errorf(protocol.CodeInvalid, "%d followed tags exceed the limit of %d", len(tags), protocol.MaxRobotImageCount)
	}
	return nil
}

func (n *Node) renewIdentity(ctx context.Context, signed protocol.Signed[protocol.RenewalRequest]) (renewal protocol.Renewal, err error) {
	ctx = metadata.WithAudit(ctx)
	request, leaf, err := verifyRenewalRequest(signed, n.config.ClusterID)
	if err != nil {
		return renewal, err
	}
	trust, err := n.getTrust(ctx, protocol.Empty{})
	if err != nil {
		return renewal, err
	}
	if !trust.UpdateKey.Equal(n.credentials.Trust.UpdateKey) {
		return renewal, protocol.Errorf(protocol.CodeUnavailable, "node %s has not been restarted with the newest keys", n.config.Name)
	}
	// Lists of current keys come first, because they may revoke the keys of the others, and of the certificate.
	if renewal.CounterFloor, err = n.recoverRevocations(ctx, request.Revocations); err != nil {
		return renewal, err
	}
	if err := n.checkOwnKey(); err != nil {
		return renewal, err
	}
	isCertified, err := n.isCertified(leaf, request.Revocations)
	if err != nil {
		return renewal, err
	}
	if err := n.recoverRevocationsOfRevokedNodes(ctx, leaf, request, isCertified, renewal.CounterFloor); err != nil {
		return renewal, err
	}

	// A registered robot needs no valid certificate: its CA may have been retired, or its node removed, while it was powered off.
	robot := metadata.NewRobot(leaf.Subject.OrganizationalUnit[0], protocol.EnrollRequest{
		Robot: leaf.Subject.CommonName, PublicKey: leaf.RawSubjectPublicKeyInfo, StoreLocation: request.StoreLocation, FollowedTags: request.FollowedTags,
		Machine: request.Machine,
	})
	robot.Repositories = leaf.Subject.Organization
	robot.PatternsVersion, _ = strconv.ParseUint(leaf.Subject.SerialNumber, 10, 64) // It is absent for 0.
	robot, err = n.Metadata.Robots.ConfirmRobot(ctx, robot, request, isCertified)
	if errors.Is(err, metadata.ErrKeyOfOtherMachine) {
		return protocol.Renewal{IsKeyOfOtherMachine: true}, nil
	}
	if errors.Is(err, metadata.ErrEnrolledElsewhere) {
		return protocol.Renewal{IsEnrolledElsewhere: true}, nil
	}
	if err != nil {
		return renewal, err
	}

	if err := n.recoverWithdrawalsOfRevokedNode(ctx, robot, request.ReturnedRecord); err != nil {
		return renewal, err
	}

	renewal.Robot, renewal.HasStoredMachine = robot.Name, !robot.Machine.IsZero()
	renewal.Certificate, err = n.credentials.IssueRobotCertificate(robot.Site, robot.Name, robot.Repositories, robot.PatternsVersion, leaf.PublicKey)
	return renewal, err
}

// isCertified reports whether a current robot CA has issued leaf, and a current node vouches for its key: by an endorsement,
// or by listing it for the site in one of signedLists.
func (n *Node) isCertified(leaf *x509.Certificate, signedLists []signedList) (bool, error) {
	trust := n.Metadata.Trust.GetTrust()
	roots, err := transport.ParseAuthorities(trust.Authorities)
	if err != nil {
		return false, err
	}
	hasEnrolledKey := func(list protocol.RevocationList) bool {
		return list.Site == leaf.Subject.OrganizationalUnit[0] && slices.Contains(list.EnrolledKeys, protocol.ComputeRobotKeyPrefix(leaf.RawSubjectPublicKeyInfo))
	}
	isEndorsed := n.Metadata.Trust.VerifyEndorsement(leaf) == nil || slices.ContainsFunc(selectValidLists(signedLists, trust), hasEnrolledKey)
	return isEndorsed && transport.VerifyChain([]*x509.Certificate{leaf}, roots) == nil, nil
}

// verifyRenewalRequest checks that the sender holds the key of its certificate, but not who issued that.
func verifyRenewalRequest(signed protocol.Signed[protocol.RenewalRequest], clusterID string) (protocol.RenewalRequest, *x509.Certificate, error) {
	request, _ := signed.DecodeUnverified() // On failure, the certificate is invalid or Verify fails.
	leaf, err := x509.ParseCertificate(request.Certificate)
	if err != nil || len(leaf.Subject.OrganizationalUnit) != 1 {
		return request, nil, protocol.Errorf(protocol.CodeInvalid, "invalid renewal request: expected a robot certificate")
	}

	key, _ := leaf.PublicKey.(ed25519.PublicKey)
	if _, err := signed.Verify(protocol.Trust{ClusterID: clusterID, SigningKeys: []ed25519.PublicKey{key}}); err != nil {
		return request, nil, protocol.Errorf(protocol.CodeForbidden, "the renewal request is not signed with the key of its certificate for cluster %s", clusterID)
	}
	return request, leaf, cmp.Or(checkListCount(request.Revocations), request.Machine.Validate(), validateFollowedTags(request.FollowedTags))
}
