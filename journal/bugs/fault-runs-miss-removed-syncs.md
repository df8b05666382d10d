# Fault runs did not detect removed syncs

**Found by** the check of release 2, with `wisp-lab mutate --seed 74000000`.

**Symptom.** Builds without `object-fsync` or `directory-fsync` passed over 100 power losses each.

**Cause.** Both mutations had outlived their code: small batches sync each file, and state files are overwritten in place. Two other writebacks also hid a missing
sync of objects. Each build replaced half of its files, so each update wrote a base layer, with `syncfs`. And ext4 writes a file back when it becomes immutable
(`ext4_ioctl_setflags`).

**Fix.** In the schedule `unsealed-power-loss`, agents lack `CAP_LINUX_IMMUTABLE`, and images have 200 constant files. With only the first change, 58 faults
showed nothing. The mutations remove today's syncs, and `state-fsync` is new. No sync was missing from the product.

**Cost.** None.

**Test.** [Each sync and what detects its removal](../guard-mutations.md#the-syncs-of-a-robot).
