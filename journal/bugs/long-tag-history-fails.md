# `tag history` exceeded the message limit

Found by an independent tester (a model), in the part "leads".

**How it showed.** A tag with 300 pins had moved 3,300 times. The command failed, and the node used 800 MiB.

**Cause.** Each event holds all pins, and the node decoded all events and sent them as one message of at most 64 MiB.

**Fix.** The node reads 100 events at a time and streams them as a CBOR array of indefinite length, which earlier clients decode
too. The client accepts 2 GiB on this route. A paged route would have failed against nodes that are not yet upgraded.

**Cost.** The node reads the history twice. The client still holds all of it.

**Test.** `TestHistoryMayExceedTheMessageLimit`.
