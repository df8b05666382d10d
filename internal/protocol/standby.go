package protocol

// WatchNodes returns an endless stream of NodeAlert frames. A site leader keeps it open on a second node,
// because its idle session would not notice that the first has lost power. The node ends it when the value of
// ZoneHeader or StandbyCountHeader changes.
var WatchNodes = NewRoute[WatchNodesRequest, Stream]("standby", ScopeSite)

// Headers of the responses to OpenSession and WatchNodes.
const (
	// BalancedNodeHeader identifies the node that answers. It is set only if the cluster has several nodes and the
	// request names none of them, so that another connection to the same address may reach another node.
	BalancedNodeHeader = "Wisp-Balanced-Node"
	// ZoneHeader is the zone of the node that answers, if it has one.
	ZoneHeader = "Wisp-Zone"
	// StandbyCountHeader is the number of standby connections that a leader needs, if that exceeds 1.
	StandbyCountHeader = "Wisp-Standby-Count"
)

// MaxStandbyCount is the number of nodes that can fail together while every pack still has a replica.
const MaxStandbyCount = 2

// WatchNodesRequest is empty in release 3.
type WatchNodesRequest struct {
	// AcceptsMove is set on one stream of the connection that carries the session. Only that gets a NodeAlert.MoveEndpoint.
	AcceptsMove bool `cbor:"1,keyasint,omitempty"`
	// PeerEndpoint is the https://host:port of the connection that this stream watches. If that is a node's own endpoint, the stream
	// has no alert about another node. Release 4 ignores it.
	PeerEndpoint string `cbor:"2,keyasint,omitempty"`
}

// NodeAlert is a hint about another node. Exactly one of Endpoint and MoveEndpoint is set.
type NodeAlert struct {
	// Endpoint is the https://host:port of a node that has stopped answering the sender.
	Endpoint string `cbor:"1,keyasint"`
	// IsConfirmed means that a majority of the voters has answered the sender meanwhile, so the sender is not the one that is cut off.
	IsConfirmed bool `cbor:"2,keyasint,omitempty"`
	// MoveEndpoint is the https://host:port of a node that has returned with few sessions, and should get this one.
	MoveEndpoint string `cbor:"3,keyasint,omitempty"`
}
