package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

const (
	signatureTimeout = 10 * time.Second
	// A leader reads the signatures of a version again after 1/signatureAgeDivisor of the time since its first read, and
	// after maxSignatureReadInterval at the latest.
	signatureAgeDivisor      = 8
	maxSignatureReadInterval = 5 * time.Minute
)

var (
	// storedSignaturesRoute asks a robot for the signatures that it has verified.
	storedSignaturesRoute = protocol.NewRoute[protocol.Reference, []publisher.Signature]("site/signatures/stored", "")
	// registrySignaturesRoute asks the site leader for those that the registry had recently.
	registrySignaturesRoute = protocol.NewRoute[protocol.Reference, []publisher.Signature]("site/signatures/registry", "")
)

// signatureCache keeps the uplink traffic of a wait for a signature independent of the number of robots.
type signatureCache struct {
	mutex sync.Mutex
	reads map[protocol.Reference]signatureRead
}

type signatureRead struct {
	firstTime, latestTime time.Time
	signatures            []publisher.Signature
}

// beginRead returns the latest signatures of version, and whether the caller must read them again.
func (c *signatureCache) beginRead(version protocol.Reference, now time.Time) (_ []publisher.Signature, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recent := map[protocol.Reference]signatureRead{version: {firstTime: now, latestTime: now}}
	for other, read := range c.reads {
		if now.Sub(read.latestTime) < 2*maxSignatureReadInterval {
			recent[other] = read
		}
	}
	c.reads = recent

	read := c.reads[version]
	interval := min(read.latestTime.Sub(read.firstTime)/signatureAgeDivisor, maxSignatureReadInterval)
	if isDue = now.Sub(read.latestTime) >= interval; isDue {
		read.latestTime = now
		c.reads[version] = read
	}
	return read.signatures, isDue
}

func (c *signatureCache) finishRead(version protocol.Reference, signatures []publisher.Signature) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read := c.reads[version]
	read.signatures = signatures
	c.reads[version] = read
}

func (c *Coordinator) serveRegistrySignatures(ctx context.Context, version protocol.Reference) ([]publisher.Signature, error) {
	signatures, isDue := c.signatures.beginRead(version, time.Now())
	if !isDue {
		return signatures, nil
	}
	resolution, err := c.serveResolve(ctx, version)
	if err == nil {
		c.signatures.finishRead(version, resolution.Signatures)
	}
	return resolution.Signatures, err
}

func (c *Coordinator) serveStoredSignatures(_ context.Context, version protocol.Reference) ([]publisher.Signature, error) {
	return c.config.Store.ListSignatures(publisher.Statement{Repository: version.Repository, Version: version.Digest})
}

// FetchPeerSignatures returns unverified signatures from one random peer that has the version of statement ready, if it answers.
func (c *Coordinator) FetchPeerSignatures(ctx context.Context, statement publisher.Statement) []publisher.Signature {
	isRequested := func(image site.Image) bool {
		return image.Status.Reference.Repository == statement.Repository && image.Status.Digest == statement.Version
	}
	var holders []string
	for _, member := range c.Snapshot().View[1:] {
		if slices.ContainsFunc(member.Images, isRequested) {
			holders = append(holders, member.Name)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	return c.fetchSignatures(ctx, statement, func(ctx context.Context, version protocol.Reference) ([]publisher.Signature, error) {
		return peer.Call(ctx, c.config.Mesh, holders[rand.IntN(len(holders))], storedSignaturesRoute, version)
	})
}

// FetchRegistrySignatures returns unverified signatures from the site leader's latest read of the registry, if it answers.
func (c *Coordinator) FetchRegistrySignatures(ctx context.Context, statement publisher.Statement) []publisher.Signature {
	view := c.Snapshot().View
	leader, found := view.FindLeader()
	if !found {
		return nil
	}
	return c.fetchSignatures(ctx, statement, func(ctx context.Context, version protocol.Reference) ([]publisher.Signature, error) {
		if leader.Name == view[0].Name {
			return c.serveRegistrySignatures(ctx, version)
		}
		return peer.Call(ctx, c.config.Mesh, leader.Name, registrySignaturesRoute, version)
	})
}

func (c *Coordinator) fetchSignatures(ctx context.Context, statement publisher.Statement, fetch func(context.Context, protocol.Reference) ([]publisher.Signature, error)) []publisher.Signature {
	ctx, cancel := context.WithTimeout(ctx, signatureTimeout)
	defer cancel()
	signatures, err := fetch(ctx, protocol.Reference{Repository: statement.Repository, Digest: statement.Version})
	if err != nil {
		c.config.Logger.Debug("fetch signatures", "version", statement.String(), "error", err)
	}
	return signatures
}
