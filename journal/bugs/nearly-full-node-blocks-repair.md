# A nearly full node blocked the repair of a large pack

**Found by.** An independent model's test.

**How it showed.** A node with 80 MiB above its reserve downloaded and refused a pack of 121 MiB without end, and a drain never finished.

**Cause.** Placement knew only whether a node had 64 MiB above its reserve.

**Fix.** Nodes report their free bytes, and placement compares them with each pack's size. A node checks its space before it reads a pack, and shows as full if an under-replicated pack does not fit.

The reproduction needs a large pack on small disks, which collections no longer write. Its adapted copy creates the pack before it shrinks the filesystems.

**Cost.** A new route between nodes. A node of release 3 or 4 still counts as having space for any pack.

**Test.** `TestRepairSkipsANodeWithoutSpaceForAPack`.
