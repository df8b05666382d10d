package ociimage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// BenchmarkCachedLayer measures what every push repeats for a layer of 18,000 files that is already scanned.
func BenchmarkCachedLayer(b *testing.B) {
	listing := &Listing{}
	for index := range 18_000 {
		name := fmt.Sprintf("usr/lib/python3/package%d/module%d.py", index/20, index)
		listing.Changes = append(listing.Changes, Change{Entry: manifest.Entry{Path: name, Type: manifest.TypeRegular, Size: 1, Digest: object.ComputeDigest([]byte(name))}})
	}
	encoded, err := listing.Encode()
	require.NoError(b, err)
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := DecodeListing(encoded)
			require.NoError(b, err)
		}
	})
	b.Run("flatten", func(b *testing.B) {
		for b.Loop() {
			_, err := flattenListings(nil, []*Listing{listing})
			require.NoError(b, err)
		}
	})
}
