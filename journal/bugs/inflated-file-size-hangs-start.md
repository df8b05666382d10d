# An inflated file size hung the start and the repair

**Found by.** An independent model's test.

**How it showed.** One flipped bit made every verification hash 4 TiB of holes.

**Cause.** A rehash knows only the digest, and read to the end of the file.

**Fix.** The verified mtime encodes the true size modulo 512 MiB. The hash is compared at each such offset, and a match before the end proves that the file is corrupt. A size above 1 TiB is corrupt at once. Sweeps leave files with large holes to that rehash.
Looking the size up in the manifests was rejected: their pages are objects too, and a scrub has no manifest. In an engine's copy, a sparse file that is larger than any file of the image is not hashed.

**Cost.** If the content or the mtime is damaged too, up to 1 TiB is still hashed.

**Test.** `TestDamagedInodeIsDetectedAndRepaired`, `TestFileWithAnInflatedSizeIsNotHashed`.
