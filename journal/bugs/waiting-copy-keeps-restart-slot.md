# A waiting copy kept the restart slot

**Found by.** An independent model's test.

**How it showed.** A robot without space for a map renewed its site's only slot without end.

**Cause.** It took the slot before the copy, and counted as restarting during every wait but two.

**Fix.** The copy precedes the slot, and a hook that has not begun keeps no slot, whatever it waits for.

**Cost.** After a runtime has delayed its hook, a robot asks for a slot again.

**Test.** `TestHookThatHasNotBegunKeepsNoRestartSlot`, `TestImageBecomesActiveOnlyWithItsFiles`.
