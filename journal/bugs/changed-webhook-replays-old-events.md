# An added event type delivered earlier events

**Found by.** An independent model's test.

**How it showed.** Setting a webhook again without `--event` delivered all 20 earlier tag moves.

**Cause.** The position advances only over matching events, and the new patterns applied from there.

**Fix.** The progress stores, for each added type, the revision of its last earlier event. Moving the position would have dropped pending events, and the settings cannot hold revisions, because a restore renumbers those.

**Cost.** A leader of release 4 ignores the field.

**Test.** `TestAddedEventTypeDeliversOnlyLaterEvents`.
