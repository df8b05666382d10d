// Package logintest runs an OpenID Connect issuer on a loopback address.
package logintest

import (
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Subject is that of the ID tokens of a CI job.
const Subject = "repo:acme/robot:ref:refs/heads/main"

// Claims replace those of an ID token.
type Claims = map[string]any

// Issuer stops when its test ends. Its browser login accepts mockoidc.DefaultUser, of the groups engineering and design, without a form.
type Issuer struct {
	*mockoidc.MockOIDC
	RequestCount atomic.Int64
	// Override, unless nil, answers all requests.
	Override atomic.Pointer[http.HandlerFunc]

	t testing.TB
	// mutex serializes the uses of MockOIDC, which is not safe for concurrent use.
	mutex sync.Mutex
}

// Start returns a running Issuer.
func Start(t testing.TB) *Issuer {
	server, err := mockoidc.NewServer(nil)
	require.NoError(t, err)
	issuer := &Issuer{MockOIDC: server, t: t}
	require.NoError(t, server.AddMiddleware(func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			issuer.RequestCount.Add(1)
			issuer.mutex.Lock()
			defer issuer.mutex.Unlock()
			if override := issuer.Override.Load(); override != nil {
				(*override)(writer, request)
			} else {
				next.ServeHTTP(writer, request)
			}
		})
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, server.Start(listener, nil))
	t.Cleanup(func() { _ = server.Server.Close() })
	return issuer
}

// NewJobRule returns a rule that accepts the result of SignIDToken without changes.
func (i *Issuer) NewJobRule(name string, scope protocol.Scope) protocol.LoginRule {
	return protocol.LoginRule{
		Name: name, Issuer: i.Issuer(), Audience: "wisp", Claims: []string{"repository_id=42", "ref=refs/heads/main"}, Scope: scope, MaxDuration: protocol.DefaultLoginDuration,
	}
}

// SignIDToken returns the ID token of a CI job, with changes.
func (i *Issuer) SignIDToken(changes Claims) string {
	claims := jwt.MapClaims{"iss": i.Issuer(), "aud": "wisp", "sub": Subject, "exp": time.Now().Add(time.Hour).Unix(), "repository_id": 42, "ref": "refs/heads/main"}
	maps.Copy(claims, changes)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	token, err := i.Keypair.SignJWT(claims)
	require.NoError(i.t, err)
	return token
}

// RotateKey replaces the signing key with a new one. With keepsKeyID, its signatures are forgeries for whoever has the former key.
func (i *Issuer) RotateKey(keepsKeyID bool) {
	keypair, err := mockoidc.RandomKeypair(2048)
	require.NoError(i.t, err)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if keepsKeyID {
		keypair.Kid, err = i.Keypair.KeyID()
		require.NoError(i.t, err)
	}
	i.Keypair = keypair
}
