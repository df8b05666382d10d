package gc

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// addVersion adds a version of repository "team/robot/app" and returns its reference. Its manifest is {index}.
func (r *retentionInput) addVersion(t *testing.T, index, ageDays int, platform string) protocol.Reference {
	content, err := (&manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: platform, Manifest: object.Digest{byte(index)}}}}).Encode()
	require.NoError(t, err)

	// The wall clocks contradict the true order and age.
	version := metadata.Version{Repository: "team/robot/app", Content: content, UnixTime: int64(index)}
	version.Creation = metadata.Instant{Uptime: r.uptime - time.Duration(ageDays)*day, Revision: int64(100 - index)}
	r.versions = append(r.versions, versionRecord{Key: strconv.Itoa(index), Value: version})
	return version.Reference()
}

func (r *retentionInput) listExpiredKeys(t *testing.T) (keys string) {
	expired, err := r.selectExpired()
	require.NoError(t, err)
	for _, record := range expired {
		keys += record.Key
	}
	return keys
}

// newRetentionInput returns versions "0" to "6", each as many days old as its key. Version "1" is tagged, version
// "4" is in use, and so is the manifest of version "6".
func newRetentionInput(t *testing.T, policies []protocol.RetentionPolicy) *retentionInput {
	input := &retentionInput{policies: map[string]protocol.RetentionPolicy{}, uptime: 100 * day}
	var references []protocol.Reference
	for index := range 7 {
		references = append(references, input.addVersion(t, index, index, "linux/amd64"))
	}

	input.isTagged = map[protocol.Reference]bool{references[1]: true}
	input.isInUse = map[object.Digest]bool{references[4].Digest: true, {6}: true}
	for _, policy := range policies {
		input.policies[policy.Pattern] = policy
	}
	return input
}

func TestArtifactsDisplaceNoImage(t *testing.T) {
	t.Parallel()
	input := &retentionInput{policies: map[string]protocol.RetentionPolicy{"*": {KeepLast: 3}}}
	for index := range 8 {
		input.addVersion(t, index, 0, []string{manifest.ArtifactPlatform, "linux/amd64"}[index%2])
	}
	require.Equal(t, "67", input.listExpiredKeys(t))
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
		require.Equal(t, test.expected, newRetentionInput(t, test.policies).listExpiredKeys(t), name)
	}
}
