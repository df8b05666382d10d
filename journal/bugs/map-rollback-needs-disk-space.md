# A map's rollback needed disk space

**Found by.** An independent model's test.

**How it showed.** After several broken maps, or ten minutes, the healthy map's copy was gone, and a full disk kept the broken one published.

**Cause.** Copies were kept only by age and count.

**Fix.** The copies of the active, selected and fallback images stay. A rollback that still lacks space deletes the other replaced copies, and the status shows why it waits.

**Cost.** One more copy until the active image has passed its check and soak.

**Still open.** A rollback by the registry needs a new copy once the previous one has expired. Two fixes were rejected by argument. Keeping that copy for good takes its size from every other update, import and directory on a small disk.
Deleting the published copy first leaves no map at all if the application has its files open, or another program takes the space.

**Test.** `TestTreeOfTheFallbackStays`.
