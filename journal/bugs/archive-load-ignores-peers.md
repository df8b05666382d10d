# A load without an agent ignored its peers

**Found by** an independent tester (a model), part: clients.

**How it showed.** `wisp archive load` of an incremental archive said that the site lacked the base, although a running peer held it.

**Cause.** The command's own site member started the load before it had found any peer. It also missed the pins that peers know.

**Fix.** A load waits for a result of the first election, as a repair does.

**Cost.** Without an agent, a load starts about 1 s later, or about 9 s without a leader and an uplink.

**Tests.** `TestArchiveLoadWithoutAnAgentTakesTheBaseFromPeers`.
