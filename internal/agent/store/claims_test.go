package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAccessClaimExpiresWithoutItsHolder(t *testing.T) {
	t.Parallel()
	s, err := Open(t.TempDir())
	require.NoError(t, err)
	holder, other := s.openClaimHolder(), s.openClaimHolder()
	defer holder.Close()
	defer other.Close()

	holder.extendAccessClaim(time.Hour)
	require.True(t, other.isClaimedByOther(getAccessClaim()))
	require.False(t, other.isClaimedByOther(getAccessClaim()+claim(time.Hour.Milliseconds())))
	require.False(t, other.isClaimedByOther(repairClaim))
}
