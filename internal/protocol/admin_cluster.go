package protocol

// GetClusterStatus answers also without quorum.
var GetClusterStatus = NewRoute[Empty, ClusterStatus]("cluster/status", ScopeStatus)

// Routes that change the nodes of a cluster.
var (
	AddNode   = NewRoute[AddNodeRequest, Empty]("cluster/add", ScopeAdmin).WithRequestLimit(1 << 20).WithRequestIDHeader()
	DrainNode = NewRoute[DrainNodeRequest, Empty]("cluster/drain", ScopeAdmin).WithRequestIDHeader()
	// RemoveNode fails with CodeConflict unless the node is drained and the others have a quorum.
	RemoveNode = NewRoute[RemoveNodeRequest, NodeRevocation]("cluster/remove", ScopeAdmin).WithRequestIDHeader()
	// ReplaceNode gives a node's name to another machine. It fails with CodeConflict unless the others have a quorum.
	ReplaceNode = NewRoute[ReplaceNodeRequest, NodeRevocation]("cluster/replace", ScopeAdmin).WithRequestLimit(1 << 20).WithRequestIDHeader()
	// SetZones changes the zones of the named nodes at once. An empty zone is valid only if no node has one afterwards.
	SetZones = NewRoute[NodeZones, Empty]("cluster/zones", ScopeAdmin).WithRequestIDHeader()
	// RecordKeyNumbers makes the removal or replacement of each node also revoke a number with which it has not started.
	RecordKeyNumbers = NewRoute[KeyNumbers, Empty]("cluster/key-numbers", ScopeAdmin)
)

// KeyNumbers maps the names of nodes to the key numbers of directories that were written for them.
type KeyNumbers map[string]int

// NodeZones maps the names of nodes to their zones.
type NodeZones map[string]string

// AddNodeRequest allows a node to join. Both addresses are host:port.
type AddNodeRequest struct {
	Name        string `cbor:"1,keyasint"`
	Address     string `cbor:"2,keyasint"`
	RaftAddress string `cbor:"3,keyasint"`
	// KeyNumber must exceed ClusterStatus.MaxKeyNumber. The command of release 3 sends none.
	KeyNumber int `cbor:"4,keyasint,omitempty"`
	// Zone is required exactly if the other nodes have one.
	Zone string   `cbor:"5,keyasint,omitempty"`
	Role NodeRole `cbor:"6,keyasint,omitempty"`
	// TrustChain is that of the node's directory, unless all nodes have it. The registry announces as much of it as introduces KeyNumber.
	TrustChain TrustChain `cbor:"7,keyasint,omitempty"`
}

// ReplaceNodeRequest revokes the key of a node, and allows the machine with KeyNumber to join in its place.
type ReplaceNodeRequest struct {
	Name string `cbor:"1,keyasint"`
	// KeyNumber must exceed ClusterStatus.MaxKeyNumber.
	KeyNumber int `cbor:"2,keyasint"`
	// PendingKeyNumbers is recorded first, as by RecordKeyNumbers.
	PendingKeyNumbers KeyNumbers `cbor:"3,keyasint,omitempty"`
	// TrustChain is as in AddNodeRequest.
	TrustChain TrustChain `cbor:"4,keyasint,omitempty"`
}

// NodeRevocation states which robots accept the signatures of a removed or replaced node until the keys are rotated and retired.
type NodeRevocation struct {
	// HasOwnKeyOnly is false if all robots do, because they still trust a key that all nodes have held.
	HasOwnKeyOnly bool `cbor:"1,keyasint,omitempty"`
	// OutdatedRobot is SITE/NAME of one robot whose agent is not known to apply the revocation of a node, or empty.
	OutdatedRobot string `cbor:"2,keyasint,omitempty"`
	// KeyNumbers are those that the request revokes.
	KeyNumbers []int `cbor:"3,keyasint,omitempty"`
}

// DrainNodeRequest starts or cancels the copying of a node's packs to other nodes.
type DrainNodeRequest struct {
	Name       string `cbor:"1,keyasint"`
	IsDraining bool   `cbor:"2,keyasint"`
}

// RemoveNodeRequest names a draining node, or an edge.
type RemoveNodeRequest struct {
	Name string `cbor:"1,keyasint"`
	// IsDataLossAccepted allows the removal although NodeStatus.NeededPackCount is not 0.
	IsDataLossAccepted bool `cbor:"2,keyasint,omitempty"`
}

// NodeState is a registry node's part in the metadata quorum.
type NodeState string

// The node states.
const (
	NodeVoter       NodeState = "voter"
	NodeJoining     NodeState = "joining"
	NodeNoQuorum    NodeState = "no_quorum"
	NodeUnreachable NodeState = "unreachable"
	// NodeServingEdge is an edge that reaches a core node with a quorum. Any other edge that answers has NodeNoQuorum.
	NodeServingEdge NodeState = "serving"
)

