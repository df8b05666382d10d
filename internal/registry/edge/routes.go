package edge

import (
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// applicationProtocol is HTTP/2 with the settings of ServeConnections.
const applicationProtocol = "wisp-edge-1"

// Headers of an edge's requests. It replaces those that a client has sent.
const (
	// processHeader is the edge's lease.ProcessID.
	processHeader = "Wisp-Edge-Process"
	// clientHeader is the client's address. It marks a forwarded request, which has only the authority of its token.
	clientHeader = "Wisp-Edge-Client"
	// connectionHeader is a random ID of the client's connection. Only the requests of a push have it.
	connectionHeader = "Wisp-Edge-Connection"
	// roundTripHeader is that of the client's connection, in microseconds.
	roundTripHeader = "Wisp-Edge-Round-Trip"
	// partReferencesHeader sets access.Edge.AcceptsPartReferences for a session. It repeats processHeader, which a client cannot know: an edge of
	// release 4 would forward the client's own.
	partReferencesHeader = "Wisp-Edge-Part-References"
)

// coreEndpointHeader is the endpoint of the core node that sends a request to an edge.
const coreEndpointHeader = "Wisp-Core-Endpoint"

const maxChecksPerRound, maxSamplesPerReport = 512, 4096

// The routes that a core node serves to edges.
var (
	// listNodes makes a linearizable read, so it also shows that the core node has a quorum.
	listNodes = protocol.NewRoute[protocol.Empty, metadata.Topology]("edge/nodes", protocol.ScopeEdge)
	// registerEdge takes the endpoint of the edge. Release 4 lacks it.
	registerEdge = protocol.NewRoute[string, protocol.Empty]("edge/register", protocol.ScopeEdge)
	// checkCallers has one result for each check. All of them include every write that preceded the request.
	checkCallers = protocol.NewRoute[[]check, []checkResult]("edge/check", protocol.ScopeEdge).WithRequestLimit(1 << 20)
	// listDisabledTokens takes the Revision of its previous result, or zero.
	listDisabledTokens = protocol.NewRoute[int64, metadata.DisabledTokens]("edge/disabled-tokens", protocol.ScopeEdge)
	// readPart returns the content of a part. authorizePart fails as readPart would, or returns the patterns that suffice to read it.
	readPart      = protocol.NewRoute[partRequest, protocol.Stream]("edge/part", protocol.ScopeEdge)
	authorizePart = protocol.NewRoute[partRequest, protocol.RepositoryPatterns]("edge/part-access", protocol.ScopeEdge)
	// closeConnection takes a value of connectionHeader.
	closeConnection = protocol.NewRoute[string, protocol.Empty]("edge/close-connection", protocol.ScopeEdge)
	// getLeaseSummary takes the key of a lease.
	getLeaseSummary = protocol.NewRoute[string, lease.Summary]("edge/lease", protocol.ScopeEdge)
	reportTraffic   = protocol.NewRoute[[]fleet.EdgeTraffic, protocol.Empty]("edge/traffic", protocol.ScopeEdge).WithRequestLimit(4 << 20)
)

// CheckPath is that of the route whose reads may share one round trip to the Raft leader. The check of a login's token reads a table.
var CheckPath = checkCallers.Path

// check asks whether a client's request may proceed.
type check struct {
	// Authorization is the client's header.
	Authorization string `cbor:"1,keyasint"`
	// Scope is that of the requested route.
	Scope protocol.Scope `cbor:"2,keyasint"`
	// IsCredit also checks the lease at Epoch and the site's policy, and records the edge as a sender.
	IsCredit bool   `cbor:"3,keyasint,omitempty"`
	Epoch    uint64 `cbor:"4,keyasint,omitempty"`
	// IsDeferrable allows a result with IsDeferred. Release 4 ignores it.
	IsDeferrable bool `cbor:"5,keyasint,omitempty"`
}

// checkResult has either a Refusal, or the fields of the caller's access.Principal.
type checkResult struct {
	Refusal      *protocol.Error             `cbor:"1,keyasint,omitempty"`
	Scope        protocol.Scope              `cbor:"2,keyasint,omitempty"`
	Site         string                      `cbor:"3,keyasint,omitempty"`
	Robot        string                      `cbor:"4,keyasint,omitempty"`
	Repositories protocol.RepositoryPatterns `cbor:"5,keyasint,omitempty"`
	TokenID      string                      `cbor:"8,keyasint,omitempty"`
	// LeaseKey is set for the credit of a robot. BitsPerSecond is then that of the site's protocol.UplinkPolicy.
	LeaseKey      string `cbor:"6,keyasint,omitempty"`
	BitsPerSecond int64  `cbor:"7,keyasint,omitempty"`
	// IsDeferred replaces all other fields if the credit needs a write, which would delay the whole round.
	IsDeferred bool `cbor:"9,keyasint,omitempty"`
}

// partRequest has a client's header, so that an edge can read only what one of its clients may.
type partRequest struct {
	Authorization string               `cbor:"1,keyasint"`
	Part          protocol.PartRequest `cbor:"2,keyasint"`
	// BlockIndex, unless zero, selects one block for readPart. Release 4 ignores it.
	BlockIndex int64 `cbor:"3,keyasint,omitempty"`
}
