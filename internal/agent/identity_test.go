package agent

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(protocol.Marshal(identity{FormatVersion: identityFormatVersion, KeySeed: make([]byte, ed25519.SeedSize)}))
	f.Add(protocol.Marshal(identity{FormatVersion: identityFormatVersion}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeIdentity(data); err == nil {
			require.NotPanics(t, func() { decoded.buildCertificate() })
		}
	})
}
