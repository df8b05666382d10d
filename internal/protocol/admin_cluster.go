package protocol

// GetClusterStatus answers also without quorum.
var GetClusterStatus = NewRoute[Empty, ClusterStatus]("cluster/status", ScopeAdmin)

// NodeState is a registry node's part in the metadata quorum.
type NodeState string

// The node states. With external etcd, a node that can read the metadata counts as a voter.
const (
	NodeVoter       NodeState = "voter"
	NodeJoining     NodeState = "joining"
	NodeNoQuorum    NodeState = "no_quorum"
	NodeUnreachable NodeState = "unreachable"
)

// NodeStatus is the state of one registry node.
type NodeStatus struct {
	Name     string    `cbor:"1,keyasint" json:"name"`
	Endpoint string    `cbor:"2,keyasint" json:"endpoint"`
	State    NodeState `cbor:"3,keyasint" json:"state"`
	IsLeader bool      `cbor:"4,keyasint" json:"is_leader"`
	Error    string    `cbor:"5,keyasint,omitempty" json:"error,omitempty"`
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
}
