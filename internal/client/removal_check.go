package client

// A removed machine keeps a valid certificate, and a command may have stored nothing since the removal. So a command asks its
// other endpoints about a node before it sends that node a token. A removed machine can be among those asked, so one answer
// that the node is current outweighs all others. If none answers, the node may be the last one, and is accepted.

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxRemovalQueryCount covers the other nodes of a cluster of five.
	maxRemovalQueryCount = 4
	// DefaultRemovalQueryTimeout is the Config.RemovalQueryTimeout of commands. It delays one only if no other endpoint denies a removal.
	DefaultRemovalQueryTimeout = time.Second
)

// removalCheck is safe for concurrent use.
type removalCheck struct {
	endpoints *endpointList
	// acceptedNumbers has the key numbers that need no further query.
	acceptedNumbers sync.Map
}

// checkConnection fails if dialed, which has sent no request yet, is to a node that other endpoints report as removed. r may be nil.
func (r *removalCheck) checkConnection(ctx context.Context, dialed *connection) error {
	if r == nil {
		return nil
	}
	leaf := dialed.tlsState.PeerCertificates[0]
	number := protocol.ParseCertificateNumber(leaf)
	if _, isAccepted := r.acceptedNumbers.Load(number); isAccepted || number == protocol.SharedKeyNumber {
		return nil
	}
	targets, err := r.endpoints.listTargets(ctx)
	if err != nil {
		return err
	}
	targets = slices.DeleteFunc(targets, func(other target) bool { return other == dialed.target })
	if isRemoved(ctx, dialed, number, targets[:min(len(targets), maxRemovalQueryCount)]) {
		return fmt.Errorf("another node reports that node %q with key number %d was removed from the registry", leaf.Subject.CommonName, protocol.ParseKeyNumber(leaf))
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	r.acceptedNumbers.Store(number, true)
	return nil
}

// isRemoved reports whether some of targets list number as revoked, and none denies that.
func isRemoved(ctx context.Context, dialed *connection, number int, targets []target) (isListed bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		revokedNumbers []int
		err            error
	}
	answers := make(chan answer, len(targets))
	for _, other := range targets {
		go func() {
			numbers, err := dialed.options.queryRevokedNumbers(ctx, other, number, dialed.getRoundTrip())
			answers <- answer{numbers, err}
		}()
	}
	for range targets {
		if received := <-answers; received.err == nil {
			if isListed = slices.Contains(received.revokedNumbers, number); !isListed {
				return false
			}
		}
	}
	return isListed
}

// queryRevokedNumbers sends no token. It fails unless a core node attests its numbers, and neither that node nor destination has excludedNumber.
// Each step has its own timeout, which follows the duration of the previous one, because destination may be farther than roundTrip.
func (o dialOptions) queryRevokedNumbers(ctx context.Context, destination target, excludedNumber int, roundTrip time.Duration) ([]int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, stepStartTime := time.AfterFunc(o.config.RemovalQueryTimeout+4*roundTrip, cancel), time.Now()
	defer timer.Stop()
	startNextStep := func() {
		timer.Reset(o.config.RemovalQueryTimeout + 4*max(roundTrip, time.Since(stepStartTime)))
		stepStartTime = time.Now()
	}

	verifyNode := o.config.VerifyNode
	o.config.edgeGuard, o.config.removalCheck = nil, nil
	o.config.VerifyNode = func(leaf *x509.Certificate) error {
		if protocol.ParseCertificateNumber(leaf) == excludedNumber {
			return fmt.Errorf("expected another key number than %d", excludedNumber)
		}
		if verifyNode == nil {
			return nil
		}
		return verifyNode(leaf)
	}
	socket, err := o.dialSocket(ctx, destination)
	if err != nil {
		return nil, err
	}
	startNextStep()
	other, err := o.runHandshake(ctx, socket)
	if err != nil {
		return nil, err
	}
	defer other.close(context.Canceled)

	startNextStep()
	class, err := other.classifyCredential(ctx, protocol.CredentialQuery{})
	if err == nil && !class.HasRevokedNumbers {
		err = errors.New("the node has a revoked key itself")
	}
	return class.RevokedNumbers, err
}
