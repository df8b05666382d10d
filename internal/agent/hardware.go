package agent

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	maxHardwareIDFileSize = 4096
	// A value with fewer distinct characters is a filler, such as all zeros.
	minDistinctCharacterCount = 3
	uuidSize                  = 16
)

// hardwareIDFile is the path of a source of IDs.
type hardwareIDFile struct {
	source protocol.HardwareSource
	path   string
}

// defaultHardwareIDFiles are tried in order.
var defaultHardwareIDFiles = []hardwareIDFile{
	{protocol.HardwareSourceFirmware, "/sys/class/dmi/id/product_uuid"},
	{protocol.HardwareSourceDeviceTree, "/sys/firmware/devicetree/base/serial-number"},
	{protocol.HardwareSourceSoC, "/sys/devices/soc0/serial_number"},
}

// placeholderHardwareIDs are values that vendors leave on many machines.
var placeholderHardwareIDs = []string{
	"03000200-0400-0500-0006-000700080009", "00010203-0405-0607-0809-0a0b0c0d0e0f", "07090201-0103-0301-0807-060504030201",
	"11111111-2222-3333-4444-555555555555", "12345678-1234-5678-90ab-cddeefaabbcc", "4c4c4544-0000-2010-8020-80c04f202020",
	"0123456789", "1234567890", "123456789", "0123456789abcdef",
}

// readHardwareID returns at most one ID.
func readHardwareID(config Config) protocol.HardwareIDs {
	if config.HardwareIDFile != "" {
		return readFirstHardwareID([]hardwareIDFile{{protocol.HardwareSourceFile, config.HardwareIDFile}})
	}
	return readFirstHardwareID(defaultHardwareIDFiles)
}

// checkHardwareIDFile returns why path, a Config.HardwareIDFile, yields no ID. os.DevNull is the documented way to have none.
func checkHardwareIDFile(path string) error {
	if path == "" || path == os.DevNull {
		return nil
	}
	content, err := readFilePrefix(path, maxHardwareIDFileSize)
	if err == nil && isPlaceholder(normalizeHardwareID(string(content))) {
		return fmt.Errorf("%s holds a placeholder: expected a unique value with a digit and at least %d distinct characters", path, minDistinctCharacterCount)
	}
	return err
}

// readFirstHardwareID skips absent files and placeholders. An unreadable file ends the search, so that all users of one
// machine find the same ID or none.
func readFirstHardwareID(files []hardwareIDFile) (ids protocol.HardwareIDs) {
	for _, file := range files {
		content, err := readFilePrefix(file.path, maxHardwareIDFileSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			break
		}
		if value := normalizeHardwareID(string(content)); !isPlaceholder(value) {
			ids[file.source] = protocol.ComputeHardwareID(value)
			break
		}
	}
	return ids
}

func readFilePrefix(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit))
}

// normalizeHardwareID removes the differences that an update of the kernel or the firmware can cause: the case of letters,
// and the byte order of a UUID's first three fields, which SMBIOS 2.6 has changed.
func normalizeHardwareID(content string) string {
	value := strings.ToLower(strings.Trim(content, "\x00 \t\r\n"))
	uuid, err := hex.DecodeString(strings.ReplaceAll(value, "-", ""))
	if err != nil || len(uuid) != uuidSize {
		return value
	}
	original := hex.EncodeToString(uuid)
	for _, field := range [][]byte{uuid[0:4], uuid[4:6], uuid[6:8]} {
		slices.Reverse(field)
	}
	return min(original, hex.EncodeToString(uuid))
}

// isPlaceholder takes a normalized value. One without a digit is a text such as "Default string".
func isPlaceholder(value string) bool {
	distinctCharacters := slices.Compact(slices.Sorted(slices.Values([]byte(value))))
	if len(distinctCharacters) < minDistinctCharacterCount || !strings.ContainsAny(value, "0123456789") {
		return true
	}
	return slices.ContainsFunc(placeholderHardwareIDs, func(placeholder string) bool { return normalizeHardwareID(placeholder) == value })
}
