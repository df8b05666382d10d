package kubernetes

// Each node has a StatefulSet of its own, for its own Secret and zone. Kubernetes would update all of them at once, so they
// have the strategy OnDelete, and RestartOutdatedPods runs after each "helm upgrade".

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const restartPollInterval = 500 * time.Millisecond

// podState is that of the one pod of a StatefulSet. Both flags are false while the pod is absent or terminating.
type podState struct {
	name, uid           string
	isReady, isOutdated bool
}

// RestartOutdatedPods returns once the pod of each StatefulSet is current and ready. It evicts pods, so their disruption budgets
// apply, and it keeps no state, so it can be repeated.
func RestartOutdatedPods(ctx context.Context, client *Client, statefulSetNames []string, logger *slog.Logger) error {
	var lastReason string
	for {
		reason := advanceRestart(ctx, client, statefulSetNames)
		if reason == nil {
			return nil
		}
		if refusal, found := errors.AsType[*StatusError](reason); found && refusal.StatusCode == http.StatusForbidden {
			return reason
		}
		if reason.Error() != lastReason {
			lastReason = reason.Error()
			logger.Info("waiting", "reason", lastReason)
		}
		if err := notify.Sleep(ctx, restartPollInterval); err != nil {
			return errors.Join(err, reason)
		}
	}
}

// advanceRestart returns nil if the restart is complete, and otherwise the reason why it is not.
func advanceRestart(ctx context.Context, client *Client, statefulSetNames []string) error {
	pods := make([]podState, len(statefulSetNames))
	for index, name := range statefulSetNames {
		var err error
		if pods[index], err = getPodState(ctx, client, name); err != nil {
			return err
		}
	}
	var reasons []error
	for _, pod := range selectEvictions(pods) {
		reasons = append(reasons, evictPod(ctx, client, pod))
	}
	for _, pod := range pods {
		if !pod.isReady {
			reasons = append(reasons, fmt.Errorf("pod %s is not ready", pod.name))
		} else if pod.isOutdated {
			reasons = append(reasons, fmt.Errorf("pod %s is outdated", pod.name))
		}
	}
	return errors.Join(reasons...)
}

// selectEvictions selects a ready pod only if all are ready. An unready one may be that of a failed upgrade, which this one corrects.
func selectEvictions(pods []podState) (selected []podState) {
	areAllReady := !slices.ContainsFunc(pods, func(pod podState) bool { return !pod.isReady })
	for _, pod := range pods {
		if pod.isOutdated && areAllReady {
			return []podState{pod}
		}
		if pod.isOutdated && !pod.isReady {
			selected = append(selected, pod)
		}
	}
	return selected
}

func getPodState(ctx context.Context, client *Client, statefulSetName string) (podState, error) {
	state := podState{name: statefulSetName + "-0"}
	var statefulSet struct {
		Metadata struct{ Generation int64 }
		Status   struct {
			ObservedGeneration int64
			UpdateRevision     string
		}
	}
	if err := client.Call(ctx, http.MethodGet, "/apis/apps/v1/namespaces/{namespace}/statefulsets/"+statefulSetName, nil, &statefulSet); err != nil {
		return state, err
	}
	if statefulSet.Status.ObservedGeneration < statefulSet.Metadata.Generation {
		return state, fmt.Errorf("the controller has not observed generation %d of StatefulSet %s", statefulSet.Metadata.Generation, statefulSetName)
	}

	type condition struct{ Type, Status string }
	var pod struct {
		Metadata struct {
			UID, DeletionTimestamp string
			Labels                 map[string]string
		}
		Status struct{ Conditions []condition }
	}
	err := client.Call(ctx, http.MethodGet, "/api/v1/namespaces/{namespace}/pods/"+state.name, nil, &pod)
	if failure, found := errors.AsType[*StatusError](err); found && failure.StatusCode == http.StatusNotFound {
		return state, nil
	}
	if err != nil || pod.Metadata.DeletionTimestamp != "" {
		return state, err
	}
	state.uid, state.isReady = pod.Metadata.UID, slices.Contains(pod.Status.Conditions, condition{Type: "Ready", Status: "True"})
	state.isOutdated = pod.Metadata.Labels["controller-revision-hash"] != statefulSet.Status.UpdateRevision
	return state, nil
}

// evictPod names the UID, so that a delayed request does not evict the pod's successor.
func evictPod(ctx context.Context, client *Client, pod podState) error {
	return client.Call(ctx, http.MethodPost, "/api/v1/namespaces/{namespace}/pods/"+pod.name+"/eviction", map[string]any{
		"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": pod.name},
		"deleteOptions": map[string]any{"preconditions": map[string]string{"uid": pod.uid}},
	}, nil)
}
