package corpus

import (
	"runtime"
	"slices"
)

// profile describes one size of image.
type profile struct {
	// size and fileCount are the targets for the first build.
	size      int64
	fileCount int
	// packages are the Debian packages from whose dependency closure the base layers are chosen.
	packages []string
	// goPrograms are commands of the Go distribution that substitute for the team's Go services.
	goPrograms []string
	// cxxLibraryCount is the number of differently optimized builds of the C++ library.
	cxxLibraryCount    int
	hasDebugSymbols    bool
	modelSize          int
	incompressibleSize int
	baseLayerCount     int
}

var (
	// requiredPackages and their dependencies are in every image, so that containers can start.
	requiredPackages = []string{"busybox-static", "python3.11-minimal"}
	// installablePackages are added, one at a time, by the install-package change.
	installablePackages = []string{"strace", "can-utils", "chrony", "htop", "i2c-tools", "iperf3", "tcpdump", "gpsd"}
	roboticsPackages    = []string{"python3-rospy", "libroscpp-dev", "python3-numpy", "python3-scipy", "python3-opencv"}
	developmentPackages = []string{
		"ros-desktop-full-dev", "ros-desktop-full", "python3-torch", "python3-pandas", "python3-sklearn", "python3-matplotlib",
		"clang-14", "clang-15", "clang-16", "llvm-14-dev", "llvm-15-dev", "llvm-16-dev", "libclang-14-dev", "libclang-15-dev", "libclang-16-dev",
		"g++-aarch64-linux-gnu", "gcc-arm-none-eabi", "libstdc++-arm-none-eabi-newlib", "gcc-riscv64-unknown-elf", "openjdk-17-jdk",
		"freecad", "gstreamer1.0-plugins-bad", "libceres-dev", "libompl-dev", "libdart-all-dev", "libmrpt-dev", "rustc", "golang-go",
		"libmlir-16-dev", "libqt5webenginecore5", "libqt6webenginecore6", "blender", "qemu-system-arm", "octave", "colmap",
		"ansible", "linux-headers-" + runtime.GOARCH, "libcgal-dev", "libocct-visualization-dev", "python3-plotly", "python3-azure", "python3-django",
	}
)

var profiles = map[string]profile{
	"small": {
		size: 50e6, fileCount: 1500, packages: []string{"python3-yaml"}, goPrograms: []string{"gofmt"},
		cxxLibraryCount: 1, modelSize: 2e6, incompressibleSize: 3e6, baseLayerCount: 1,
	},
	"medium": {
		size: 1200e6, fileCount: 18000, packages: roboticsPackages, goPrograms: []string{"go", "cover"},
		cxxLibraryCount: 3, hasDebugSymbols: true, modelSize: 32e6, incompressibleSize: 30e6, baseLayerCount: 4,
	},
	"large": {
		size: 12000e6, fileCount: 180000, packages: slices.Concat(roboticsPackages, developmentPackages),
		goPrograms:      []string{"go", "compile", "link", "pprof", "trace", "vet", "fix", "cover", "cgo", "asm", "objdump", "nm", "covdata", "gofmt"},
		cxxLibraryCount: 20, hasDebugSymbols: true, modelSize: 96e6, incompressibleSize: 300e6, baseLayerCount: 16,
	},
}
