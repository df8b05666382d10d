package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestSoakAcceptsDays(t *testing.T) {
	t.Parallel()
	command := &cobra.Command{}
	readRequest := addRolloutFlags(command, protocol.RolloutStart)
	for text, expected := range map[string]int64{"2d": 2 * 24 * 3600, "90m": 5400} {
		require.NoError(t, command.ParseFlags([]string{"--soak", text}))
		require.Equal(t, expected, *readRequest().SoakSeconds)
	}
	require.Error(t, command.ParseFlags([]string{"--soak", "-1d"}))
}
