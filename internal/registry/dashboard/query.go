package dashboard

import (
	"net/url"
	"strings"
)

// query selects a page. Empty fields select the tag with the most followers, and all robots.
type query struct {
	Tag, Site string
	// Selector limits the whole page to the robots whose labels match it.
	Selector string
	// Search selects the robots and sites whose names contain it.
	Search string
	// Filter is a robotFilter.Name.
	Filter string
}

func parseQuery(values url.Values) query {
	return query{
		Tag: values.Get("tag"), Site: values.Get("site"), Filter: values.Get("robots"),
		Selector: strings.TrimSpace(values.Get("selector")), Search: strings.TrimSpace(values.Get("search")),
	}
}

// FormatURL returns a link to the rollout for the tag, site and selector of q, with one parameter replaced.
func (q query) FormatURL(name, value string) string {
	values := url.Values{}
	for key, current := range map[string]string{"tag": q.Tag, "site": q.Site, "selector": q.Selector} {
		if key != name && current != "" {
			values.Set(key, current)
		}
	}
	if value != "" {
		values.Set(name, value)
	}
	return "?" + values.Encode()
}

// CoversFleet reports whether the page counts all robots.
func (q query) CoversFleet() bool { return q.Site == "" && q.Selector == "" && q.Search == "" }

func (q query) matchesName(name string) bool {
	return strings.Contains(strings.ToLower(name), strings.ToLower(q.Search))
}
