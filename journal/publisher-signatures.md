# Publisher signatures

## Problem

Whoever controlled the registry, or a push token, ran code on every robot. A trial showed that `wisp push docker://` dropped cosign's signature, and that a
health check cannot enforce one, because the image starts while the check fails.

## What is signed

| Option | Result |
|---|---|
| The OCI manifest, as `cosign sign` does | A robot has files, not layers, so it cannot connect the signature to its content |
| sigstore-go on the robot | 5.05 MB and 58 modules, needed only for keyless signatures |
| Any JSON statement, sent with its signature | The statement has about 150 bytes, and the robot would parse JSON from the registry |
| **One encoding of the repository and version digest** | The robot rebuilds the statement, so a resolution grows by at most 76 bytes for a signature. Chosen |

The repository is signed so that an application cannot replace the agent. The price is a second signature for a promotion to another repository. The tag is not
signed, because every promotion and rollback would then need the key; so a registry can replay an older signed build. Only P-256 is accepted: an RSA signature
has at least 256 bytes, and `openssl dgst -sha256` cannot use Ed25519.

The registry builds a release's file list, so signing the digest that it returns would sign whatever it chose. The builder moved to `manifest`, and
`release create --statement` runs it too, on members that are named by digest.

## Delivery

The first idea was to raise a tag's sequence when a signature is added. That breaks `--if-sequence`, and needs a new action in the rollout log. Reading the
version's record for each tag notification would add a metadata read to every update. So a tag copies the signatures when it gets a version, and a robot that
lacks one asks a peer and then the leader. The leader reads again after an eighth of the wait so far, at most 5 minutes: about 335 reads on the first day, for any
number of robots. Pinned versions always take this path. These options were compared by reading the code, not by measurement.

## Enforcement

The keys and the verified signatures are in the store's state, so that `checkEligibility` holds for every process. That predicate alone left three gaps:

- Container runtimes import an image before it is ready, and deltas are decoded earlier still. The updater therefore asks the store before it requests an image.
- A reference by digest starts any held image, including an adopted one, without a pointer. `checkHeldStart` guards that.
- A rebuilt state, or a command of release 3, drops the field. A running agent keeps its keys in memory, and applies them to each state that it reads.

At first an active image kept starting after keys were added, so that a change of configuration could not stop a fleet. But then the removal of a leaked key left its builds starting, also after a reboot.

| Option, compared by argument | Result |
|---|---|
| The agent refuses keys while an active image lacks their signature | The image starts without any keys, and a stopped agent fetches no signature |
| Stop the running containers too | A change of configuration would stop a moving robot |
| **Refuse new starts (chosen)** | Engines keep their copies without a name, so a signature costs no import. The signatures in the stored tag record count at once, without a network |

At first the registry moved a tag to an unsigned version, because robots wait and say why. But the pipeline then succeeds while the fleet stalls. Now each robot
reports one bit, and the guard that protects followers' platforms also requires some signature. Reporting the keys would detect a wrong key too, for 91 bytes a key in each
session and site record; it was not built.

A version that only a wrong key had signed cancelled a running update, so the robot got neither. A later version now cancels one only once the robot has its signature, which it fetches meanwhile.
Reading only the record's signatures would have been shorter, but a pin's record has none, and the site would finish each download that a pin replaces. A rollback still cancels at once.

## Changing keys

A robot stored one signature for each version. With both keys listed, that was the old key's, so the manual's check for `unsigned:` could not fail. On real processes, a robot that followed
the manual and restarted without an uplink after the old key's removal started nothing, although the registry had had the new signature all along.

| Option, compared by argument | Result |
|---|---|
| Require an uplink at the removal | Keys come with the robot's system, and so take effect at a boot |
| Poll until every key has signed | A spare key never signs, so the site would read the registry every 5 minutes for each version |
| **Store a signature for each key, and read each stored version once after the agent's start (chosen)** | `wisp status` names the versions that still lack one |

The same test showed that release 3 drops the signatures from the tag records that it stores. The first key after an upgrade therefore needs the site's leader; the manual now says so.

## Signing again

ECDSA is randomized, so a pipeline that signed an unchanged build filled the version's 16 entries, failed from its 17th run, and left no room for the next key. Each
resolution also had 1.2 kB of signatures. Evicting the oldest could delete the only signature of a key that robots still use. A signature and its statement determine two
candidate keys, so the registry now keeps a signature only if no stored one shares a candidate. A shared candidate verifies both, so no key loses its signature.
