# Decoding once per site

The codecs that make GPU libraries small cost minutes of CPU to decode, and every robot of a site decoded every bundle.

| Option | Result |
|---|---|
| The leader decodes for all | Not built: the time stays that of one robot |
| The leader assigns bundles | Not built: assignments are state that a takeover must recover |
| **A rendezvous hash of the bundle's name** | Chosen. Robots that disagree about the membership only decode some bundles twice |

The descriptor signs the digest of a bundle's content, so a robot verifies a peer's work without decoding. Every robot still stores all segments, so the holder
rules are unchanged and it can always decode alone.

Decoded content is many times larger than its bundle, and on slow Wi-Fi a copy takes longer than decoding. A robot therefore judges a copy's rate after 0.5 s, and
decodes alone for an hour if it is too low.

Only the tests of `agent/decoding` cover this. The CPU time and duration of a large update on real processes have not been measured.
