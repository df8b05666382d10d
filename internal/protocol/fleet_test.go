package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFleetStatusKeepsTheOrderOfItsRobots(t *testing.T) {
	t.Parallel()
	var expected, actual FleetStatus
	for index := range 3*robotsPerChunk + 1 {
		expected.Robots = append(expected.Robots, RobotStatus{Name: fmt.Sprint(index)})
	}
	require.NoError(t, Unmarshal(Marshal(expected), &actual))
	require.Equal(t, expected, actual)
}

func FuzzDecodeFleetStatus(f *testing.F) {
	f.Add(Marshal(FleetStatus{Robots: RobotList{{Name: "robot"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second FleetStatus
		if Unmarshal(data, &first) == nil {
			require.NoError(t, Unmarshal(Marshal(first), &second))
			require.Len(t, second.Robots, len(first.Robots))
		}
	})
}

func TestRepositoryPatterns(t *testing.T) {
	t.Parallel()
	patterns := RepositoryPatterns{"acme/*", "maps", "tools-*"}
	require.NoError(t, patterns.Validate())
	for repository, expected := range map[string]bool{
		"acme/app": true, "acme/a/b": true, "maps": true, "tools-x": true, "acme": false, "acme2/app": false, "maps/eu": false, "maps2": false, "": false,
	} {
		require.Equal(t, expected, patterns.Allows(repository), repository)
	}
	for _, pattern := range []string{"", "a*b", "**", "Acme/*", "acme/", "app:stable"} {
		require.Error(t, RepositoryPatterns{pattern}.Validate(), pattern)
	}
}
