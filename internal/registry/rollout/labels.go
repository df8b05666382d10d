package rollout

import (
	"maps"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/api/validate/content"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MaxLabelCount limits the labels of one site, and the own labels of one robot.
const MaxLabelCount = 64

// Selector is a parsed label selector of Kubernetes. The zero value matches all labels.
type Selector struct{ parsed labels.Selector }

// ParseSelector refuses a selector without a requirement, because that would match every robot.
func ParseSelector(text string) (Selector, error) {
	if len(text) > MaxSelectorLength {
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid selector: it has %d bytes, expected at most %d", len(text), MaxSelectorLength)
	}
	parsed, err := labels.Parse(text)
	if err != nil {
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid selector %q: %v", text, err)
	}
	if parsed.Empty() {
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid selector %q: expected a requirement such as region=eu", text)
	}
	return Selector{parsed}, nil
}

// MatchesLabels reports whether values meets every requirement of s.
func (s Selector) MatchesLabels(values protocol.Labels) bool {
	return s.parsed == nil || s.parsed.Matches(labels.Set(values))
}

// ValidateLabelChange checks the syntax of the labels in change.
func ValidateLabelChange(change protocol.LabelChange) error {
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(change.Added)), change.RemovedKeys) {
		if reasons := content.IsLabelKey(key); len(reasons) > 0 {
			return protocol.Errorf(protocol.CodeInvalid, "invalid label key %.100q: %s", key, strings.Join(reasons, "; "))
		}
		if reasons := content.IsLabelValue(change.Added[key]); len(reasons) > 0 {
			return protocol.Errorf(protocol.CodeInvalid, "invalid value %.100q of label %s: %s", change.Added[key], key, strings.Join(reasons, "; "))
		}
	}
	for _, key := range change.RemovedKeys {
		if _, isAdded := change.Added[key]; isAdded {
			return protocol.Errorf(protocol.CodeInvalid, "label %s is both set and removed", key)
		}
	}
	return nil
}
