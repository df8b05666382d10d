# One interface for the container runtimes

In release 3, the agent connected Wisp's own mounts, containerd, Docker and podman through separate callbacks in `agent/runtimes.go`. No type stated what a runtime must do,
and tests checked some rules for only some runtimes. [One bug](bugs/activate-returns-before-runtime-tag.md) needed a test for the engines, and another for containerd.
This entry was written afterwards, from the commits and their code.

| Step | Design | What remained |
|---|---|---|
| Release 3 | A callback for each purpose | No contract |
| 9da2a6d | An unexported interface for containerd and the engines, added with the [verification of their copies](runtime-copies.md) | Wisp's own mounts were a special case. The updater took three callbacks, two of them optional. No common test |
| c81ddb8 | `runtimes.Runtime`, which `Mounts` implements too. The updater takes one `Dispatcher` | See the limits below |

The model is containerd's `Snapshotter`, which has one contract and one test suite. The store alone decides which image is active. A runtime keeps two invariants:
a name never starts a partly prepared image, and a running container keeps its files when its name moves.

| Decision | Reason |
|---|---|
| `PrepareImage` takes `setReady` as a parameter, instead of returning before it | The runtime must protect its work from cleanups until the store requires the image |
| `Mounts` prepares first | The snapshotter needs its layers |
| The dispatcher opens `Mounts` for each image | No cached state of the store outlives an update |
| `ListFailures` does not contact the runtime | A status must not wait for a daemon that hangs |
| The dispatcher omits data images | No runtime starts them, so none needs that case |

`TestRuntimeConformance` runs the same checks against five configurations: mounts, containerd, Docker, podman and Docker's containerd store. It replaced
`TestActivateReturnsAfterTheEnginesTagHasMoved`, `TestActivateReturnsAfterTheRecordHasMoved` and `TestVerificationFindsNoDamageInIntactImports`. The commit added 522 lines and removed 197;
255 of the new ones are that suite. Its commit records no benchmark.

## Limits

- Four methods of `Mounts` do nothing, because each of its starts reads and verifies the store itself.
- `PrepareLayers` is a method of the dispatcher, not of `Runtime`, because only `Mounts` has layers.
- For Docker's containerd store, the suite uses a mock of Docker's image endpoints, and starts containers with `ctr`. It does not check `ListContainers` there.
- The suite checks that intact copies need no repair. The repair of damaged ones has separate tests for each runtime.
