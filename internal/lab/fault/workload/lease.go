package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const leaseSite = "contended"

// runLeaseClient acts as a robot that takes the site lease, ignores its revocation, and continues to request
// plans with its last epoch, as a leader does after a long pause.
func (w *worker) runLeaseClient(ctx, load context.Context) error {
	token, err := w.enrollRobot(ctx)
	if err != nil {
		return err
	}
	ctx = context.WithValue(ctx, tokenKey{}, token)
	request, err := w.buildPlanRequest(ctx, w.anchors[0])
	if err != nil {
		return err
	}
	sources := w.newDatagramSources()
	defer sources.closeChannels()
	err = RepeatUntilDone(load, w.random, 600*time.Millisecond, func() error {
		w.selectNextNode()
		if w.random.IntN(4) == 0 {
			request.Epoch = max(request.Epoch, w.acquireLease(ctx).Sequence)
		}
		w.recordRequest(history.Operation{Kind: history.KindRequestPlan, Site: leaseSite, Sequence: request.Epoch}, func(*history.Operation) error {
			_, err := invokeOnce(ctx, w, protocol.CreatePlan, request)
			return err
		})
		if len(w.EdgeEndpoints) > 0 {
			w.requestSegment(ctx, request)
		}
		if len(sources) > 0 {
			sources[w.random.IntN(len(sources))].requestSegment(ctx, request)
		}
		return nil
	})
	return cmp.Or(err, w.repeatUntilSuccess(ctx, func(ctx context.Context) history.Operation { return w.acquireLeaseAndSegments(ctx, request, sources) }))
}

func (w *worker) enrollRobot(ctx context.Context) (robotToken string, err error) {
	siteToken := protocol.GenerateToken()
	creation := protocol.CreateTokenRequest{Hash: protocol.HashToken(siteToken), Scope: protocol.ScopeSite, Site: leaseSite}
	if _, err := invokeUntilDefinite(ctx, w, protocol.CreateToken, creation); err != nil {
		return "", err
	}
	key := ed25519.NewKeyFromSeed(file{extents: []extent{{seed: w.random.Uint64(), size: ed25519.SeedSize}}}.generateContent())
	ctx = context.WithValue(ctx, tokenKey{}, siteToken)
	enrollment, err := invokeUntilDefinite(ctx, w, protocol.Enroll, protocol.EnrollRequest{Robot: w.name}.Sign(key, siteToken))
	return enrollment.Token, err
}

func (w *worker) buildPlanRequest(ctx context.Context, reference protocol.Reference) (protocol.PlanRequest, error) {
	request := protocol.PlanRequest{Repository: reference.Repository, Version: reference.Digest}
	request.Codecs = protocol.ListCodecIDs(bundle.SupportedCodecs())
	resolution, err := invokeUntilDefinite(ctx, w, protocol.Resolve, reference)
	if err != nil {
		return request, err
	}
	version, err := manifest.DecodeVersion(resolution.Version)
	if err == nil {
		request.Manifest = version.Platforms[0].Manifest
	}
	return request, err
}

// acquireLease opens a session and abandons it, so the next challenger's probe fails at once.
func (w *worker) acquireLease(ctx context.Context) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return w.recordRequest(history.Operation{Kind: history.KindAcquireLease, Site: leaseSite}, func(operation *history.Operation) error {
		var request bytes.Buffer
		if err := protocol.WriteFrame(&request, protocol.LeaderMessage{Lease: &protocol.LeaseRequest{}, Version: protocol.SessionVersion}); err != nil {
			return err
		}
		body, err := protocol.Post(ctx, w.Registry, w.endpoints[w.nodeIndex]+protocol.OpenSession.Path, &request)
		if err != nil {
			return err
		}
		defer body.Close()
		var message protocol.RegistryMessage
		if err := protocol.ReadFrame(bufio.NewReader(body), &message); err != nil {
			return err
		}
		if message.Decision == nil || !message.Decision.IsGranted {
			return errors.New("the lease was not granted")
		}
		operation.Sequence = message.Decision.Epoch
		return nil
	})
}
