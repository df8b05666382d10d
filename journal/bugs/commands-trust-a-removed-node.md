# Commands sent their tokens to a removed node

**Found by.** An independent model's review of the documented limits.

**How it showed.** A replaced machine at one of the endpoints received the admin token, even from the user who had just replaced it.

**Cause.** Commands kept no state, and checked only the CA.

**Fix.** A core node states the revoked key numbers in a header of each response to a command, and `cluster remove` and `replace` return those that they revoke.
Commands keep them for each endpoint and CA file, and refuse such a certificate in the handshake.
Comparing a certificate's date with the removal, to spare a restored node that repeats a number, does not work: all certificates have one validity.

The first fix rejected asking for the list, because the removed machine would answer. A second review found that true only for one endpoint. A command now asks up to four other endpoints, without its token,
before it uses a node. The removed machine can be among them and name all others, so one denial by a node with a quorum outweighs any accusation, and those answers are not stored.

**What no fix can cover.** Docker or a browser, and a command that has stored nothing since the removal and reaches no current node, have the same inputs as before it: an address and a CA file.
They had to accept that certificate then, and the machine can repeat the same handshake. Requiring a second node's answer would lock the operator out of the last node, and of every load balancer.
Two removed machines among the endpoints can deny each other's removal, as they rightly did before it.
Only a new input separates the two cases, which is the new `ca.pem` of a rotation, or an expiry. Short-lived certificates would need the CA's key on the nodes, so the removed machine would have it too.
The same holds for the key that would sign a revocation list for such clients.

**Cost.** A command with several endpoints makes up to four more connections, and waits about three round trips for the first answer. It waits a second longer if no other node denies a removal and one of them hangs.
An empty file for each revoked number and endpoint. If a restore from outdated secrets repeats a revoked number, the user deletes the directory that the error names.
A removed machine that a command reaches first can make it refuse current nodes in the same way.

Median (maximum) milliseconds without and with the query, run alternately on loopback on a loaded machine; 10 runs with three endpoints, 3 with two:

| Endpoints | `push` without | `push` with | `tag set` without | `tag set` with |
|---|---|---|---|---|
| Three, all up | 136 (217) | 164 (217) | 120 (164) | 117 (163) |
| Three, one down | 127 (153) | 125 (180) | 53 (65) | 61 (73) |
| Three, one hung | 66 (347) | 85 (346) | 95 (348) | 95 (334) |
| Two, one down | 70 (100) | 95 (96) | 66 (101) | 56 (59) |
| Two, one hung | 340 (392) | 1,405 (1,462) | 391 (456) | 1,373 (1,443) |

In the last row, the command cannot tell the hung node from a current one that is about to report the other's removal.

**Test.** `TestCommandsSendNoTokenToAReplacedMachine`, `TestCommandWithoutStateLearnsOfARemovalFromItsOtherEndpoints`. `TestKnownIssueRemovedMachineAtTheOnlyAnsweringEndpointGetsTheToken` shows the limit.
