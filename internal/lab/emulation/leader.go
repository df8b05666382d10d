package emulation

import (
	"context"
	"crypto/tls"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// leader has the components of an agent that communicate with the registry. Its image store stays empty.
type leader struct {
	registry    *client.Client
	transfers   *transfer.Store
	coordinator *coordinator.Coordinator
	updater     *updater.Updater
}

// newLeader assembles config.Robots[0].
func newLeader(ctx context.Context, config Config) (l leader, err error) {
	self := config.Robots[0]
	config.Registry.Token, config.Registry.RetryTimeout, config.Registry.PrepareSocket = self.Token, agent.LeaderRetryTimeout, config.Host.ReplaceSocket
	if l.registry, err = client.New(config.Registry); err != nil {
		return l, err
	}
	imageStore, err := config.StoreTemplate.createStore(config.Directory)
	if err != nil {
		return l, err
	}
	mesh, err := openIdleMesh(config)
	if err != nil {
		return l, err
	}

	l.transfers = transfer.Open(transfer.Config{Directory: filepath.Join(config.Directory, "transfers"), Trust: self.Trust, Logger: config.Logger})
	l.coordinator, err = coordinator.New(coordinator.Config{
		Mesh: mesh, Registry: l.registry, Store: imageStore, Trust: self.Trust, TrustStore: fixedTrust{self.Update}, Site: self.Site,
		HolderTimeout: site.DefaultHolderTimeout, Transfers: replicatedTransfers{l.transfers, config.Robots}, Logger: config.Logger,
	})
	if err != nil {
		return l, err
	}
	l.updater, err = updater.New(ctx, updater.Config{
		Coordinator: l.coordinator, Registry: l.registry, Objects: updater.NewObjects(imageStore), Transfers: l.transfers, Trust: self.Trust, Site: self.Site, Platform: platform,
		PendingDirectory: config.Directory, Followed: []protocol.Reference{config.FollowedTag}, Logger: config.Logger,
	})
	return l, err
}

// openIdleMesh returns a mesh that supplies the leader's name and address. It is never run.
func openIdleMesh(config Config) (mesh *peer.Mesh, err error) {
	self := config.Robots[0]
	roots, err := transport.ParseAuthorities(self.Trust.Authorities)
	if err != nil {
		return nil, err
	}
	certificate := tls.Certificate{Certificate: [][]byte{self.Certificate}, PrivateKey: self.key}
	err = config.Host.Run(func() (err error) {
		mesh, err = peer.Listen(peer.Config{ListenAddress: config.Host.Address().String() + ":0", Certificate: certificate, Roots: roots})
		return err
	})
	return mesh, err
}

// replicatedTransfers states that every robot stores what the leader stores.
type replicatedTransfers struct {
	*transfer.Store
	robots []Robot
}

func (r replicatedTransfers) DescribePlans() map[object.Digest]site.PlanState {
	plans := r.Store.DescribePlans()
	for _, state := range plans {
		for _, robot := range r.robots {
			state.Copies[robot.Robot] = state.Copies[""] // A store without a mesh has no name.
		}
		delete(state.Copies, "")
	}
	return plans
}

// fixedTrust is the coordinator.TrustStore of a fleet without rotations, revocations and restores.
type fixedTrust struct{ update protocol.TrustUpdate }

func (t fixedTrust) GetUpdate() protocol.TrustUpdate      { return t.update }
func (fixedTrust) ApplyUpdate(protocol.TrustUpdate) error { return nil }
func (fixedTrust) ReportUnknownToken()                    {}
func (fixedTrust) ReportDuplicate(bool)                   {}
func (fixedTrust) IsReplacingKey() bool                   { return false }
func (fixedTrust) Changed() <-chan struct{}               { return nil }
