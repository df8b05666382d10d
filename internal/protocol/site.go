package protocol

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// OpenSession is the site leader's control channel: a stream of LeaderMessage frames up and RegistryMessage
// frames down. It takes a robot's token. The first frames are a LeaseRequest and its LeaseDecision; a refusal
// ends the stream.
//
// The lease outlives the stream and has no expiry. It changes owner, with a higher epoch, when the holder
// yielded, or when a challenger arrives and the holder does not answer a probe or ranks lower. Robots rank by
// the awaited transfers whose holders they reach, then the running ones, then not being stalled, then all.
// A holder that is downloading and not stalled keeps the lease at any rank.
var OpenSession = NewRoute[Stream, Stream]("session", ScopeSite)

// LeaderMessage is one frame from a robot. Any combination of fields may be set.
type LeaderMessage struct {
	Lease *LeaseRequest `cbor:"1,keyasint,omitempty"`
	// Watch adds tags to the session. The registry sends each tag's record whenever its sequence is higher
	// than the last one known or sent; it may skip sequences. A missing or deleted tag sends nothing.
	Watch      []TagWatch  `cbor:"2,keyasint,omitempty"`
	ProbeReply *ProbeReply `cbor:"3,keyasint,omitempty"`
	// Transfers replaces the lease's transfer records.
	Transfers *TransferUpdate `cbor:"4,keyasint,omitempty"`
	// Status replaces the status of the robots that it names. Send only robots whose status changed.
	Status []StatusGroup `cbor:"5,keyasint,omitempty"`
	// Yield releases the lease, so that the next challenger needs no probe, and ends the stream.
	Yield bool `cbor:"6,keyasint,omitempty"`
	// Progress replaces the progress of the site's download.
	Progress *DownloadProgress `cbor:"16,keyasint,omitempty"`
}

// RegistryMessage is one frame from the registry. Any combination of fields may be set.
type RegistryMessage struct {
	// Decision answers the LeaseRequest. A later one that is not granted revokes the lease and ends the stream.
	Decision *LeaseDecision `cbor:"1,keyasint,omitempty"`
	Tag      *Resolution    `cbor:"2,keyasint,omitempty"`
	// Probe, if not zero, must be answered at once with a ProbeReply of that ID.
	Probe uint64 `cbor:"3,keyasint,omitempty"`
	// TransfersSaved is the ID of a TransferUpdate that is now committed.
	TransfersSaved uint64 `cbor:"4,keyasint,omitempty"`
	// PeerAddresses relays the LAN addresses of challengers.
	PeerAddresses []string `cbor:"5,keyasint,omitempty"`
	// LiveHolders comes with a Probe, and names the recorded holders that the challenger is or reaches.
	LiveHolders []string     `cbor:"6,keyasint,omitempty"`
	TagConflict *TagConflict `cbor:"7,keyasint,omitempty"`
	// Uplink comes with a granted Decision, and again whenever it changes.
	Uplink *UplinkPolicy `cbor:"16,keyasint,omitempty"`
}

// LeaseRequest asks for the site lease. The current holder gets it at once, and keeps its epoch.
type LeaseRequest struct {
	// Address is the robot's LAN host:port.
	Address string `cbor:"1,keyasint,omitempty"`
	// Peers names the other robots that this one reaches over the LAN.
	Peers []string `cbor:"2,keyasint,omitempty"`
	// IsStalled is as in ProbeReply.
	IsStalled bool `cbor:"3,keyasint,omitempty"`
	// IsIsolated requests a lease of this robot alone, because the operator states that it cannot reach its site.
	IsIsolated bool `cbor:"4,keyasint,omitempty"`
	// TrustVersion states which rotations and revocations the robot knows.
	TrustVersion TrustVersion `cbor:"20,keyasint,omitzero"`
	// Status reports the robot and its Peers after a refusal, because no leader reports them.
	Status []StatusGroup `cbor:"21,keyasint,omitempty"`
	// Instance is random for each process. The request fails with CodeConflict if a later process with the same key
	// has had the lease, unless IsDuplicate states that the robot knows of its copy.
	Instance    uint32 `cbor:"22,keyasint,omitempty"`
	IsDuplicate bool   `cbor:"23,keyasint,omitempty"`
}

