package packaging_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	specs "github.com/opencontainers/runtime-spec/specs-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const kubeletPollInterval = 100 * time.Millisecond

// podAddresses stands in for the DNS records of the chart's headless Service. The pods of Jobs get other addresses.
var podAddresses = map[string]string{"wisp-a-0": "10.46.0.11", "wisp-b-0": "10.46.0.12", "wisp-c-0": "10.46.0.13", "wisp-d-0": "10.46.0.14", "wisp-edge1-0": "10.46.0.21"}

// kubelet stands in for a scheduler and kubelets. It runs each pod of the namespace under runc, as the pod's spec and the
// image's configuration describe it, runs its probes, and reports its status.
type kubelet struct {
	*controlPlane
	// bundleDirectory holds the unpacked image.
	directory, bundleDirectory string

	mutex sync.Mutex
	// isReady has the pods of nodes whose containers run and have passed their probes.
	isReady map[string]bool
	// stops has an entry "NAME with N ready" for each pod of a node that was deleted, with the count of other ready ones.
	stops []string
}

func startKubelet(plane *controlPlane, bundleDirectory string) *kubelet {
	k := &kubelet{controlPlane: plane, directory: plane.t.TempDir(), bundleDirectory: bundleDirectory, isReady: map[string]bool{}}
	hosts := "127.0.0.1 localhost\n"
	for name, address := range podAddresses {
		hosts += address + " " + name + ".wisp\n"
	}
	require.NoError(k.t, os.WriteFile(filepath.Join(k.directory, "hosts"), []byte(hosts), 0o644))

	var tasks sync.WaitGroup
	k.t.Cleanup(tasks.Wait)
	tasks.Go(func() {
		isStarted, locksByName := map[string]bool{}, map[string]*sync.Mutex{}
		for notify.Sleep(k.t.Context(), kubeletPollInterval) == nil {
			var pods corev1.PodList
			_ = k.Call(k.t.Context(), http.MethodGet, corePath+"pods", nil, &pods) // The next poll repeats it.
			for _, pod := range pods.Items {
				if isStarted[string(pod.UID)] {
					continue
				}
				lock := cmp.Or(locksByName[pod.Name], new(sync.Mutex))
				isStarted[string(pod.UID)], locksByName[pod.Name] = true, lock
				podNumber := len(isStarted)
				tasks.Go(func() {
					lock.Lock() // The API server deletes an unscheduled pod without waiting for its container.
					defer lock.Unlock()
					if err := k.runPod(pod, podNumber); k.t.Context().Err() == nil {
						assert.NoError(k.t, err, pod.Name)
					}
				})
			}
		}
	})
	return k
}

func (k *kubelet) newRuncCommand(arguments ...string) *exec.Cmd {
	return exec.Command("runc", append([]string{"--root", filepath.Join(k.directory, "runc")}, arguments...)...)
}

// runPod returns once the pod's container has exited.
func (k *kubelet) runPod(pod corev1.Pod, podNumber int) error {
	directory, containerID := filepath.Join(k.directory, string(pod.UID)), string(pod.UID)
	if err := k.writeBundle(pod, directory); err != nil {
		return err
	}
	output, err := os.Create(filepath.Join(directory, "log"))
	if err != nil {
		return err
	}
	defer printLogOfFailure(k.t, pod.Name, output)

	address := cmp.Or(podAddresses[pod.Name], "10.46.0."+strconv.Itoa(100+podNumber))
	// An IP address keeps its MAC address, so that the other pods' ARP caches stay valid.
	const script = `ip link add eth0 address "$(printf 02:00:00:00:00:%02x "${2##*.}")" type veth peer name "pod$1" netns $PPID &&
		ip address add "$2/24" dev eth0 && ip link set eth0 up && ip link set lo up &&
		nsenter --target $PPID --net ip link set "pod$1" master pods up && shift 2 && exec "$@"`
	container := exec.Command("sh", append([]string{"-c", script, "sh", strconv.Itoa(podNumber), address}, k.newRuncCommand("run", "--bundle", directory, containerID).Args...)...)
	container.Stdout, container.Stderr, container.SysProcAttr = output, output, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := container.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(k.t.Context())
	exits := make(chan error, 1)
	go func() { exits <- container.Wait(); cancel() }()
	k.probeUntilDeletion(ctx, pod, address)

	signal := "TERM"
	if k.t.Context().Err() != nil {
		signal = "KILL"
	}
	for isSent := false; !isSent && len(exits) == 0; time.Sleep(kubeletPollInterval) {
		isSent = k.newRuncCommand("kill", containerID, signal).Run() == nil // The container may not exist yet.
	}
	err = <-exits
	_ = exec.Command("ip", "link", "delete", "pod"+strconv.Itoa(podNumber)).Run() // The kernel deletes it too, but later.
	if err == nil && pod.Spec.RestartPolicy != corev1.RestartPolicyAlways {
		k.reportStatus(pod, corev1.PodSucceeded, false)
	}
	if err != nil && k.t.Context().Err() == nil {
		k.t.Fail() // This prints the log.
	}
	return err
}

