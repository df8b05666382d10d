package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

func TestSuccessorsAreTheRobotsThatRequestTheLeaseFirst(t *testing.T) {
	t.Parallel()
	isSuccessor := func(self site.Member, peers ...site.Member) bool {
		return site.NewView(self, append(peers, site.Member{Name: "b"})).IsAmongSuccessors(2)
	}
	first, self := site.Member{Name: "a"}, site.Member{Name: "c"}
	assert.False(t, isSuccessor(self, first))
	assert.True(t, isSuccessor(self, site.Member{Name: "d"}))
	assert.True(t, isSuccessor(self, site.Member{Name: "a", DiskFailure: "full"}))
	assert.True(t, isSuccessor(self, site.Member{Name: "a", Lease: site.LeaseState{FailureCount: 1}}))
	assert.True(t, isSuccessor(site.Member{Name: "c", Requests: []site.Request{{}}}, site.Member{Name: "a", IsDistrusted: true}))
	assert.True(t, isSuccessor(site.Member{Name: "c", Lease: site.LeaseState{Role: site.RoleChallenger}}, first))
	assert.True(t, isSuccessor(site.Member{Name: "c", Lease: site.LeaseState{RegistryDelay: time.Second}}, first))
}
