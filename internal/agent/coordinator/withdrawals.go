package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxWithdrawalRetryInterval keeps the traffic negligible while only nodes of release 3 answer.
const maxWithdrawalRetryInterval = 15 * time.Minute

// withdrawalsRoute asks the site leader for protocol.FindWithdrawals. Releases 3 and 4 lack it.
var withdrawalsRoute = protocol.NewRoute[protocol.WithdrawalQuery, protocol.WithdrawalResult]("site/withdrawals", "")

// confirmWithdrawals asks the registry about the images whose withdrawal this robot may have missed, until ctx ends.
// It sends nothing unless a record omits a withdrawal from after the robot's previous record, or is the first after a loss of writes.
func (c *Coordinator) confirmWithdrawals(ctx context.Context) {
	var checked map[protocol.Reference]uint64
	for retryInterval := tagRetryInterval; ; {
		snapshot, err := c.WaitUntil(ctx, func(snapshot Snapshot) bool { return !maps.Equal(snapshot.listTruncatedRecords(), checked) })
		if err != nil {
			return
		}
		checked = snapshot.listTruncatedRecords()
		if err = c.queryWithdrawals(ctx); err == nil {
			retryInterval = tagRetryInterval
			continue
		}

		// A further record shows that the registry is reachable, so it ends the wait.
		c.config.Logger.Warn("ask the registry which earlier images are withdrawn; until it answers, none becomes active", "error", err)
		waiting, cancel := context.WithTimeout(ctx, retryInterval)
		_, _ = c.WaitUntil(waiting, func(snapshot Snapshot) bool { return !maps.Equal(snapshot.listTruncatedRecords(), checked) })
		cancel()
		checked, retryInterval = nil, min(2*retryInterval, maxWithdrawalRetryInterval)
	}
}

// listTruncatedRecords returns the sequence of each record that may not list all withdrawals.
func (s Snapshot) listTruncatedRecords() map[protocol.Reference]uint64 {
	var sequences map[protocol.Reference]uint64
	for reference, release := range s.Tags {
		if release.Record.GetOmittedWithdrawalSequence() == 0 && release.Record.CounterFloor == 0 {
			continue
		}
		if sequences == nil {
			sequences = map[protocol.Reference]uint64{}
		}
		sequences[reference] = release.Sequence
	}
	return sequences
}

func (c *Coordinator) queryWithdrawals(ctx context.Context) error {
	records, err := c.config.Store.ListTags()
	for name, record := range records {
		if len(record.UnconfirmedWithdrawals) > 0 {
			tag, parseErr := protocol.ParseReference(name)
			err = errors.Join(err, cmp.Or(parseErr, c.queryTagWithdrawals(ctx, protocol.WithdrawalQuery{Tag: tag, Versions: record.UnlistedWithdrawals, RobotKey: c.config.RobotKey})))
		}
	}
	return err
}

func (c *Coordinator) queryTagWithdrawals(ctx context.Context, query protocol.WithdrawalQuery) error {
	result, err := c.readWithdrawals(ctx, query)
	view := c.Snapshot().View
	if leader, found := view.FindLeader(); err != nil && !IsRefusal(err) && found && leader.Name != view[0].Name {
		var relayErr error
		if result, relayErr = c.readWithdrawalsThroughLeader(ctx, leader.Name, query); relayErr == nil {
			err = nil
		} else {
			err = errors.Join(err, fmt.Errorf("through site leader %s: %w", leader.Name, relayErr))
		}
	}
	if err != nil {
		return fmt.Errorf("read the withdrawals of %s: %w", query.Tag, err)
	}
	return c.config.Store.ConfirmWithdrawals(query.Tag.String(), query.Versions, result)
}

func (c *Coordinator) readWithdrawals(ctx context.Context, query protocol.WithdrawalQuery) (protocol.WithdrawalResult, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	return client.Call(ctx, cmp.Or(c.config.SiteRegistry, c.config.Registry), protocol.FindWithdrawals, query)
}

// readWithdrawalsThroughLeader accepts only a signed result, so that no peer can release a withdrawn version.
func (c *Coordinator) readWithdrawalsThroughLeader(ctx context.Context, leaderName string, query protocol.WithdrawalQuery) (protocol.WithdrawalResult, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	query.NeedsProof = true
	result, err := peer.Call(ctx, c.config.Mesh, leaderName, withdrawalsRoute, query)
	if err != nil {
		return protocol.WithdrawalResult{}, err
	}
	return result.VerifyProof(query, c.config.Trust)
}
