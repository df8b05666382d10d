package cli

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRemovedNodeStaysRefusedAfterARotation(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	openWithAuthorities := func(names ...string) *revokedNodes {
		var content []byte
		for _, name := range names {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(name)})...)
		}
		path := filepath.Join(t.TempDir(), "ca.pem")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return openRevokedNodes(path, []string{"https://registry.example.com"})
	}
	removed := &x509.Certificate{}
	openWithAuthorities("first").recordNumbers([]int{protocol.ParseKeyNumber(removed)})

	require.ErrorContains(t, openWithAuthorities("second", "first").verifyNode(removed), "was removed")
	require.NoError(t, openWithAuthorities("of another cluster").verifyNode(removed))
}
