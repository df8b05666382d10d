package rootfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
	"tags.cncf.io/container-device-interface/pkg/cdi"
	"tags.cncf.io/container-device-interface/pkg/parser"
)

const (
	// nvidiaRuntime is the program of "--runtime nvidia". It adds no device unless the container has nvidiaDevicesVariable.
	nvidiaRuntime         = "nvidia-container-runtime"
	nvidiaDevicesVariable = "NVIDIA_VISIBLE_DEVICES"
)

var (
	devicePermissionsPattern = regexp.MustCompile(`^[rwm]{1,3}$`)
	// deviceCgroupRulePattern captures the type, the major and minor numbers, and the permissions. Each number fits 31 bits.
	deviceCgroupRulePattern = regexp.MustCompile(`^([abc]) ([0-9]{1,9}|\*):([0-9]{1,9}|\*) ([rwm]{1,3})$`)
)

// configureNVIDIARuntime selects all GPUs for nvidiaRuntime, unless the image, a CDI specification or options names
// nvidiaDevicesVariable. Options that remove the variable count as a selection.
func configureNVIDIARuntime(spec *specs.Spec, options RunOptions) {
	hasSelection := slices.ContainsFunc(slices.Concat(spec.Process.Env, options.Environment), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == nvidiaDevicesVariable
	})
	if filepath.Base(options.Runtime) == nvidiaRuntime && !hasSelection {
		spec.Process.Env = append(spec.Process.Env, nvidiaDevicesVariable+"=all")
	}
}

// addDeviceCgroupRule takes "TYPE MAJOR:MINOR PERMISSIONS", in which a number may be "*".
func addDeviceCgroupRule(spec *specs.Spec, rule string) error {
	fields := deviceCgroupRulePattern.FindStringSubmatch(rule)
	if fields == nil {
		return errors.New(`expected TYPE MAJOR:MINOR PERMISSIONS, such as "c 189:* rwm"`)
	}
	if fields[1] == "a" && rule != "a *:* rwm" { // The kernel and runc ignore the other fields of this type.
		return errors.New(`the type a allows every access to every device: use "a *:* rwm", or the type b or c`)
	}
	spec.Linux.Resources.Devices = append(spec.Linux.Resources.Devices, specs.LinuxDeviceCgroup{
		Allow: true, Type: fields[1], Major: parseDeviceNumber(fields[2]), Minor: parseDeviceNumber(fields[3]), Access: fields[4],
	})
	return nil
}

// parseDeviceNumber returns nil for "*".
func parseDeviceNumber(text string) *int64 {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil
	}
	return &number
}

// addDevices adds the cgroup rules and host devices of options, and then applies the CDI specifications of the others.
func addDevices(spec *specs.Spec, options RunOptions) error {
	for _, rule := range options.DeviceCgroupRules {
		if err := addDeviceCgroupRule(spec, rule); err != nil {
			return fmt.Errorf("invalid device cgroup rule %q: %w", rule, err)
		}
	}

	var qualifiedNames []string
	for _, device := range options.Devices {
		if parser.IsQualifiedName(device) {
			qualifiedNames = append(qualifiedNames, device)
		} else if err := addHostDevices(spec, device); err != nil {
			return fmt.Errorf("invalid device %q: %w", device, err)
		}
	}
	if len(qualifiedNames) == 0 {
		return nil
	}

	directories := options.CDIDirectories
	if len(directories) == 0 {
		directories = cdi.DefaultSpecDirs
	}
	cache, err := cdi.NewCache(cdi.WithSpecDirs(directories...), cdi.WithAutoRefresh(false))
	if err == nil {
		_, err = cache.InjectDevices(spec, qualifiedNames...)
	}
	if err != nil {
		return fmt.Errorf("apply the CDI specifications in %s (\"nvidia-ctk cdi generate\" writes NVIDIA's): %w", strings.Join(directories, " and "), errors.Join(err, cache.Refresh()))
	}
	return nil
}

// addHostDevices takes HOST_PATH[:CONTAINER_PATH][:PERMISSIONS]. A directory stands for the devices below it.
func addHostDevices(spec *specs.Spec, device string) error {
	fields, permissions := strings.Split(device, ":"), "rwm"
	if last := fields[len(fields)-1]; len(fields) > 1 && devicePermissionsPattern.MatchString(last) {
		fields, permissions = fields[:len(fields)-1], last
	}
	if len(fields) > 2 || slices.ContainsFunc(fields, func(field string) bool { return !path.IsAbs(field) }) {
		return errors.New("expected HOST_PATH[:CONTAINER_PATH][:PERMISSIONS] with absolute paths, or a CDI name such as nvidia.com/gpu=all")
	}
	hostRoot, err := filepath.EvalSymlinks(fields[0])
	if err != nil {
		return err
	}

	previousCount := len(spec.Linux.Devices)
	err = filepath.WalkDir(hostRoot, func(hostPath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&fs.ModeDevice == 0 {
			return err
		}
		return addDeviceNode(spec, hostPath, path.Join(fields[len(fields)-1], strings.TrimPrefix(hostPath, hostRoot)), permissions)
	})
	if len(spec.Linux.Devices) == previousCount {
		return cmp.Or(err, errors.New("expected a character or block device, or a directory of those"))
	}
	return err
}

func addDeviceNode(spec *specs.Spec, hostPath, containerPath, permissions string) error {
	var stat unix.Stat_t
	if err := unix.Stat(hostPath, &stat); err != nil {
		return err
	}

	deviceType := map[uint32]string{unix.S_IFCHR: "c", unix.S_IFBLK: "b"}[stat.Mode&unix.S_IFMT]
	major, minor, mode := int64(unix.Major(stat.Rdev)), int64(unix.Minor(stat.Rdev)), os.FileMode(stat.Mode).Perm()
	spec.Linux.Devices = append(spec.Linux.Devices, specs.LinuxDevice{
		Path: containerPath, Type: deviceType, Major: major, Minor: minor, FileMode: &mode, UID: &stat.Uid, GID: &stat.Gid,
	})
	spec.Linux.Resources.Devices = append(spec.Linux.Resources.Devices, specs.LinuxDeviceCgroup{
		Allow: true, Type: deviceType, Major: &major, Minor: &minor, Access: permissions,
	})
	return nil
}
