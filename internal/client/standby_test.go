package client

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallUsesStandbyConnectionOfResponsiveEndpoint(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	client := startClient(t, echoHandler, "https://"+silent.Addr().String())
	client.PrepareFailover()
	standby := client.standby
	client.PrepareFailover()

	_, err = Call(t.Context(), client, echoRoute, "text")
	require.NoError(t, err)
	require.Same(t, standby.waitForResult().connection, client.current)
	require.Equal(t, 1, client.addressIndex)
}

func TestCallDialsAgainAfterStandbyFails(t *testing.T) {
	t.Parallel()
	client := startClient(t, echoHandler, "https://127.0.0.1:1", "https://127.0.0.1:1")
	client.PrepareFailover()
	require.Error(t, client.standby.waitForResult().err)
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.NoError(t, err)
}

func TestUnusedStandbyConnectionIsClosed(t *testing.T) {
	t.Parallel()
	client := startClient(t, echoHandler)
	client.PrepareFailover()
	result := client.standby.waitForResult()
	require.NoError(t, result.err)
	client.PrepareFailover()
	<-result.connection.lifetime.Done()
	_, found := client.takeStandby()
	require.False(t, found)
}
