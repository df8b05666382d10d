# A replaced machine received Raft traffic

**Found by.** An independent model's review of the documented limits.

**How it showed.** A server with the replaced machine's certificate, at the Raft address of its successor, received the other members' requests. Those include
snapshots, and the streams from which a member reads Raft messages.

**Cause.** The listener checked the key number. etcd dials with its own transports, which check the CA and the host.

**Fix.** One function authorizes both ends. etcd 3.7 has no hook for it:

| Option | Result |
|---|---|
| `AllowedCNs`, `AllowedHostnames`, a trust file of leaves | They are fixed at etcd's start, and both machines have one name and host |
| `CRLFile` | Only etcd's listener reads it |
| A local proxy | Peer addresses are in the Raft log, which earlier releases share |
| A copy of etcd's client module with one more field | It would need a merge at each upgrade |
| **Read etcd's three transports by reflection, and call `RegisterProtocol`** | Chosen. That method is safe while they are in use |

etcd dials before its start returns, and those streams would stay open. So its own transports refuse every certificate, which also fails closed if a later
etcd adds a fourth. The check runs for each request, because an idle connection can outlast a replacement.

**Cost.** A starting member's first dials fail, and are repeated after 100 ms. If an upgrade of etcd renames a field, no cluster starts, which every cluster test shows.

**Test.** `TestReplacedMachineAtItsSuccessorsAddressGetsNoRaftRequest`.

**Regression.** The probe of the leader's Raft port used etcd's TLS settings, which now refuse every server, so a member without a leader never rejoined. `TestVoterWithoutALeaderRejoinsOnlyIfItReachesTheLeader` showed it.
The probe now has the listener's settings.
