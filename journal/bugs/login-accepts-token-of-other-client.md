# A login accepted a token of another client

**Found by.** An independent model's test, with a mock issuer.

**How it showed.** A rule had `--client-id wisp`. An access token with `aud: [account, wisp]` and `azp: wiki`, as Keycloak issues them, gave an admin token.

**Cause.** Only `aud` was checked. It says who may receive a token, not who has requested it.

**Fix.** `findMismatch`, which every login passes, checks the client for rules with a client ID: `azp` as in OpenID Connect Core 3.1.3.7, and the claims by which
access tokens name their client. A logout token is refused by its claim `events`. Rules with `--audience` are unchanged, because CI issuers put a service account into `azp`.

The redirect's `iss` was ignored too, although all issuers share one redirect URL. An issuer could send the browser to another, and receive that one's code
with its verifier. A node now refuses such a code before it contacts anyone. Only an issuer that sends `iss` is protected; the alternative, a redirect URL for each, would break every registered client.

**Cost.** A provider that lists several audiences without `azp` needs a rule with `--audience`. No real provider was run.

**Test.** `TestBrowserRuleAcceptsOnlyTokensOfItsClient`, `TestCodeOfAnotherIssuerIsNotRedeemed`.
