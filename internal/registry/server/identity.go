package server

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

// getTrust includes rotations with which only other nodes have been restarted.
func (n *Node) getTrust(context.Context, protocol.Empty) (protocol.Trust, error) {
	return n.credentials.Trust.ApplyChain(n.Metadata.GetTrustUpdate("").Chain), nil
}

func (n *Node) renewIdentity(ctx context.Context, signed protocol.Signed[protocol.RenewalRequest]) (renewal protocol.Renewal, err error) {
	request, leaf, err := verifyRenewalRequest(signed, n.config.ClusterID)
	if err != nil {
		return renewal, err
	}
	trust, _ := n.getTrust(ctx, protocol.Empty{})
	if !trust.UpdateKey.Equal(n.credentials.Trust.UpdateKey) {
		return renewal, protocol.Errorf(protocol.CodeUnavailable, "node %s has not been restarted with the newest keys", n.config.Name)
	}
	roots, err := transport.ParseAuthorities(trust.Authorities)
	if err != nil {
		return renewal, err
	}
	// A registered robot needs no valid certificate: its CA may have been retired while it was powered off.
	isCertified := transport.VerifyChain([]*x509.Certificate{leaf}, roots) == nil
	robot := metadata.Robot{Site: leaf.Subject.OrganizationalUnit[0], Name: leaf.Subject.CommonName, PublicKey: leaf.RawSubjectPublicKeyInfo}
	if err := n.Metadata.ConfirmRobot(ctx, robot, request.TokenHash, isCertified); err != nil {
		return renewal, err
	}
	renewal.Certificate, err = n.credentials.IssueRobotCertificate(robot.Site, robot.Name, leaf.PublicKey)
	return renewal, err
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
	return request, leaf, nil
}
