# Shared decoding filled the disks of a site

**Found by** an independent tester (a model), part: content.

**How it showed.** Two robots with 239 MiB free shared the decoding of 160 MiB. Both filled their disks, kept 80 MiB of deleted files open, and waited
indefinitely.

**Cause.** A robot keeps the content and patch of each bundle that it decodes for its peers. No check counted them, and a retry waited for the space
that they occupied.

**Fix.** Each shared bundle needs a reservation (see [download-and-decoding-fill-disk](download-and-decoding-fill-disk.md)) beyond what the update
needs. Without one, each robot decodes that bundle itself. An attempt that lacks space releases the shared content, and later attempts share nothing.
A retry requires space for the whole update because it decodes all of it; the collection deletes the files of the failed attempt if that makes it fit.

**Cost.** Robots with little spare space decode more bundles themselves.

**Tests.** `TestRobotWithoutSpareSpaceKeepsNoContent`.
