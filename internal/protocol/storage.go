package protocol

// UncheckedNode is a node whose verification of its replicas is incomplete.
type UncheckedNode struct {
	Name  string `cbor:"1,keyasint" json:"name"`
	Error string `cbor:"2,keyasint" json:"error"`
	// IsUnreachable is set if the node did not answer. Otherwise Error is its own.
	IsUnreachable bool `cbor:"3,keyasint,omitempty" json:"is_unreachable"`
}
