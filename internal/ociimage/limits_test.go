package ociimage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestDeepPathsAreRefusedBeforeTheyExpand(t *testing.T) {
	t.Parallel()
	for expected, directory := range map[string]string{
		"directories without a member exceed":   strings.Repeat("a/", 100),
		"paths, link targets and xattrs exceed": strings.Repeat("a/", 2000),
	} {
		listing := &Listing{}
		for index := range 1000 {
			listing.Changes = append(listing.Changes, Change{OperationCreate, manifest.Entry{Path: fmt.Sprintf("%d/%sfile", index, directory), Type: manifest.TypeRegular}})
		}
		_, err := flattenListings(nil, []*Listing{listing})
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestListingBuilderKeepsOrderAndLimitsMembers(t *testing.T) {
	t.Parallel()
	const changeCount = 300_000
	var builder listingBuilder
	for index := range changeCount {
		require.NoError(t, builder.addChange(Change{OperationCreate, manifest.Entry{UID: uint32(index)}}))
	}
	require.Less(t, len(builder.latest.Changes), changeCount)
	listing, err := builder.buildListing()
	require.NoError(t, err)
	require.Len(t, listing.Changes, changeCount)
	for index, change := range listing.Changes {
		require.Equal(t, uint32(index), change.Entry.UID)
	}

	builder = listingBuilder{changeCount: manifest.MaxEntryCount}
	require.ErrorIs(t, builder.addChange(Change{}), ErrInvalid)
}
