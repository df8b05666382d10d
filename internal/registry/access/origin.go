package access

import "net/http"

// IsCrossOriginWrite reports whether a browser has sent request for a page of another origin, with a method other than GET, HEAD and OPTIONS.
// The cookie and the cached password that the browser adds to such a request are no credentials of that page.
func IsCrossOriginWrite(request *http.Request) bool {
	return new(http.CrossOriginProtection).Check(request) != nil
}
