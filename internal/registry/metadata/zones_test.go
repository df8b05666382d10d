package metadata_test

import (
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// parseTopology returns a core node for each letter of zones. "-" is a node without a zone.
func parseTopology(zones string) (nodes metadata.Topology) {
	for index, letter := range zones {
		nodes = append(nodes, metadata.Node{Name: "node" + strconv.Itoa(index)})
		if letter != '-' {
			nodes[index].Zone = string(letter)
		}
	}
	return nodes
}

func TestZoneRules(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"-", "---", "----", "abc", "aabbc", "abcd", "aabbcc", "aaabbcc", "aaabbbccc"} {
		require.NoError(t, parseTopology(zones).ValidateZones(), zones)
		require.NoError(t, parseTopology(zones).CheckZoneTolerance(), zones)
	}
	for _, zones := range []string{"aabc", "aaabbc"} {
		require.NoError(t, parseTopology(zones).ValidateZones(), zones)
		require.ErrorContains(t, parseTopology(zones).CheckZoneTolerance(), "zone a has", zones)
	}
	for zones, expected := range map[string]string{
		"a": "actual zone count 1", "aabb": "actual zone count 2", "abc-": "node3 has no zone", "aaabc": "3 of the 5 voters", "ab/": "invalid zone name",
	} {
		require.ErrorContains(t, parseTopology(zones).ValidateZones(), expected, zones)
	}

	drained := parseTopology("aabbc")
	drained[4].IsDraining = true
	require.ErrorContains(t, drained.ValidateZones(), "actual zone count 2")
}

func TestEdgesNeitherVoteNorStore(t *testing.T) {
	t.Parallel()
	nodes := parseTopology("abcaaa")
	for index := 3; index < len(nodes); index++ {
		nodes[index].Role = protocol.RoleEdge
	}
	require.Equal(t, nodes[:3], nodes.ListVoters())
	require.Equal(t, nodes[:3], nodes.ListStorageNodes())
	require.Equal(t, nodes[3:], nodes.ListEdgeNodes())
	require.NoError(t, nodes.CheckZoneTolerance())
}

func TestUnstartedNodesSatisfyNoZoneRule(t *testing.T) {
	t.Parallel()
	// An uppercase letter is an unstarted node.
	parse := func(zones string) metadata.Topology {
		nodes := parseTopology(strings.ToLower(zones))
		for index, letter := range zones {
			nodes[index].IsUnstarted = unicode.IsUpper(letter)
		}
		return nodes
	}

	require.NoError(t, parse("abcABCA").ValidateZoneChange(parse("abcABC")))
	require.ErrorContains(t, parse("aaabcBC").ValidateZoneChange(parse("aaabbcBC")), "not started: zone a would have 3 of the 5 voters")
	require.ErrorContains(t, parse("abC").ValidateZoneChange(parse("abcC")), "actual zone count 2")
	require.NoError(t, parse("aaabcBCC").ValidateZoneChange(parse("aaabcBC")), "release 4 has allowed the previous nodes")

	for zones, isExpected := range map[string]bool{"abcBCA": true, "aabcBCA": false, "aabbcCA": true, "aaabcB": true} {
		nodes := parse(zones)
		require.Equal(t, isExpected, nodes.CheckFirstStart(nodes[len(nodes)-1]) == nil, zones)
	}
}
