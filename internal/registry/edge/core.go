package edge

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/planner"
)

// quorumTimeout is below pollTimeout, so that an edge can tell a lost quorum from a silent node.
const quorumTimeout = 1500 * time.Millisecond

// CoreService answers edges on a core node.
type CoreService struct {
	Gate    *Gate
	Nodes   *metadata.NodeStore
	Tokens  *metadata.TokenStore
	Leases  *lease.Service
	Fleet   *fleet.Service
	Planner *planner.Service
	// CheckSpeed fails while clients should prefer a faster node, and CheckKey and CheckStorage while they must not use this one.
	CheckSpeed, CheckKey, CheckStorage func() error
	// IsProgressing tells a slow node from one that hangs or is cut off.
	IsProgressing func() bool
	// RecordEdge stores the Endpoint and KeyNumber of a listed edge.
	RecordEdge func(ctx context.Context, edge metadata.Node) error
	// Authorize treats an Authorization header as that of a new request for a route with the given scope.
	Authorize func(ctx context.Context, authorization string, scope protocol.Scope) (access.Principal, error)
}

// RegisterRoutes serves the routes with protocol.ScopeEdge.
func (s CoreService) RegisterRoutes(router *access.Router) {
	access.Register(router, listNodes, s.answerPoll)
	router.Handle(registerEdge.Pattern(), registerEdge.Scope, http.HandlerFunc(s.serveRegistration))
	access.Register(router, closeConnection, s.Gate.clients.closeConnection)
	access.Register(router, checkCallers, s.checkCallers)
	access.Register(router, listDisabledTokens, s.Tokens.ListDisabledTokens)
	router.Handle(readPart.Pattern(), readPart.Scope, readPart.NewStreamHandler(s.writePart))
	access.Register(router, authorizePart, func(ctx context.Context, request partRequest) (protocol.RepositoryPatterns, error) {
		ctx, err := s.withClient(ctx, request.Authorization, protocol.StreamSegments.Scope)
		if err != nil {
			return nil, err
		}
		return s.Planner.AuthorizePart(ctx, request.Part)
	})
	access.Register(router, getLeaseSummary, func(_ context.Context, key string) (lease.Summary, error) { return s.Leases.GetSummary(key), nil })
	access.Register(router, reportTraffic, func(_ context.Context, traffic []fleet.EdgeTraffic) (protocol.Empty, error) {
		s.Fleet.RecordEdgeTraffic(traffic)
		return protocol.Empty{}, nil
	})
}

// answerPoll fails with protocol.CodeOverloaded if the edge may leave its sessions on this node.
func (s CoreService) answerPoll(ctx context.Context, _ protocol.Empty) (nodes metadata.Topology, err error) {
	if err := cmp.Or(s.CheckKey(), s.CheckStorage()); err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "%w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	speedErr := s.CheckSpeed()
	if err = speedErr; err == nil {
		nodes, err = s.Nodes.ListNodes(ctx)
	}

	if isLate := speedErr != nil || ctx.Err() != nil; err != nil && isLate && s.IsProgressing() {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "%s", err.Error())
	} else if speedErr != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "%w", speedErr)
	}
	return nodes, err
}

// withClient replaces the edge that is the caller of ctx with its client.
func (s CoreService) withClient(ctx context.Context, authorization string, scope protocol.Scope) (context.Context, error) {
	if scope == protocol.ScopePublic {
		return ctx, protocol.Errorf(protocol.CodeInvalid, "a check of scope %s would identify no client", scope)
	}
	client, err := s.Authorize(ctx, authorization, scope)
	client.Edge = access.GetPrincipal(ctx).Edge
	return access.WithPrincipal(ctx, client), err
}

// checkCallers makes one linearizable read, after which a check needs only this node's memory. The checks that need a write
// run concurrently, so that they share it. Without a quorum it fails as a whole, and the edge asks another core node.
func (s CoreService) checkCallers(ctx context.Context, checks []check) ([]checkResult, error) {
	if len(checks) > maxChecksPerRound {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%d checks exceed the limit of %d", len(checks), maxChecksPerRound)
	}
	ctx, err := s.Tokens.PinRevision(ctx)
	if err != nil {
		return nil, err
	}
	results, failures := make([]checkResult, len(checks)), make([]error, len(checks))
	var writes sync.WaitGroup
	defer writes.Wait()
	for index, current := range checks {
		result, recordSender, err := s.checkCaller(ctx, current)
		switch results[index], failures[index] = result, err; {
		case errors.Is(err, kv.ErrUnavailable): // Each further check could wait as long.
			return nil, err
		case recordSender == nil:
		case current.IsDeferrable:
			results[index] = checkResult{IsDeferred: true}
		default:
			writes.Go(func() { failures[index] = recordSender() })
		}
	}
	writes.Wait()

	for index, err := range failures {
		if errors.Is(err, kv.ErrUnavailable) {
			return nil, err
		}
		if err != nil {
			results[index] = checkResult{Refusal: protocol.ConvertError(err)}
		}
	}
	return results, nil
}

// checkCaller returns recordSender if result is valid only after that function has succeeded.
func (s CoreService) checkCaller(ctx context.Context, current check) (result checkResult, recordSender func() error, err error) {
	clientContext, err := s.withClient(ctx, current.Authorization, current.Scope)
	client := access.GetPrincipal(clientContext)
	result = checkResult{Scope: client.Scope, Site: client.Site, Robot: client.Robot, Repositories: client.Repositories, TokenID: client.TokenID}
	if err != nil || !current.IsCredit {
		return result, nil, err
	}

	key, isSenderRecorded, err := s.Leases.CheckEdgeRead(clientContext, current.Epoch)
	result.LeaseKey, result.BitsPerSecond = key, s.Fleet.GetUplinkPolicy(client.Site).BitsPerSecond
	if err != nil || isSenderRecorded {
		return result, nil, err
	}
	return result, func() error { return s.Leases.RecordSender(clientContext, key, current.Epoch) }, nil
}

func (s CoreService) writePart(ctx context.Context, request partRequest, output *protocol.ResponseStream) error {
	ctx, err := s.withClient(ctx, request.Authorization, protocol.StreamSegments.Scope)
	if err != nil {
		return err
	}
	part, err := s.Planner.OpenPart(ctx, request.Part)
	// After the first write, the edge could not tell an expired plan from a failed connection.
	var blocks net.Buffers
	for index := max(request.BlockIndex, 0); err == nil && index <= (part.Size-1)/delivery.BlockSize; index++ {
		var block []byte
		block, err = part.ReadBlock(ctx, index)
		if blocks = append(blocks, block); request.BlockIndex > 0 {
			break
		}
	}
	if err == nil {
		_, err = blocks.WriteTo(output)
	}
	return err
}