func (k *kubelet) probeUntilDeletion(ctx context.Context, pod corev1.Pod, address string) {
	container := pod.Spec.Containers[0]
	hasStarted := container.StartupProbe == nil
	// A kubelet verifies no certificate in a probe.
	probeClient := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for notify.Sleep(ctx, kubeletPollInterval) == nil {
		var current corev1.Pod
		if err := k.Call(ctx, http.MethodGet, corePath+"pods/"+pod.Name, nil, &current); ctx.Err() == nil && (err != nil || current.UID != pod.UID) {
			k.recordStop(pod.Name)
			return
		}
		hasStarted = hasStarted || k.newRuncCommand(append([]string{"exec", string(pod.UID)}, container.StartupProbe.Exec.Command...)...).Run() == nil
		isReady := false
		if probe := container.ReadinessProbe; hasStarted && probe != nil {
			port := container.Ports[slices.IndexFunc(container.Ports, func(port corev1.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })]
			if response, err := probeClient.Get(fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, address, port.ContainerPort, probe.HTTPGet.Path)); err == nil {
				isReady = response.Body.Close() == nil && response.StatusCode == http.StatusOK
			}
		}
		// A pod stays ready once it was. A real kubelet tolerates three failures, which outlast an election.
		if isReady || current.Status.Phase == corev1.PodPending {
			k.reportStatus(current, corev1.PodRunning, isReady)
		}
	}
}

func (k *kubelet) reportStatus(pod corev1.Pod, phase corev1.PodPhase, isReady bool) {
	condition := corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionFalse}
	if isReady {
		condition.Status = corev1.ConditionTrue
		k.mutex.Lock()
		k.isReady[pod.Name] = true
		k.mutex.Unlock()
	}
	if phase == corev1.PodSucceeded {
		_ = k.Call(k.t.Context(), http.MethodGet, corePath+"pods/"+pod.Name, nil, &pod) // The update must keep the current finalizers.
	}
	pod.Status.Phase, pod.Status.Conditions = phase, []corev1.PodCondition{condition}
	_ = k.Call(k.t.Context(), http.MethodPut, corePath+"pods/"+pod.Name+"/status", pod, nil) // It fails for a pod that has changed.
}

func (k *kubelet) recordStop(podName string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if delete(k.isReady, podName); podAddresses[podName] != "" {
		k.stops = append(k.stops, fmt.Sprintf("%s with %d ready", podName, len(k.isReady)))
	}
}

// takeStops returns and clears k.stops.
func (k *kubelet) takeStops() (stops []string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	stops, k.stops = k.stops, nil
	return stops
}

func (k *kubelet) countReadyPods() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.isReady)
}

// executeInPod is "kubectl exec".
func (k *kubelet) executeInPod(podName string, arguments ...string) (string, error) {
	var pod corev1.Pod
	if err := k.Call(k.t.Context(), http.MethodGet, corePath+"pods/"+podName, nil, &pod); err != nil {
		return "", err
	}
	output, err := k.newRuncCommand(append([]string{"exec", string(pod.UID)}, arguments...)...).CombinedOutput()
	return string(output), err
}

func (k *kubelet) getClaimDirectory(claimName string) string {
	return filepath.Join(k.directory, "claims", claimName)
}

