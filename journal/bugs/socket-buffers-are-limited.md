# The kernel silently limited the UDP socket buffers

**Found by** a comparison of the code with the kernel's documentation.

**How it showed.** With the default `net.core.rmem_max` before Linux 6.18, a leader that paused for 1 s every 4 s cost 1.21 times an update instead of 1.04.

**Cause.** The request for 4 MiB gave 416 KiB, and nothing checked the result.

**Fix.** Sockets use `SO_RCVBUFFORCE` and `SO_SNDBUFFORCE` first, and the registry's unit raises both limits. Otherwise the process logs a warning.

**Cost.** An agent without root still needs the sysctl, which the README lists.

**Test.** `TestPrivilegedProcessExceedsTheLimitOnSocketBuffers`. No test has run on a kernel with the low default.
