package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// testPublisher is a key pair of OpenSSL.
type testPublisher struct {
	site                          *testSite
	privateKeyPath, publicKeyPath string
}

func (s *testSite) newPublisher() testPublisher {
	directory := s.TempDir()
	p := testPublisher{site: s, privateKeyPath: filepath.Join(directory, "ci.key"), publicKeyPath: filepath.Join(directory, "ci.pub")}
	p.runOpenSSL("genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", p.privateKeyPath)
	p.runOpenSSL("pkey", "-in", p.privateKeyPath, "-pubout", "-out", p.publicKeyPath)
	return p
}

func (p testPublisher) runOpenSSL(arguments ...string) {
	testenv.RunCommand(p.site, exec.Command(testenv.RequireProgram(p.site, "openssl"), arguments...))
}

func (p testPublisher) signFile(statementPath string) (signaturePath string) {
	signaturePath = filepath.Join(p.site.TempDir(), "signature.der")
	p.runOpenSSL("dgst", "-sha256", "-sign", p.privateKeyPath, "-out", signaturePath, statementPath)
	return signaturePath
}

func TestStatementsHaveTheDigestThatTheCommandComputed(t *testing.T) {
	s := startSite(t)
	statementPath := filepath.Join(t.TempDir(), "statement.json")
	runWithStatement := func(repository string, arguments ...string) object.Digest {
		digest := decodeJSON[struct{ Digest object.Digest }](s, s.runAdmin(append(arguments, "--json", "--statement", statementPath)...)).Digest
		actual, err := os.ReadFile(statementPath)
		require.NoError(t, err)
		require.Equal(t, publisher.Statement{Repository: repository, Version: digest}.Encode(), actual)
		return digest
	}
	navigation := runWithStatement("navigation", "push", "rootfs:"+t.TempDir(), "navigation:v1")
	vision := s.pushImage("vision:v1", fileSizes{"model": 100})
	runWithStatement("app", "release", "create", followedTag, "navigation=navigation@"+navigation.String(), "vision=vision@"+vision.String())
	s.requireAdminError("expected REPOSITORY@DIGEST", "release", "create", followedTag, "vision=vision:v1", "--statement", statementPath)

	signaturePath := s.newPublisher().signFile(statementPath)
	s.runAdmin("signature", "add", followedTag, statementPath, signaturePath)
	s.requireAdminError("names version "+vision.String(), "signature", "add", "vision:v1", statementPath, signaturePath)
	s.requireAdminError("read the statement", "signature", "add", followedTag, signaturePath, statementPath)
}

const unsignedReason = "has no signature of a --publisher-key"

func (s *testSite) writeStatement(repository string, version object.Digest) (path string) {
	path = filepath.Join(s.TempDir(), "statement.json")
	require.NoError(s, os.WriteFile(path, publisher.Statement{Repository: repository, Version: version}.Encode(), 0o600))
	return path
}

func (p testPublisher) signVersion(repository string, version object.Digest) {
	statementPath := p.site.writeStatement(repository, version)
	p.site.runAdmin("signature", "add", repository+"@"+version.String(), statementPath, p.signFile(statementPath))
}

func (p testPublisher) formatKeyFlag() string { return "--publisher-key=" + p.publicKeyPath }

func (r *testRobot) waitForMissingSignature(repository string, version object.Digest) {
	r.site.Helper()
	r.waitForStallReason(version.Hex()[:12] + " of " + repository + " " + unsignedReason)
}

func TestRobotActivatesOnlyVersionsThatItsKeysSigned(t *testing.T) {
	s := startSite(t)
	trusted, other := s.newPublisher(), s.newPublisher()
	first := s.pushImage("app:first", fileSizes{"first": 100})
	trusted.signVersion("app", first)
	s.moveTag(first)
	peer := s.startAgents(1)[0]
	hook, waitForActivations := s.newHookLog()
	robot := s.newRobot().startAgent("--follow", followedTag, "--on-activate", hook, "--self-update", agentTag, trusted.formatKeyFlag(), peer.formatPeersFlag())
	t.Cleanup(func() { robot.stopAgent(syscall.SIGTERM) }) // The launcher then stops its agent.
	waitForActivations(first)

	// The second version has the signatures of another key, another version and another repository.
	second := s.pushImage("app:second", fileSizes{"second": 100})
	other.signVersion("app", second)
	for _, signed := range []string{s.writeStatement("app", first), s.writeStatement("staging", second)} {
		s.runAdmin("signature", "add", "app:second", s.writeStatement("app", second), trusted.signFile(signed))
	}
	s.moveTag(second)
	s.waitForVersion(second, peer)
	robot.waitForMissingSignature("app", second)
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, unsignedReason)
	require.NoFileExists(t, robot.getObjectPath("second", 100))
	require.Equal(t, first, robot.getActiveDigest())
	_, err = peer.runCommand("pull", followedTag, trusted.formatKeyFlag())
	require.ErrorContains(t, err, "the running agent accepts")

	s.runAdmin("tag", "set", "app:first", agentTag, "--force") // A signed application must not replace the agent.
	robot.waitForMissingSignature("wisp/agent", first)

	trusted.signVersion("app", second)
	waitForActivations(first, second)
	require.Len(t, robot.getStatus().Images, 1)
}

