package agent

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func generateSelfSignedCertificate(t *testing.T) (certificate, authority []byte) {
	key, template := ed25519.NewKeyFromSeed(generateKeySeed()), &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	return certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

// countMinutesWithDials runs maintainIdentity without an uplink: for two hours with initial, and then for one with final.
// It returns in how many minutes of that hour the robot dialed the registry.
func countMinutesWithDials(t *testing.T, initial, final identity) (minuteCount int) {
	synctest.Test(t, func(t *testing.T) {
		var hasDialed atomic.Bool
		trust := newTrustStore(Config{Logger: slog.New(slog.DiscardHandler), Registry: client.Config{
			Endpoints: []string{"https://127.0.0.1:1"},
			PrepareSocket: func(int) error {
				hasDialed.Store(true)
				return syscall.ENETUNREACH
			},
		}}, &initial)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- trust.maintainIdentity(ctx) }()
		time.Sleep(2 * time.Hour)
		require.True(t, hasDialed.Swap(false))

		trust.current.Store(&final)
		trust.changed.Broadcast()
		for range 60 {
			if time.Sleep(time.Minute); hasDialed.Swap(false) {
				minuteCount++
			}
		}
		cancel()
		require.NoError(t, <-result)
	})
	return minuteCount
}

func TestOnlyARobotWithAUsableIdentityBacksOffDuringAnOutage(t *testing.T) {
	t.Parallel()
	certificate, oldAuthority := generateSelfSignedCertificate(t)
	_, newAuthority := generateSelfSignedCertificate(t)
	rotated := identity{KeySeed: generateKeySeed(), Enrollment: protocol.Enrollment{
		Robot: "robot", Certificate: certificate, Trust: protocol.Trust{Number: 1, Authorities: slices.Concat(oldAuthority, newAuthority)},
	}}
	retired, duplicate := rotated, rotated
	retired.Enrollment.Trust, duplicate.NextKeySeed = protocol.Trust{Number: 2, Authorities: newAuthority}, generateKeySeed()

	assert.Less(t, countMinutesWithDials(t, rotated, rotated), 10, "valid certificate")
	assert.Equal(t, 60, countMinutesWithDials(t, retired, retired), "retired before the outage")
	assert.Equal(t, 60, countMinutesWithDials(t, rotated, retired), "retired during the outage")
	assert.Equal(t, 60, countMinutesWithDials(t, rotated, duplicate), "duplicate key")
}
