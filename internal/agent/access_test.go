package agent_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *testSite) createToken(arguments ...string) string {
	return strings.TrimSpace(s.runAdmin(append([]string{"token", "create"}, arguments...)...))
}

// requireResults runs each command with token. Its error must contain the expected text, or be nil if that is empty.
func (s *testSite) requireResults(token string, steps ...[2]string) {
	s.Helper()
	for _, step := range steps {
		if _, err := s.runCommand(s.cluster.Nodes[0].Endpoint, token, strings.Fields(step[0])...); step[1] == "" {
			require.NoError(s, err, step[0])
		} else {
			require.ErrorContains(s, err, step[1], step[0])
		}
	}
}

func TestTokensReachOnlyTheirRepositories(t *testing.T) {
	s := startSite(t)
	files := fileSizes{"map": mebibyte}
	digest := s.pushImage("acme/app:stable", files)
	s.pushImage("secret:stable", fileSizes{"secret": 100})
	robot := s.newRobot()
	robot.token = s.createToken("--site", "depot", "--repository", "acme/*", "--expires", "30d")
	s.requireImage("acme/app:stable", digest, files, robot.startAgent("--follow", "acme/app:stable", "--follow", "secret:stable"))
	s.requireAdminError("allows only the repositories acme/*", "rollout", "wait", "secret:stable", "--timeout", "2s")
	require.Len(t, robot.getStatus().Images, 1)

	const refusal = "allows only"
	token, source := s.createToken("--scope", "push", "--repository", "acme/*"), "rootfs:"+t.TempDir()
	s.requireResults(token, [][2]string{
		{"push " + source + " acme/tools/empty:1", ""}, {"push " + source + " acme:1", refusal}, {"rollout wait acme/app:stable", ""},
		{"tag set secret:stable acme/app:copy", refusal}, {"tag set acme/app:stable secret:stable", refusal}, {"tag get secret:stable", refusal},
		{"tag history secret:stable", refusal}, {"tag list secret", refusal}, {"image list secret", refusal}, {"diff secret:stable acme/app:stable", refusal},
		{"rollout start secret:stable acme/app:stable --percent 1", refusal}, {"rollout status secret:stable", refusal}, {"fleet status", refusal},
		{"tag delete secret:stable", refusal}, {"image delete secret:stable", refusal},
	}...)
	for _, command := range []string{"tag", "image"} {
		listing, err := s.runCommand(s.cluster.Nodes[0].Endpoint, token, command, "list")
		require.NoError(t, err)
		require.Contains(t, listing, "acme/app")
		require.NotContains(t, listing, "secret")
	}

	_, catalog := s.fetchURL(s.cluster.Nodes[0].Endpoint+"/v2/_catalog", token)
	require.JSONEq(t, `{"repositories": ["acme/app", "acme/tools/empty"]}`, catalog)
	for _, path := range []string{"/v2/secret/manifests/stable", "/v2/secret/tags/list", "/metrics"} {
		status, _ := s.fetchURL(s.cluster.Nodes[0].Endpoint+path, token)
		require.Equal(t, http.StatusForbidden, status, path)
	}

	s.requireResults(s.cluster.AdminToken, [][2]string{
		{"token create --scope pull --repository=", "invalid --repository"}, {"token create --scope pull --repository a*b", "invalid repository pattern"},
		{"token create --scope pull --expires=", "invalid --expires"}, {"token create --scope admin --repository app", "admin token cannot"},
	}...)
}

func TestPushTokenCannotUndoAnOperatorsDecision(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	second := s.pushImage("app:next", fileSizes{"second": 100})
	s.createToken("--site", "harbor")
	token := s.createToken("--scope", "push")
	s.runAdmin("rollout", "pin", followedTag, "--site", "harbor")

	const needsAdmin, isProtected, isForeign = "needs scope admin", "only an admin token", "another token has created"
	s.requireResults(token, [][2]string{
		{"rollout unpin app:stable --site harbor", needsAdmin}, {"rollout pin app:next app:stable --site harbor", needsAdmin},
		{"tag delete app:next", isForeign}, {"tag set app:stable app:next", ""}, {"tag delete app:next", isForeign}, {"image delete app@" + second.String(), isForeign},
		{"tag set app@" + second.String() + " app:own", ""}, {"tag delete app:own", ""}, {"tag set app@" + second.String() + " app:next", ""},
		{"rollout start app:next app:stable --site depot", ""}, {"rollout rollback app:stable", ""}, {"rollout start app:next app:stable --site depot", ""},
	}...)

	s.runAdmin("rollout", "pause", followedTag)
	s.requireResults(token, [][2]string{
		{"rollout resume app:stable", isProtected}, {"rollout rollback app:stable", isProtected}, {"rollout start app:next app:stable --percent 100", isProtected},
		{"tag set app:next app:stable", isProtected}, {"push rootfs:" + t.TempDir() + " app:stable", isProtected}, {"rollout pause app:stable", ""},
	}...)

	s.runAdmin("rollout", "rollback", followedTag)
	s.requireResults(token, [2]string{"tag set app:next app:stable", ""})
	require.Contains(t, s.runAdmin("rollout", "status", followedTag), "harbor")
}

func TestPullOutsideOfASiteOutlastsAKeyRotation(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"base": 1})
	r, result := s.newRobot(), make(chan error, 1)
	r.token = s.cluster.AdminToken
	r.pullImage(followedTag)
	s.pushImage(followedTag, fileSizes{"base": 1, "model": 24 * mebibyte}) // Its last descriptors are requested late.
	r.isRadioWeak.Store(true)
	go func() {
		_, err := r.runCommand("pull", followedTag)
		result <- err
	}()
	s.waitForUplinkBytes(200_000)

	s.runAdmin("keys", "rotate", "--cluster-dir", filepath.Join(s.clusterDirectory, "config"))
	s.cluster.Nodes[0].Stop()
	require.NoError(t, s.cluster.Nodes[0].Start(t.Context()))
	r.isRadioWeak.Store(false)
	require.NoError(t, <-result)
}
