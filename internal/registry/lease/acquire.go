package lease

import (
	"cmp"
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// acquisition is the result of a lease request.
type acquisition struct {
	key      string
	record   Record
	decision protocol.LeaseDecision
}

// acquireLease answers a request with the site's lease or, if it asks for that, with an isolated one.
func (s *Service) acquireLease(ctx context.Context, caller access.Principal, request protocol.LeaseRequest, counterFloor uint64) (acquisition, error) {
	if len(request.Addresses) > protocol.MaxLeaseAddresses || len(request.Transfers.Transfers) > protocol.MaxTransfers {
		return acquisition{}, protocol.Errorf(protocol.CodeInvalid, "a lease request has %d addresses and %d transfers; the limits are %d and %d",
			len(request.Addresses), len(request.Transfers.Transfers), protocol.MaxLeaseAddresses, protocol.MaxTransfers)
	}

	result, err := s.requestLease(ctx, caller, request, counterFloor)
	if decision := &result.decision; decision.IsGranted && !decision.IsContinued {
		grant := protocol.LeaseGrant{Site: caller.Site, Leader: caller.Robot, Epoch: decision.Epoch, IsIsolated: request.IsIsolated}
		decision.Grant, decision.IsIsolated = protocol.Sign(s.config.Signer, grant), request.IsIsolated
	}
	return result, err
}

func (s *Service) requestLease(ctx context.Context, caller access.Principal, request protocol.LeaseRequest, counterFloor uint64) (result acquisition, err error) {
	result.key = getLeaseKey(caller, request.IsIsolated)
	if err := s.raiseEpochToFloor(ctx, result.key, counterFloor); err != nil {
		return result, err
	}

	var isContinued bool
	var orderErr error
	previous, err := s.updater.Update(ctx, result.key, func(current Record) Record {
		orderErr = current.checkRequestOrder(caller.Robot, request)
		if isContinued = orderErr == nil && current.IsHeldBy(caller.Robot, request.Epoch); isContinued {
			return current.AddSession(request, s.getSendingProcess(caller)).AddEdge(caller.Edge.Name)
		}
		return current
	})
	if err = cmp.Or(err, orderErr); err != nil {
		return result, err
	}
	if isContinued {
		result.record, result.decision = previous, previous.DescribeGrant(true)
		return result, nil
	}

	if previous.NeedsProbe(caller.Robot) {
		reply, err := s.probeLeader(ctx, robotID{caller.Site, previous.Leader}, caller.Robot, request)
		if err != nil || (reply != nil && !previous.ShouldTransferLease(*reply, caller.Robot, request)) {
			result.record, result.decision = previous, previous.DescribeRefusal()
			return result, err
		}
	}

	result.record, result.decision, err = s.takeOver(ctx, result.key, previous, caller, request)
	return result, err
}

// takeOver grants a new epoch to challenger, unless a robot has opened a session since previous was read.
func (s *Service) takeOver(ctx context.Context, key string, previous Record, challenger access.Principal, request protocol.LeaseRequest) (Record, protocol.LeaseDecision, error) {
	latest, err := s.table.Get(ctx, key)
	if err != nil {
		return previous, protocol.LeaseDecision{}, err
	}
	if latest.Value.SessionCount != previous.SessionCount {
		return latest.Value.refuseTakeover(challenger.Robot, request)
	}
	closed, err := s.closeEpoch(ctx, key, latest.Value)
	if err != nil {
		return previous, protocol.LeaseDecision{}, err
	}

	var isGranted bool
	record, err := s.updater.Update(ctx, key, func(current Record) Record {
		if isGranted = current.Epoch == previous.Epoch; isGranted {
			return current.TakeOver(challenger.Robot, request, s.getSendingProcess(challenger), closed).AddEdge(challenger.Edge.Name)
		}
		return current
	})
	if err != nil {
		return previous, protocol.LeaseDecision{}, err
	}
	if !isGranted {
		return record.refuseTakeover(challenger.Robot, request)
	}
	return record, record.DescribeGrant(false), nil
}
