package server_test

import (
	"context"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// Without its record, neither a revocation nor the deletion of its rule could end the requests of a token.
func TestPruningOfALoginEndsItsCreditStream(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePull)
	token, _ := f.logIn(nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	input, credits := io.Pipe()
	context.AfterFunc(ctx, func() { _ = credits.Close() })
	go func() {
		_ = protocol.WriteFrame(credits, protocol.CreditFrame{ID: 1, SegmentCount: 1, Part: &protocol.PartRequest{}}) // The read of the response fails too.
	}()

	err := f.NewClient(token).Do(ctx, protocol.StreamSegments.Path, func() io.Reader { return input }, func(body io.Reader) error {
		_, err := body.Read(make([]byte, 1))
		require.NoError(t, err)
		f.clockOffset.Add(int64(2 * time.Hour))
		require.NoError(t, f.Nodes[0].Metadata.Tokens.PruneTokens(ctx, 2*time.Hour))
		servertest.CallRoute(t, f.admin, protocol.DeleteLoginRule, "ci")
		_, _ = io.Copy(io.Discard, body) // The stream may end with an error.
		return nil
	})
	require.NoError(t, ctx.Err(), "the stream has outlasted its token and its rule")
	require.NoError(t, err)
}

func TestSuspendedRuleDoesNotHideARuleThatWasSetAgain(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	require.NoError(t, f.setRule(f.issuer.NewJobRule("operators", protocol.ScopeAdmin)))
	require.NoError(t, f.Nodes[0].Metadata.Counters.AdvanceCounters(t.Context(), 1000))
	require.ErrorContains(t, f.exchangeOnce(f.issuer.SignIDToken(nil)), "OIDC rule operators is suspended")

	require.NoError(t, f.setRule(f.rule))
	_, info := f.logIn(nil)
	require.Equal(t, "ci", info.Identity.Rule)
	request := newExchangeRequest(rand.Text(), f.issuer.SignIDToken(nil))
	request.Rule = "operators"
	_, err := client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, request)
	require.ErrorContains(t, err, "OIDC rule operators is suspended")
}

func TestLoginCannotEndTheSuspensionOfItsRuleAfterAForcedQuorum(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopeAdmin)
	token, _ := f.logIn(nil)
	require.NoError(t, f.Nodes[0].Metadata.Counters.BeginEpoch(t.Context(), 1))
	_, err := client.Call(t.Context(), f.NewClient(token), protocol.SetLoginRule, protocol.SetLoginRuleRequest{Rule: f.rule})
	require.ErrorContains(t, err, "OIDC rule ci is suspended")

	require.NoError(t, f.setRule(f.rule))
	require.ErrorContains(t, checkToken(t, f.Cluster, token), "OIDC rule ci was deleted or narrowed")
	token, _ = f.logIn(nil)
	require.NoError(t, checkToken(t, f.Cluster, token))
}
