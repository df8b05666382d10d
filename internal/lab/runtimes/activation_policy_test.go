package runtimes_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// composeRobot has its own agent, Docker Engine and Compose project.
type composeRobot struct {
	*engine
	flags []string
	agent *exec.Cmd
}

// startComposeRobot starts a service that prints its version 2 s after its start, and is then healthy.
func (f *fixture) startComposeRobot(name, address string, peers []string) *composeRobot {
	own := *f
	own.directory, own.prefixes = f.directory+"/"+name, maps.Clone(f.prefixes)
	own.environment = append(slices.Clone(f.environment), "WISP_DATA_DIR="+own.directory+"/data", "WISP_HARDWARE_ID_FILE="+os.DevNull)
	r := &composeRobot{engine: own.startEngine("docker")}
	r.prefixes["compose"] = []string{"docker-compose", "--host", "unix://" + r.socketPath, "--project-name", name}
	r.writeFile("docker-compose.yml", `services:
  app:
    image: localhost/app:stable
    container_name: app
    network_mode: none
    stop_signal: SIGKILL
    command: ["busybox sleep 2; busybox cat /version; echo; busybox sleep 600"]
`)
	r.flags = []string{
		"agent", "--name", name, "--follow", reference, "--listen", address, "--peers", strings.Join(peers, ","), "--log-level", "error",
		"--docker-address", r.socketPath, "--on-activate", strings.Join(r.prefixes["compose"], " ") + " up --detach",
		"--health-check", strings.Join(r.prefixes["docker"], " ") + " logs app | grep -q .", "--activation-check", "test ! -e undocked",
	}
	r.agent = r.startDaemon("wisp", r.flags...)
	f.t.Cleanup(func() { _ = r.newCommand("docker", "rm", "--force", "app").Run() }) // A failed test may have no container.
	return r
}

// listEventTimes returns when Docker recorded action for a container, from since until now.
func (r *composeRobot) listEventTimes(action string, since time.Time) (times []time.Time) {
	output := r.runProgram("docker", "events", "--since", since.Format(time.RFC3339Nano), "--until", time.Now().Format(time.RFC3339Nano),
		"--filter", "type=container", "--filter", "event="+action, "--format", "{{.TimeNano}}")
	for field := range strings.FieldsSeq(output) {
		nanoseconds, err := strconv.ParseInt(field, 10, 64)
		require.NoError(r.t, err)
		times = append(times, time.Unix(0, nanoseconds))
	}
	return times
}

// getOutage returns when the service was stopped, once after since, and when its successor printed expectedVersion.
func (r *composeRobot) getOutage(since time.Time, expectedVersion string) (start, end time.Time) {
	r.waitForOutput(expectedVersion, "docker", "logs", "app")
	end, err := time.Parse(time.RFC3339Nano, strings.Fields(r.runProgram("docker", "logs", "--timestamps", "app"))[0])
	require.NoError(r.t, err)
	stopTimes := r.listEventTimes("die", since)
	require.Len(r.t, stopTimes, 1)
	return stopTimes[0], end
}

func TestComposeRestartsOnlyInTheWindowWhileDockedAndTwoAtATime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	setWindow := func(offset time.Duration) {
		start := time.Now().UTC().Add(offset)
		command := f.newCommand("wisp", "activation", "set", "depot", "--max-concurrent", "2", "--window", start.Format("Mon 15:04-")+start.Add(2*time.Hour).Format("15:04"))
		command.Env = append(slices.Clone(command.Env), "WISP_TOKEN="+f.cluster.AdminToken)
		require.NoError(t, command.Run())
	}
	f.pushBuild("first")
	var addresses []string
	var robots []*composeRobot
	for index := range 4 {
		addresses = append(addresses, servertest.FindFreeAddress(t))
		robots = append(robots, f.startComposeRobot(fmt.Sprint("r", index), addresses[index], addresses))
	}
	for _, r := range robots {
		r.waitForOutput("first", "docker", "logs", "app")
		r.waitUntil(func(t *assert.CollectT) { require.NotContains(t, r.runProgram("wisp", "status"), "pending") })
	}

	setWindow(6 * time.Hour)
	pushTime, undocked, docked := time.Now(), robots[0], robots[1:]
	undocked.writeFile("undocked", "")
	f.pushBuild("second")
	for _, r := range robots {
		r.waitForOutput("outside the activation window", "wisp", "status")
		require.Empty(t, r.listEventTimes("die", pushTime))
	}

	// A restarted agent and a recreated application keep the first version.
	rebooted := docked[0]
	killDaemon(rebooted.agent)
	rebooted.agent = rebooted.startDaemon("wisp", rebooted.flags...)
	rebooted.waitForOutput("peers: 3", "wisp", "status")
	rebooted.runProgram("compose", "up", "--detach", "--force-recreate")
	rebooted.waitForOutput("first", "docker", "logs", "app")

	openTime := time.Now()
	setWindow(-time.Hour)
	var starts, ends []time.Time
	for _, r := range docked {
		start, end := r.getOutage(openTime, "second")
		starts, ends = append(starts, start), append(ends, end)
	}
	require.Less(t, slices.MinFunc(ends, time.Time.Compare), slices.MaxFunc(starts, time.Time.Compare), "three robots were out of service at once")

	undocked.waitForOutput("the activation check does not succeed", "wisp", "status")
	require.Empty(t, undocked.listEventTimes("die", pushTime))
	require.NoError(t, os.Remove(undocked.directory+"/undocked"))
	undocked.getOutage(pushTime, "second")
}
