package protocol

// RelayedLeaderMessage is the part of a LeaderMessage that an edge reads. Decoding the status and the offer would take most of its time.
type RelayedLeaderMessage struct {
	Lease *struct {
		Transfers RelayedTransferUpdate `cbor:"7,keyasint"`
	} `cbor:"1,keyasint"`
	Transfers  *RelayedTransferUpdate `cbor:"4,keyasint"`
	Heartbeats HeartbeatMode          `cbor:"17,keyasint"`
}

// RelayedTransferUpdate is the part of a TransferUpdate that an edge reads.
type RelayedTransferUpdate struct {
	Transfers []Transfer `cbor:"2,keyasint"`
}
