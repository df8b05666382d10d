# Invalid settings were accepted

**Found by** independent testers (models), testing the operator's tools.

**Symptom.** An agent with `--platform arm64` or a port above 65535 ran without ever working. `~` in a configured path named a directory below the config file's,
`health_check = false` would have rejected every build, and `wisp adopt` ignored the agent's platform.

**Cause.** The values were not validated, and the config file converted every scalar to a string.

**Fix.** Each is an error that names the value. A path with `~` that already exists is still used, because it may hold a data directory. `wisp adopt` reads the platform from `[agent]`.

**Cost.** A config file with such a value must be corrected before any command works.

**Test.** `TestConfigErrorsNameKeyValueAndAlternatives`, `TestInvalidPortsAreRefused`, `TestAdoptUsesThePlatformOfTheAgent`.
