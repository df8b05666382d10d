# A wiped robot started a new image beside its old files

**Found by.** An independent model's test.

**How it showed.** After `wisp wipe`, the image of the next release started while `current` named the files of the former one. A new robot's first image likewise started without files.

**Cause.** A first image is active at once, and a symlink that was absent or named an unknown version did not restrict starts.

**Fix.** Until the hook's step has ended, starts are refused unless the symlink names a held image. The directories' locations outlast a wipe and a lost state, so this also holds before the agent has run.
Deleting the old files to make room was rejected, because an application may be using them.

**Cost.** A first image starts only after the agent has copied its files, so `on_ready` must start it by digest. If both copies do not fit, someone has to delete the old one. A process that cannot see the directory is not restricted.

**Test.** `TestImageDoesNotStartBesideTheFilesOfALostVersion`, `TestFirstImageStartsOnlyWithItsFiles`.