func TestSignaturesReachASiteWithoutUplink(t *testing.T) {
	s := startSite(t)
	trusted := s.newPublisher()
	digest := s.createRelease(fileSizes{"navigation": 100}, fileSizes{"vision": 100})
	unsignedArchive, _ := s.saveArchive()
	arguments := []string{"--follow", followedTag, trusted.formatKeyFlag()}
	robots := []*testRobot{s.newRobot().startAgent(arguments...), s.newRobot()}
	robots[1].startAgent(append(arguments, robots[0].formatPeersFlag())...)
	for _, robot := range robots {
		robot.waitForMissingSignature("app", digest)
	}
	for _, robot := range robots {
		robot.stopAgent(syscall.SIGTERM)
		robot.isUplinkDown.Store(true)
	}
	_, err := robots[0].runCommand("archive", "load", unsignedArchive) // The data directory has the keys.
	require.ErrorContains(t, err, unsignedReason)

	trusted.signVersion("app", digest)
	signedArchive, _ := s.saveArchive()
	robots[1].startAgent(append(arguments, robots[0].startAgent(arguments...).formatPeersFlag())...)
	s.runAdmin("archive", "load", signedArchive, "--data-dir", robots[0].directory)
	s.waitForVersion(digest, robots...)
	robots[1].requireMemberFile("vision", "vision")
}

func TestAdoptedImageStartsOnlyAfterItsSignature(t *testing.T) {
	s := startSite(t)
	trusted, robot, source := s.newPublisher(), s.newDirectRobot(), "rootfs:"+t.TempDir()
	digest := s.pushSource(source, followedTag)
	s.runAdmin("adopt", source, "--data-dir", robot.directory)
	_, err := robot.runCommand("pull", followedTag, "--publisher-key=")
	require.ErrorContains(t, err, "invalid --publisher-key")
	_, err = robot.runCommand("pull", followedTag, trusted.formatKeyFlag())
	require.ErrorContains(t, err, unsignedReason)
	export := []string{"export", "app@" + digest.String(), filepath.Join(t.TempDir(), "rootfs"), "--data-dir", robot.directory}
	s.requireAdminError(unsignedReason, export...)

	trusted.signVersion("app", digest)
	require.Equal(t, digest, robot.pullImage(followedTag).Digest)
	s.runAdmin(export...)
}

func TestAdoptionIntoANewStoreAppliesTheKeysOfTheConfigFile(t *testing.T) {
	s := startSite(t)
	configPath, dataDirectory := filepath.Join(t.TempDir(), "wisp.toml"), s.newDirectRobot().directory
	require.NoError(t, os.WriteFile(configPath, []byte("[agent]\npublisher_key = ['"+s.newPublisher().publicKeyPath+"']\n"), 0o600))
	output := s.runAdmin("adopt", "rootfs:"+t.TempDir(), "--json", "--config-file", configPath, "--data-dir", dataDirectory)
	digest := decodeJSON[struct{ Digest object.Digest }](s, output).Digest
	s.requireAdminError(unsignedReason, "export", "app@"+digest.String(), filepath.Join(t.TempDir(), "rootfs"), "--data-dir", dataDirectory)
}

func TestImageFromBeforeTheKeysIsAFallbackOnceSigned(t *testing.T) {
	s := startSite(t)
	trusted := s.newPublisher()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	arguments := []string{"--follow", followedTag, "--on-activate", "test $WISP_DIGEST = " + first.String()}
	robot := s.newRobot().startAgent(arguments...)
	require.Empty(t, robot.waitForActivationResult(first))
	robot.stopAgent(syscall.SIGTERM)

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	trusted.signVersion("app", first)
	trusted.signVersion("app", second)
	robot.startAgent(append(arguments, trusted.formatKeyFlag())...)
	require.NotEmpty(t, robot.waitForActivationResult(second))
	s.waitUntil("the robot has rolled back", func() bool { return robot.getActiveDigest() == first })
}

func TestImageFromBeforeTheKeysStartsOnlyOnceSigned(t *testing.T) {
	s := startSite(t)
	trusted, version := s.newPublisher(), s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag)
	s.waitForVersion(version, robot)
	robot.stopAgent(syscall.SIGTERM)

	robot.startAgent("--follow", followedTag, trusted.formatKeyFlag())
	export := []string{"export", followedTag, filepath.Join(t.TempDir(), "rootfs"), "--data-dir", robot.directory}
	s.requireAdminError(`add one with "wisp signature add"`, export...)
	require.Contains(t, s.runAdmin("status", "--data-dir", robot.directory), "unsigned: "+followedTag)
	s.waitUntil("the fleet's status has the reason", func() bool { return strings.Contains(s.runAdmin("fleet", "status", "--json"), unsignedReason) })

	trusted.signVersion("app", version)
	s.waitUntil("the robot has the signature", func() bool { return len(robot.getStatus().UnsignedReferences) == 0 })
	s.runAdmin(export...)
}

