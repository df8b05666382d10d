package distribution_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestLargeXattrsNeedAnOptionWithEveryClient(t *testing.T) {
	const remedy = "--allow-large-xattrs"
	f, file := newFixture(t, 1), ocitest.NewFile("file", "content")
	value := strings.Repeat("x", ociimage.PortableXattrsSize/2)
	file.PAXRecords = map[string]string{"SCHILY.xattr.user.first": value, "SCHILY.xattr.user.second": value}
	layer := ocitest.BuildLayer(t, file)

	image := f.buildImage("amd64", layer)
	f.pushChildren("app", image)
	f.putManifest("app", "latest", image).requireError(ocihttp.ManifestInvalid, remedy)

	source, err := ociimage.Open(t.Context(), ocitest.BuildSource(t, layer), "")
	require.NoError(t, err)
	defer source.Close()
	_, err = push.PublishImages(t.Context(), f.admin, source.Images, f.parseReference("app:latest"), push.Options{})
	require.ErrorContains(t, err, remedy)
	result, err := push.PublishImages(t.Context(), f.admin, source.Images, f.parseReference("app:latest"), push.Options{AllowsLargeXattrs: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Sequence)

	// The command of release 3 does not check the size itself.
	request := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: f.parseReference("other:latest"), Version: result.Digest}
	_, err = client.Call(t.Context(), f.admin, protocol.CommitVersion, request)
	require.ErrorContains(t, err, remedy)
}
