package metadata_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// createCaller registers token, and returns the context of a request that it has authenticated.
func createCaller(t *testing.T, store *metadata.Store, token string, request protocol.CreateTokenRequest) context.Context {
	request.Hash = protocol.HashToken(token)
	_, err := store.Tokens.CreateToken(t.Context(), request)
	require.NoError(t, err)
	info, err := store.Tokens.AuthenticateToken(t.Context(), token)
	require.NoError(t, err)
	return access.WithPrincipal(t.Context(), access.Principal{Scope: info.Scope, TokenID: info.ID})
}

func TestDelayedTransactionDoesNotCommitAfterItsTokenWasRefused(t *testing.T) {
	t.Parallel()
	for name, disableToken := range map[string]func(*metadata.Store, string) error{
		"revocation": func(store *metadata.Store, id string) error {
			return store.Tokens.RevokeToken(t.Context(), protocol.RevokeTokenRequest{ID: id})
		},
		"expiry": func(store *metadata.Store, _ string) error {
			store.Clock.SetClock(func() time.Time { return time.Now().Add(2 * time.Hour) })
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			backend := metadatatest.StartFaultyBackend(t)
			store := metadatatest.OpenStore(t, backend, "node1")
			commitVersion(t, store, "one", "")
			ctx := createCaller(t, store, "token", protocol.CreateTokenRequest{Scope: protocol.ScopePush, Lifetime: time.Hour})
			backend.Interceptors <- func(delayed clientv3.Op) {
				require.NoError(t, disableToken(store, access.GetPrincipal(ctx).TokenID))
				_, err := store.Tokens.AuthenticateToken(t.Context(), "token")
				requireCode(t, protocol.CodeUnauthenticated, err)
				_, err = backend.Client().Do(t.Context(), delayed)
				require.NoError(t, err)
			}

			for range 2 { // The second request reaches its commit only after the refusal.
				_, err := store.Tags.SetTag(ctx, newSetTagRequest("one", nil))
				requireCode(t, protocol.CodeUnauthenticated, err)
			}
			_, err := store.Tags.Resolve(t.Context(), stableTag)
			requireCode(t, protocol.CodeNotFound, err)
		})
	}
}

func TestRewriteOfValidTokenIsNoConflict(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	store := metadatatest.OpenStore(t, backend, "node1")
	ctx := createCaller(t, store, "token", protocol.CreateTokenRequest{Scope: protocol.ScopePush})
	backend.Interceptors <- func(clientv3.Op) {
		tokens := kv.NewTable[any](store.KV, "tokens")
		token, err := tokens.Get(t.Context(), access.GetPrincipal(ctx).TokenID)
		require.NoError(t, err)
		metadatatest.CommitOperations(t, store, tokens.Put(token.Key, token.Value))
	}
	_, err := kv.NewTable[int](store.KV, "numbers").CompareAndPut(ctx, "key", 0, 1)
	require.NoError(t, err)
}

func TestRobotRevocationRevokesSiteTokensOnceEvenIfRobotTokenIsRevoked(t *testing.T) {
	t.Parallel()
	store, siteRequest := metadatatest.NewStore(t), protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "depot"}
	siteTokens := make([]string, kv.MaxTransactionSize)
	for index := range siteTokens {
		siteTokens[index] = protocol.GenerateToken()
		createCaller(t, store, siteTokens[index], siteRequest)
	}
	robot, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, protocol.EnrollRequest{Robot: "picker", PublicKey: []byte("key")})
	require.NoError(t, err)
	require.NoError(t, store.Tokens.RevokeToken(t.Context(), protocol.RevokeTokenRequest{ID: robot.TokenID}))

	request := protocol.RobotRequest{Site: "depot", Robot: "picker"}
	revoked, err := store.Robots.RevokeRobot(t.Context(), request)
	require.NoError(t, err)
	for _, token := range siteTokens {
		_, err := store.Tokens.AuthenticateToken(t.Context(), token)
		require.ErrorContains(t, err, "is revoked")
	}
	require.Len(t, revoked, len(siteTokens)+1)

	createCaller(t, store, "later", siteRequest)
	revoked, err = store.Robots.RevokeRobot(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, revoked)
}
