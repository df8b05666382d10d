# Commands sent their tokens to a removed node

**Found by.** An independent model's review of the documented limits.

**How it showed.** A replaced machine at one of the endpoints received the admin token, even from the user who had just replaced it.

**Cause.** Commands kept no state, and checked only the CA.

**Fix.** A core node states the revoked key numbers in a header of each response to a command, and `cluster remove` and `replace` return those that they revoke.
Commands keep them for each endpoint and CA file, and refuse such a certificate in the handshake. Asking for the list first would be too late, because the removed machine answers.
Comparing a certificate's date with the removal, to spare a restored node that repeats a number, does not work: all certificates have one validity.

**What no fix can cover.** A client that has stored nothing since the removal, such as a new CI container, Docker or a browser, has the same inputs as before it: an address and a CA file.
It had to accept that certificate then, and the machine can repeat the same handshake. Only a new input separates the two, which is the new `ca.pem` of a rotation, or an expiry. Short-lived
certificates would need the CA's key on the nodes, so the removed machine would have it too.

**Cost.** An empty file for each revoked number and endpoint. If a restore from outdated secrets repeats a revoked number, the user deletes the directory that the error names.
A removed machine that a command reaches first can make it refuse current nodes in the same way.

**Test.** `TestCommandsSendNoTokenToAReplacedMachine`.
