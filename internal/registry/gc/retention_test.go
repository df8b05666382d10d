package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// newRetentionInput returns versions "0" to "5" of repository "team/robot/app", each as many days old as its
// key. Version "1" is tagged and version "4" is protected.
func newRetentionInput(policies []protocol.RetentionPolicy) retentionInput {
	input := retentionInput{policies: map[string]protocol.RetentionPolicy{}, unixTime: 100 * secondsPerDay}
	for ageDays, key := range []string{"0", "1", "2", "3", "4", "5"} {
		version := metadata.Version{Repository: "team/robot/app", Content: []byte(key), UnixTime: input.unixTime - int64(ageDays)*secondsPerDay}
		input.versions = append(input.versions, versionRecord{Key: key, Value: version})
	}
	input.isTagged = map[protocol.Reference]bool{input.versions[1].Value.Reference(): true}
	input.isProtected = map[object.Digest]bool{input.versions[4].Value.Reference().Digest: true}
	for _, policy := range policies {
		input.policies[policy.Pattern] = policy
	}
	return input
}

func TestSelectExpired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		policies []protocol.RetentionPolicy
		expected string
	}{
		"no policy":                {nil, ""},
		"other repositories":       {[]protocol.RetentionPolicy{{Pattern: "team"}, {Pattern: "team/rob/*"}, {Pattern: "team/robot/app/*"}}, ""},
		"keep nothing":             {[]protocol.RetentionPolicy{{Pattern: "*"}}, "0235"},
		"keep last":                {[]protocol.RetentionPolicy{{Pattern: "team/*", KeepLast: 2}}, "35"},
		"protected is not counted": {[]protocol.RetentionPolicy{{Pattern: "*", KeepLast: 4}}, ""},
		"either limit keeps":       {[]protocol.RetentionPolicy{{Pattern: "team/robot/app", KeepLast: 1, KeepDays: 4}}, "5"},
		"longest prefix":           {[]protocol.RetentionPolicy{{Pattern: "*"}, {Pattern: "team/*"}, {Pattern: "team/robot/*", KeepDays: 3}}, "35"},
	} {
		actual := ""
		for _, record := range newRetentionInput(test.policies).selectExpired() {
			actual += record.Key
		}
		require.Equal(t, test.expected, actual, name)
	}
}
