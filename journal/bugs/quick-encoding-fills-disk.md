# A fast first pull stalled although its image fitted

**Found by** an independent test of first pulls.

**Symptom.** Above 54 Mbit/s, a pull to a disk with little spare room stalled for lack of space.

**Cause.** By reading, the switch to the quick encoding. Its segments are about 45% larger, stay on the disk until the image is ready, and no check preceded the switch.

**Fix.** A leader requests that encoding only if it has space for the update's files twice, which bounds any encoding's segments.

**Cost.** Such a pull decodes at the modelled speed. A follower without space for the segments copies the files once a peer has them, as before.

**Test.** `TestQuickEncodingNeedsSpaceForItsLargerSegments`. The original run was not repeated.
