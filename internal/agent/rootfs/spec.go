package rootfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/profiles/seccomp"
	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
)

// specVersion is the oldest runtime specification that has every field used here.
const specVersion = "1.0.2"

var defaultMounts = []specs.Mount{
	newVirtualMount("/proc", "proc", "nosuid,noexec,nodev"),
	newVirtualMount("/dev", "tmpfs", "nosuid,strictatime,mode=755,size=64m"),
	newVirtualMount("/dev/pts", "devpts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620,gid=5"),
	newVirtualMount("/sys", "sysfs", "nosuid,noexec,nodev,ro"),
	newVirtualMount("/sys/fs/cgroup", "cgroup", "nosuid,noexec,nodev,relatime,ro"),
}

func newVirtualMount(destination, filesystem, options string) specs.Mount {
	return specs.Mount{Destination: destination, Type: filesystem, Source: filesystem, Options: strings.Split(options, ",")}
}

// writeSpec writes the runtime specification of an instance whose root filesystem is mounted.
func writeSpec(supervisor supervisorConfig, config imageConfig, options RunOptions) error {
	process, err := buildProcess(filepath.Join(supervisor.Directory, bundleDirectory, rootDirectory), config, options)
	if err != nil {
		return err
	}
	spec := newSpec(process)
	spec.Root.Readonly, spec.Annotations = options.IsReadOnly, map[string]string{runtimeAnnotation: supervisor.Runtime}
	configureCgroup(spec, supervisor.Cgroup, options)
	configureIPC(spec, options)
	virtualMounts := spec.Mounts // They precede all others, so that a volume at /dev hides them.
	spec.Mounts = nil
	if err := configureNetwork(spec, supervisor.Directory, options.UsesHostNetwork); err != nil {
		return err
	}
	options.Service.configureSpec(spec, supervisor.Directory)
	if err := errors.Join(addVolumes(spec, options.Volumes), addDevices(spec, options)); err != nil {
		return err
	}
	unmaskPaths(spec, options)
	configureNVIDIARuntime(spec, options)
	spec.Mounts = slices.Concat(virtualMounts, spec.Mounts)
	if !options.IsUnconfined {
		if spec.Linux.Seccomp, err = seccomp.GetDefaultProfile(spec); err != nil {
			return fmt.Errorf("build the seccomp filter: %w", err)
		}
	}

	data, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(supervisor.Directory, bundleDirectory, specFile), data, 0o600)
}

// unmaskPaths removes each mask that would hide a volume or a mount of a CDI specification, because runc masks paths after
// it has mounted those. spec.Mounts must not have the virtual filesystems yet. A mount above a masked path leaves the mask.
func unmaskPaths(spec *specs.Spec, options RunOptions) {
	if options.UnmasksSystemPaths {
		spec.Linux.MaskedPaths, spec.Linux.ReadonlyPaths = nil, nil
	}
	spec.Linux.MaskedPaths = slices.DeleteFunc(spec.Linux.MaskedPaths, func(maskedPath string) bool {
		return slices.ContainsFunc(spec.Mounts, func(mount specs.Mount) bool {
			return strings.HasPrefix(path.Clean(mount.Destination)+"/", maskedPath+"/")
		})
	})
}

func configureCgroup(spec *specs.Spec, instanceCgroup string, options RunOptions) {
	if instanceCgroup != "" {
		spec.Linux.CgroupsPath = path.Join(instanceCgroup, containerCgroup)
		spec.Linux.Namespaces = append(spec.Linux.Namespaces, specs.LinuxNamespace{Type: specs.CgroupNamespace})
	} else if options.RealTimeRuntime != 0 || options.RealTimePeriod != 0 {
		spec.Linux.Resources.CPU = &specs.LinuxCPU{RealtimeRuntime: &options.RealTimeRuntime, RealtimePeriod: &options.RealTimePeriod}
	}
}

func configureIPC(spec *specs.Spec, options RunOptions) {
	if options.UsesHostIPC {
		addBindMount(spec, "/dev/shm", "/dev/shm", "rw")
		if _, err := os.Stat("/dev/mqueue"); err == nil {
			addBindMount(spec, "/dev/mqueue", "/dev/mqueue", "rw")
		}
		return
	}

	sharedMemoryOptions := "nosuid,noexec,nodev,mode=1777"
	if options.SharedMemorySize != 0 {
		sharedMemoryOptions += fmt.Sprint(",size=", options.SharedMemorySize)
	}
	spec.Linux.Namespaces = append(spec.Linux.Namespaces, specs.LinuxNamespace{Type: specs.IPCNamespace})
	spec.Mounts = append(spec.Mounts, newVirtualMount("/dev/shm", "tmpfs", sharedMemoryOptions), newVirtualMount("/dev/mqueue", "mqueue", "nosuid,noexec,nodev"))
}

