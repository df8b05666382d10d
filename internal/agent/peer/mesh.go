// Package peer connects the agents of one site over the LAN.
package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/object"
)

// Config configures a Mesh.
type Config struct {
	ListenAddress string          // HOST:PORT; port 0 selects a free port
	Certificate   tls.Certificate // the enrollment certificate, which names the robot and its site
	Roots         *x509.CertPool  // the authority that issues enrollment certificates
	StaticPeers   []string        // HOST:PORT values; may include this agent
	AddressFile   string          // persists the addresses of members; empty disables persistence
	Logger        *slog.Logger

	// Objects is what this agent serves to its peers; nil serves nothing.
	Objects object.Source
	// HasObject reports, without reading content, whether Objects holds an object.
	HasObject func(object.Digest) bool
	// ReportCorrupt, if not nil, is called when an object fails verification while it is served.
	ReportCorrupt func(object.Digest)
}

// Member is a snapshot of another live agent of the site.
type Member struct {
	Name    string
	Address string
	// States holds the last value that the member published for each topic. It must not be modified.
	States map[string][]byte
}

// Mesh is this agent's view of its site. Its methods are safe for concurrent use.
type Mesh struct{}

// Listen binds the listen address. Register routes and set the initial state, then call Run.
func Listen(config Config) (*Mesh, error) { panic("unimplemented") }

// Run serves and discovers peers until ctx ends, then closes the listener.
func (m *Mesh) Run(ctx context.Context) error { panic("unimplemented") }

// Name returns this robot's name.
func (m *Mesh) Name() string { panic("unimplemented") }

// Addresses returns the addresses at which peers may reach this agent, for the registry to relay.
func (m *Mesh) Addresses() []string { panic("unimplemented") }

// AddAddresses adds IP:PORT addresses at which members may listen. It does not block.
func (m *Mesh) AddAddresses(addresses ...string) { panic("unimplemented") }

// Members returns the live members, sorted by name, without this agent.
func (m *Mesh) Members() []Member { panic("unimplemented") }

// Changed returns a channel that is closed when a member next joins, leaves or changes its state for
// topic. Call it before Members.
func (m *Mesh) Changed(topic string) <-chan struct{} { panic("unimplemented") }

// SetState publishes value (at most 1 MiB) under topic to all members at once. Members may skip
// intermediate values. An unchanged value costs nothing.
func (m *Mesh) SetState(topic string, value []byte) { panic("unimplemented") }

// SetLeader selects the heartbeat rate of the site leader, whose failure members detect within 1.5 s.
// Other agents are detected in 3 s if their state changed in the last 30 s, otherwise in 15 s. A process
// that exits is detected at once.
func (m *Mesh) SetLeader(isLeader bool) { panic("unimplemented") }

// Handle registers a CBOR request handler under a path such as "/v1/site/tag". caller is the
// authenticated robot name.
func Handle[Request, Response any](m *Mesh, path string, handle func(ctx context.Context, caller string, request Request) (Response, error)) {
	panic("unimplemented")
}

// Call invokes a handler of the named member, without retries. It fails when ctx ends or the member leaves.
// A handler's protocol.Error keeps its code.
func Call[Response any](ctx context.Context, m *Mesh, member, path string, request any) (Response, error) {
	panic("unimplemented")
}

// FindMissing returns the digests that no responsive member holds, in their original order.
func (m *Mesh) FindMissing(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	panic("unimplemented")
}

// FetchObjects copies verified objects from several members at once into sink, and returns those that no
// member supplied. A Size of 0 means unknown and at most 64 MiB. The error is that of ctx or sink.
func (m *Mesh) FetchObjects(ctx context.Context, objects []object.Info, sink object.Sink) (missing []object.Info, err error) {
	panic("unimplemented")
}
