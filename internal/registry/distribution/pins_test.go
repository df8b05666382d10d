package distribution_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestManifestsStayUntilTheirIndexArrives(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	index := f.buildIndex(f.buildImage("amd64", f.buildLayer("file", 1)), f.buildImage("arm64", f.buildLayer("file", 2)))
	f.pushImage("staging", "latest", index.children[0])
	f.pushChildren("app", index)
	f.collectGarbage()
	f.requirePullable("app", index.children[0])

	// Neither request has a pin of its own to release.
	f.sendRequest(http.MethodDelete, index.children[0].getPath("staging"), nil).requireStatus(http.StatusAccepted)
	f.putManifest("staging", "latest", index).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodDelete, index.getPath("staging"), nil).requireStatus(http.StatusAccepted)
	f.collectGarbage()
	for _, child := range index.children {
		f.requirePullable("app", child)
	}

	f.putManifest("app", "latest", index).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodDelete, index.getPath("app"), nil).requireStatus(http.StatusAccepted)
	require.Len(t, f.collectGarbage().DeletedVersions, len(index.children))
}

func TestSecondTagOfAnIndexReleasesItsRepeatedChildren(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	index := f.buildIndex(f.buildImage("amd64", f.buildLayer("file", 1)), f.buildImage("arm64", f.buildLayer("file", 2)))
	f.pushImage("app", "stable", index)
	f.pushImage("app", "latest", index)
	// A push of another index repeats one child, which must outlast the first index.
	f.sendRequest(http.MethodHead, index.children[0].getPath("app"), nil).requireStatus(http.StatusOK)

	f.sendRequest(http.MethodDelete, index.getPath("app"), nil).requireStatus(http.StatusAccepted)
	require.Len(t, f.collectGarbage().DeletedVersions, 1)
	f.requirePullable("app", index.children[0])
}
