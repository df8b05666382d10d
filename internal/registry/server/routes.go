package server

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// registerRoutes serves tags, versions, tokens, enrollment and the cluster status.
func (n *Node) registerRoutes(router *access.Router) {
	store := n.Metadata
	access.Register(router, protocol.Resolve, func(ctx context.Context, reference protocol.Reference) (protocol.Resolution, error) {
		return store.Tags.ResolveForSite(ctx, reference, access.GetPrincipal(ctx).Site)
	})
	access.Register(router, protocol.FindWithdrawals, func(ctx context.Context, query protocol.WithdrawalQuery) (protocol.WithdrawalResult, error) {
		result, err := store.Tags.FindWithdrawals(ctx, query, access.GetPrincipal(ctx).Site)
		if err == nil && query.NeedsProof {
			result.Proof = new(protocol.Sign(n.credentials.Signer, protocol.WithdrawalProof{Query: query, Result: result}))
		}
		return result, err
	})
	access.Register(router, protocol.ReturnWithdrawals, withEmptyResponse(n.receiveWithdrawals))
	access.Register(router, protocol.SetTag, n.followerGuard.SetTag)
	access.Register(router, protocol.AddSignature, withEmptyResponse(store.Versions.AddSignature))
	access.RegisterList(router, protocol.GetTagHistory, store.Tags.ScanTagHistory)
	access.Register(router, protocol.DeleteTag, withEmptyResponse(store.Tags.DeleteTag))
	access.Register(router, protocol.DeleteImage, withEmptyResponse(store.Versions.DeleteVersion))
	access.Register(router, protocol.ListTags, func(ctx context.Context, request protocol.ListRequest) ([]protocol.TagEvent, error) {
		tags, err := store.Tags.ListTags(ctx, request.Repository)
		return access.SelectAllowed(ctx, tags, func(tag protocol.TagEvent) string { return tag.Repository }), err
	})
	access.Register(router, protocol.ListImages, func(ctx context.Context, request protocol.ListRequest) ([]protocol.ImageInfo, error) {
		images, err := store.Versions.ListImages(ctx, request.Repository)
		return access.SelectAllowed(ctx, images, func(image protocol.ImageInfo) string { return image.Repository }), err
	})
	access.Register(router, protocol.CreateToken, store.Tokens.CreateToken)
	access.Register(router, protocol.ClassifyCredential, n.classifyCredential)
	access.Register(router, protocol.ConfirmTokens, store.Backups.ConfirmTokens)
	access.Register(router, protocol.RevokeToken, withEmptyResponse(store.Tokens.RevokeToken))
	access.Register(router, protocol.ListTokens, func(ctx context.Context, _ protocol.Empty) ([]protocol.TokenInfo, error) {
		return store.Tokens.ListTokens(ctx)
	})
	access.Register(router, protocol.ChangeLabels, store.Labels.ChangeLabels)
	access.Register(router, protocol.ChangeSiteAccess, store.Sites.ChangeAccess)
	access.Register(router, protocol.PrepareSiteData, func(ctx context.Context, request protocol.SiteDataRequest) (protocol.SiteDataResponse, error) {
		err := store.Sites.PrepareSiteData(ctx, request)
		site, _, _ := protocol.SplitSiteData(request.Repository)
		return protocol.SiteDataResponse{IsUnreadable: !store.Sites.MaySiteRead(site, request.Repository)}, err
	})
	access.Register(router, protocol.ListAuditEntries, store.Audit.ListAuditEntries)
	access.Register(router, protocol.GetTrust, n.getTrust)
	access.Register(router, protocol.GetTrustChain, n.getTrustChain)
	access.Register(router, protocol.GetRevokedNodes, n.getRevokedNodes)
	access.Register(router, protocol.ReturnRevocations, withEmptyResponse(n.receiveRevocations))
	access.Register(router, protocol.RenewIdentity, n.renewIdentity)
	access.Register(router, protocol.AddNode, withEmptyResponse(n.addNode))
	access.Register(router, protocol.DrainNode, withEmptyResponse(n.drainNode))
	access.Register(router, protocol.SetZones, withEmptyResponse(n.setZones))
	access.Register(router, protocol.RemoveNode, n.removeNodeAndListKeys)
	access.Register(router, protocol.ReplaceNode, n.replaceNodeAndListKeys)
	access.Register(router, protocol.RecordKeyNumbers, withEmptyResponse(store.Nodes.RecordKeyNumbers))
	access.Register(router, protocol.ApplyRestoreStep, n.Metadata.Backups.ApplyRestoreStep)
	access.Register(router, protocol.ConfirmRestore, n.confirmRestore)
	access.Register(router, protocol.Enroll, n.enrollRobot)
	access.Register(router, protocol.GetClusterStatus, n.getClusterStatus)
	access.Register(router, getOwnClusterStatus, n.getClusterStatus)
	access.Register(router, protocol.CheckMetadata, n.checkMetadata)
	access.Register(router, GetReadiness, getReadiness)
}

func (n *Node) confirmRestore(ctx context.Context, request protocol.ConfirmRestoreRequest) (protocol.ConfirmRestoreResponse, error) {
	return n.Metadata.Backups.ConfirmRestore(ctx, request, n.fleet.PauseRestoredStages)
}

func withEmptyResponse[Request any](handle func(context.Context, Request) error) func(context.Context, Request) (protocol.Empty, error) {
	return func(ctx context.Context, request Request) (protocol.Empty, error) {
		return protocol.Empty{}, handle(ctx, request)
	}
}
