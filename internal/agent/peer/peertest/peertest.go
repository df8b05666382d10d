// Package peertest creates meshes on loopback for tests.
package peertest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

// NewConfig returns the configuration of a robot on a free loopback port. The authority's key derives from
// the cluster name, so separate processes agree on it. The certificates have expired, which must not matter.
func NewConfig(t testing.TB, cluster, site, robot string) peer.Config {
	t.Helper()
	seed := object.ComputeDigest([]byte(cluster))
	key := ed25519.NewKeyFromSeed(seed[:])
	issue := func(template, issuer *x509.Certificate) *x509.Certificate {
		template.NotBefore, template.NotAfter = time.Unix(1e9, 0), time.Unix(1e9+1, 0)
		encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), key)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		return certificate
	}
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: cluster}, IsCA: true, BasicConstraintsValid: true}
	authority = issue(authority, authority)
	leaf := issue(&x509.Certificate{Subject: pkix.Name{CommonName: robot, OrganizationalUnit: []string{site}}}, authority)
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return peer.Config{ListenAddress: "127.0.0.1:0", Certificate: tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}, Roots: roots}
}

// Start returns a running mesh and a function that stops it.
func Start(t testing.TB, config peer.Config) (mesh *peer.Mesh, stop func()) {
	t.Helper()
	mesh, err := peer.Listen(config)
	require.NoError(t, err)
	return mesh, RunInBackground(t, mesh.Run)
}

// RunInBackground calls run until stop is called or the test ends. stop waits for run to return nil.
func RunInBackground(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

// WaitForMembers waits until each of meshes has exactly memberCount members.
func WaitForMembers(t testing.TB, memberCount int, meshes ...*peer.Mesh) {
	t.Helper()
	for _, mesh := range meshes {
		testenv.WaitUntil(t, func() bool { return len(mesh.Members()) == memberCount })
	}
}

// Connect gives each of meshes the address of the first, and waits until all are members of each other.
func Connect(t testing.TB, meshes ...*peer.Mesh) {
	t.Helper()
	for _, mesh := range meshes {
		mesh.AddAddresses(meshes[0].Addresses()...)
	}
	WaitForMembers(t, len(meshes)-1, meshes...)
}