// NodeStatus is the state of one registry node.
type NodeStatus struct {
	Name        string    `cbor:"1,keyasint" json:"name"`
	Endpoint    string    `cbor:"2,keyasint" json:"endpoint"`
	State       NodeState `cbor:"3,keyasint" json:"state"`
	IsLeader    bool      `cbor:"4,keyasint" json:"is_leader"`
	Error       string    `cbor:"5,keyasint,omitempty" json:"error,omitempty"`
	RaftAddress string    `cbor:"6,keyasint,omitempty" json:"raft_address"`
	IsDraining  bool      `cbor:"7,keyasint,omitempty" json:"is_draining"`
	// NeededPackCount, for a draining node, counts the packs that other nodes do not yet hold in full number.
	NeededPackCount int  `cbor:"8,keyasint,omitempty" json:"needed_pack_count"`
	IsDiskFull      bool `cbor:"9,keyasint,omitempty" json:"is_disk_full"`
	// TrustNumber is the Trust.Number of the keys with which the node was started.
	TrustNumber int `cbor:"10,keyasint,omitempty" json:"trust_number"`
	// StorageError is why the node cannot store replicas or locate objects.
	StorageError string `cbor:"19,keyasint,omitempty" json:"storage_error,omitempty"`
	// Metadata is of the same revision for all nodes of a ClusterStatus.
	Metadata MetadataStatus `cbor:"20,keyasint,omitzero" json:"metadata"`
	// FormatVersion is that of the node's metadata records. Releases 1 and 2 omit it. For an unreachable node with
	// a directory of release 3, it is the last recorded one, which release 4 omits.
	FormatVersion int `cbor:"25,keyasint,omitempty" json:"-"`
	// RobotTrustSignatures are the signatures of the longest extension of the cluster's TrustChain that a robot has proved.
	RobotTrustSignatures [][]byte `cbor:"35,keyasint,omitempty" json:"-"`
	// RobotsWithUnprovenKeys has SITE/NAME of each robot that has reported further changes since the node's start.
	RobotsWithUnprovenKeys []string `cbor:"42,keyasint,omitempty" json:"-"`
	// KeyNumber is the highest with which the node has started or was added.
	KeyNumber int `cbor:"60,keyasint,omitempty" json:"key_number"`
	// KeyError is why robots refuse the node's signatures.
	KeyError string `cbor:"61,keyasint,omitempty" json:"key_error,omitempty"`
	// Zone is empty in a cluster without zones.
	Zone string   `cbor:"70,keyasint,omitempty" json:"zone"`
	Role NodeRole `cbor:"71,keyasint,omitempty" json:"role"`
}

// ReplicationStatus counts live packs by the replicas that reachable nodes confirm.
type ReplicationStatus struct {
	PackCount int   `cbor:"1,keyasint" json:"pack_count"`
	PackBytes int64 `cbor:"2,keyasint" json:"pack_bytes"`
	// UnderReplicatedCount includes UnavailableCount, the packs with no confirmed replica.
	UnderReplicatedCount int `cbor:"3,keyasint" json:"under_replicated_count"`
	UnavailableCount     int `cbor:"4,keyasint" json:"unavailable_count"`
}

// ClusterStatus is the cluster as the answering node sees it.
type ClusterStatus struct {
	ClusterID string       `cbor:"1,keyasint" json:"cluster_id"`
	HasQuorum bool         `cbor:"2,keyasint" json:"has_quorum"`
	Nodes     []NodeStatus `cbor:"3,keyasint" json:"nodes"`
	// Replication is nil without quorum.
	Replication *ReplicationStatus `cbor:"4,keyasint" json:"replication"`
	// IsRestoring is set while a restore is unfinished.
	IsRestoring bool `cbor:"19,keyasint,omitempty" json:"is_restoring,omitempty"`
	// IsRestoreHeld is set from the start of a restore until ConfirmRestore.
	IsRestoreHeld bool `cbor:"50,keyasint,omitempty" json:"is_restore_held,omitempty"`
	// IsRestoreAwaited is set while RestoreAwaitedReason applies.
	IsRestoreAwaited bool `cbor:"51,keyasint,omitempty" json:"is_restore_awaited,omitempty"`
	// AwaitedRobot is SITE/NAME of a robot from before the latest restore or forced quorum that has not reported since,
	// or else, in such a cluster, one that has reported key changes without a proof, or whose leader has.
	AwaitedRobot string `cbor:"41,keyasint,omitempty" json:"-"`
	// MaxKeyNumber is the highest key number of a current or former node.
	MaxKeyNumber int `cbor:"60,keyasint,omitempty" json:"-"`
	// OutdatedRobot is as in NodeRevocation, from a node's revocation until the retirement of its keys.
	OutdatedRobot string `cbor:"61,keyasint,omitempty" json:"outdated_robot,omitempty"`
	// ZoneWarning names a zone whose loss would leave no quorum, as while a cluster grows from three to five nodes.
	ZoneWarning string `cbor:"70,keyasint,omitempty" json:"zone_warning,omitempty"`
}
