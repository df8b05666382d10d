package rootfs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/pkg/cap"
	"github.com/docker/go-units"
	"github.com/opencontainers/runtime-spec/specs-go"
)

// defaultCapabilities is the set that images built for Docker and containerd expect.
var defaultCapabilities = []string{
	"CAP_AUDIT_WRITE", "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_FSETID", "CAP_KILL", "CAP_MKNOD",
	"CAP_NET_BIND_SERVICE", "CAP_NET_RAW", "CAP_SETFCAP", "CAP_SETGID", "CAP_SETPCAP", "CAP_SETUID", "CAP_SYS_CHROOT",
}

const allCapabilities = "CAP_ALL"

// selectCapabilities follows Docker: "ALL" is applied first, and otherwise an addition wins over a removal.
func selectCapabilities(options RunOptions) (selected []string, err error) {
	added, err := normalizeCapabilities(options.AddedCapabilities)
	if err != nil {
		return nil, err
	}
	dropped, err := normalizeCapabilities(options.DroppedCapabilities)
	if err != nil {
		return nil, err
	}

	switch {
	case slices.Contains(added, allCapabilities):
		selected, err = cap.Current()
		added = nil
	case !slices.Contains(dropped, allCapabilities):
		selected = slices.Clone(defaultCapabilities)
	}
	selected = append(slices.DeleteFunc(selected, func(name string) bool { return slices.Contains(dropped, name) }), added...)
	slices.Sort(selected)
	return slices.Compact(selected), err
}

func normalizeCapabilities(names []string) (normalized []string, err error) {
	for _, name := range names {
		capability := "CAP_" + strings.TrimPrefix(strings.ToUpper(name), "CAP_")
		if capability != allCapabilities && !slices.Contains(cap.Known(), capability) {
			return nil, fmt.Errorf("unknown capability %q", name)
		}
		normalized = append(normalized, capability)
	}
	return normalized, nil
}

// parseResourceLimits takes NAME=SOFT[:HARD], where -1 is unlimited. The last value of a name applies.
func parseResourceLimits(texts []string) (limits []specs.POSIXRlimit, err error) {
	for _, text := range texts {
		parsed, err := units.ParseUlimit(text)
		if err != nil {
			return nil, fmt.Errorf("invalid ulimit %q: %w", text, err)
		}
		limit := specs.POSIXRlimit{Type: "RLIMIT_" + strings.ToUpper(parsed.Name), Soft: uint64(parsed.Soft), Hard: uint64(parsed.Hard)}
		limits = append(slices.DeleteFunc(limits, func(existing specs.POSIXRlimit) bool { return existing.Type == limit.Type }), limit)
	}
	return limits, nil
}