func TestRobotWithoutUplinkStartsItsImageAfterTheRemovalOfAKey(t *testing.T) {
	s := startSite(t)
	former, next, version := s.newPublisher(), s.newPublisher(), s.pushImage("app:first", fileSizes{"first": 100})
	former.signVersion("app", version)
	s.moveTag(version)
	bothKeys := []string{"--follow", followedTag, former.formatKeyFlag(), next.formatKeyFlag()}
	robot := s.newRobot().startAgent(bothKeys...)
	s.waitForVersion(version, robot)
	require.Contains(t, s.runAdmin("status", "--data-dir", robot.directory), "partly signed: app@"+version.String())
	robot.stopAgent(syscall.SIGTERM)

	next.signVersion("app", version)
	robot.startAgent(bothKeys...)
	s.waitUntil("the robot has both signatures", func() bool { return len(robot.getStatus().PartlySignedVersions) == 0 })
	robot.stopAgent(syscall.SIGTERM)

	robot.isUplinkDown.Store(true)
	robot.startAgent("--follow", followedTag, next.formatKeyFlag())
	s.runAdmin("export", followedTag, filepath.Join(t.TempDir(), "rootfs"), "--data-dir", robot.directory)
}

func TestOnlyASignedVersionCancelsARunningUpdate(t *testing.T) {
	t.Parallel()
	for _, isSignedLater := range []bool{false, true} {
		t.Run(fmt.Sprint("signed=", isSignedLater), func(t *testing.T) {
			s := startSite(t)
			trusted := s.newPublisher()
			running, later := s.pushImage("app:running", fileSizes{"model": 32 * mebibyte}), s.pushImage("app:later", fileSizes{"fix": 100})
			trusted.signVersion("app", running)
			s.newPublisher().signVersion("app", later)
			peer := s.startAgents(1)[0]
			robot := s.newRobot().startAgent("--follow", followedTag, trusted.formatKeyFlag(), peer.formatPeersFlag())
			s.uplinkBytes.Store(0)
			s.isUplinkSlow.Store(true)
			s.moveTag(running)
			s.waitForUplinkBytes(mebibyte)
			s.moveTag(later)
			s.waitForVersion(later, peer)

			if isSignedLater {
				trusted.signVersion("app", later)
				s.waitForVersion(later, robot)
				require.Less(t, s.uplinkBytes.Load(), int64(32*mebibyte))
				return
			}
			s.isUplinkSlow.Store(false)
			robot.waitForMissingSignature("app", later)
			require.True(t, robot.hasImage(running))
		})
	}
}

func TestRegistryRefusesUnsignedVersionsForVerifyingFollowers(t *testing.T) {
	s := startSite(t)
	trusted := s.newPublisher()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag, trusted.formatKeyFlag())
	robot.waitForMissingSignature("app", first)
	s.waitUntil("the registry has the robot's report", func() bool {
		return strings.Contains(s.runAdmin("fleet", "status", "--json"), unsignedReason)
	})

	const refusal = `run "wisp signature add"`
	second := s.pushImage("staging:second", fileSizes{"second": 100})
	trusted.signVersion("staging", second)
	s.requireAdminError(refusal, "push", "rootfs:"+t.TempDir(), followedTag)
	s.requireAdminError(refusal, "release", "create", followedTag, "member=staging:second")
	s.requireAdminError(refusal, "tag", "set", "staging:second", followedTag)
	s.requireAdminError(refusal, "rollout", "start", "staging:second", followedTag, "--percent", "50")

	statementPath := s.writeStatement("app", second)
	s.runAdmin("signature", "add", "staging:second", statementPath, trusted.signFile(statementPath))
	s.runAdmin("tag", "set", "staging:second", followedTag)
	s.waitForVersion(second, robot)

	third := s.pushImage("app:third", fileSizes{"third": 100})
	s.runAdmin("rollout", "start", "app:third", followedTag, "--percent", "50", "--force")
	s.requireAdminError(refusal, "rollout", "expand", followedTag, "--percent", "100")
	trusted.signVersion("app", third)
	s.runAdmin("rollout", "expand", followedTag, "--percent", "100")
	s.waitForVersion(third, robot)
}

func TestRegistryRefusesAnUnsignedVersionForTheKeyOfAReference(t *testing.T) {
	s := startSite(t)
	first, configPath := s.pushImage(followedTag, fileSizes{"first": 100}), filepath.Join(t.TempDir(), "wisp.toml")
	config := fmt.Sprintf("[[agent.reference]]\nfollow = '%s'\nsite_data = false\npublisher_key = ['%s']\n", followedTag, s.newPublisher().publicKeyPath)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	s.newRobot().startAgent("--config-file", configPath).waitForMissingSignature("app", first)
	s.waitUntil("the registry has the robot's report", func() bool {
		return strings.Contains(s.runAdmin("fleet", "status", "--json"), unsignedReason)
	})

	s.pushImage("app:unsigned", fileSizes{"unsigned": 100})
	s.requireAdminError("--force", "tag", "set", "app:unsigned", followedTag)
}
