package protocol

import "github.com/wisp-registry/wisp/internal/object"

// OfferGroup is the sites whose PlanOffer yields the same plans for one repository. Only nodes exchange it.
type OfferGroup struct {
	// Platforms and Bases are sorted. Bases has no site data.
	Platforms []string        `cbor:"1,keyasint"`
	Bases     []object.Digest `cbor:"2,keyasint"`
	Codecs    []uint8         `cbor:"3,keyasint"`
	Sites     []string        `cbor:"4,keyasint,omitempty"`
}
