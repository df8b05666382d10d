package cluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestNewestNodeWithoutRaftDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	for name, breakRaft := range map[string]func(*testing.T, *Config){
		"port is in use": func(t *testing.T, config *Config) {
			listener, err := net.Listen("tcp", config.ListenAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
		},
		"connections fail": func(t *testing.T, config *Config) { config.TLS = startTestCluster(t, 1).configs[0].TLS },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.execute(0, clientv3.OpPut("key", "value"))
			c.stopMembers(2, 1, 0)
			breakRaft(t, &c.configs[0])

			c.launchMember(0)
			require.NoError(t, c.startMembers(testTimeout, 1, 2))
			require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
		})
	}
}