func (k *kubelet) writeBundle(pod corev1.Pod, directory string) error {
	var spec specs.Spec
	content, err := os.ReadFile(filepath.Join(k.bundleDirectory, "config.json"))
	if err := errors.Join(err, json.Unmarshal(content, &spec), os.Mkdir(directory, 0o755)); err != nil {
		return err
	}
	container, process := pod.Spec.Containers[0], spec.Process
	if security := pod.Spec.SecurityContext; container.Command != nil || int64(process.User.UID) != *security.RunAsUser || int64(process.User.GID) != *security.FSGroup {
		return fmt.Errorf("expected the image's entrypoint and user %v, actual command %q and %v", process.User, container.Command, security)
	}
	process.Args, process.Terminal, process.Rlimits = append(process.Args, container.Args...), false, nil
	process.Capabilities, process.NoNewPrivileges = &specs.LinuxCapabilities{}, true
	process.Env = append(process.Env, "KUBERNETES_SERVICE_HOST="+bridgeAddress, "KUBERNETES_SERVICE_PORT="+apiServerPort, "GOMAXPROCS=2")
	for _, variable := range container.Env {
		process.Env = append(process.Env, variable.Name+"="+variable.Value)
	}
	spec.Root = &specs.Root{Path: filepath.Join(k.bundleDirectory, "rootfs"), Readonly: *container.SecurityContext.ReadOnlyRootFilesystem}
	spec.Linux.Namespaces = slices.DeleteFunc(spec.Linux.Namespaces, func(namespace specs.LinuxNamespace) bool { return namespace.Type == specs.NetworkNamespace })
	spec.Mounts = append(spec.Mounts, specs.Mount{Source: filepath.Join(k.directory, "hosts"), Destination: "/etc/hosts", Options: []string{"bind", "ro"}})
	for _, mount := range container.VolumeMounts {
		volume := pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name })]
		source, err := k.prepareVolume(pod, volume, filepath.Join(directory, volume.Name))
		if err != nil {
			return err
		}
		options := []string{"bind"}
		if mount.ReadOnly {
			options = append(options, "ro")
		}
		spec.Mounts = append(spec.Mounts, specs.Mount{Source: source, Destination: mount.MountPath, Options: options})
	}
	content, err = json.Marshal(spec)
	return errors.Join(err, os.WriteFile(filepath.Join(directory, "config.json"), content, 0o600))
}

// prepareVolume returns a directory that belongs to root and the pod's fsGroup. Its files are symbolic links, as a kubelet's are.
func (k *kubelet) prepareVolume(pod corev1.Pod, volume corev1.Volume, directory string) (_ string, err error) {
	files, mode, groupID := map[string][]byte{}, os.FileMode(0o644), int(*pod.Spec.SecurityContext.FSGroup)
	switch {
	case volume.PersistentVolumeClaim != nil:
		directory = k.getClaimDirectory(volume.PersistentVolumeClaim.ClaimName)
	case volume.Secret != nil:
		var secret corev1.Secret
		err = k.Call(k.t.Context(), http.MethodGet, corePath+"secrets/"+volume.Secret.SecretName, nil, &secret)
		files, mode = secret.Data, os.FileMode(*volume.Secret.DefaultMode)
	case volume.ConfigMap != nil:
		var configMap corev1.ConfigMap
		err = k.Call(k.t.Context(), http.MethodGet, corePath+"configmaps/"+volume.ConfigMap.Name, nil, &configMap)
		for name, text := range configMap.Data {
			files[name] = []byte(text)
		}
	case strings.HasPrefix(volume.Name, "kube-api-access-"):
		var request authenticationv1.TokenRequest
		if err = k.Call(k.t.Context(), http.MethodPost, corePath+"serviceaccounts/"+pod.Spec.ServiceAccountName+"/token", request, &request); err == nil {
			files["token"], files["namespace"] = []byte(request.Status.Token), []byte(pod.Namespace)
			files["ca.crt"], err = os.ReadFile(k.caPath)
		}
	}
	err = errors.Join(err, os.MkdirAll(directory, 0o755), os.Chown(directory, 0, groupID), os.Chmod(directory, 0o775|os.ModeSetgid))
	for name, content := range files {
		path := filepath.Join(directory, "..data", name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, mode), os.Symlink("..data/"+name, filepath.Join(directory, name)))
	}
	return directory, err
}

// unpackImage returns a runtime bundle of the archive's image for architecture.
func unpackImage(t *testing.T, archivePath, architecture string) (bundleDirectory string) {
	directory := t.TempDir()
	runProgram(t, directory, "skopeo", "--override-arch", architecture, "copy", "--tmpdir", directory, "oci-archive:"+archivePath, "oci:layout:wisp")
	runProgram(t, directory, "umoci", "unpack", "--image", "layout:wisp", "bundle")
	return filepath.Join(directory, "bundle")
}
