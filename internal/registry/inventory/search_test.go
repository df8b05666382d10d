package inventory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRobotWithOmittedImagesIsNotSearchedCompletely(t *testing.T) {
	var state protocol.RobotState
	for index := range protocol.MaxRobotImageCount + 1 {
		state.Images = append(state.Images, protocol.ImageStatus{Reference: protocol.Reference{Repository: "app", Tag: fmt.Sprint(index)}, Digest: object.Digest{1}})
	}
	// Both the leader and the registry truncate a state.
	images := imageSet{}
	images.addRobot(&protocol.RobotStatus{Site: "depot", Name: "robot", IsReported: true, RobotState: state.Truncate().Truncate()})
	require.Contains(t, images, imageKey{})
	require.Equal(t, []string{"depot/robot"}, images[imageKey{}].ActiveRobots)
}
