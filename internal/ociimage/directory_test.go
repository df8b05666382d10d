package ociimage

import (
	"testing"

	"github.com/pkg/xattr"
	"github.com/stretchr/testify/require"
)

func TestDirectoryWithXattrThatNoLayerCanHoldIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, xattr.Set(directory, "user.key=name", []byte("value")))
	_, err := importLocation(t.Context(), Importer{}, "rootfs:"+directory, hashingSink{})
	require.ErrorContains(t, err, `xattr "user.key=name"`)
}
