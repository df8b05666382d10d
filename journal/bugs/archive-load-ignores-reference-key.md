# Commands ignored the keys of a reference

**Found by.** An independent model's test.

**How it showed.** Before the agent's first start, or after `wisp wipe`, `wisp archive load` and `wisp pull` activated an unsigned version of a repository with a `publisher_key` in its table.

**Cause.** Commands got only the flags of `[agent]`, and the agent stored a table's keys only after its enrollment, because the name of site data depends on the site.

**Fix.** Commands read the tables too. One function stores both kinds of keys in one write, before any enrollment; two writes also deleted the signatures of a key that moved between
the kinds. Until the site is known, the keys of site data are stored as `wisp-site/*/NAME`. Afterwards they have the full name, which a command of release 4 understands.

**Cost.** A command fails if a table's key file is unreadable, or if the running agent accepts other signers for that repository.

**Test.** `TestCommandsObeyTheKeysOfAReferenceBeforeTheAgentHasRun`.
