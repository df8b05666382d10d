package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestOnlyTheHighestKeyNumberOfANameIsAcceptedAfterARestart(t *testing.T) {
	t.Parallel()
	self := metadata.Node{Name: "a", KeyNumber: 3}
	for _, isUnstarted := range []bool{false, true} {
		config := Config{Directory: t.TempDir(), Self: self}
		member, err := NewMember(config)
		require.NoError(t, err)
		member.SetNodes([]metadata.Node{self, {Name: "b", KeyNumber: 5, IsUnstarted: isUnstarted}})
		member.SetNodes([]metadata.Node{self, {Name: "b", KeyNumber: 2, IsUnstarted: isUnstarted}}) // A forced quorum has lost writes.

		member, err = NewMember(config)
		require.NoError(t, err)
		for keyNumber, expected := range map[int]bool{0: false, 2: false, 5: true, 6: true} {
			require.Equal(t, expected, member.AuthorizeNode("b", keyNumber) == nil, keyNumber)
		}
		require.Error(t, member.AuthorizeNode("a", 1))
	}
}

func TestNodeWithoutAQuorumRefusesARevokedNodeThatItHasNeverKnown(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), Self: metadata.Node{Name: "a"}}
	member, err := NewMember(config)
	require.NoError(t, err)
	member.SetNodes([]metadata.Node{config.Self, {Name: "b", KeyNumber: 2}})
	member.SetNodes(member.ListNodes(), 2, 4)
	member.SetNodes(member.ListNodes())

	member, err = NewMember(config)
	require.NoError(t, err)
	require.Error(t, member.AuthorizeNode("removed", 4))
	require.Error(t, member.AuthorizeNode("b", 4))
	require.NoError(t, member.AuthorizeNode("added", 5))
	require.NoError(t, member.AuthorizeNode("b", 2), "a listed node must keep its vote until it is replaced")
}
