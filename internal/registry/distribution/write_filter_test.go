package distribution_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// buildRandomImage returns an image of one layer, with an incompressible file that depends only on its size, and an empty one.
func (f fixture) buildRandomImage(fileSize int, emptyFileName string) content {
	file := ocitest.NewFile("file", string(testenv.GenerateContent(1, fileSize)))
	return f.buildImage("amd64", ocitest.BuildLayer(f.t, file, ocitest.NewFile(emptyFileName, "")))
}

// pushInChunks keeps the node from scanning the layer during its upload.
func (f fixture) pushInChunks(repository, tag string, image content) {
	layer, location := image.children[0], f.startUpload(repository)
	for _, chunk := range [][]byte{layer.data[:100], layer.data[100:]} {
		f.sendRequest(http.MethodPatch, location, chunk).requireStatus(http.StatusAccepted)
	}
	f.sendRequest(http.MethodPut, location+"?digest="+layer.Digest.String(), nil).requireStatus(http.StatusCreated)
	f.pushImage(repository, tag, image)
}

func (f fixture) measureWrites(push func()) int64 {
	initialSize := f.getStoredSize()
	push()
	return f.getStoredSize() - initialSize
}

func TestLimitedPushWritesTheSameWhateverOtherRepositoriesStore(t *testing.T) {
	t.Parallel()
	empty := startFixture(t, 1)
	shared := startFixture(t, 1)
	const maxOrderBytes = 32 // The order of objects in a pack is random, and changes its compressed size.
	fileSize := 0
	for _, minSize := range []int{10_000, 300_000} {
		for _, otherFileName := range []string{"own", "other"} { // The other repository has the same layer, or only the file.
			for name, push := range map[string]func(fixture, string, string, content){"whole": fixture.pushImage, "chunks": fixture.pushInChunks} {
				fileSize = max(fileSize+1, minSize)
				application := fmt.Sprint("app", fileSize) // A second version of a repository would start a precomputation, which writes too.
				shared.pushImage("other/"+application, "latest", shared.buildRandomImage(fileSize, otherFileName))
				measurePush := func(f fixture) int64 {
					builder := f.limitToken(protocol.ScopePush, "acme/*")
					return f.measureWrites(func() { push(builder, "acme/"+application, "latest", f.buildRandomImage(fileSize, "own")) })
				}
				require.InDelta(t, measurePush(empty), measurePush(shared), maxOrderBytes, "%d bytes, %s, %s", fileSize, otherFileName, name)
			}
		}
	}
}

func TestLimitedPushDoesNotRepeatTheFilesOfItsRepositories(t *testing.T) {
	const fileSize = 1 << 20
	f := newFixture(t, 1)
	builder := f.limitToken(protocol.ScopePush, "acme/*")
	builder.pushImage("acme/app", "latest", f.buildRandomImage(fileSize, "first"))
	for _, repository := range []string{"acme/app", "acme/second"} {
		image := f.buildRandomImage(fileSize, repository[len("acme/"):])
		require.InDelta(t, len(image.children[0].data), f.measureWrites(func() { builder.pushImage(repository, "latest", image) }), fileSize/10, "only the layer is new")
	}
}