// LeaseDecision states who holds the site lease.
type LeaseDecision struct {
	IsGranted     bool   `cbor:"1,keyasint,omitempty"`
	Epoch         uint64 `cbor:"2,keyasint"`
	Holder        string `cbor:"3,keyasint,omitempty"`
	HolderAddress string `cbor:"4,keyasint,omitempty"`
	// Transfers is set if the lease is granted. A leader that reaches no holder of a transfer, and is not one
	// itself, must not download that manifest until the holder timeout has passed: a holder that is alive
	// reaches the registry in that time, and takes the lease.
	Transfers []Transfer `cbor:"5,keyasint,omitempty"`
	// TrustUpdate has what LeaseRequest.TrustVersion lacks, whether or not the lease is granted.
	TrustUpdate *TrustUpdate `cbor:"20,keyasint,omitempty"`
}

// ProbeReply shows that the holder is alive.
type ProbeReply struct {
	ID uint64 `cbor:"1,keyasint"`
	// IsStalled reports that the robot cannot download because of its own disk.
	IsStalled bool `cbor:"2,keyasint,omitempty"`
	// Peers names the other robots that the holder reaches over the LAN.
	Peers []string `cbor:"3,keyasint,omitempty"`
	// IsDownloading reports a running download, whose bytes in flight a change of leader would repeat.
	IsDownloading bool `cbor:"4,keyasint,omitempty"`
}

// TagWatch subscribes to a tag.
type TagWatch struct {
	Reference Reference `cbor:"1,keyasint"`
	// Known is the latest record that the site has, or zero. Its signature proves that the registry has issued it.
	Known Signed[TagRecord] `cbor:"3,keyasint,omitzero"`
}

// TagConflict reports that the registry's record of a tag fails TagRecord.CheckFollows.
type TagConflict struct {
	Reference Reference `cbor:"1,keyasint"`
	// Sequence is that of TagWatch.Known. A record with a higher one ends the conflict.
	Sequence uint64 `cbor:"2,keyasint"`
	Reason   string `cbor:"3,keyasint"`
}

// MaxTransfers is the limit on TransferUpdate.Transfers.
const MaxTransfers = 64

// TransferUpdate records which robots hold the bytes that crossed the uplink. Send one when the plan or
// the holders change, not for progress: each is a metadata write.
type TransferUpdate struct {
	// ID is any nonzero number; RegistryMessage.TransfersSaved repeats it.
	ID        uint64     `cbor:"1,keyasint"`
	Transfers []Transfer `cbor:"2,keyasint,omitempty"`
}

// Transfer is a running or finished download of one manifest.
type Transfer struct {
	Manifest object.Digest `cbor:"1,keyasint"`
	// Plan pins the plan's parts in the registry. It is zero once the download is finished.
	Plan object.Digest `cbor:"2,keyasint,omitzero"`
	// Holders names robots that have each synced all bytes requested so far, except for the download window.
	Holders []string `cbor:"3,keyasint,omitempty"`
	// Lineage identifies the manifest's repository and platform if this is the site's latest download for them.
	Lineage uint32 `cbor:"4,keyasint,omitempty"`
	// IsAwaited reports that the leader downloads nothing because it reaches none of Holders.
	IsAwaited bool `cbor:"5,keyasint,omitempty"`
}

// Equal reports whether all fields of t and other are equal.
func (t Transfer) Equal(other Transfer) bool {
	return t.Manifest == other.Manifest && t.Plan == other.Plan && slices.Equal(t.Holders, other.Holders) &&
		t.Lineage == other.Lineage && t.IsAwaited == other.IsAwaited
}
