package protocol

import "github.com/wisp-registry/wisp/internal/object"

// MaxListingCount and MaxListingBytes limit one PutListingsRequest.
const (
	MaxListingCount = 100
	MaxListingBytes = 32 << 20
)

// Routes of the cache of layer listings. Names and contents are opaque to the registry: clients derive the former
// from their token and encrypt the latter with it.
var (
	// GetListing also records the request, and postpones the expiry of the listing.
	GetListing = NewRoute[GetListingRequest, GetListingResponse]("push/get-listing", ScopePush)
	// PutListings adds or replaces listings.
	PutListings = NewRoute[PutListingsRequest, Empty]("push/put-listings", ScopePush).WithRequestLimit(MaxListingBytes + defaultMaxRequestSize)
)

// GetListingRequest names a listing.
type GetListingRequest struct {
	Name object.Digest `cbor:"1,keyasint"`
}

// GetListingResponse has no Content after a cache miss.
type GetListingResponse struct {
	Content []byte `cbor:"1,keyasint,omitempty"`
	// WasRequested reports an earlier request for the name.
	WasRequested bool `cbor:"2,keyasint,omitempty"`
}

// NamedListing is an entry of the cache.
type NamedListing struct {
	Name    object.Digest `cbor:"1,keyasint"`
	Content []byte        `cbor:"2,keyasint"`
}

// PutListingsRequest holds the listings to store.
type PutListingsRequest struct {
	Listings []NamedListing `cbor:"1,keyasint"`
}
