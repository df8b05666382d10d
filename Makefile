GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# Property tests use this seed unless the environment sets another.
export RAPID_SEED ?= 1

.PHONY: build dist docs test test-arm64 lint

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

dist:
	packaging/build.sh dist

docs:
	go test ./internal/cli -run TestCommandReferenceIsCurrent -update-reference

# Each of these registry packages runs dozens of clusters in one process. Together they starve each other's Raft heartbeats.
# The others measure transfer rates, or wait for a syncfs, which includes the writes of every other process.
SERIAL_PACKAGES = /internal/(registry/(cluster|distribution|packstore|planner|server)|client|lab/(runtimes|sitefault))$$

# These only compute, mostly on one core each, and have no time limits.
COMPUTE_PACKAGES = /internal/(delta(/.*)?|bundle|recipe|manifest|ociimage/layerrecipe|agent/site|registry/cluster/recoverymodel|registry/gc/simulation)$$

# The fault campaigns check promises that have time limits, so they run after the packages that saturate the processors.
# The slow package packaging starts first. flock runs one serial package at a time, while the others are linked.
# A serial package runs at most 12 tests at once, because each has up to five nodes that share its process and its disk.
test:
	go test -race -timeout 40m $$(go list ./... | grep -E '$(COMPUTE_PACKAGES)')
	go test -race -p 4 -timeout 40m $$(go list ./packaging ./... | grep -Ev '/internal/lab/fault$$|$(SERIAL_PACKAGES)|$(COMPUTE_PACKAGES)')
	go test -race -parallel 12 -exec 'flock --close $(CURDIR)/Makefile' -timeout 40m $$(go list ./... | grep -E '$(SERIAL_PACKAGES)')
	go test -race -timeout 40m ./internal/lab/fault

# Decoders must give the same output on both architectures. This needs qemu-user-static.
test-arm64:
	CGO_ENABLED=0 GOARCH=arm64 go test -exec qemu-aarch64-static -run Golden ./internal/delta/... ./internal/bundle

lint:
	go vet ./...
	CGO_ENABLED=0 GOARCH=arm64 go build ./...
	$(GOLANGCI_LINT) run ./...
	flake8 --max-line-length 160 scripts
	mypy --disallow-untyped-defs --ignore-missing-imports --cache-dir /dev/null scripts
	shellcheck .ci/run packaging/root/DEBIAN/p* $$(find internal packaging scenarios scripts -name '*.sh')
