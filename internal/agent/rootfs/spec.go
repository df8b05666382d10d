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
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

// specVersion is the oldest runtime specification that has every field used here.
const specVersion = "1.0.2"

var defaultMounts = []specs.Mount{
	newVirtualMount("/proc", "proc", "nosuid,noexec,nodev"),
	newVirtualMount("/dev", "tmpfs", "nosuid,strictatime,mode=755,size=64m"),
	newVirtualMount("/dev/pts", "devpts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620,gid=5"),
	newVirtualMount("/dev/shm", "tmpfs", "nosuid,noexec,nodev,mode=1777"),
	newVirtualMount("/dev/mqueue", "mqueue", "nosuid,noexec,nodev"),
	newVirtualMount("/sys", "sysfs", "nosuid,noexec,nodev,ro"),
	newVirtualMount("/sys/fs/cgroup", "cgroup", "nosuid,noexec,nodev,relatime,ro"),
}

func newVirtualMount(destination, filesystem, options string) specs.Mount {
	return specs.Mount{Destination: destination, Type: filesystem, Source: filesystem, Options: strings.Split(options, ",")}
}

// writeSpec writes the runtime specification of an instance whose root filesystem is mounted.
func writeSpec(supervisor supervisorConfig, config imageConfig, options RunOptions) error {
	directory := supervisor.Directory
	process, err := buildProcess(filepath.Join(directory, rootDirectory), config, options)
	if err != nil {
		return err
	}
	spec := newSpec(process)
	spec.Root.Readonly = options.IsReadOnly
	if supervisor.Cgroup != "" {
		spec.Linux.CgroupsPath = path.Join(supervisor.Cgroup, containerCgroup)
		spec.Linux.Namespaces = append(spec.Linux.Namespaces, specs.LinuxNamespace{Type: specs.CgroupNamespace})
	}
	if spec.Linux.Seccomp, err = seccomp.GetDefaultProfile(spec); err != nil {
		return fmt.Errorf("build the seccomp filter: %w", err)
	}

	if err := configureNetwork(spec, directory, options.UsesHostNetwork); err != nil {
		return err
	}
	for _, volume := range options.Volumes {
		if err := addVolume(spec, volume); err != nil {
			return fmt.Errorf("invalid volume %q: %w", volume, err)
		}
	}
	// runc mounts in this order, and a later mount of a parent directory would hide an earlier one.
	slices.SortStableFunc(spec.Mounts[len(defaultMounts):], func(left, right specs.Mount) int {
		return strings.Compare(path.Clean(left.Destination), path.Clean(right.Destination))
	})
	for _, device := range options.Devices {
		if err := addDevice(spec, device); err != nil {
			return fmt.Errorf("invalid device %q: %w", device, err)
		}
	}
	data, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, specFile), data, 0o600)
}

func newSpec(process *specs.Process) *specs.Spec {
	return &specs.Spec{
		Version: specVersion,
		Process: process,
		Root:    &specs.Root{Path: rootDirectory},
		Mounts:  slices.Clone(defaultMounts),
		Linux: &specs.Linux{
			Namespaces: []specs.LinuxNamespace{
				{Type: specs.PIDNamespace}, {Type: specs.IPCNamespace}, {Type: specs.UTSNamespace}, {Type: specs.MountNamespace},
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
	for _, name := range []string{"/etc/hosts", "/etc/resolv.conf"} {
		if _, err := os.Stat(name); err == nil {
			addBindMount(spec, name, name, "ro")
		}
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
	if len(fields) != 3 || !path.IsAbs(fields[1]) || fields[2] != "ro" && fields[2] != "rw" {
		return errors.New("expected HOST_PATH:CONTAINER_PATH[:ro] with an absolute CONTAINER_PATH")
	}
	if _, err := os.Stat(fields[0]); err != nil {
		return err
	}
	source, err := filepath.Abs(fields[0])
	addBindMount(spec, source, fields[1], fields[2])
	return err
}

func addDevice(spec *specs.Spec, name string) error {
	var stat unix.Stat_t
	if err := unix.Stat(name, &stat); err != nil {
		return err
	}
	deviceType := map[uint32]string{unix.S_IFCHR: "c", unix.S_IFBLK: "b"}[stat.Mode&unix.S_IFMT]
	if deviceType == "" || !path.IsAbs(name) {
		return errors.New("expected the absolute path of a character or block device")
	}
	major, minor, mode := int64(unix.Major(stat.Rdev)), int64(unix.Minor(stat.Rdev)), os.FileMode(stat.Mode).Perm()
	spec.Linux.Devices = append(spec.Linux.Devices, specs.LinuxDevice{
		Path: name, Type: deviceType, Major: major, Minor: minor, FileMode: &mode, UID: &stat.Uid, GID: &stat.Gid,
	})
	spec.Linux.Resources.Devices = append(spec.Linux.Resources.Devices, specs.LinuxDeviceCgroup{
		Allow: true, Type: deviceType, Major: &major, Minor: &minor, Access: "rw",
	})
	return nil
}
