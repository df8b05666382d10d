# OIDC rules were compared by their text

**Found by.** An independent model's test.

**How it showed.** A person in two groups got the alphabetically first rule of a scope, and saw only one site. Setting a push rule again with `--repository '*'` ended its logins. Giving it scope admin locked a job out of its own stages.

**Cause.** The selection compared only scopes, the check for narrowing compared stated patterns, and a stage ran with the rule's current scope.

**Fix.** One comparison of the effective rights serves both. An identity stores the scope of its login, with which its stages run.

**Cost.** Of two rules of which neither includes the other, the first still applies. A login through a node of release 4 stores no scope.

**Test.** `TestWidestRuleOfAScopeApplies`, `TestRuleCountsAsNarrowedOnlyIfItLosesARepository`. The scope of stages has only its reproduction.
