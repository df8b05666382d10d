package server

// The revocation lists and tag records that robots return after a loss of writes. One with the signature of a retired key is ignored,
// because that key may have been stolen.

import (
	"context"
	"crypto/x509"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

type signedList = protocol.Signed[protocol.RevocationList]

func selectValidLists(signedLists []signedList, trust protocol.Trust) (lists []protocol.RevocationList) {
	for _, signed := range signedLists {
		if list, err := signed.Verify(trust); err == nil {
			lists = append(lists, list)
		}
	}
	return lists
}

func checkListCount(signedLists []signedList) error {
	if len(signedLists) > protocol.MaxRevocationListCount {
		return protocol.Errorf(protocol.CodeInvalid, "%d revocation lists exceed the limit of %d", len(signedLists), protocol.MaxRevocationListCount)
	}
	return nil
}

// receiveRevocations implements protocol.ReturnRevocations.
func (n *Node) receiveRevocations(ctx context.Context, signedLists []signedList) error {
	if err := checkListCount(signedLists); err != nil {
		return err
	}
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return err
	}
	_, err := n.recoverRevocations(metadata.WithAudit(ctx), signedLists)
	return err
}

// receiveWithdrawals implements protocol.ReturnWithdrawals.
func (n *Node) receiveWithdrawals(ctx context.Context, signed protocol.Signed[protocol.TagRecord]) error {
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return err
	}
	record, err := verifyReturnedRecord(signed, n.Metadata.Trust.GetTrust())
	if err != nil {
		return err
	}
	return n.Metadata.Tags.RecoverWithdrawals(ctx, record)
}

func verifyReturnedRecord(signed protocol.Signed[protocol.TagRecord], trust protocol.Trust) (protocol.TagRecord, error) {
	record, err := signed.Verify(trust)
	if err != nil {
		return record, protocol.Errorf(protocol.CodeInvalid, "verify the returned tag record: %v", err)
	}
	return record, nil
}

// getTrustOfRevokedNodes accepts the removed nodes whose lost writes a robot can hold, if its last contact was at counterFloor.
func (n *Node) getTrustOfRevokedNodes(counterFloor uint64) protocol.Trust {
	return n.Metadata.Trust.GetTrust().WithNodeKeys(n.Metadata.Trust.ListRevokedKeysWithLostWrites(counterFloor))
}

// recoverWithdrawalsOfRevokedNode applies protocol.RenewalRequest.ReturnedRecord, which may be zero. A removed machine can
// still sign records, so only a robot whose renewal has been accepted can return one. It must have held the record at its
// first contact after the loss, and may read its repository.
func (n *Node) recoverWithdrawalsOfRevokedNode(ctx context.Context, robot metadata.Robot, signed protocol.Signed[protocol.TagRecord]) error {
	if signed.IsZero() {
		return nil
	}
	firstContact, err := n.Metadata.Robots.GetRobotReturn(ctx, robot.PublicKey)
	if err != nil {
		return err
	}
	record, err := verifyReturnedRecord(signed, n.getTrustOfRevokedNodes(firstContact.PreviousFloor))
	if err != nil {
		return err
	}
	patterns := n.Metadata.Sites.GetCachedRepositories(protocol.TokenInfo{Site: robot.Site, Robot: robot.Name, Repositories: robot.Repositories})
	wasHeld := slices.Contains(firstContact.RecordIDs, protocol.ComputeRecordID(signed))
	if robot.IsRevoked || !wasHeld || !patterns.ApplySiteData(protocol.ScopeSite, robot.Site).Allows(record.Repository) {
		return protocol.Errorf(protocol.CodeForbidden, "robot %s of site %s may not return a record of %s", robot.Name, robot.Site, record.Reference())
	}
	return n.Metadata.Tags.RecoverWithdrawals(ctx, record)
}

// recoverRevocations applies the lists that a current key has signed, and returns the result of RecoverRevocations.
// The caller has synced the revoked keys.
func (n *Node) recoverRevocations(ctx context.Context, signedLists []signedList) (counterFloor uint64, err error) {
	trust := n.Metadata.Trust.GetTrust()
	lists := selectValidLists(signedLists, trust)
	if len(lists) < len(slices.DeleteFunc(slices.Clone(signedLists), signedList.IsZero)) && refusalLogLimiter.Allow() {
		n.logger.Warn("a retired or revoked key has signed a robot's revocation list, so not all of it applies")
	}
	if counterFloor, err = n.Metadata.Robots.RecoverRevocations(ctx, lists); err != nil {
		return 0, err
	}
	return counterFloor, n.Metadata.Nodes.SyncRevokedKeys(ctx) // The lists may have revoked further keys.
}

// recoverRevocationsOfRevokedNodes applies the lists of removed and replaced nodes, whose writes are those that a forced quorum
// loses. Such a machine can still sign lists. So only a robot from before the loss can return one, for its own site and with
// its first renewal above counterFloor, which is a result of recoverRevocations.
func (n *Node) recoverRevocationsOfRevokedNodes(ctx context.Context, leaf *x509.Certificate, request protocol.RenewalRequest, isCertified bool, counterFloor uint64) error {
	if counterFloor == 0 {
		return nil
	}
	site, publicKey, robots := leaf.Subject.OrganizationalUnit[0], leaf.RawSubjectPublicKeyInfo, n.Metadata.Robots
	previous, err := robots.GetRobotReturn(ctx, publicKey)
	if err != nil || previous.CounterFloor >= counterFloor {
		return err
	}
	if err := robots.SyncRobots(ctx); err != nil {
		return err
	}
	enrolled, isTrusted := robots.ListRobots(site), isCertified
	if index := slices.IndexFunc(enrolled, func(robot metadata.Robot) bool { return slices.Equal(robot.PublicKey, publicKey) }); index >= 0 {
		isTrusted = !enrolled[index].IsRevoked
	}
	if !isTrusted {
		return nil
	}

	if _, err := robots.RecoverRevocations(ctx, n.selectListsOfRevokedNodes(site, request.Revocations, previous.CounterFloor)); err != nil {
		return err
	}
	return robots.RecordRobotReturn(ctx, publicKey, counterFloor, request.HeldRecordIDs[:min(len(request.HeldRecordIDs), protocol.MaxHeldRecordCount)])
}

// selectListsOfRevokedNodes returns those for site, without what would revoke a node or widen the site's access.
func (n *Node) selectListsOfRevokedNodes(site string, signedLists []signedList, previousFloor uint64) (lists []protocol.RevocationList) {
	patterns := n.Metadata.Sites.GetCachedRepositories(protocol.TokenInfo{Site: site})
	for _, list := range selectValidLists(signedLists, n.getTrustOfRevokedNodes(previousFloor)) {
		if list.NodeKeys, list.CertificateNumbers = nil, nil; !patterns.Includes(list.Access.Repositories) {
			list.Access = protocol.SiteAccess{}
		}
		if list.Site == site {
			lists = append(lists, list)
		}
	}
	return lists
}
