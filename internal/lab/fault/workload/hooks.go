package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/object"
)

// The scripts append a line to $log for each step. They read the real clock, whatever the offset of the agent's.
const (
	scriptPrologue = `directory='%s' log='%s'
record_step() { echo "$1 $2 $(date +%%s%%N) $PPID $WISP_SEQUENCE $WISP_DIGEST" >>"$log"; }
`
	activationScript = `record_step hook ok; sleep 0.5; test ! -e "$directory/$WISP_DIGEST.failing-hook"`
	healthScript     = `if test -e "$directory/$WISP_DIGEST.failing-check" && ! tail -n 1 "$log" | grep -q ^hook; then
	record_step health-check failed; echo "the build has a defect"; exit 1
fi
record_step health-check ok`
)

// defect is the way in which a build fails on every robot.
type defect string

const (
	failingHook defect = "failing-hook"
	// failingCheck passes the first health check after its hook, and no other.
	failingCheck defect = "failing-check"
)

// Follower is a robot that follows the tag of a Releaser.
type Follower struct {
	Name, Site string
	// Ring is the value of the robot's label "ring".
	Ring             int
	HasPublisherKeys bool
	IsRelease3       bool
	// GetsNoBuild marks an agent of release 3 at a site with an activation policy.
	GetsNoBuild bool
}

func (r *Releaser) getStepLogPath(robot Follower) string {
	return filepath.Join(r.Directory, robot.Name+".steps")
}

// ListAgentArguments returns the flags with which the agent of robot follows r.Tag, and logs its hooks and checks.
func (r *Releaser) ListAgentArguments(robot Follower) []string {
	prologue := fmt.Sprintf(scriptPrologue, r.Directory, r.getStepLogPath(robot))
	arguments := []string{"--follow", r.Tag.String(), "--on-activate", prologue + activationScript, "--health-check", prologue + healthScript, "--hook-timeout", "15s"}
	if !robot.IsRelease3 {
		arguments = append(arguments, "--health-interval", "1s")
	}
	if robot.HasPublisherKeys {
		arguments = append(arguments, "--publisher-key", r.getPublicKeyPath())
	}
	return arguments
}

func (r *Releaser) addDefect(version object.Digest, added defect) error {
	return os.WriteFile(filepath.Join(r.Directory, version.String()+"."+string(added)), nil, 0o644)
}

// readSteps returns the hooks and health checks that robot has run so far.
func (r *Releaser) readSteps(robot Follower) (steps history.History, err error) {
	content, err := os.ReadFile(r.getStepLogPath(robot))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(content)) {
		step := history.Operation{Client: robot.Name, Site: robot.Site, Reference: r.Tag.String()}
		var nanoseconds int64
		if _, err := fmt.Sscan(line, &step.Kind, &step.Outcome, &nanoseconds, &step.ProcessID, &step.Sequence, &step.Digest); err != nil {
			continue // The signal that ends the script of a killed agent can end its "date" first.
		}
		step.Start, step.End = time.Unix(0, nanoseconds), time.Unix(0, nanoseconds)
		steps = append(steps, step)
	}
	return steps, nil
}

// checkRunning returns nil if the latest hook of each of robots was for version, and its latest health check has passed since.
func (r *Releaser) checkRunning(robots []Follower, version object.Digest) error {
	for _, robot := range robots {
		if robot.GetsNoBuild {
			continue
		}
		steps, err := r.readSteps(robot)
		if err != nil {
			return err
		}
		var hook, last history.Operation
		for _, last = range steps {
			if last.Kind == history.KindHook {
				hook = last
			}
		}
		if hook.Digest != version.String() || last.Kind != history.KindHealthCheck || last.Outcome != history.OutcomeOK {
			return fmt.Errorf("expected that %s runs %s; its latest hook is %s, and its latest step %s", robot.Name, version, hook, last)
		}
	}
	return nil
}
