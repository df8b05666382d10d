# The API ignored empty and repeated values

**Found by.** An independent model's test.

**How it showed.** A pin with `"source": ""`, as from an unset variable, pinned the site to its current version. A `null` label became empty, and one of `site` and `Site` was dropped.

**Cause.** An empty reference decodes as an absent one, and only the top level of a body was checked.

**Fix.** The check follows the request's type: it refuses an empty reference, and descends into maps. An empty list of stages and a share of 0% are refused for commands too.

**Cost.** A caller that sent an empty source on purpose must omit the field.

**Test.** `TestRolloutRefusesValuesThatItWouldIgnore`, `TestMapsAndQueriesRefuseValuesThatTheyWouldIgnore`.
