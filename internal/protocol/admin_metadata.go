package protocol

import "time"

// CheckMetadata makes every node verify its metadata files, and returns the result by node name. A node that does not
// answer is absent.
var CheckMetadata = NewRoute[Empty, map[string]MetadataStatus]("cluster/check-metadata", ScopeAdmin)

// MetadataStatus describes one node's copy of the metadata.
type MetadataStatus struct {
	// Checksum covers all records at Revision. It is empty if the node has not reached that revision.
	Revision int64  `cbor:"1,keyasint,omitempty" json:"revision,omitempty"`
	Checksum string `cbor:"2,keyasint,omitempty" json:"checksum,omitempty"`
	// Error is why the node's files have failed this check.
	Error string `cbor:"3,keyasint,omitempty" json:"error,omitempty"`
	// LastDamage has the time and cause of the last damage that the node's process has found.
	LastDamage string `cbor:"4,keyasint,omitempty" json:"last_damage,omitempty"`
	// CommitDuration is how long the node's disk has lately needed to commit the database.
	CommitDuration time.Duration `cbor:"5,keyasint,omitempty" json:"commit_nanoseconds"`
	// HasRecentSlowCommit reports that the disk was slow for at least one commit in the last 30 seconds.
	HasRecentSlowCommit bool `cbor:"6,keyasint,omitempty" json:"-"`
	// QuorumRoundTrip is how long the node has lately waited for the answers of a majority.
	QuorumRoundTrip time.Duration `cbor:"7,keyasint,omitempty" json:"-"`
	// WaitDuration is how long the node needed to reach Revision, which is no part of a round trip.
	WaitDuration time.Duration `cbor:"8,keyasint,omitempty" json:"-"`
	// IsSeparate reports that the node serves clients in another Raft cluster than the node that asked it.
	IsSeparate bool `cbor:"9,keyasint,omitempty" json:"is_separate,omitempty"`
	// StallDuration is how long the node has been waiting for a read of the metadata, or for a write to its disk.
	StallDuration time.Duration `cbor:"10,keyasint,omitempty" json:"-"`
	// ConfirmedRevision is one that the node knows a majority of the nodes to have, in two zones. Releases 3 and 4 report 0.
	ConfirmedRevision int64 `cbor:"11,keyasint,omitempty" json:"-"`
	// ReachedCount is how many nodes, including itself, have answered the node's last comparison and lack no Raft connection to it. Releases 3 and 4 report 0.
	ReachedCount int `cbor:"12,keyasint,omitempty" json:"-"`
}

// HaveDifferentChecksums reports whether two of statuses, which are of one revision, contradict each other.
func HaveDifferentChecksums(statuses []MetadataStatus) bool {
	checksums := map[string]bool{}
	for _, status := range statuses {
		if status.Checksum != "" {
			checksums[status.Checksum] = true
		}
	}
	return len(checksums) > 1
}
