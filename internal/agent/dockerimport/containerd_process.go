package dockerimport

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const containerdDatabasePath = "/io.containerd.metadata.v1.bolt/meta.db"

// containerdProcess is a running containerd. Docker 26 reports neither the directory nor the socket of its own.
type containerdProcess struct {
	procDirectory string
	root          string
	openPaths     []string
}

func listContainerdProcesses() (processes []containerdProcess) {
	directories, _ := filepath.Glob("/proc/[0-9]*") // It fails only for a malformed pattern.
	for _, directory := range directories {
		if name, _ := os.ReadFile(directory + "/comm"); strings.TrimSpace(string(name)) != "containerd" {
			continue
		}
		process := containerdProcess{procDirectory: directory}
		descriptors, _ := filepath.Glob(directory + "/fd/*")
		for _, descriptor := range descriptors {
			path, _ := os.Readlink(descriptor) // The descriptor may have been closed.
			process.openPaths = append(process.openPaths, path)
			if root, found := strings.CutSuffix(path, containerdDatabasePath); found {
				process.root = root
			}
		}
		if process.root != "" {
			processes = append(processes, process)
		}
	}
	return processes
}

// findSocket returns the path of p's gRPC socket, which is beside its TTRPC socket, or "" if it has no such pair.
func (p containerdProcess) findSocket() string {
	const inodeColumn, pathColumn = 6, 7
	table, _ := os.ReadFile(p.procDirectory + "/net/unix") // The process may have ended.
	var paths []string
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) == pathColumn+1 && slices.Contains(p.openPaths, "socket:["+fields[inodeColumn]+"]") {
			paths = append(paths, fields[pathColumn])
		}
	}
	for _, path := range paths {
		if slices.Contains(paths, path+".ttrpc") {
			return p.procDirectory + "/root" + path
		}
	}
	return ""
}
