package activation

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// slotSite grants each requested slot unless isFull is set.
type slotSite struct{ isFull bool }

func (s *slotSite) RequestPermit(context.Context, protocol.PermitRequest) (protocol.Permit, error) {
	return protocol.Permit{IsSlotGranted: !s.isFull}, nil
}
func (*slotSite) PublishSlotState(permit.SlotState)           {}
func (*slotSite) ListSlotStates() map[string]permit.SlotState { return nil }

func TestHookDoesNotOutlastItsRestartSlot(t *testing.T) {
	t.Parallel()
	for _, isHookRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("running=", isHookRunning), func(t *testing.T) {
			t.Parallel()
			r, site := newTestRobot(t), &slotSite{}
			r.releaseImage("first")
			r.runSteps(10)
			policy := protocol.Signed[protocol.ActivationPolicy]{Payload: protocol.Marshal(protocol.ActivationPolicy{Revision: 1, MaxConcurrent: 1})}
			require.NoError(t, r.store.SetActivationPolicy(store.ActivationPolicy{Signed: policy}))

			// The file "suspended" advances the boot clock beyond the slot's end.
			suspendedPath, clock, options := filepath.Join(r.directory, "suspended"), time.Second, r.supervisor.Options
			options.ActivationHook = fmt.Sprintf(`cd %s; trap "" TERM; test -e has-slot || { echo $$ >pid; touch suspended; sleep 600; }; printf $WISP_DIGEST >running`, r.directory)
			r.startSupervisor(options)
			r.supervisor.Gate = permit.NewGate(permit.Config{
				Site: site, Store: r.store, RestartDuration: options.ComputeRestartDuration(), Logger: r.supervisor.Logger,
				ReadClock: func() time.Duration {
					if os.Remove(suspendedPath) == nil {
						clock, site.isFull = clock+time.Hour, true
					}
					return clock
				},
			})
			r.intercept = func(write func() error) error {
				err := write()
				if status := r.getStatus(); !isHookRunning && status.AttemptCount > 0 {
					require.NoError(t, os.WriteFile(suspendedPath, nil, 0o600))
				}
				return err
			}

			previous, second := r.readFile("running"), r.releaseImage("second")
			status := r.runSteps(10)
			require.Equal(t, previous, r.readFile("running"))
			require.Equal(t, second, status.Active)
			require.Empty(t, status.HealthFailure)
			require.Contains(t, status.DeferralReason, "all restart slots")
			processID := strings.TrimSpace(r.readFile("pid"))
			require.Equal(t, isHookRunning, processID != "")
			require.Eventually(t, func() bool {
				_, err := os.Stat(filepath.Join("/proc", processID, "status"))
				return !isHookRunning || err != nil
			}, time.Minute, terminationPollInterval)

			require.NoError(t, os.WriteFile(filepath.Join(r.directory, "has-slot"), nil, 0o600))
			r.intercept, site.isFull, clock = nil, false, clock+time.Minute
			require.Equal(t, store.PhaseHealthy, r.runSteps(10).Phase)
			require.Equal(t, second.Version.String(), r.readFile("running"))
		})
	}
}