func addVolumes(spec *specs.Spec, volumes []string) error {
	for _, volume := range volumes {
		if err := addVolume(spec, volume); err != nil {
			return fmt.Errorf("invalid volume %q: %w", volume, err)
		}
	}
	// runc mounts in this order, and a later mount of a parent directory would hide an earlier one.
	slices.SortStableFunc(spec.Mounts, func(left, right specs.Mount) int {
		return strings.Compare(path.Clean(left.Destination), path.Clean(right.Destination))
	})
	return nil
}

func newSpec(process *specs.Process) *specs.Spec {
	return &specs.Spec{
		Version: specVersion,
		Process: process,
		Root:    &specs.Root{Path: rootDirectory},
		Mounts:  slices.Clone(defaultMounts),
		Linux: &specs.Linux{
			Namespaces: []specs.LinuxNamespace{
				{Type: specs.PIDNamespace}, {Type: specs.UTSNamespace}, {Type: specs.MountNamespace},
			},
			// runc adds the rules for /dev/null and the other standard devices.
			Resources: &specs.LinuxResources{Devices: []specs.LinuxDeviceCgroup{{Allow: false, Access: "rwm"}}},
			MaskedPaths: []string{
				"/proc/acpi", "/proc/asound", "/proc/kcore", "/proc/keys", "/proc/latency_stats", "/proc/sched_debug",
				"/proc/scsi", "/proc/timer_list", "/proc/timer_stats", "/sys/devices/virtual/powercap", "/sys/firmware",
			},
			ReadonlyPaths: []string{"/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"},
		},
	}
}

func configureNetwork(spec *specs.Spec, directory string, usesHostNetwork bool) error {
	if !usesHostNetwork {
		spec.Linux.Namespaces = append(spec.Linux.Namespaces, specs.LinuxNamespace{Type: specs.NetworkNamespace})
		hostsPath := filepath.Join(directory, "hosts")
		addBindMount(spec, hostsPath, "/etc/hosts", "ro")
		return writeLoopbackHosts(hostsPath)
	}
	for _, hostPath := range hostNetworkFiles {
		addBindMount(spec, getHostFileCopyPath(filepath.Join(directory, networkDirectory), hostPath), hostPath, "ro")
	}
	return nil
}

// writeLoopbackHosts writes a hosts file for "localhost" and the hostname, which a container inherits.
func writeLoopbackHosts(hostsPath string) error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	content := fmt.Appendf(nil, "127.0.0.1 localhost %s\n::1 localhost\n", hostname)
	return errors.Join(os.WriteFile(hostsPath, content, 0o600), os.Chmod(hostsPath, 0o644)) // Chmod ignores the umask.
}

func addBindMount(spec *specs.Spec, source, destination, access string) {
	spec.Mounts = append(spec.Mounts, specs.Mount{Destination: destination, Type: "bind", Source: source, Options: []string{"rbind", access}})
}

func addVolume(spec *specs.Spec, volume string) error {
	fields := strings.Split(volume, ":")
	if len(fields) == 2 {
		fields = append(fields, "rw")
	}
	if len(fields) != 3 || !path.IsAbs(fields[1]) || !slices.Contains([]string{"ro", "rw"}, fields[2]) {
		return errors.New("expected HOST_PATH:CONTAINER_PATH[:ro] with an absolute CONTAINER_PATH")
	}
	if _, err := os.Stat(fields[0]); err != nil {
		return err
	}
	source, err := filepath.Abs(fields[0])
	addBindMount(spec, source, fields[1], fields[2])
	if err != nil || fields[2] == "rw" {
		return err
	}
	return addReadOnlySubmounts(spec, source, fields[1])
}

// addReadOnlySubmounts covers each mount below source, because "ro" is recursive only from Linux 5.12. They precede
// the volumes, so that a volume with the same destination takes effect.
func addReadOnlySubmounts(spec *specs.Spec, source, destination string) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(strings.TrimSuffix(source, "/")))

	var submounts specs.Spec
	for _, mount := range mounts {
		// A later mount can hide an earlier one, and others come and go.
		if isMounted, _ := mountinfo.Mounted(mount.Mountpoint); isMounted && mount.Mountpoint != source {
			addBindMount(&submounts, mount.Mountpoint, path.Join(destination, strings.TrimPrefix(mount.Mountpoint, source)), "ro")
		}
	}
	spec.Mounts = append(submounts.Mounts, spec.Mounts...)
	return err
}
