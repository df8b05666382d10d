# A page of another origin used the fleet page's password

**Found by.** An independent model's test, with Chromium.

**How it showed.** After an admin had entered a token in the browser's dialog, a page of another host in the domain moved a tag.

**Cause.** The cookie checked the origin, and the JSON API the content type. The cached password, which a browser sends to every route, had no check on the others.

**Fix.** `getToken`, the only source of a request's token, ignores the cookie and the password of a write from another origin. A bearer token still counts,
because no browser adds one by itself. Accepting the password only on some routes was rejected: OCI uploads need it, so the origin check is necessary anyway.

**Cost.** A web application on another origin must send a bearer token to write.

**Test.** `TestNoRouteAcceptsABrowsersCredentialsForAWriteOfAnotherOrigin` tries each documented route, also through an edge.
