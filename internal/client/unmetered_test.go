package client

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeteredConnectionEndsTheBackoffOfAnInterface(t *testing.T) {
	t.Parallel()
	client := newChannelTestbed(t, 1, false).client
	dialTime := client.getCurrentConnection().dialTime
	testAfterFailureAt := func(startTime time.Time) string {
		failed := interfaceTest{startTime: startTime, dueTime: dialTime.Add(time.Hour), delay: maxInterfaceTestDelay}
		client.testInterfaces(t.Context(), []string{"lo"}, map[string]interfaceTest{"lo": failed}, slog.New(slog.DiscardHandler))
		return client.GetUnmeteredInterface()
	}
	require.Empty(t, testAfterFailureAt(dialTime.Add(time.Millisecond)))
	require.Equal(t, "lo", testAfterFailureAt(dialTime.Add(-time.Millisecond)))
}

func TestRequestedTestKeepsOnlyAWorkingInterface(t *testing.T) {
	t.Parallel()
	for selected, expected := range map[string]string{"lo": "lo", "absent0": ""} {
		client := newChannelTestbed(t, 1, false).client
		client.path.interfaceName = selected
		client.runRequestedInterfaceTest(t.Context())
		require.Equal(t, selected, client.GetUnmeteredInterface())
		client.RequestInterfaceTest()
		client.runRequestedInterfaceTest(t.Context())
		require.Equal(t, expected, client.GetUnmeteredInterface())
	}
}
