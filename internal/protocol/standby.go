package protocol

// WatchNodes responds with an endless stream of NodeAlert frames. A site leader keeps it open on a second node,
// because its idle session would not notice that the first has lost power.
var WatchNodes = NewRoute[Empty, Stream]("standby", ScopeSite)

// BalancedNodeHeader identifies the node that answers OpenSession or WatchNodes. It is set only if the cluster has several
// nodes and the request names none of them, so that another connection to the same address may reach another node.
const BalancedNodeHeader = "Wisp-Balanced-Node"

// NodeAlert reports that a node has stopped answering the sender. It is a hint: the client tests its own connection.
type NodeAlert struct {
	// Endpoint is the node's https://host:port.
	Endpoint string `cbor:"1,keyasint"`
}
