package agent

import (
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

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

func TestIdentityIsADuplicateOnlyOnAnotherMachine(t *testing.T) {
	t.Parallel()
	robot := identity{Enrollment: protocol.Enrollment{Robot: "robot"}}
	directory := t.TempDir()
	for _, addresses := range [][]string{{"ethernet"}, {"ethernet", "wifi"}, nil, {"wifi"}, {"ethernet"}} {
		robot.updateInstallation(installation{Directory: directory, HardwareAddresses: addresses})
		require.False(t, robot.isDuplicate(), addresses)
	}

	robot.updateInstallation(installation{Directory: t.TempDir(), HardwareAddresses: []string{"wifi"}})
	require.False(t, robot.isDuplicate(), "the data directory has moved")

	robot.updateInstallation(installation{Directory: directory, HardwareAddresses: []string{"second machine"}})
	require.True(t, robot.isDuplicate())
	secondKey := robot.NextKeySeed
	robot.updateInstallation(installation{Directory: directory, HardwareAddresses: []string{"third machine"}})
	require.NotEqual(t, secondKey, robot.NextKeySeed, "a copy of a copy needs a third key")
}

func TestDamagedIdentityIsReplaced(t *testing.T) {
	t.Parallel()
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	path := getIdentityPath(config.DataDirectory)
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	original, err := openIdentity(config)
	require.NoError(t, err)
	damageAndOpen := func(paths ...string) []byte {
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		opened, err := openIdentity(config)
		require.NoError(t, err)
		return opened.KeySeed
	}

	for range 2 {
		require.Equal(t, original.KeySeed, damageAndOpen(path))
	}
	require.NotEqual(t, original.KeySeed, damageAndOpen(path, path+identityCopySuffix))
}

func TestRefusedSessionShortensTheRenewalBackoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		trust := newTrustStore(Config{}, &identity{})
		inputs := trust.getRenewalInputs()
		for _, expected := range []time.Duration{maxRenewalInterval, urgentRenewalInterval} {
			startTime := time.Now()
			require.NoError(t, trust.waitForRetry(t.Context(), maxRenewalInterval, inputs))
			require.Equal(t, expected, time.Since(startTime))
			trust.ReportUnknownToken()
		}
	})
}
