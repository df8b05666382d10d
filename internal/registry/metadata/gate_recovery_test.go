package metadata

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata/raftlog"
)

func TestRecoveryRule(t *testing.T) {
	t.Parallel()
	// reports has one character for each of the nodes a, b, ...: its last log index, or "-" for no answer.
	for _, test := range []struct{ reports, voters, expected string }{
		{"0", "", ""},
		{"000", "", ""},
		{"0000-", "", "reports from 5 of 5"},
		{"55-", "abc", "reports from 3 of 3"},
		{"550", "abc", ""},
		{"565", "abc", "waiting for node b"},
		{"500", "abc", "force-quorum"},
		{"500", "a", ""},
		{"5550-", "abcde", ""},
		{"555--", "abcde", "reports from 4 of 5"},
		{"5500-", "abcde", "force-quorum"},
		{"55500", "abcde", ""},
		{"5555-", "abcd", ""},
		{"5555-", "abe", "only on nodes that do not answer: e"},
	} {
		rule := recoveryRule{selfName: "a", nodeNames: strings.Split("abcde"[:len(test.reports)], "")}
		var states []memberState
		for index, report := range test.reports {
			if report != '-' {
				states = append(states, memberState{Node: Node{Name: rule.nodeNames[index]}, Position: raftlog.Position{Index: uint64(report - '0')}})
			}
		}
		err := rule.checkReports(states, raftlog.Log{MemberNames: strings.Split(test.voters, ""), MinVoterCount: len(test.voters)})
		if test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
		}
	}
}
