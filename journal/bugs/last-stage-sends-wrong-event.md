# The last stage sent the wrong event

**Found by** an independent model's test.

**How it showed.** `rollout.completed` lacked its stage, and the end of the stages looked like a manual expansion.

**Cause.** The event was derived from the state after the change alone.

**Fix.** It compares the states before and after. Exhausted stages send `rollout.stages_passed`, and a repeated pause has no `reason`.

**Cost.** A new type of event.

**Test.** `TestEventOfTheLastStageHasItsNumberAndIsNoExpansion`.
